# 234. A volunteer in `exact` could drip

**Seen.** In virtual time, a volunteer that had to serve in `exact` declared a hundredth of its speed there. It held an unstreamed answer of 200 tokens for 540 s.

**Cause.** The lag of [bug 58](bug-58-dripping-volunteer.md) allowed such a volunteer whatever time it had declared.

**Fix.** It has no allowance. An honest one needs none, since it [runs the reference for every coarse step](bug-28-framed-volunteers.md) anyway.

**Test.** `a_claim_to_be_slow_in_exact_is_no_licence_to_drip`, in `crates/dispatch/tests/gateway/sessions.rs`.

**Cost.** With `--skip-self-test`, a backend that is far quicker than its processor loses sessions while it serves in `exact`.
