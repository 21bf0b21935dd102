# Bug 2480: a stream breaks off if other gateways keep its volunteer full

**Who found it.** The author of the fix of [2481](bug-2481-a-stream-pauses-for-an-hour.md).

**How it showed.** In virtual time, a stream that needed more of a volunteer's caches than its gateway's share paused, and got an error after a quarter of an hour.

**Causes.** Its reservation held back only its own gateway's requests, so the others' never left it room. And it tried again every 32 s, which used up the 32 attempts that promise 2 allows a request.

**Fix.** An answer that finds a volunteer full for the second time *claims* its rows there. Its gateway repeats that to the others of its cell each second, and each reserves its share of those rows, as for a paused answer of its own (`dispatch/src/dispatcher/caches/claims.rs`).
A rest now lasts at least a quarter of the wait so far, so the attempts last for the hour that a pause may take.

Volunteers could have kept that line. But they would have to be told each replay's length, and cannot tell the short requests that may pass it.

**Tests.** In `dispatch/tests/gateway/sessions/caches.rs`: `a_stream_that_needs_more_than_its_gateways_share_…`, which fails without claims, `answers_at_several_gateways_…`, which also passed with 300 seeds, and the former known issue, as `a_streams_attempts_last_…`.
`tests/test_full_caches.py` has real processes.

**Cost.** A new call between gateways. Long requests at the other gateways wait for that volunteer meanwhile, or are refused. After a long pause an answer goes on up to a quarter later.

**What is left.** A pause of over an hour still ends a stream. That was seen with four answers that each needed a whole cache, at one token a second. Gateways that cannot reach each other hear no claims.
