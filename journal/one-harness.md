# One harness

## The problem

Python started pools in five ways: twice through `up`, twice by hand, and once more for streams. There were four servers for `--backend`, two recorders and
two checkers. Several checks existed twice, and the twins had drifted apart, so a promise meant one thing for the stand-in and another for a language model.

## What was merged

| part | now | what had to stay different |
| --- | --- | --- |
| pools | one `Pool`, read from `cluster.json` | It is made by `up` or by the operator's own commands. Tests of joining, NATs and backends need the second. |
| backends | `tests/backend.py` | The copies in `examples/` are for people to take away. |
| recorder | one set of readers, look-ups and faults, on asyncio | The users: `tensors.py` and `completions.py`. Streams had a thread each before. |
| checker | one file for each promise | What a right answer is (`reference.py`), and six allowances (`views.py`). |

Where twins differed, the stricter was kept. So the stand-in now owes a verdict that was earned by nine bad hops in an outage after one or two before it, and
must list tainted answers of a gateway that crashed at some other time. Its pools that are set up by hand gained an operator's token, so their quarantines are
now counted. Where neither twin was the stricter, or the stricter one would blame a pool for a harsher scenario, the difference became a named allowance.

One merge was wrong. The check of the ledger's hashes, tried on a language model, failed on both verdicts with grounds `exact`: their evidence has
attachments, which the hash leaves out. It stays with the stand-in.

## Checks that passed on nothing

Promise 5 "held" whenever the AUC was under 0.5 plus four standard errors. With the 80 canaries that it asked for, that is 0.63, and the promise says 0.52.
A finding now has three outcomes. It is broken by the same rule as before, and holds only if the AUC plus two standard errors is at most 0.52.
The three scenarios of canaries score 166 to 362 each, so they can find a leak but not rule one out. `canaries-long` is ten times as long; it has not been run.

Four more checks could pass with nothing in hand: no replay among no canaries, no false blame when no read had succeeded, detection when no cheater had
been due, and receipts when none was looked up. The stand-in's command also exited with 0 on an undecided check. It now exits with 3.

## How we knew that nothing was lost

The new record holds all that the old checkers read, so they judged it too. On nine runs (`hanging`, `disks`, `streams`, `wishes` at 83aca7f; `crashes`, `shrinking`,
`wire`, `colluders`, `canaries-tokens` at 12154f5), old and new found the same checks broken or undecided, but for promise 5 and that wrong merge.

The seeds give the same traffic: 7,042 requests in `streams`, 3,924 in `wishes` and 14,978 in `hanging`, as in [earlier runs](independent-results.md).

These runs shared 32 cores with builds, at a load of 35 to 90. That starved both language scenarios. `wishes` failed 536 of 2,846 requests, and `streams` 1,003 of
5,323; about one in a hundred met 70 s of silence and no error. To learn whether the new recorder was the cause, the old one played `streams` at the same load and on the
same programs (83aca7f). It broke the same three checks, with 785 of 5,359 failed. Its clients were up to 3.1 s late, and the new ones 0.2 s.

Two of the stand-in's runs broke checks too, at a load near 70, and were not repeated on that build. `canaries-tokens` had 5,906 of 20,216 requests fail. In `colluders` a withholding
pair was separated after 2 s, and then served 9 more answers side by side from 42 s on, none of them altered. Since 1a241f1 a separated pair no longer meets because others are slow, and one run after that held all 20 checks. In `shrinking`, `wire` and a later run of `slow-holders`, 10.7%, 1.4% and 9.4% of honest
hops were in quarantine. The promise gives no limit for so small a pool with cheaters in it, so the check leaves that undecided.

## The test command

From a fresh clone on 32 busy cores, `scripts/test` took 1,433 s: clippy 138, installing 66, the build 247, Rust tests 399 (about 240 of that to compile
them), and Python tests 575. Clippy and installing now run beside the two builds, and Python's files go to one worker for every eight cores, or run in turn below 16.

Two further savings were left. Tests could run while other things compile, but many hold a pool to a deadline, and the runs above show what a starved pool
does. And the tests' build could stand in for the plain one, but then nothing would show that the programs build without the features that tests turn on.

## One checker outside

A second recorder, `tests/promises`, later grew beside this one, and the two read the same promises. It stayed: its faults are drawn from a seed and overlap, it had 116 checks against about 55,
and it had found most of the bugs since. `tests/checker`, `tests/recorder` and their 29 scenarios were deleted. Each of their checks was compared with those that stay, and 18 were carried over, each with an error to plant.

| carried over | where |
| --- | --- |
| Counts from cheaters' own diaries, which see canaries; verdicts earned in an outage; colluders; grounds; new names; the classifier of canaries | `cheater_checks.py` |
| Open streams; full checks in calm; rival tokens; the hash of evidence; replaced keys; overloads | `answer_checks.py` |
| Backends that cheat, stall or spy, a user who sends extreme rows, auditors with some of the stages, crowded cores, and the rolling upgrade | options of `record.py` |

**What was lost.** Three attacks on the wire (rotting hops, a twin under a cheater's key, and a siege of the ports), cheaters whose accomplices block the auditors, and runs on separate machines, which the lab's drills have.
Two checks only showed that a scenario had done what it meant to: that gateways had guessed, and that a withheld tensor had tainted some answer. With drawn faults, the second is now held only to users' own checks.
Nothing asks any longer that a stopped cheater gets work, which is not promised. On a row of denormals the allowance is wider than it was, since it follows how much later stages enlarge an error in that row: with some weights it excuses an error of half of the row. So that test now has fixed weights.

The old checker was proved in every test run, on a made-up record. The one that stays is now proved there too, on a real record of 477 requests, which has a place for over 120 of its planted errors.
