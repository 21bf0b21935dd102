# Bug 2865: publishing `exact = false` can make members with a `--class` exit

**Found by** an independent test of the fix of [2862](bug-2862-exact-sent-coarse-members-away.md). Before that they had exited at `exact = true`. **Open, and not tried.**

**How it showed.** Six `q8` members served on in `exact`. The operator published `exact = false` while a long answer was under way, and four of them exited, in 2 of 2 runs. With no answer under way all lived, unless they skipped the self-test.
With two gateways, one of them paused, they lived, but that one gave 503s for about 30 s.

**Cause.** A volunteer starts afresh in its own class at once. The gateway is still draining, and judges by the edition that it started with. Its refusal of the class is final.

**A fix might be** for the gateway to say "not yet" where its latest edition allows the class.

**Test.** None yet.
