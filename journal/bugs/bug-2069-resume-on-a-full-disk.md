# Bug 2069: a link's machine could not resume on a full disk

**Found by** an independent test of the volunteer's program.

**How it showed.** It exited with "No space left on device".

**Cause.** It wrote the same `place` file again at each start. Its fetching, unlike a word's, never fell back on the files that it had.

**Fix.** It writes only a new place, and goes on if that fails. Links and words share `Home::fetch`, which falls back on copies whose hashes hold.

**Test.** `test_a_links_machine_resumes_on_a_full_disk` in `tests/test_setbacks.py`.

**Cost.** When no gateway answers, the stage's file is read once more.
