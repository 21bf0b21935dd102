# Bug K104: a node saved its pool file over the operator's edit

**Found by** CI, under heavy load.

**How it showed.** An edit of a pool file that nodes shared was gone before `publish` read it.

**Cause.** A node decided to save before it synced, which can take seconds. An editor takes no lock.

**Fix.** It looks again after the sync. An independent test showed that this was not enough: a file that an editor had emptied passed for a damaged one, and was replaced. A file that does not parse is now left alone, and tried again.

**Tests.** `an_edit_that_is_made_while_the_replacement_is_written_stays` in `crates/host/src/disk.rs`, and `test_no_node_saves_its_pool_file_over_an_edit_that_is_half_written` in `tests/test_editions.py`.

**Cost.** A damaged pool file is no longer mended by the next edition; the log asks for a copy. An edit between that look and the rename is still lost.
