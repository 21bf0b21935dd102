# Bug 1080: an unseen answer is handed over `tainted` while its gateway's disk hangs

**How it shows.** Found by an independent record, seeds 750 and 753. Three answers that were not streamed came as `tainted`, where they should have been made again. Each time a volunteer on the route was flagged while the gateway's disk hung. The labels were true.

**Cause.** By reading: an answer is found fit first, and its label then waits for the disk. A verdict can come between.

**Fix.** A response's label comes from memory, and waits for nothing. For an answer that nobody has seen, `Gateway::accept` takes the label and decides in the same step whether to make it again. The response carries that label, unless an outage has begun since.

**Test.** `test_an_answer_is_made_again_if_a_verdict_comes_while_its_gateways_disk_hangs` in `tests/test_labels.py`. The test beside it used to allow two such answers, and now allows none.

**Why that test timed out, one run in three.** Its pool had one auditor, so the gateway confirmed each hit by itself, and had to read the stage from the disk that hung. The answer that waited for that audit got a 503 after 24 s, and two such stalls used up the test's minute.
That is so before and after this fix, and no label is wrong by it. The test now has two auditors.
