# K53, K50 and 2251: in an overload, busy users hear nothing for over 30 s

**Who found it.** An independent test of overloads, and the run of [the whole load](../the-whole-load.md).

**How it showed.** With a gateway and 20 volunteers on one core, and a fifth of those killed, a short prompt waited 66 s for a token or a refusal.

**Causes.** Each lane's waits were timed in such a run.

- A user's connections run in the order in which they woke. So its waiting requests stood behind all its streams, for up to 5 s, and each needs three such turns.
- Nothing limited sessions by how fast the pool computes, so those streams grew with the overload.
- A wait of 25 s left too little for the steps before and after it.

**Fix.** Streams that have begun have a lane of their own. Once most tokens have been slow for 3 s, users share only as many sessions as get a token in half a second, or in eight times their route's quickest (`dispatch/src/crowding.rs`).
A user who has none still gets one. Newcomers then wait for 18 s at most.

**Tests.** `tests/test_overload.py`, those of `crowding.rs`, and `a_slow_pool_admits_what_it_carries_…` in `gateway/src/api/admission.rs`.

**Cost.** Busy users get a 429 for more of an overload that the pool would have worked off in the end.

**What is left.** The limit goes by tokens' trips, so it sees neither long prompts (K52) nor the canaries' floor, and it is never under 64. The recorded runs of 2251 have about that many sessions, and keep their mark. The whole load has not run again.
