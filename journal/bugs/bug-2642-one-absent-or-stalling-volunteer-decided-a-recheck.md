# Bugs 2642, 2644 and 2645: one absent or stalling volunteer decided others' rechecks

**Found by** a reading of the fix of K12, which has lost hops computed again. An independent test of that fix showed 2642 on real processes.

**How it showed.**

- **2644.** A pair withheld a drawn tensor, and an accomplice before them withheld too and left. Nobody was ever published as `stopped`, and the answer was not tainted.
- **2642.** An honest pair lost its hops, and needed the output of one that was away. If that one's own hop had not been asked for, or the recheck was an heir's, the pair was stopped at once.
- **2645.** A volunteer seemed to compute for ten minutes. An honest pair further on was then never asked, and was stopped.

**Cause.** The gateway guessed who waits for whom from the hops that were not judged, and set no limit on that wait. All volunteers of a recheck shared one limit for computing.

**Fix.** The auditor says which outputs it has sought in vain. A holder waits for just those absent volunteers whose outputs it needs, and for ten minutes at most. Heirs go by the same function.
A neighbour that is away excuses only the tensor that it holds. Each volunteer has its own ten minutes to compute, and the gateway waits for all of them.

**Why ten minutes.** Three honest neighbours lose power, and the first stays off. Or two withhold, and an accomplice before them leaves. The pool sees the same, and promise 2 demands the stop in the second history.

**A regression (2649).** At first those ten minutes ran from the pair's own first absence. An independent test cut three neighbours off for longer, and the two that were back first were stopped at once. They now run from when the holders are back: `the_wait_for_an_input_begins_only_once_the_holders_are_back`.

**Tests.** `an_accomplice_that_stays_away_saves_no_pair_behind_it_from_its_stop` and the four others on inputs in `crates/dispatch/tests/gateway/power_cuts.rs`; `one_that_stalls_takes_no_time_from_an_honest_pair_behind_it` in `crates/auditor/tests/auditor/redo.rs`.

**Cost.** An auditor's reply has two more bytes. Each accomplice can drag a recheck out by ten minutes, in quarantine. An honest pair in the same recheck is cleared only at its end, and its past is doubted after ten minutes.

**Seen to fail.** Each part of the fix was taken out alone.

| taken out | tests of `power_cuts.rs` that fail |
| --- | --- |
| 2642: holders wait for one that was never reported | `an_honest_pair_waits_for_an_input_…`, and two of heirs |
| 2642: the auditor's word on which outputs are lost | those, and `a_pair_that_has_its_input_waits_for_nobody` |
| 2644: the end of that wait | both of accomplices, and one of heirs |
| 2644: an absent neighbour excuses only its own tensor | `an_accomplice_that_stays_away_…` |

With one limit for all volunteers of a recheck again, 2645's test fails: the honest pair is not cleared.
