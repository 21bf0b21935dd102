# K102, K114, K115 and K116: tests that are weak, or are not run (open)

**Found by** independent readings of the tests. These are gaps in the suite, so no test can be expected to fail for them.

| bug | what is left |
| --- | --- |
| K102 | `streams_are_whole_and_right_…` allows a gap of 2.5 s, and replays take 0.9 to 1.6 s of processor time. [It can fail on starved cores.](../tests-that-failed-now-and-then.md) |
| K114 | [Bug 1080's](bug-1080-a-verdict-while-the-label-waits.md) test finds its bug in only 5 of 12 runs. |
| K115 | [A drill with no answer to compare](bug-362-a-drill-with-no-answer-to-compare.md) counts as no evidence. No test has a step that never ends, or the shelf giving way under an open answer. |
| K116 | Tests that are marked `run=False` run only with `--runxfail`, and the slowest of Rust's only with `--ignored`. |
