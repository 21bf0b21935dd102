# Bug 4: an old disk turned `tainted` into `audited`

**How it showed.** After a gateway came back on a copy of its disk, a wrong answer read `audited` again: for good, if it had been tainted in an outage.

**Cause.** The gateway could not tell an old disk from its latest, and answered before it had asked anybody.

**Fix.** The book counts its writes of bad news, and a pin beside the key has the count. A book that is behind the pin, or has no pin, never again vouches by sampling for an earlier answer.
After any start, earlier answers wait until the ledger and the other gateways have been asked. After a loss they get a 503 until the news is back, unless they are known to be tainted.

**Test.** `a_disk_that_has_gone_back_never_vouches_again_though_nobody_has_its_bad_news` in `crates/node/src/gateway/answers/tests.rs`, and `test_a_taint_from_an_outage_outlives_every_disk_in_turn` in `tests/test_gateway_disks.py`.

**Cost.** The key's folder must be writable. A copy of the whole machine takes its pin back too, and is then corrected only by the ledger and the other gateways.

**Checked independently.** A disk that hung before a kill brought the fault back ([bug 210](bug-210-taint-shown-on-a-hung-disk.md)), and so did a full one ([bug 211](bug-211-full-disk-raised-a-label.md)).
