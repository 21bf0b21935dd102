# Bug 331: a step that hundreds of attempts overtook outlived its session's hops

It was what was left of [bug 330](bug-330-slow-step.md).

**How it showed.** A volunteer keeps a hop until the gateway has begun 512 more attempts with it, and the gateway counts on 409. If so many began within two steps of a session, its answer was `unverified`.
Cancelled requests count, so where a step takes many seconds one user could bring that about. If so many began between the start of an audit and its last opening, honest volunteers could not show the hop, and went into quarantine.
The first was shown by a test of the dispatcher, and the second was found by reading.

**Fix.** With every hundredth attempt, the gateway names to a volunteer the hops of that age that it still needs: of attempts that are out, or whose audits have begun. The volunteer keeps them as if they had just taken a step, and writes that down, so a restart does not undo it.
The gateway counts on it only once the volunteer has answered, and only if the hop still had to be held then. So a call that is lost blames nobody, and each hop has three chances.

**What it leaves.** A volunteer that answers no such call while 300 attempts are begun with it is where it was before. A first step that 512 attempts overtake is still refused, and its request goes another way.

**Cost.** At most one call for every 100 attempts, and none while no hop is that old. A file of up to 32 hops stays for each that is kept.

**Tests.** `crates/dispatch/tests/gateway/keeping.rs`, and `a_hop_that_its_gateway_asks_to_be_kept_…` in `crates/node/tests/volunteer/hostile.rs`.

**Checked independently.** On real processes, nine hops whose audits an outage broke off were all shown and passed after 1,500 later attempts. By reading, a volunteer that answers no call leaves only attempts through itself unverified, drawn or not.
The call told of a draw too early ([640](bug-640-a-call-to-keep-told-of-a-draw.md)).
