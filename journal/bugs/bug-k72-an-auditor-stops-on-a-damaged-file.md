# K72: an auditor stops on a damaged file

**Who found it.** The author of pools in integers, by reading.

**How it showed.** An auditor whose stage's file was damaged or removed after its start exited at its first coarse audit. So did a gateway that had to confirm a hit on such a stage.

**Cause.** The `f32` form of a stage is read at its first use, deep in the arithmetic, where a failure could only be a panic. A gateway read the integer form ahead, but not this one, so a coarse hit could also hang it.

**Fix.** Both roles read the form that a hop needs before they compute, in `host/src/stage_files.rs`. If that fails, the node logs the file's name, is not ready, and reads it again until it is sound. The call fails, so it clears nobody.

**Tests.** In `tests/test_damaged_weights.py`: `test_an_auditor_whose_file_is_bad_…`, and two of a gateway. Those demanded its exit. They now demand that it is not ready, calls no hit false, and flags the cheater once the file is mended.

**Cost.** Such an auditor takes no audits in `exact` either.
