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

## The ruling: kept

Each run was made once. The project's test suite shared the machine (load 7 to 105 on 32 cores), and the drills' disks were in memory. The SmolLM2 run overlapped the second drill's last two minutes, on other cores.

| run | canaries scored | one volunteer | the first stage | late | ruling |
| --- | --- | --- | --- | --- | --- |
| `short-turns`, seed 5101 | 8,709 | 0.496 (0.489 to 0.503) | 0.502 (0.495 to 0.510) | 7 of 10,722 | kept |
| `short-language-faults`, seed 5102 | 6,326 | 0.499 (0.492 to 0.507) | 0.503 (0.496 to 0.510) | 0 of 7,939 | kept |
| those two, pooled | 15,035 | 0.497 (0.492 to 0.503) | 0.503 (0.497 to 0.508) | | |
| all six, pooled | 43,725 | **0.501 (0.498 to 0.504)** | **0.504 (0.501 to 0.507)** | | kept |

No request of 114,222 failed or had a wrong answer, no canary was replayed, and neither drill broke any other promise. Both cheaters were flagged, after 30 and 19 requests. On SmolLM2, none of 281 canaries was late, which rules out a share of 1.1% with 95% confidence.

The first stage's pooled interval just leaves out 0.5. Each run gives the highest of four scores, which lifts the mean, so that shows no leak. The intervals are also too narrow, since they take attempts with one input for independent.
Grouping by input widened those of single timing features by up to a half, and those of sizes by two to five times, as popular prompts repeat. The pooled intervals could be five times as wide and still end at 0.52.

Twelve single features of the first stage were scored in each drill, among them the time to the first token, the gaps and the time to the close. One of the 24 left out 0.5, as chance would have it: the pause before a later turn in `short-turns`, at 0.518 (0.502 to 0.534) on 1,783 canaries.

## What reading found

No path leads from the coin to a time, unless the canary is counted as late.

- **The first step.** Its timer starts before the prompt is made up, and is the same for both. A canary has 20 ms for that, where it had over 80.
- **A route that answers at once** moves nothing, as the floor counts from the session's start. But a canary whose first token is late now pauses in plain sight, where it used to leave late. So the count of late canaries matters more than it did.
- **Later turns.** The rows that the floor counts come from the parked turn, and are fixed before the coin.
- **A lost cache** does tell: only a canary's conversation ends for it, and begins again with its whole prompt. It takes a full shelf, and is counted as late. No run has filled the shelf, and no test goes through `take_earlier` with a lost cache.
- **Hang-ups** end the same wait in both kinds of session.

## The changed tests

`a_session_keeps_the_pace_whether_or_not_it_is_a_canary` is as strict as before, by reading. It has both lower bounds, now from the first token, and still demands the same times of both sessions. It adds a bound on leaving. It has no later turn, and had none.

`answered_again` still counts every canary that is sent again with the same prompt, and its allowance is no larger. It now passes over an attempt of over 128 rows that is longer than the one before by at most that one's tokens and one, without asking whether that one broke off.
That is a retry's shape, and the rules on the gateway, the number of attempts and the rate of retries still count it. `--leak replays` is still found, and ca79087a's red team also finds no replay in the taps of the drill with faults.

## Not checked

W8 was not run again, so the faint leak that its two runs suggest (0.508, within the promise) is neither shown nor ruled out. Nor were overloads, a GPU, or later turns on a real model. Known issues 531 and 532 are older than the floor, and stand.
