# 2272. Five mismatches with the manuals of CUDA and Vulkan

**Found by** an independent reading of those manuals. None of this has run on a real card.

**Seen.** With devices that fail on purpose: a stage that did not fit on the fastest device stopped its node; one session of over 131,072 positions failed its whole batch; a driver's error 226 overflowed the stack; and all layers of 512 rows were one submission at any position, which a watchdog may not wait for. By reading only, a thread that waited for CUDA spun.

**Cause.** Devices were ranked on a toy layer. The scheduler knew no limit on positions. `cudarc`'s enum of errors was that of CUDA 12.1. Submissions were cut by rows alone.

**Fix.** A stage goes to the first device that has room. A session that is too long fails alone. The enum is that of 13.4, so only a later driver's code could still be outside it. A submission has at most 512 rows of one layer, and 2²² attended positions; those bounds are calculated, and not timed. Waits block.

**Test.** `a_stage_that_does_not_fit_on_the_fastest_device_goes_to_the_next`, `a_session_that_is_too_long_for_the_device_fails_alone`, `test_an_error_that_only_a_newer_cuda_driver_has_is_named` and `a_prompt_is_submitted_layer_by_layer_and_in_fewer_rows_late_in_its_session`. The blocking wait has none.
