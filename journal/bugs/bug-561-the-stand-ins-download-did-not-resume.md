# Bug 561: a cut download of the stand-in did not resume

**How it showed.** In `record.py --seed 603` (see [bug 560](bug-560-checked-is-lost-with-key-and-disk.md)), a volunteer behind a link that broke after 2.5 MB ended with `Peer disconnected`. Each new try began at the first byte, so it could never join.

**Cause.** Only a language model's stages were fetched, and served, from any byte on. The stand-in's file had code of its own.

**Fix.** Both go through `volunteer/download.rs`, and a gateway serves the stand-in's file from any byte on. That file now gets its name only once it has the pool's hash.

**Test.** `test_the_stand_ins_weights_come_over_such_a_link_too` in `tests/test_stage.py`. With the fix, the recorder's check of S5 holds in a short run of that seed.

**Cost.** None.

**Checked independently.** Real volunteers joined with the right file from ten kinds of leftover (whole, too long, junk, flipped bits), and after cuts inside the file's header.
By reading: behind a proxy that ignores `Range`, a cut download stayed stuck, which is [bug 810](bug-810-a-proxy-that-ignores-range.md).
