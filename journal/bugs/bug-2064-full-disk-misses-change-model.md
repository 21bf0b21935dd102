# Bug 2064: a node whose disk was full never followed `change-model`

**Found by** an independent test of the operator's tools.

**How it showed.** With room again, it went on serving the old model.

**Cause.** It tried once to save the pool file.

**Fix.** It tries until that succeeds, or a later edition comes.

**Tests.** `test_a_node_follows_though_it_could_not_save_the_pool_file_at_first` in `tests/test_following_a_model.py`.

**Cost.** A read-only pool file is tried twice a second.
