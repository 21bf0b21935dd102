# Bug 844: Ctrl-C on a busy stage broke off streams

**How it showed.** An independent tester gave Ctrl-C to a volunteer whose stage was full but for the room that is kept for retries. Its stream stalled for 24 s and ended with "the pool is overloaded". After `kill -9` it went on. That breaks H7.

**Cause.** A session closed its attempt as soon as the roster showed a volunteer away, before it knew of another route. Since nothing had failed, it was not a retry either. A move to `exact` in quarantine took the same path, and would not go back to its own volunteer if that was slow in `exact`.

**Fix.** An attempt through a leaver is closed only once the next has a route, which is tried for at each token. Every move may use the room for retries. After 3 s without a route, a retry takes a volunteer that is slow in `exact`.

Leaving is no shelter. An attempt is still closed at once for a verdict, a revocation or an order of `exact`. One that is away gets no place in `exact`, so it also loses its sessions at any new look-back, which every new term brings.
One that was already waiting for a place finishes its open sessions in its own class, if no other route has room; they are drawn as ever. Canaries run through the same code, and nothing here reads which is which.

**Tests.** In the dispatcher: `a_leavers_session_may_take_the_room_that_is_kept_for_retries`, `a_leaver_keeps_its_sessions_until_another_has_room_or_they_end`, `a_leaver_that_comes_under_doubt_keeps_no_session` and `a_move_to_exact_on_a_busy_stage_breaks_no_stream`.

**Cost.** A move needs room at every stage while the old attempt is open. Without it the leaver finishes the session, and gives up after ten minutes as before.

**Checked independently.** In 13 rounds of Ctrl-C to one to four of four volunteers, at two gateways, 132 answers matched an undisturbed one, and none broke off. A revoked leaver lost its sessions within a second. A slow leaver on a full stage still broke a stream, which is bug 971.
