# Bug 602: long names ran into each other on the dashboard

**How it showed.** By an independent check of the fix of [bug 9](bug-09-names-after-a-restore.md), since which most names have nine digits. In a small pool's map they were wider than their cells, and covered each other's last digits.

**Fix.** A name wraps inside its cell.

**Test.** `test_the_longest_names_fit_their_cells` in `tests/test_dashboard.py`.

**Cost.** None.
