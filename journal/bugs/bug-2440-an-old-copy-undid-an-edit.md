# Bug 2440: a pool file made from an old copy undid an edit

**Found by** an independent test of the operator's tools. It was a stated limit.

**How it showed.** An address was changed and published. An older copy, signed twice, had a higher number, and `publish` put the old address back.

**Cause.** An edition did not name the one that it was made from.

**Fix.** Signing appends four bytes of the file's last signature to its `lineage`. An edition follows only those in its lineage.

**Test.** `test_an_old_copy_undoes_no_edit_of_an_address` in `tests/test_editions.py`.

**Cost.** Eight characters for each edition. A file whose signature line was deleted by hand counts as made from any edition of its number.
