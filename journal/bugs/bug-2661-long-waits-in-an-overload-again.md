# Bug 2661: waits of over 30 s in an overload, perhaps again

**Found by** the author of 2278's fix. **It is no regression from 20ced15e,** but what is left of [2251](bug-k53-short-prompts-wait-over-30-s.md).

**How it showed.** Under the load of `tests/test_overload.py`, on a machine at a load of 60 to 100, 8 of 9 runs had waits of over 30 s, up to 52 s. 862ecad8 beside it had none in 2 of 2. The newer programs were built with less optimisation.

**Measured again,** with release builds. Each pair of rows ran side by side, once, with 4,500 requests, on a busy machine.

| programs | the gateway's threads | busy loops on the pool's core | waits over 30 s | the longest |
| --- | --- | --- | --- | --- |
| 20ced15e | 2 | 0 | 458 | 55 s |
| since 2278's fix | 2 | 0 | 0 | 27 s |
| 20ced15e | 2 | 6 | 3,274 | 122 s |
| since 2278's fix | 2 | 6 | 2,165 | 80 s |
| 20ced15e | 32 | 0 | 798 | 73 s |
| since 2278's fix | 32 | 0 | 0 | 24 s |
| since 2278's fix | 4 | 6 | 1,577 | 49 s |
| since 2278's fix | 32 | 6 | 28 | 33 s |

In the first pair the gateway took 10.7 and 12.4 ms of CPU for each answer, refusals included. 862ecad8 was not run again.

**Likely cause.** The test pins the gateway and 20 volunteers to one core, which the kernel shares out by threads. A gateway that was started on four cores has four, and gets too little once the core is slow or shared. It then falls behind before admission, whose limits on waiting start only when it has read a request.
With two threads on a core that lost half of its time, it refused nothing, and the last first token came after 316 s. [The limits](../../docs/known-issues.md#service) say so of a pool that is far short of CPU, and `tests/test_recorded_breaks.py` has the test that is expected to fail.
