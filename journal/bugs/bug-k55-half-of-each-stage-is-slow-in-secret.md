# K55: half of each stage is slow in secret (partly fixed)

**Who found it.** A test of [bug 61](bug-61-volunteers.md), which has the earlier attempts.

**How it showed.** In the simulator, with two volunteers in each stage and one of them 100 ms slower at each step, 2,400 to 4,977 of 10,007 requests failed.

**Cause.** A list of the traces showed a jam. An attempt that stands at a slow volunteer holds a place at all eight of its route. So the quick ones were full, further attempts went to the slow ones for want of room, and those filled the quick ones again.
Route penalties did not end it: they fall on the quick neighbour too, and one late answer lifts them.

**Fix.** A volunteer at which over a quarter of the traced steps stand, of those that reached it, gets a window of one attempt (`dispatch/src/routing/windows.rs`). That grows by one with each window of quick attempts.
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

**Tests.** `nor_does_half_of_each_stage` and `a_pool_that_is_slow_throughout_fails_no_request` in `lab/tests/simulate.rs`, and `a_neighbour_that_lies_in_traces_…` in `dispatch/tests/gateway/sessions.rs`.

**Cost.** A busy volunteer whose neighbour lies in bursts had 43% of its stage's work, where it had 48%.

**What is left.** All the rows above that are over 10: `known_issue_half_of_each_stage_that_is_a_little_slow_…`. Only the stand-in has windows, since a stream would keep one shut for minutes. On a language model four seeds lose 0, 0, 0 and 19 of about 2,000.
