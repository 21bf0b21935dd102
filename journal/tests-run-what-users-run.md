# Tests run what users run

## The problem

All but eleven Python files turned canaries off. So most faults never met the pace, a displaced answer or a canary's audit, which every real pool has.

## What was done

Pools now have the default settings. One answer in fifty then has no route, and a test that overlooks this fails too seldom to be found by running it once.
So each test was read for four things, and then run with 30% of canaries. Those that ask only once were also run with 90%.

| what a canary changes | remedy |
| --- | --- |
| The answer has no route, is `exact`, has no cached tokens, and no verdict taints it. | `from_volunteers` or `with_routes` |
| A long prompt that is sent again is a later turn, and stays displaced for 16 turns. | The retry allows for that. Tests of cache keys begin again with a new prompt. |
| A cheater's first bad hop may be a canary's. It is then in quarantine, where an unstreamed answer is made again, and no wrong answer gets out. | Streams, a backend that errs once, or no canaries |
| The pace limits how fast volunteers work. | No canaries where a volunteer's own cap is measured |

**Reading missed the third kind twice.** In `test_hangs.py` the cheater seemed to need three canaries in a row to spoil the test, but one would do.
The run at 30% passed, and that at 90% showed it. `test_prefixes.py` had the same flaw, which was then found by reading again.

At 30%, 277 tests passed and one failed. That one measures the share of reused tokens, which displaced answers lower, and has always run at the default share.
The ten files on outages, restores and keys came last: 111 of their 112 tests passed at 30%.

**The other showed a fault of the product, under default settings.** An auditor hangs while it answers pings. A displaced answer then fails after 5 s, the gateway dials again, and its 15 s watch for a hang begins anew.
Without canaries the watch is never cut short. With 2%, at under ten requests a second, the hang was seen after 45 and 46 s; with 30% not within 60 s, three times in three. Meanwhile most responses said `audited`.
So in a busy pool it might never have been seen. A late step no longer closes the link. The three tests of a hung auditor then passed six times in six, once with 30%.

## The test command's time

It took 1,198 s on 32 cores: 323 for two builds in turn, 222 for Rust's tests, and 640 for Python's.

- **One build.** Tests unwind and the programs abort, so each crate is compiled twice. `cargo test --no-run` does both side by side. A second run of clippy, without the tests' features, shows what the plain build showed.
- **Tests are dealt out singly,** unless they share a pool. Before, a file stayed with one worker and files were taken by their number of tests. So one of 285 s could begin late.
- **Ten workers and not eight.** Four workers used 2.8 cores between them over 88 s, so ten leave most of the machine idle.
- **The longest drill starts first.** It takes 105 s, and began late.

Together they gave about 980 s, with other pools running beside it: 188 for the build, 226 for Rust's tests and 547 for Python's, which now wait for the pace too. An earlier run beside several builds took about 1,190 s.
The changes were not timed singly, and some tests came and went meanwhile.

## Three tests that failed on a crowded machine

With a load of over 200 on 32 cores, 3 of 791 failed. The causes are from their logs and from reading; none was made to fail again.

| test | cause | fix |
| --- | --- | --- |
| `test_it_serves_only_in_its_hours_by_its_own_time_zone` | Its hours lasted 4 s, and the self-test took 10. | They last ten minutes, and the volunteer's date is put 4 s short of each end. |
| `test_a_gateway_on_a_slow_line_follows_a_large_change_of_the_roster` | A node found the shared pool file half written, and saved its own over the edit one slow sync later. | A node looks again after the sync. The test edits in one step. |
| `test_a_leaver_is_done_though_a_gateway_dies_meanwhile_and_says_so` | The volunteer left with no word of the gateway. Either that still answered after `SIGSTOP` was sent, or it was dead before the volunteer looked. | The test waits until it has stopped, and a leaver names a gateway that has gone already. |

The first guess for the third, a welcome that had not arrived, was wrong: a link counts from before its hello.

## The simulator and the drill

`both_kinds_of_scores_agree_with_a_drill` failed once, with 2.5 spoilt answers for each cheater in the drill and 7.98 in the simulator. **The simulator has not drifted.**

| | requests to a verdict | spoilt answers |
| --- | --- | --- |
| five drills, on a busy machine | 92, 93, 102, 156, 167 | 4.5 to 6.5 |
| 600 simulated runs of 25 s: mean and deviation | 108 and 23 | 5.3 and 1.25 |
| secret seed 1, the highest of all 600 | 231 | 10.6 |
| the test's two runs with real scores, seeds 1 and 2 | 170 | 7.98 |

So the test's yardstick was half as high again as the true mean, and about one ordinary run in 200 falls under a third of it. Seed 1 is also the scenario's seed, but that is no cause: 24 further pairs of equal seeds gave 105.
Real and pooled scores gave the same figures for each of four seeds. The test now divides the real runs' mean by the luck that the same seeds had among the 20 pooled runs. Its seeds, load and factors are as they were.
By a fitted gamma distribution that leaves about one failure in 10,000 on that side. On the other, verdicts come later on a busy machine: beside a build on four cores the pushing pair carried 68 requests, and about 110 are allowed.

## Scripts that had not run since the restructuring

- **A rolling restart,** as `scripts/roll-upgrade` makes it but with one build on both sides, ran to its end on four cores that were never idle. Four checks of waiting and refusals broke: of 3,954 requests, 89 hung for 120 s and 245 were refused. No other check broke.
  It was later run once on six cores, which were 23% idle: all 58 checks held, and of 4,988 requests none hung or was refused. With the same build and seed on two cores, 124 of 4,775 hung, 67 were refused, and five checks of waiting, refusals and full checks broke.
  So it takes an overload, and that is not mended. Admission counts caches and not processors. Moves may feed it, since 1,249 answers moved against 78; that was not traced.
- **`tests/promises/campaign.py` proved nothing.** With `HEARTHMESH_PROGRAMS` set, it looked for `env` in that folder when it started a node again.
- **Every edit of `scripts/plant-bugs` still applies.** None was built and run again, and `later-volunteers-not-copied` never has been.
