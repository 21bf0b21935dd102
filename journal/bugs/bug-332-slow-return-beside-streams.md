# Bug 332: beside long streams, a volunteer was slow to regain its share

**How it showed.** In `scenarios/streams-at-peak.toml`, a volunteer that had been killed for 8 s [served under half of its due](../full-scale-llm.md#the-full-load-on-an-idle-machine) for a while afterwards.

**Cause.** After a penalty, only one attempt at a time could await its first token, until a *whole answer* had come. With slow first tokens that turns most turns away, and with long streams it lasts half a minute.

**Fix.** The first token ends the probation. The failures are still remembered until a whole answer, so the next penalty is as long as before.

**Test.** `beside_long_streams_a_volunteer_has_its_share_again_soon_after_a_crash`, in `crates/dispatch/tests/gateway/sessions.rs`.
The drill itself needs 32 idle cores, and has not been run again. Its check counts answers when they end, so it may still find the first half minute short.

**Cost.** One that gives first tokens and fails later gets its whole share until it does. It could always have that for one short answer.

**Checked independently.** By reading; nothing was found beyond that cost. A late first token from before the penalty ends the probation too.
