# Bug 820: a full check took absence for withholding

**How it showed.** Found by an independent tester. The first or the last stage's volunteer left or crashed, a user asked for a full check, and a right answer turned `tainted` for good.
So it did after two neighbours had both left properly.

**Cause.** The gateway is the second holder of the first and the last tensor, but keeps only 32 MiB of finished attempts. `AuditOrder::conclude` asked only whether the volunteers had to hold the hop, and not whether they were there.

**First fix.** As a check starts, the gateway notes the hops that are out of reach (`Departure::out_of_reach`): the first or the last, if it cannot reach that volunteer, and those of two neighbours that it cannot reach, of whom one is off duty.
If nothing else is missing, the check fails, says that a volunteer has gone, and can be asked for again. The answer keeps its label.

Whoever is there and shows nothing still taints, as does whoever goes after the check has begun, and two neighbours that are both down while on duty, as in a draw. Draws and their rechecks are as before, so promise 2 is too.

**What cannot be told apart.** A cheater that has gone before a check is taken for an honest leaver, and its answer is then not `checked`, but not tainted either.
Once the gateway has dropped its copy, an end stage that is online without its hops, or that has died unnoticed, is taken for a cheater that withholds: its answer "was never shown".
That was left open at first, and is [closed below](#the-rest-of-it).

**Tests.** `test_a_check_says_that_a_volunteer_has_gone_and_taints_nothing` in `tests/test_silence.py`, and three in `crates/dispatch/tests/gateway/full_checks.rs`, from `what_only_those_hold_who_have_gone` on.

**Checked independently.** Checks tainted nothing after an end stage was killed, revoked or frozen under traffic, two neighbours were revoked, or all four left. A cheater and a withholding pair still had their wrong answers tainted. An end stage that is wiped, or frozen in an idle pool, still taints.

**Its test once failed on a busy machine,** with every answer `checked`. It had left the gateway only 15 to 30 attempts to spare before that dropped its copies, and so many can still be unsettled. With 240 in place of 260 it ends so too. Each is now twice as large.

## The rest of it

We had thought that not to taint would let a cheater veto every check. It need not: the check can take `audited` away and cost the holder a term, which is true of a lost disk and of a cheater alike.

- If a volunteer does not show a hop that it must hold, the answer turns `unverified`, the check says why, and the volunteer is reported as in a draw. It serves its term [in `exact`](../absence-is-not-withholding.md), unless a recheck is shown the hop. Each attempt reports it once, and no stop is published, so a user gains nothing by asking again.
- The gateway keeps each attempt's tokens, at 4 bytes a row, and embeds them again once it has dropped the input. So the check of an answer in `exact` asks no volunteer, and no check needs the first stage for its input. The stand-in has no tokens, and a session with wrong guesses has rows that are not its tokens'. Those still need their first stage.
- A hop in `exact` passes by its hash, so an `exact` last stage need show nothing either.
- The gateway pings a route as its check begins, so one that has died unnoticed counts as away, and is asked again when it is back.

**Tests.** `test_a_check_taints_nothing_after_the_last_stage_has_lost_its_disk`, which is no longer expected to fail, `test_the_check_of_an_exact_answer_needs_no_volunteer` in `tests/test_power_cuts.py`, and `full_checks.rs`.
