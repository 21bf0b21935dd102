# Checking the move to integers

Integers as the default, audits from tokens, displaced answers on auditors, prefixes, moved turns, links and `change-model` all arrived together, and many tests changed with them.
They were checked independently: the riskiest code was read, suspicions were tried on the programs, and each changed test got a ruling. Runs were on at most four cores of a busy machine.

## Faults

| fault | how it showed | now |
| --- | --- | --- |
| **A leak between cache keys.** An auditor's cache knew a conversation by its token alone. So an application's users could test guesses at each other's prompts, whatever their `prompt_cache_key`. | With a full check of 2,000 tokens under another key, a right guess took 0.30 to 0.36 s and a wrong one 0.44 to 0.51 s, in four pairs. The auditor's count of cached rows rose each time. | Fixed. The same run then had no cached row. |
| **Six fault scenarios had left the coarse classes.** | Read. In `exact` nobody opens a tensor, and no baton carries errors, so those paths met no fault any more. | Coarse again, with one more in integers. |
| **Two tests of the pace had become empty,** though nobody had touched them. They made the gateway's machine busy, and the reference had moved to the auditor. | Read. | They crowd the auditor too, and pass. |

The leak came of two parts that were each right: turns and prefixes keep keys apart, and the new cache kept users apart. Any further cache needs the same owner.

**Short prompts can still wait over 31 s in an overload** ([overloads](overloads.md)). With 300 a second on four cores, 9 of 11,998 did, for 32.6 s at most.
Before requests were refused at once it was 1 of 8,486, and 894 of 10,367 when another pool shared those cores.

## Smaller gaps that are left

These were read, not run.

- **A refuted hit hides the hops behind it.** An audit from tokens stops at its first hit. If the second opinion finds that hit false, no sequel is ordered, and the draw closes with the later hops neither judged nor erased.
  It takes an auditor that errs or whose key is stolen, so no volunteer can bring it about.
- **A flag on one name of a machine** ends its other names, but answers that passed only through those keep their labels.
- **A taint can miss a moved turn** if it arrives between the giving and the adopting. The later turn signs for those rows again, so a full check and a verdict still find it.

## What held

**The proof of promise 2 for routes in `exact`** (Lemma 5 of [the statistics](../crates/judge/docs/statistics.md#routes-in-exact)) agrees with the code, but for the first gap above.
The sequel inherits the open draw, a hop that passes yields the next input, and an honest volunteer that has no output to show is not counted as silent. The lemma rests on one hop in `exact` making its whole route so, since the first stage stores nothing.

**No way to frame a neighbour was found.** Odd int8 blocks give a volunteer and an auditor the same rows. An abridged ticket is restored before its MAC is checked. A hit on a stage that nobody asked about does not bias the judge, which counts hops begun.
A link's secret reaches no other volunteer, and an auditor refuses a gateway of another model.

**Answers do not depend on how they were made.** Eight users held conversations with the tiny model at two gateways, with edits, second tries, prefixes of both kinds, guesses, stop strings, penalties and JSON.
Each answer was then asked for again under a new cache key, at a gateway with no canaries and no declared prefix. Text, tokens, log-probabilities and endings were compared.

| meanwhile | canaries' share | errors | compared | different |
| --- | --- | --- | --- | --- |
| the only auditor is killed 6 s after each start | 0.4 | 1 | 873 | 0 |
| the same, once parked turns were made to hide such a failure | 0.4 | 1 | 1,631 | 0 |
| it is killed after 2.5 s, with long answers, of which volunteers finished 11 for it | 1 | 6 | 200 | 0 |
| the model is changed to its original weights and back | 0.4 | 24 | 590, those in W8 | 0 |

No run had a case, a verdict or a tainted answer. When the third was repeated, its errors were numbers too large for JSON, which a plain run gave too. Those of the last came of the restarts.

Links, placement and `--stages` were only read. Kernels, conversion, the pacer and drafts were not checked.

## Rulings on the tests

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `tests/scenarios/streams.toml` and five in `extra/`, from `fp32` to `exact` | Only in lacking `weights = "original"`. | **No,** and so put back. |
| A backend's neighbour, from `exact` to a coarse class: `test_canaries`, `chat_marks`, `evidence`, `http_limits`, `labels`, `leaving`, `pages`, `shelter` | Yes: the route would pass the backend by. | Yes. Routes that mix `exact` with a coarse class are now tested mostly on the stand-in. |
| Unconverted pools: `test_tiny_rows`, the canary's steps in `test_canaries`, `tiny_with` in `test_applications`, the types in `test_large_files`, the simulator's lines | Yes: each needs the file's own weights or rows of `f32`. | Yes: they test what they did. |
| The lab's `homes`, from `exact` to `fp32` | Yes: its arithmetic counts four bytes a value. | Yes. |
| `test_openai`, from `fp32` to `exact` | Yes: a displaced answer is in integers, and would differ from a coarse one. | Yes, for the interface that it tests. |
| Sizes of caches in `test_cache_room` and `test_stage`; longer prompts for the memory in `test_http_limits` | Yes: rows and caches have other sizes. | Yes: the same assertions. |
| `test_integer_pools`: coarse volunteers are no longer refused, and a comparison says `exact` | Yes: such pools take coarse classes. | Yes. `test_exact` still compares unasked. |
| `test_damaged_weights` and `tests/promises/mishaps.py`: other files and tensors; files run out only after the user has asked | Yes. | Yes. The flips of the first now run on both forms. |
| The crowd at slow volunteers in `test_canaries`: one test for two, of which one was expected to fail | Yes: a prompt that makes progress may no longer be failed, and this crowd needs 64 s. | Yes on refusals, and stricter on answers and on silence. **A first token is no longer held to 30 s,** which the README says. |
| `parked_tensors_are_limited_in_bytes` | Yes: whoever has most gives way, where each had a quarter. | Yes. It keeps the total, and adds that a flood costs nine others nothing. |
| The reference's two tests of admission, and the two of the pace | They moved. | Yes. One test does for both of the pace, at 30 moments. |
| Its later turns, and the shelf's three | Yes: the caches are at auditors. | Yes, between the gateway's tests and the auditor's, which compare bits. |
| Its one user's work that holds up no other's, and stuck steps that leave a thread | Yes: those threads are gone. | Nearly. Deadlines and the scheduler's order are each tested, but not together. |
| Its answers that overfill the room | Yes: the engine has the pages. | Nearly. The engine's tests take pages away, but none has the shelf give way under an open answer. |
| Its long prompt that holds up no probe | It moved. | Yes, at ten times the length. |
| The lab's check of tokens, which lets a coarse answer have the integers' choice | Yes: an answer can change routes. | Yes in `exact`. Otherwise it allows that one token more, even if the answer never moved. |
| The pace after a machine's slow start: one expected 2 became 3 | Yes: it pinned a mean of 32 probes, which is now of 16. | Yes. |
| The thief's auditor in the lab | Yes: its reply had the old shape. | Yes. |
| `drafts.toml`, from `q8` to `exact` | No: it had found a leak, which was fixed in the gateway. | Yes, since `drafts-coarse.toml` keeps that pool. |
| The record's checks of caches: T2, T3 and T5 | Yes: turns move, the operator's prefix is shared, and a user may park more than 32. | Yes. T2 now keeps cache keys apart too, and T5 asks that a bystander loses nothing. |
| Its excuses for a stolen key, and for a pair that was held only while an auditor was cut off | Yes: the documents grant the first, and the second is no withholding. | Yes, outside those two cases. |
| The red team's clues | No. | Stricter: it sees guesses and rewinds. |
| Its AUC, less attempts that began while a stage had no auditor | Yes: promise 5 leaves those out. | Yes. The times come from the drill's own faults, with no grace after them, and hold for canaries and real attempts alike. Histories and the test of replays keep every hop, and the stand-in has no such excuse. |
| The drill's count, which takes a cheater's last 1.5 s before its verdict for a possible quarantine | Yes: a short quarantine fell between two looks, so held attempts passed for given up. | Yes. More bad hops count, and nothing changes for a cheater that is never flagged. |
| Refusals of YaRN and of experts | Yes: both are served. | Yes, with other unsupported values. |
| The guide's commands in `test_operating`, the demo's fallback, the OpenAPI tests | Yes. | Yes, or stricter. |
| New names, fields and shapes in the tests of `exact`, `batching`, `model`, `node`, `transport`, `lab` and `fuzz`, and file names in Python | They would not run. | Yes. The pinned bits of the definition are unchanged. |
