# Bug 892: "Show more" dropped the warning that the tainted list is incomplete

**How it showed.** An independent tester suspected it, by reading. If the first page was incomplete and the second was not, the dashboard showed both with no warning.

**Cause.** It went by the latest page alone.

**Fix.** The list is complete only if every page was.

**Test.** `test_more_of_the_tainted_list_keeps_the_warning_of_an_earlier_page` in `tests/test_dashboard.py`.

**Checked independently.** By reading, and by running its test again.
