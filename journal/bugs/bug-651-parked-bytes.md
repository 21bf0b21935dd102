# Bug 651: parked turns were limited in rows, and not in bytes

**How it showed.** By reading. A gateway kept the outputs of 131,072 rows for later turns, which is 2 GiB at a width of 4,096, whatever memory it had.
And it counted only the rows that could be reused, though it kept the outputs of those beyond a rewind too.

**Fix.** The tensors' real bytes are limited as well: to a sixteenth of the memory that is spare at the start, and for one user to a quarter of that.

**Test.** `parked_tensors_are_limited_in_bytes…`, in `crates/node/src/gateway/core/turns.rs`.

**Cost.** A conversation that outgrows its user's share is computed anew with each turn.

**Checked independently.** With no bytes counted the test fails: one user's turns and another's hold 124 MiB, where it wants 20. Reading showed tensors that hold more than they count, which is [bug 771](bug-771-a-parked-row-held-its-whole-prompt.md).
