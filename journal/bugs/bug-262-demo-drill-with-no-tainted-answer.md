# Bug 262: the test of the demo's pools failed when a canary met the cheater first

**How it showed.** With `HEARTHMESH_CANARY_SHARE=0.7`, one of three drills of `scenarios/demo-llm.toml` reported `tainted_receipts` as not tested. The test asks for `true`.

**Cause.** That cheater alters every session. If its first is a canary, it can be in quarantine before it serves any user, so that there is no receipt to taint. The pool did right.

**Fix.** `the_demos_pools_keep_every_promise_until_their_cheaters_are_caught` runs another drill if no altered answer reached a user and `tainted_receipts` was not tested.
Every drill must keep every other promise, and one of at most five must show `tainted_receipts`.
