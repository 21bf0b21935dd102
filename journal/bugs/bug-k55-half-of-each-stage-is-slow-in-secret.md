# K55: half of each stage is slow in secret (tried, and undone)

**Who found it.** A test of [bug 61](bug-61-volunteers.md), which has the earlier attempts.

**How it showed.** In the simulator, with two volunteers in each stage and one of them 100 ms slower at each step, 2,400 to 4,977 of 10,007 requests failed.

**Cause.** A list of the traces showed a jam. An attempt that stands at a slow volunteer holds a place at all eight of its route. So the quick ones were full, further attempts went to the slow ones for want of room, and those filled the quick ones again.
Route penalties did not end it: they fall on the quick neighbour too, and one late answer lifts them.

**The attempt,** which is commit 298ef3ce. A volunteer at which over a quarter of the traced steps stand, of those that reached it, gets a window of one attempt. That grows by one with each window of quick attempts.
A request waits for a quick volunteer's room sooner than go beyond a window. Windows hold only for 8 s after a quick attempt, and not in a stage whose volunteers all say that they are behind. Without either condition a pool that was slow throughout lost 16 to 175 requests, where it had lost none.

| failed of 10,007; four or five seeds | before | after |
| --- | --- | --- |
| half are 100 ms slower, and keep quiet | 2,400 to 4,977 | 0 |
| 400 ms slower | 3,284 to 5,776 | 0 to 16 |
| 30 ms slower | 1,869 to 2,720 | 1,186 to 3,884 |
| 100 ms, and they say that an attempt costs 0 to 5 ms | 3,221 to 6,949 | 0 to 386 |
| 100 ms, and they say 10 or 30 ms | 0 to 965 | 0 to 631 |
| 100 ms, quiet, for 200 s (of 50,000) | 23,103 to 28,919 | 0 to 1,549 |

The rows for 400 ms, 30 ms and 200 s were measured before volunteers that say they are behind got windows too. It was not run on real processes, whose volunteers do not keep quiet.

| also tried | failed |
| --- | --- |
| Retry on the route that was last quick. | 810 to 5,181: none is found. |
| Avoid whoever has held any one step. | 0 to 3,515: a step on its way makes a quick one look guilty. |
| A window that grows by 2% in each round trip. | 0 at 30 ms too. But a neighbour's lies could then keep an honest volunteer from its share for a minute at a time. |

**Why it was undone.** An independent drill paused one of two honest pipelines for 7 s in every 12, at 150 requests a second. About 600 of 8,220 requests failed, where none had before. That was put down to the windows, and not confirmed: a volunteer that is back from a pause would have a window of one. The same drill then showed no difference on quiet cores, or in the simulator, and the two builds were not optimised alike.

**A fair comparison** then ran that drill on one build with a switch, both side by side on four cores of a very busy machine.

| | with windows | without |
| --- | --- | --- |
| links of 40 to 60 ms, 3 runs: refused as overloaded | 0 | 0 |
| on time | 89% to 96% | 94% to 99% |
| links of 70 to 80 ms, 8 runs: refused as overloaded | 488 and 80, in two runs | 80, in one |
| on time | 36% to 80%, and 66% on average | 47% to 79%, and 64% |

In the simulator, 32 runs at 150 to 300 requests a second gave the same failures with both. With the windows back, all of `lab/tests/simulate.rs` passed, half of each stage included.
So no harm was shown, but eight such runs cannot rule it out, and the windows stay out. A next attempt should lift the window of one that was silent, and run the drill on quiet cores.

**Test.** `known_issue_half_of_each_stage_that_is_slow_and_quiet_about_it_fails_requests` in `lab/tests/simulate.rs`.
