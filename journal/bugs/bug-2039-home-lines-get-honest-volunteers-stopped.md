# Bug 2039: on home lines, honest coarse volunteers are stopped

**Who found it.** An independent test of blame.

**How it showed.** Stock `q8` volunteers on lines of 5 Mbit/s, serving chats of 2,000 tokens, were published as `stopped`, and right answers turned `tainted`. Healthy auditors also took themselves for cut off.

**Cause.** An opening was allowed the time that it would take alone on a line. But openings queue, and a recheck's comes behind all earlier ones. When its 20 s were up, two holders that were still sending counted as withholding. Pings waited in the same queue.

**Fix.** In a recheck or a full check, the auditor waits on while bytes keep coming from the holder, for up to the ten minutes that one who is away has.
A link keeps its order, so the auditor also pings: if the answer comes and the opening has not, nothing was in its way, and it is withheld. So a withholder gains nothing by opening other hops.
Bytes that come during a ping also show an auditor that it is not cut off. And a volunteer whose queue is too full for an opening closes the link, and is asked again, where it used to drop the reply.

A first audit's time was left alone. It holds up settlement, so a pair that dripped bytes could make others' answers `unverified`.

**Tests.** `auditor/src/gather/calls/tests.rs`.

**Cost.** A pair that drips bytes and answers no ping is stopped after ten minutes and not 20 s. It is in quarantine meanwhile.

**Slow lines.** Since [K89](bug-k89-openings-pass-the-cap.md), a volunteer of a converted pool whose line is under 8 Mbit/s serves in `exact`, and is asked for nothing.

**What is left.** In a pool that is not converted, or on a line that is far slower than it measured, a pair still goes into quarantine until its recheck has passed. With over ten minutes of openings queued it is taken to withhold, and so is a holder whose link to an auditor carries under 0.5 Mbit/s, which the transport closes.

**Expected to fail.** `known_issue_2039_…` in `crates/auditor/src/gather/calls/tests.rs` shows the first audit that does not wait.

## Since version 4

[Silence is no proof](../silence-is-no-proof.md). A holder that is taken to withhold still serves a term. But no right answer is tainted, and its first stop is not published.
