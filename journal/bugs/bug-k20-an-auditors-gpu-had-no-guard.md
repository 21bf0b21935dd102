# K20. An auditor's GPU had no guard

**Found by** the author of displaced answers, by reading. It has never been seen, since nothing has run on a GPU.

**Cause.** The default dates from when auditors only found hits, which a second one confirms. Since they compute displaced answers too, a flipped bit would reach a user as `exact`.

**Fix.** It is guarded like any other GPU.

**Cost.** Half the speed and twice the memory, on an auditor's GPU. `--guard off` is for a card that corrects errors.

**Test.** `test_every_trusted_gpu_is_guarded` in `tests/test_integer_pools.py` needs a card, and so **has never run.** The guard itself is tested in `crates/batching/tests/engine.rs`.
