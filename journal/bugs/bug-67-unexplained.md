# Bug 67: five things that nobody had explained

None of those runs' records was kept. What follows is from the code, and says what is only a guess. No fault of the pool that is left could be shown, so there is no test that is expected to fail.

**A verifier was found dead in a soak. Mended, if the guess is right.** A killed process keeps its port until it has wholly ended, and a node that found its port in use ended at once.
It now tries for 2 s. `a_port_that_is_about_to_be_free_is_waited_for` fails without that. The cost is that a port which is really taken is reported 2 s later.

**4,096 volunteers filled over 60 GB. As designed.** That is about 15 MB each. A default request has 12 rows on average, so a hop's two tensors of 256 `f32` values a row take up to 24 kB.
A volunteer keeps 512 hops for each of two gateways, which is up to 25 MB, or 100 GB for all. So 60 GB needs no leak. `the_last_512_hops_survive_a_restart_and_older_ones_are_deleted` holds the limit. We did not repeat the run.

**AUCs of 0.84 and 0.96, with intervals above 1. The interval is explained, and the scores are not.** The margin is at least four standard errors of a guess, less 0.02, and was printed to both sides.
With 36 canaries that is 0.17, so 0.84 reached 1.01. Intervals are now cut at 0 and 1. But 0.84 is seven such errors above 0.5, so few canaries do not explain it, unless their scores hung together.
It was more likely a leak of the injector, which [is gone](bug-62-canaries-take-a-requests-place.md). A pool's first seconds have not been measured since.

**7 of 4,460 answers were `unverified` in a Gemma drill. Not explained.** [Twelve such drills of fifteen](../whole-route.md) had honest answers tainted, so hits and look-backs were frequent. An audit that stays open
makes a gateway serve `unverified`, as in bug 50. That would fit, but it is a guess. Since the self-check, [nine such drills](bug-34-gemmas-tainted-answers.md) had no `unverified` answer among 39,579.

**Two tests of streams each failed once on a loaded machine. One such failure was repeated.** `streams_are_whole_and_right_though_a_volunteer_of_each_stage_is_killed_in_turn` allows a gap of 2.5 s between tokens, by the wall clock.
It broke that limit when two runs of SmolLM2 shared its four cores, with every answer whole and right. Its drill, without the links' delay, had a longest gap of 0.14 s alone, and 2.2 s beside twelve busy loops, where the median went from 9 ms to 270.
So the pool was short of CPU. The limit is unchanged. We do not know that the first failures were of this kind.
