# 643. Requests that are written off shorten a case

This is open. It was found by reading the proof of Theorem 2. No cheater was seen to escape by it.

After a hit or an erased draw, every hop is checked for 2,150 requests, which outlasts any window that had begun. A request counts toward those if it is audited when it ends, or when its audit does.
But an outage may write it off afterwards, and then it is no part of a window. Each outage takes at most 150 in that way. So a cheater that can bring about several has a new try within one window, which the proof does not allow for.

**What was considered.** None of it was built. To count requests only once all are finished would let one slow audit hold back thousands, which would then shorten a later case.
To take them back after an outage needs a new report, and misses a gateway that crashes. The likely fix is to count each volunteer's requests as they settle for it.

**Test.** `known_issue_643_…` in `crates/dispatch/tests/gateway/open_draws.rs` shows the count.
