# Bug K104: a node saved its pool file over the operator's edit

**Found by** CI, under heavy load.

**How it showed.** An edit of a pool file that nodes shared was gone before `publish` read it.

**Cause.** A node decided to save before it synced, which can take seconds. An editor takes no lock.

**Fix.** It looks again after the sync.

**Tests.** `an_edit_that_is_made_while_the_replacement_is_written_stays` in `crates/host/src/disk.rs`.

**Cost.** One more read. An edit between that look and the rename is still lost.
