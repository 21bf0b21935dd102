# K54: streams that begin as their gateway starts are 50 times slower to their end

**Who found it.** A recorded run under faults saw it once. An independent test of recordings then showed that any restart is enough, and traced it.

**How it showed.** 60 tokens took 12 to 20 s where 0.2 s is usual.

**Cause.** Two together. The first roll call to an auditor includes dialling it, and was taken for the round trip. And a session copied the reference's costs once, for the floor of all its tokens.

**Fix.** The first call to each auditor is not timed. And a session, with its displaced answer if it has one, takes the latest costs once a token has become over twice as cheap by them.
That also covers an auditor whose first timing of itself was slow. The lower costs hold only for tokens to come, and depend on roll calls alone, so no coin moves a floor.
Following every change downwards was rejected: the running minimum of a noisy figure would wear a long session's slack away, and make its canary late.

**Tests.** `the_time_to_dial_an_auditor_is_not_taken_for_a_trip` and `a_stream_that_began_in_a_slow_moment_is_slow_for_that_moment_only` in `gateway/src/reference/tests.rs`.

**Cost.** One more call to each auditor at a gateway's start. A prompt's floor still goes by the costs at its start.
