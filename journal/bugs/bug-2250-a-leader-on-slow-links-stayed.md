# Bug 2250: look-ups got a 503 while the leader's links were slow (open)

**Found by** the record of promises (seed 7006).

**How it showed.** With each reply on the leader's links a quarter of a second late, 52 of 89 look-ups were refused in 25 s, and 49 answers were `unverified`. The two other verifiers were well.

**Cause.** Its followers heard it often enough not to replace it. But it heard them later than the 0.7 s that it needs to renew a lease, and a gateway with no lease reads nothing.

**An attempt that was undone.** In 1e67b9c0 a leader that the majority had answered that late three times in 10 s had another elected, as one that is stopping does. With only its replies late, by 0.21 to 0.3 s, none of 550 look-ups was refused.

An independent test then made all verifiers' links slow. The hand-over failed, the same leader was elected again, and that repeated every 3 s: 60 of 97 look-ups were refused, against 18 before. Even a round trip of 0.36 s, which is to cost no leader its place, cost three elections and 39 labels. With only the leader's links slow both ways, it took three elections and cost 105 labels.

**What another attempt needs.** Proof that the heir's own links to a majority are quick, and a rest after a hand-over that fails. Or gateways could read without a lease, which would mend look-ups and not labels.

**Test.** `test_look_ups_are_answered_though_the_leaders_links_are_slow` in `tests/test_elections.py`, which is expected to fail.
