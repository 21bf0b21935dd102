# Bug 1080: an unseen answer is handed over `tainted` while its gateway's disk hangs (open)

**How it shows.** Found by an independent record, seeds 750 and 753. Three answers that were not streamed came as `tainted`, where they should have been made again. Each time a volunteer on the route was flagged while the gateway's disk hung. The labels were true.

**Cause.** By reading: an answer is found fit first, and its label then waits for the disk. A verdict can come between.

**Why it is open.** No fix was tried. The loop that makes an answer again would have to take in the label.

**Test.** `test_an_answer_is_made_again_if_a_verdict_comes_while_its_gateways_disk_hangs` in `tests/test_labels.py` is expected to fail. It showed this in two runs of three, and timed out in the third.
