# Bug 690: an auditor's forged revocations held up a gateway's start

**How it showed.** By an independent check of the fix of [bug 563](bug-563-a-machine-that-goes-back-forgets-revocations.md). A stolen auditor answers a starting gateway with 900,000 forged revocations.
None was believed, but the gateway stood still for half a minute or more, and took no token.

**Cause.** It checked the signatures, with no limit on time, in the task that also catches up, and copies taints to the keepers.

**Fix.** They are checked on another thread, and a start waits 5 s for that at most. What is rightly signed is taken whenever the check ends, and the rest is not kept.

**Test.** `a_stolen_auditors_forged_revocations_hold_up_no_start` in `crates/lab/tests/pools/thieves.rs`.

**Cost.** None without a thief. One can still keep two threads busy for that long at each start.

**What a stolen verifier can still do breaks no promise.** By reading, it can hand a starting gateway flags that have no verdict ([bug 563](bug-563-a-machine-that-goes-back-forgets-revocations.md)), and so many that the nodes' `bars` files grow without limit.
Promise 3 has it that verifiers "may fail but do not lie", and F16 is about load. Of a stolen verifier key only K6 and K9 speak, and they hold: such a flag has no evidence, and is no token, invitation, revocation or pool file.
Both are in [the limits](../../crates/host/docs/keys.md#stolen-keys).

**Checked independently.** Under 900,000 forgeries, 131 of 131 revocations were confirmed, each within 0.3 s.
