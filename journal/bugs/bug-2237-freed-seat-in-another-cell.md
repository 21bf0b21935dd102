# Bug 2237: an added cell's auditor worked for the old cell

**Found by** an independent test of the fixes to editions.

**How it showed.** An auditor was taken out, and `add-cell` gave its seat to a new one. The old cell's gateway used that, though none of its volunteers dial it, so they were `stopped` for silence.

**Cause.** A gateway noted each seat's cell at its start, and read its holder live.

**Fix.** It checks the holder's cell at each call. Every node and volunteer also starts afresh once a seat that it knew is in another cell.

Those restarts showed two more of the kind. Volunteers dialled the new cell's gateway in the freed seat, and exited at its refusal; they now skip such a seat. And a verifier that replayed its log went back to the first edition for a moment, since the order of editions took in their cells; it no longer does.

**Tests.** `test_a_freed_seat_gives_no_cell_the_auditor_of_another` and the next in `tests/test_editions.py`.

**Cost.** A round of restarts in that case.
