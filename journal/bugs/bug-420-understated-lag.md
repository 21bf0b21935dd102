# Bug 420: a slow volunteer could switch off probes by saying that it was a little behind

**How it showed.** In `scenarios/slow/every-stage.toml`, simulated with the slow third owning to 10 ms or less of their 100, between 952 and 3,593 of 10,007 requests failed. That is [bug 61](bug-61-volunteers.md) again.

**Cause.** No step was probed if anybody on its route had said that it was behind. A word that names a small cost takes no work from its speaker, so it was free.

**Fix.** The word excuses a step only while no other attempt has been quick since that step was sent (`may_probe`). A pool that is behind as a whole is still left alone.

**Test.** `nor_does_one_that_understates_how_far_it_is_behind`, in `crates/lab/tests/simulate.rs`.

**On real processes,** `hearthmesh-lab drill scenarios/slow/every-stage.toml`, once each on four cores. For the first row, volunteers were patched to own to 2 ms at most.

| failed of 10,007, and p99 | before | after |
| --- | --- | --- |
| they understate | 6,717 | 0, and 19 s |
| they tell the truth | 0, and 2.3 s | 0, and 1.0 s |

**Cost.** Honest volunteers that are behind are probed too while others are quick, which brings route penalties and no blame.

**Checked independently.** Its test lost only its mark as an expected failure. On a language model, other seeds of the same scenario showed [bug 650](bug-650-streams-stay-on-slow-volunteers.md).
