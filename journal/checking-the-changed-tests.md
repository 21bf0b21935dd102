# Checking the tests that changed with version 2

Closing the known bugs of labels and adding the new APIs changed or removed many tests and scorers. Each change from ca79087a to 0fa2ad44 was checked independently, against the promises.
That was by reading, unless a run is named. `tests/promises` was checked apart from this.

## A wrong label, which was new

A drawn pair that is away is no longer stopped after 22 s. Its recheck waits, and its past is doubted after 10 minutes. But the recheck waits in the gateway's memory, so a restart dropped it, and nobody ever doubted that past.
A pair that withholds by playing dead looks the same. Its authors had listed this as a limit. It is a fault, since a restart may cost time but never a right label.

One run each, on real processes: two neighbours die under a stream and lose their hops, the gateway restarts 30 s later, and they come back.

| programs | their earlier answers that still read `audited` |
| --- | --- |
| ca79087a | 0 of 14 |
| before the fix | 13 of 13 |
| with it | 0 of 18 |

| option | why, or why not |
| --- | --- |
| Save waiting rechecks | A new stored format, and a lost disk would drop them all the same. Not built. |
| Have the ledger time the absence | The better end, since it needs no gateway. But it would have to tell a draw's silence from a full check's, and old logs must replay alike. Not built. |
| **A gateway that starts reports everybody as absent who is in a term for silence** | Chosen. It blames nobody, and counts once in a term. |

The price is that any start turns the unchecked past of an honest volunteer in such a term `unverified`, without the 10 minutes' grace.
Still left: while the gateway that drew the pair stays down and no other starts, the others' answers stay `audited`. So do all, if both serve out their terms by turns, never there together, and the gateway then restarts within the 10 minutes.

The test is `test_a_gateways_restart_does_not_let_an_absent_pair_keep_its_past`. Two earlier drafts showed nothing. A scripted withholder is stopped before it can be killed.
And with one pipeline the stream only fails, which is drawn no more often than any other attempt; it has to move to another route.

## Weaker than it needed to be, and restored

| test | what was lost | now |
| --- | --- | --- |
| `test_formats.py` | Version 1's log was held only to its verdicts, and not to the judge's state. | A run gave the very same 47,683 bytes, so the hash is compared again. |
| The checker's `receipts_move_as_allowed` | In an outage a taint used to have to stay. A 503 passed whether it warned or not. | An answer's own gateway that has told of a taint, and has run ever since, must warn in each 503. |
| The checker's excuse for a withholding pair's wrong answers | It also covered answers in `exact`, where hashes convict. | It does not. |

The last two have tests on made-up records. Neither has yet been run on a real one.

## Weaker, as the promises or the issues ask

| test | what it no longer demands | why that stands |
| --- | --- | --- |
| Look-backs and full checks in `crates/dispatch`, and the checker | That an undrawn hop which is not shown taints. | It is `unverified`, since a power cut looks the same. A drawn one still has to taint. |
| `test_gateway_disks.py`, `answers/tests.rs` | A label without a majority. That a taint outlives its disk from the moment of a mere warning. | Promise 4. What a look-up has shown is now held to more: every set of keepers, before and after a machine goes back. |
| Revocations and flags in a gateway's pin | They went with that mechanism. | A start refuses instead, and `test_starts.py` tries four kinds of disk. |
| Four verifiers that repeat an election | That they stop once the verdict's holder is back. The test was expected to fail, and now takes a gateway as a witness. | No worse than before, and `docs/limits.md` has the two histories. |
| Bug 582 | That nothing of a replaced key's copies is reported. It was expected to fail. | A true hit may not be dropped. The test demands the verdict with none of the old key's word, and forged copies are played beside it. |
| Tools in `test_schemas.py` | That a tool which is not strict is refused for its schema. | The old cases run as strict tools, and loose ones have tests of their own. |

## As strict as before

- **Promise 2's scorer.** A hop is excused only if no answer can have had it. Canaries, broken streams and hops in quarantine always count, and a second count over all hops keeps failed attempts from buying time. It is stricter on dilution.
- **The spool's test** finds hits by their requests and not by a file's size. Its faults and its last demand are the same.
- **The runbook's test** takes "was flagged as". The point is the name, which it still compares.
- **Pairs that gained `behave-when-exact`** would otherwise be flagged in their terms, and test no stop. A new test demands the flag of one that goes on.
- **`test_canaries.py`** keeps its 30 s, and no longer takes a keep-alive for a token.
- **The drill's excuse for a gateway that is catching up** needs a restart in an outage with every gateway hit.
- **Bug 1080's test** gained a second auditor, which is a change of workload. The stall that this avoids is another fault, and is in `docs/limits.md`.
  It still finds the bug: it failed in 5 of 12 runs on ca79087a, and in none of 12 since. So one run alone would miss its return about half the time.
- **The thief who plants flags in an outage** now has to get a 503 with no warning, and the old demand follows once the majority is back. The test of secrets skips only the lab's own binary counters.

## Streams are no longer held

That breaks no promise. A term in `exact` convicts by hashes, and between terms the pair is as free as it was. The simulator's 14 to 28 altered answers of 14,893 are far below the 2,000 of 100,000 that "stopped" allows.

## Tests that are still expected to fail

None shows lost data, or a label that says too much. The nearest are bug 711, where good answers are handed over `unverified`, and bug 37, where a draw is lost with its gateway and the leader.

## The new code

Reading found no leak between users and no unbounded memory in the store of responses, the stream of taints or usage, and no other wrong label in look-ups, signed checks or legends.
One cost was not measured. Each new taint makes every open stream of taints scan the whole window, one scan at a time, and lists wait in the same queue. Hundreds of followers could make lists come back incomplete.
