# Bug 2217: repeating a failed `add-cell` added a second cell

**Found by** an independent test of the operator's tools.

**How it showed.** Without a majority it said "it is safe to repeat". The repeat added a cell on the next ports, to which invitations then led.

**Cause.** It had already written the pool file, and the advice was meant for `revoke`.

**Fix.** It notes an edition that has yet to be saved, and a repeat for the same hosts only sends that. The hosts alone cannot tell, since one machine may serve two cells. Only `revoke` gives that advice now.

**Tests.** `test_add_cell_is_safe_to_repeat_after_it_has_failed` in `tests/test_editions.py`.

**Cost.** A file `cell.unsent` in the operator's folder.
