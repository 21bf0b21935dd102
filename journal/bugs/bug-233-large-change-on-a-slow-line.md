# 233. A large change of the roster left a gateway `unverified` for good

**Seen.** Some 500 kB of changes waited for a gateway on a line of 1.6 Mbit/s. It never had a lease again.

**Cause.** As in [bug 21](bug-21-large-batch.md), but on the way back. The answer to a report had 550 ms, unless the gateway had no roster at all. Each report that was given up had the leader send all of it again.

**Fix.** A gateway whose reports keep failing sends none until a ping has come back. It then waits for the answer as long as more of it arrives. Of a slow answer it takes only the roster, so it
[holds nobody up](bug-25-slow-peer.md). A link on which a long frame is arriving is not replaced as silent.

**Test.** `test_a_gateway_on_a_slow_line_follows_a_large_change_of_the_roster`.

**Cost.** After an outage, the lease comes back one round trip later.
