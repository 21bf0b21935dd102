# Bug 62: the first stage could tell canaries from real requests

**How it showed.** By sizes and times, the first stage scored an AUC of 0.54 to 0.60 in virtual time, and up to 0.66 on real processes. The promise is 0.52.

**Cause.** Canaries were added to the traffic and had to imitate it, and the first stage always knows more of the traffic than one gateway does.

**Fix.** A canary takes a real session's place, the gateway computes the displaced answer, and language sessions keep to a pace. [canaries.md](../../crates/dispatch/docs/canaries.md) has the design and the figures. The injector is gone. Three choices are not obvious:

- **A later turn is what its first was.** A canary on a real cache would hold the user's words, and the next real turn would look like an edit. But a user can see that an answer was displaced and go on from there, so every conversation begins anew after 16 turns. Such a user can still have a quarter of its requests displaced.
- **The made-up words are written after the coin,** during the wait that every session has. The stand-in has no wait, so there every request has made-up rows.
- **A canary leaves only once its displaced answer has a first token.** A late departure looks like a later arrival, while a pause after the prompt looks like nothing else.

**Tests.** `tests/test_canaries.py`, the unit tests of `gateway/reference.rs` and `gateway/language/canary.rs`, and `crates/dispatch/tests/canary.rs`. The red team has one more clue, the longest gap between tokens.
`tests/conftest.py` lists the Python tests that run with canaries. The others are about something else, and run with none.

**Cost.** Every language session waits at least 40 ms, and twice the reference's time for its whole prompt, cached rows included. Its tokens come at half of one gateway core's speed at most, and slower in a crowd. A gateway holds the whole model.

**Checked independently.** By reading, and by running the drills and the tests of labels, outages, exact answers, turns, guesses and the demo with 25% to 85% of canaries.
No wrong answer, false label or false blame was seen. That found bugs [260](bug-260-users-who-fill-the-references-room.md), [261](bug-261-displaced-answer-without-a-mark.md) and [262](bug-262-demo-drill-with-no-tainted-answer.md), all fixed.

## Late canaries

The first pace allowed for one displaced answer on each thread of an idle machine. On the tiny model with 30% of canaries, 22% were late and the first stage scored 0.567. Run again at 32fa79f, 16% were late and it scored 0.549.
Only a few clues differed between canaries and the rest, and all said the same: sessions that are on time leave together at a timer's tick, and a late one left alone.

Now the pace follows the number of sessions and the machine's load, the reference works on whatever is due soonest, and a late canary leaves at a tick too.
The same drill then had no late canary among 6,785, and scored 0.507 (0.498 to 0.516). So lateness was all of the leak that a drill of that size can see.

Four longer drills followed, once each, and all held: [canaries.md](../../crates/dispatch/docs/canaries.md#figures) has them. The refusals in `short-faults` are not the pace's: its first minute failed 652 requests, and 806 at 32fa79f.

A displaced answer of the stand-in is computed after its canary, and a user who waited for each answer sent the next request later: 24 ms in place of 18, with 256 rows. Now every answer is held back alike.

**Tests.** `test_no_canary_is_late_when_many_long_prompts_are_displaced_at_once`, `test_the_stand_ins_user_waits_as_long_…`, and the unit tests of `gateway/pace/mod.rs`. The red team's load has answers that end by themselves (`ending_share`).

**Checked independently.** Reading the new pace found bugs [460](bug-460-the-pace-tells-the-coin.md) and [461](bug-461-no-limit-on-the-paces-wait.md), but no wrong answer, false label or deadlock.
`python -m manual.same_answers 400 0`, and `400 1`, found no wrong answer, `conversations.toml` held, and `tests/test_canaries.py` passed four times on busy cores.

A longer run on SmolLM2 (`python -m manual.late_canaries 1 4 1260`) **failed, and gave no count**: a request got "failed on every route that was tried". Its four cores also ran two builds and up to three
test suites, and each stage had one volunteer. The logs were not kept, so the cause is not known. That under 1% are late is still not shown.

`short.toml` became stricter: twice the rate, at the real share. `short-language.toml` became lighter: half the rate, and a third of the canaries a second.
Its earlier form was run again, once, on a busy machine, and the first stage scored 0.499 (0.489 to 0.508) with 3,994 canaries, none late. About 13,000 of its 45,187 requests failed, for a cause that was not looked into.

## Those two results again

The failed request is most likely [bug 530](bug-530-a-long-wait-leaves-no-time.md).

`short-language.toml` has its earlier rate and share again. Its failures are an overload. With no canaries, its 300 requests a second took 92% of four cores: none failed, but the first token's p99 was 8.6 s.
With 15% of canaries a request takes 14 ms of processor time, and four cores have 13. Then 17% failed. The pace is slower on a full machine too, and its part in that was not measured.

On those cores, 50 s of it had 406 late canaries among 2,230 at 9d2a8b1, and the first stage scored 0.559. With the probes of [bug 460](bug-460-the-pace-tells-the-coin.md), none of 6,730 was late in the whole run, and it scored 0.504.

No user has all of the reference's threads again, and `one_users_stuck_steps_leave_a_thread_for_another` holds that. A probe still waits for a step that is under way, and others wait for the probe.

## What is left

- The pace learns that the machine has slowed down only after two probes, so a sudden change can make a canary late. The stand-in's wait does not follow the load.
- No drill had guesses, and none of a language model ran at 2%.
