# Two faint leaks

## The problem

Promise 5 was [undecided](attacks-on-version-2.md#promise-5) with drafts, with declared prefixes and among long streams. With drafts the interval kept leaving out 0.5.

## Finding them

Each scenario ran twice on c8121b9f with one seed: on two shared cores, and then with a third for the volunteers alone. These runs decide nothing. Besides the classifier, eleven single times and sizes were ranked at each stage.

| scenario | volunteers' cores | canaries scored | highest AUC | the first stage's own time for the prompt | the last stage's wait for the close |
| --- | --- | --- | --- | --- | --- |
| `drafts-integers` | shared | 5,032 | **0.524** ± 0.010 | **0.523** | **0.526** |
| | their own | 3,459 | 0.503 ± 0.012 | 0.504 | **0.527** |
| `short-prefix` | shared | 6,583 | **0.527** ± 0.009 | **0.518** | 0.500 |
| | their own | 4,807 | 0.499 ± 0.010 | 0.504 | 0.505 |

**The larger leak was the drill's.** An auditor begins the displaced answer just as the canary's prompt is out, and on shared cores it slows the volunteer. One at home shares no core with it.
So `drill --volunteer-cores` keeps them apart. It is off by default, and no existing test uses it. A volunteer on an auditor's own machine does have that signal.
Giving every session a dummy displaced prompt would hide it there too, at the cost of serving alone, so that was not tried.

**The smaller one was real.** A canary's close reached volunteers about 130 µs later. The gateway ended the attempt, made its draw, built the audit's job and woke the tasks for it, and only then told the volunteers. Every canary has an audit, and only a fifth of other sessions do.
It now tells them first. That feature then scored 0.498 on 4,830 canaries. The same delay said something of the draw, too.

**Drafts were a wrong guess.** Neither leak has to do with them.

## The plan for deciding promise 5

Written before any of these runs had a score. Each runs once, with `--volunteer-cores 1`, and is neither repeated nor lengthened. The drill's own ruling decides.

| scenario | seed | seconds | share of canaries |
| --- | --- | --- | --- |
| `crowd-long` | 9101 | 1,500 | 0.3 |
| `lone` | 9102 | 1,200 | 0.5 |
| `drafts-integers` | 9104 | 700 | 0.3 |
| `short-prefix` | 9105 | 400 | 0.3 |
| `drafts` | 9106 | 900 | 0.3 |

`lone` also runs on SmolLM2-135M, with seed 9103, one request a second for 500 s, and only canaries. If over 2% of those are late, a lone session is at best undecided.

## The rulings

The AUC is the highest of those that decide. Requests failed only in `drafts`. `crowd-long` and `lone` began before the close was mended.

| scenario | cores | AUC | late canaries | ruling |
| --- | --- | --- | --- | --- |
| `crowd-long` | 3 | 0.507 (0.497 to 0.518) | 0 of 5,310 | kept |
| `lone` | 2 | 0.509 (0.500 to 0.519) | 0 of 9,093 | kept, but see below |
| `drafts-integers` | 3 | 0.507 (0.500 to 0.515) | 0 of 10,578 | kept |
| `short-prefix` | 4 | 0.500 (0.493 to 0.508) | 2 of 10,915 | kept |
| `drafts` | 4 | 0.509 (0.500 to 0.518) | 14 of 7,273 | kept, but overloaded |

**`drafts` was overloaded again: 9,467 of its 31,684 requests were not answered.** The host took a fifth to a half of the cores' time meanwhile, which is the likely cause; the errors were not looked into.
Its floor was then too high for many drafts, so wrong drafts on a pool with room are still not drilled. One feature alone scored 0.520 there, with nothing held out.

**The lower floor of a lone session is still barely tested.** It needs a steady auditor, and the machine's other cores were busy. By the gateway's log it was in force at 2% of the roll calls in `lone`.
On SmolLM2 it was 2% too, and none of 479 canaries was late. A further run there, outside the plan and with one more core, had 14%, and none of 520. It was never much under 1.9 times the auditor's best, where 1.5 is possible.
That an unsteady auditor is allowed only 1.25 times what its probes take, and no canary was late, suggests that 1.5 is enough. A quiet machine would show it.

**A hint is left.** Part way through `lone`, whose links have no delay, a canary's second gap was 20 to 35 µs shorter, which alone scores 0.52 ± 0.011. It is the best of 22 features, and its cause is not known.
The classifier has the mean and the longest gap, but not that one. On lines of 15 to 25 ms it scored 0.501.
