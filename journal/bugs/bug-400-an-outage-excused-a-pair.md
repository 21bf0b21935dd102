# 400. A short outage erased a withholding pair's draw

**Seen** by reading the fix of [bug 37](bug-37-smaller-promises.md), and then in tests of the dispatcher; not on real processes. That fix left a trace only if the gateway went. But nobody has to show an attempt that has become unverified.
So a pair that was asked to open a bad hop could keep silent, and knock out the leader or the auditors for a moment. It was then in no quarantine, and its try went on. Each such blow makes a miss about 20 times likelier.

**Fix.** An audit remembers whether its attempt counted when it began, and so does the one that makes up for it. If it then lacks a hop, the gateway reports that as erased, and checks that volunteer's hops until the report is acted on.
The judge draws all of them for 2,150 requests, which blames nobody.

**Tests.** In `crates/dispatch/tests/gateway/withholding.rs`: `a_pair_whose_silence_is_excused_only_after_it_was_asked_loses_its_try`, `so_does_one_that_knocks_out_the_auditors_…` and `silence_on_an_attempt_that_was_unverified_…`.

**The remainder.** Any cheater still erased a draw if it kept all auditors away while the gateway began some 500 attempts with it, or had the second audit fail too.
Now a draw [stays open](../../crates/judge/docs/statistics.md#knocking-out-a-gateway) until each hop has passed or is reported, with no excuse. Honest pools do not pay for a long outage, since volunteers are [asked to keep](bug-331-overtaken-step.md) those few hops.
An audit that fails three times is reported for all of its hops. Tests: `so_does_one_that_keeps_the_auditors_away_…` in the same file, and `however_long_and_often_the_auditors_are_away_…` in `open_draws.rs` beside it.

**Checked independently.** Reading and tests of the dispatcher found two faults in this fix: a pair could outlast the second audit ([480](bug-480-a-pair-outlasted-the-second-audit.md)), and one user could cost honest volunteers a try ([481](bug-481-a-long-session-cost-honest-tries.md)).

**Checked independently,** for the remainder. By reading it holds, and the changed tests are as strict. What was found beside it is under [bug 37](bug-37-smaller-promises.md#checked-independently).
