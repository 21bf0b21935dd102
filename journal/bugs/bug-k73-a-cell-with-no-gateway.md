# The rest of K73: a cell whose gateways are all down leaves its volunteers idle

**Found by** reading, when [cells](../cells.md) were designed. **Open.** No code was tried. The other half of K73 was [bug 2048](bug-2048-a-new-issuer-put-a-links-machine-out.md).

**Cause.** An invitation names its cell, and only that cell's gateways may give the volunteer work.

**Why it stays.** The proof of promise 2 rests on that: A5 limits a volunteer's unsettled requests among the gateways of one cell. Lending it to another needs a hand-over in the ledger that first ends the old cell's quotas, and new links to the other cell's auditors. That is a new protocol, and no small fix.
No answer is wrong meanwhile, and the other cells serve. Two gateways in each cell make it rare.

**Test.** `test_the_volunteers_of_a_cell_with_no_gateway_serve_another` in `tests/test_cells.py` is expected to fail.
