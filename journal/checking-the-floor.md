# Checking the floor against promise 5

[The floor](the-floor.md) changed the pace that hides canaries. Two of its drills were undecided, each was followed by a longer one that passed, and none had faults.
A run that is made because the last one did not pass proves less than its interval says. So this was checked independently, with the runs and the rule committed before any run began.

## The plan

Two drills, side by side on six cores each, once each, with nothing changed but the seed. Neither is repeated or lengthened, whatever it shows. The taps are kept.

| scenario | seed | seconds | `HEARTHMESH_CANARY_SHARE` |
| --- | --- | --- | --- |
| `scenarios/canaries/short-turns.toml` | 5101 | 400 | 0.3 |
| `scenarios/canaries/short-language-faults.toml` | 5102 | 520 | 0.1 |

All six runs of the final floor (these two, and the last four in the floor's entry) are pooled by inverse variance, for one volunteer and for the first stage, from each run's highest deciding score.

- **Broken** if a new run finds a replay, if a deciding interval of a new run or a pooled one lies wholly above 0.52, or if reading shows a new way to tell canaries that would pass 0.52 under default settings.
- **Kept** if it is not broken, both new drills report `canary_secrecy` as true, and both pooled 95% intervals end at or below 0.52.
- **Undecided** otherwise, which includes a run that does not finish.

Added after reading the change, while both drills ran and before either had a score: one run of `python -m manual.late_canaries 1 4 420` on SmolLM2-135M, once the first drill has ended.
The drills have the tiny model, whose reference is never near its floor. If over 2% of these canaries are late, the ruling is at best undecided. Single features of the taps are looked at too, and decide nothing.
