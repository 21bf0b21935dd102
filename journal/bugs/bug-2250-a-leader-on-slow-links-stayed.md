# Bug 2250: look-ups got a 503 while the leader's links were slow

**Found by** the record of promises (seed 7006).

**How it showed.** With each reply on the leader's links a quarter of a second late, 52 of 89 look-ups were refused in 25 s, and 49 answers were `unverified`. The two other verifiers were well.

**Cause.** Its followers heard it often enough not to replace it. But it heard them later than the 0.7 s that it needs to renew a lease, and a gateway with no lease reads nothing.

**Fix.** A leader that the majority has answered that late three times in 10 s has another elected, as one that is stopping does. It then does not do so again for a minute. At delays of 0.21, 0.25 and 0.3 s, none of 550 look-ups was refused, and one answer was `unverified`.

**Test.** `test_look_ups_are_answered_though_the_leaders_links_are_slow` in `tests/test_elections.py`.

**Cost.** If all links are that slow, or the machines that busy, each verifier hands over once a minute to no gain.

**What is left.** The first seconds can still cost look-ups. The record's run, whose links lose packets, was not made again.
