# Bug 216: after a restart, a stop missed answers that were dated ahead

**How it showed.** By an independent reading of the fix of [bug 213](bug-213-wrong-date-at-a-start.md).

**Cause.** For answers from before a restart, [a stop](bug-08-stop-and-past-answers.md) was applied by date. So an answer through a stopped pair could read `audited`, and not `unverified`, if its gateway's date had been ahead.

**Fix.** No dates are compared. An answer's row names the stops that its volunteers had behind them as they joined it, and after a restart every other stop of theirs is against it.
The date in a stop only tells it from the next, so one with a lower date, as after a restore, counts too.

**Test.** `after_a_restart_a_stop_is_against_just_the_answers_before_it_whatever_the_dates` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** The book's format has changed. An answer that began after a stop, but before its gateway heard of that, turns `unverified` in a restart.

**Checked independently.** By reading; nothing was found. Its test is stricter than the one that showed the bug.
