# What became of the second submission that CI refused

After 20ced15e came work on speed and scale, which CI refused for [four tests](tests-that-failed-now-and-then.md). Only its final tree survived. That is commit **e2203554**, which a08bbc07 merges with none of its changes.
Its journal entries and figures can be read there.

## Taken from it

Each was treated as a new fix.

| what | where it is now |
| --- | --- |
| Taints under a new key, later volunteers, and rechecks that a restore lost | the entries of K1, K3 and K5 in [bugs/](bugs) |
| The attack `one-value` | [bug 2001](bugs/bug-2001-an-attack-that-was-rounded-away.md) |
| A node that saved its pool file over an edit | K104 |
| Fixes of streams, stops and canaries | bugs 2380 to 2382 |
| Tests that were wrong: K98, K103, K105, the fuzzer's sample, and three checks of the record | [their causes](tests-that-failed-now-and-then.md) |
| The recorder's runs with two cells, and `campaign.py`, which had not started its nodes again | `tests/promises` |

## Left out

Mending pipelines, priority for short prompts, lower floors for crowds and for a lone session, streams' own turns, unbatched signatures on narrow lines, faster attention, and the scripts that measured those.
Also its weaker test of floods, its mend of an overload that only its own floors caused, and its narrower wording of A13 and R3.

## Bugs that only its notes knew of

All were seen on its code. [The table of bugs](bugs/README.md) has their state on this.

| bug | what happens | shown by |
| --- | --- | --- |
| 2250 | While the leader's links are very slow, look-ups get a 503 though a majority is healthy. | `tests/test_recorded_breaks.py` |
| 2251 | A pool admits as many sessions as fit in memory, however slowly it computes. On one core answers take minutes, and some requests are refused. | the same |
| 2252 | Under real-sized chat at scale, 707 of 69,183 answers were `unverified` with auditors present. | `scenarios/whole-load-chat.toml`, on separate machines |
| 2253 | A stop leaves the coarse answers that are open through that volunteer `unverified`. | seed 7002 of the record |
| 2254 | A volunteer on an auditor's cores tells canaries at an AUC of 0.527. | `scenarios/canaries/drafts.toml` |
| 2255 | Many streams that end at once stall the others, and a gateway that gets a dead one's whole load refuses requests. | `scenarios/whole-load.toml` |
| 2256 | The record's check of H1 gives a false alarm if a cheater is killed before its sessions close. | seed 7002 |
