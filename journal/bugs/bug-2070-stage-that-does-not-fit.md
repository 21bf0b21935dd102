# Bug 2070: a link gave a stage that did not fit

**Found by** an independent test of the volunteer's program.

**How it showed.** Told "over 77 MiB" and given 79, a machine fetched its stage and exited, since its cache was too small.

**Cause.** The gateway and the volunteer each had their own sum. The gateway's left out the smallest cache, the class and the guard.

**Fix.** Both use one `Footprint`, and an offer says the machine's class and guard. A `--cache-mib` that is too small is refused before the download too. A class that is not given is taken for `exact`.

**Test.** `test_a_link_says_before_any_download_…` in `tests/test_memory_caps.py`, at the very limit, for four setups.

**Cost.** An offer has a new encoding, in version 3. With a link and `--memory-mib`, but neither `--device` nor `--guard`, the device is tested twice.
