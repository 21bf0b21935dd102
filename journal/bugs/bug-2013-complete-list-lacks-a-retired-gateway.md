# Bug 2013: a list said `complete`, and lacked a retired gateway's taints

**Found by** an independent test of labels.

**How it showed.** After the last gateway was taken out of the pool file, a list was empty and complete, while 25 look-ups said `tainted`.

**Cause.** A list counted only the gateways that the pool file lists now.

**Fix.** The ledger says which seats have answers in the window. While one of those is no longer listed, no list is complete.

**Tests.** `test_a_list_is_not_complete_without_the_answers_of_a_retired_gateway` in `tests/test_warnings.py`.

**Cost.** Every user's list says `"complete": false` for one window after a gateway is retired.
