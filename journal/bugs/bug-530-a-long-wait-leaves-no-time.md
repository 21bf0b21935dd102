# Bug 530: a long wait at the pace left a request 4 s for its first step

**How it showed.** In a run of SmolLM2 on overloaded cores, a request got "failed on every route that was tried". Its logs were not kept. The cause below was found by reading, and fits that run, in which long prompts waited 25 s.

**Cause.** The fix of bug 61 takes a request's wait from the time of its first step, so that its user hears within 30 s. The pace's wait counted too. After 25 s, the first chunk had 4 s, which busy volunteers can miss, and the error named the routes.

**Fix.** A prompt that the pace may keep for over 25 s ([bug 461](bug-461-no-limit-on-the-paces-wait.md)) has all of the usual time for its first step. Any other request whose time was cut short is told that the pool is overloaded.

**Test.** `a_request_that_gets_no_step_back_is_refused_within_30_s_however_long_it_waited_to_begin` in `crates/dispatch/tests/gateway/sessions.rs` holds the error. The longer time has no test.

**Checked independently.** By reading. A busy gateway's wait still left the first step 4 s, which [bug 620](bug-620-refused-with-room.md) mends outside an overload.
