# Bug 990: a crowd at slow volunteers is refused whole

**How it shows.** An independent tester counted the answers in the test of [bug 461](bug-461-no-limit-on-the-paces-wait.md): all 16 prompts got a 503 after 28 s, though the volunteers had time for about five.
Of 150 prompts of 3,000 tokens, 0 to 3 were served, where 96 had been after 58 to 87 s.

**Cause.** That bug's fix. The pace knows only the reference's speed, and lets all leave. Their steps take turns at the slow stage, so all are half done when their time is up.
Without that fix such a crowd heard nothing for over 100 s.

**The attempt, which was undone.** In e54a102, a prompt gave way after a quarter of its time, if it would be late and the crowd's rows came back too slowly for it and the older ones together.

| share of canaries | users × rows | s a step | served without | served with |
|---|---|---|---|---|
| 1 | 16 × 1,000 | 0.5 | 0 | 2 |
| 1 | 12 × 500 | 0.7 | 1 | 4 |
| 1 | 16 × 500, asking again for 75 s | 0.7 | 3 | 14 |
| 0.02 | 120 × 500 | 0.06 | 48 | 51 |

An independent tester found that it did more harm than that. All three went with it:

- **1040.** A choice that gave way left its siblings running, and so broke off a stream that had begun.
- **1041.** One stall of 8 s refused 14 or 15 of 16 prompts that had all been served before.
- **1042.** Its test failed on a busy machine.

**Fix.** Streams have keep-alives now, so the limit is on progress: a prompt goes on while its chunks come back. Hedges that cannot overtake it are closed. [Overloads](../overloads.md) has the figures and the cost.

**Test.** `test_a_crowd_of_long_prompts_at_slow_volunteers_…` in `tests/test_canaries.py`.

**With the scheduler** the test failed now and then, with 4 of 16 served. A gateway that has seen no token yet begins two long prompts at a time, and the rest may wait for 13.5 s. These volunteers take 4 s for each, so to serve four and refuse twelve is what admission is meant to do.
The test had passed only because the first answer mostly ended in time to open the window. It now sends one short request first, so that twelve begin, and all of those take over 30 s. `test_an_overloaded_pace_…` has a crowd at a gateway that has seen no token, but does not count how many are served.
