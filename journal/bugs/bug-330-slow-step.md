# Bug 330: a slow step outlived its session's hops

**How it showed.** In a busy pool, an answer was `unverified` if two of its steps together took over a minute. `docs/limits.md` admitted it.

**Cause.** Tickets tell volunteers from when hops are needed. The gateway worked that out from the attempts that had ended, and allowed a minute for those still out.

**Fix.** It counts those that are out too.

**Test.** `nobody_is_told_to_drop_the_hops_of_an_attempt_that_is_still_out`, in `crates/dispatch/tests/gateway/look_backs.rs`. The test before it used to demand the old `unverified`.

**Cost.** While a step is out, volunteers keep all hops since, up to their limit of 512. That limit is [bug 331](bug-331-overtaken-step.md).

**Checked independently.** By reading; no break was found. The test before it has its last assertion again, now of an attempt that was given up.
