# Bug 2071: with the guard, `--memory-mib` was passed

**Found by** an independent test of the volunteer's program.

**How it showed.** With a cap of 220 the volunteer held 272 to 286 MiB.

**Cause.** The cap was shared out for one copy of the weights and caches, and the guard makes two.

**Fix.** `Footprint` counts both, by whether the device that was opened has the guard. This was run on a processor with `--guard on`, and not on a GPU.

**Test.** `test_the_guards_second_copy_…` in `tests/test_memory_caps.py`.

**Cost.** A guarded volunteer has up to half as many sessions within the same cap.
