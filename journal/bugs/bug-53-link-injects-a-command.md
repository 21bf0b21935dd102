# Bug 53: a link put its author's command on a verdict's page

**How it showed.** `#/verdicts/1?;COMMAND;` showed the real verdict, with COMMAND among the commands that an operator is told to paste. Also, `ledger.redb` holds
conversations, and was readable by all.

**The cause.** The page took its argument from the address unchecked. The gateway's own address was not quoted either, and behind a proxy that ignores part of a path, a link's
author chooses that too. The ledger's file was made with the usual mode.

**The fix.** `web/app.js` shows a view only if its argument is a verdict's number or a volunteer's name. The address in a command has no user name, and is quoted unless it
is plain. The ledger's file is for its owner only.

**The tests** are `test_no_word_of_a_link_gets_into_its_page` and `test_a_path_that_a_proxy_ignores…` in `tests/test_dashboard.py`. `tests/test_saved.py` holds the file's mode.

**The cost.** None.

**Checked independently.** By reading `web/`: no other part of an address reaches a path or a command, and nothing is set as HTML.
