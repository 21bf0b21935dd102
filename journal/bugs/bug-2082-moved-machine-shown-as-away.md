# Bug 2082: the page said "away" of a machine that the pool had moved

**Found by** an independent test of the pages.

**How it showed.** Its old name's page had no link to the new one, and the map kept a grey cell.

**Cause.** The API knew only names, and not which belong to one machine.

**Fix.** A name that is away while its use of the link serves elsewhere has `moved_to`. Its page links to that, and the map leaves it out. The names' numbers showed as much already.

**Test.** `test_the_old_name_of_a_moved_machine_…` in `tests/test_volunteer_pages.py`.

**Cost.** None.
