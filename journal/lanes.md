# Lanes of cores for the tests

**The problem.** CI took 30 minutes, mostly idle, and refused submissions for tests that depend on load. Four phases ran one after another, all workers shared all cores, and no test's time was kept.

**What the tests take.** At f0800d93 the 1,175 Python tests took 10,975 s of the clock between them, and 3,982 s of processors: a third of a core each. That was ten workers on eight cores, beside compilers, and three tests failed.
So most tests bear company well. Two of the three hold a pool to a time or count its guesses. The third, of a spoilt prefix, found no wrong answer before the flag, and was not traced.

**The design.** A lane is four cores. Three eighths of the lanes take one test at a time: Rust's pools, and then the Python tests that are marked `own_cores`. The others take four Python tests each, and then Rust's units.

Leases on cores, shared by both runners, would even the two sides out. They were not built: a test that needs a whole lane would wait for the longest of four others, and the two sides differ by only a minute and a half.

| on 32 cores, one run each | pools, then `own_cores` | Python, then units | after the build | failed for load |
| --- | --- | --- | --- | --- |
| beside compilers, at a load of 100 to 175 | 518 s, and not finished | 634 s, and not finished | | two drills, by their assertions |
| at a load of 50 to 65 | 435 + 145 s | 550 + 125 s | 675 s | none |
| with nothing beside it | 389 + 149 s | 469 + 119 s | 588 s | the overload's |

The lanes, the order and running side by side came together, so their gains are not known apart. The longest test takes 198 s, and the Python tests' sum over 20 workers is what limits the run.

**Eight cores for the busiest drills.** Nine drills use 1.4 to 3.5 cores and must answer every request, and three of them failed on a busy host. They now run first, in lanes of eight, which takes 136 s.
With more Python tests on cores of their own too, a run takes 698 s after the build.

**Finding rare failures.** One clean run shows little: of four on a quiet machine, three had failed, mostly in different tests. So we ran the Python tests over and over at loads of 100 to 290, some with five or ten times the canaries, and kept each failure's folders.
We also noted how much of its limit each `eventually` used, and read every test for what chance could do to it. Reading found more than running did. [The causes](tests-that-failed-now-and-then.md) were mostly the tests' own.

## What those runs found

| test | cause | what was done |
| --- | --- | --- |
| `test_no_answer_is_audited_while_the_only_auditor_…[hung]` | The test. It waited for the gateway to notice. An auditor now watches its own probes too, and if it notices first it is sent no audit. A pause of 4 s before the first request shows that. | After 25 s it takes the auditor's own word. An independent reading found its demands the same. No test now shows that the gateway's watch alone ends `audited`. |
| `test_no_wrong_answer_stays_audited_…` | Probably the test. Its pair alters 2% of requests, which is outside promise 2, and by calculation none of those is drawn in one run of 700. | **Nothing.** Letting it go on until the pair has a case would also pass lost audits, so that was undone. **It was seen twice in some 150 runs, which is more than that explains,** once at a load of 150 and once with the verifier paused. Outages did not lower the draw: 16.2% before, and 16.1% after. |
| `test_a_long_context_asks_for_no_more_than_…` | The product. It asked for 124 MiB, and one peak was 82.3; twelve more were 85 to 90. | The program's own part is now 36 MiB, and was 40. The test is unchanged. |
| `test_overload.py`, with a first word after 31 s | [A known fault of the product](bugs/bug-2661-long-waits-in-an-overload-again.md), which lanes made likelier. The test pins the pool to one core, and a gateway that was started in a lane has 4 threads there, and not 32. In lanes on an otherwise idle machine, five runs gave 21 to 24 s, and three of f0800d93 gave 23. | **The fault is not mended;** that takes a new admission. The test's nodes start on all cores again, as before there were lanes. It still runs beside the other tests, with the same limits and load. Running it alone was tried, and an independent reading rejected that as an easing. |
