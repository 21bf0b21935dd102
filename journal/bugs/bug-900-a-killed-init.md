# Bug 900: a killed `init` left a folder that it then refused

**How it showed.** An independent tester killed `init` 59 times. After 11 of them the next try said that the folder already held a pool, though it had no pool file.

**Cause.** The keys are written first, and a root key is never replaced. Nothing told a leftover from the key of a pool whose file had been moved.

**Fix.** The pool file is written first, as `pool.toml.unfinished`, and renamed last. The next try deletes the keys that such a file lists, and a stand-in that was made for it, and nothing else. The folder is locked meanwhile.

**Test.** `test_a_killed_init_is_simply_run_again` in `tests/test_restore.py` kills it at four points, and fails at each without the fix.

**Checked independently.** `init` was killed at 148 system calls, on both models, and every folder was finished or could be run again. Stray `.partial` files remain.
