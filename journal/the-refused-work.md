# The work that was refused

After 83aca7f came one large submission: two programs, keys and upgrades, caches between turns, guesses, and two shortcuts in arithmetic. CI refused it for one test ([bug 63](bugs/bug-63-demo-kill.md)).
It closes security holes ([bug 60](bugs/bug-60-keys-and-invitations.md)), so it was taken whole, as 2d87b90, and then reviewed. All of it is still here but the two shortcuts.

## The shortcuts, which are removed

- **Estimates that cleared hops,** in 16 bits or from an auditor's `--backend`. An estimate must never clear a hop that the reference would call a hit, whatever a cheater sends. That rested on a short random search,
  and such searches had missed every framing of the noise bound. Those of a backend had not been attacked at all.
- **The head in 4 bits.** Its proof was sound as far as we can see. But it was a second copy of the weights that no checksum covered, and one flipped bit there could rule out the right token ([bug 11](bugs/bug-11-damaged-head.md)).

[less-arithmetic](less-arithmetic.md) has what they had gained, which is lost again.

## Caches and guesses

Both were checked independently, and both stay. No fault was found in either.

- **Bits.** `tests/test_caches_under_faults.py` has three users reply, edit and try again, through a gateway that guesses, while volunteers are killed and restarted. Each `exact` answer must have the
  tokens and log-probabilities that another gateway gives with no cache and no guess. With `TURNS=250`, all 750 did, through 334 kills: 572 reused a cache, and 200 named a replacement. Nobody was flagged.
  With full checks, 90 more were all `checked`, through 72 kills.
- **Leaks.** A cache is found by the hash of its user's name and its `prompt_cache_key`, and only then compared with a prompt. Each canary has a random user. In that test all users begin with the same prompt, and none
  gets a cached token. People who share one token share caches, unless they give different keys.
- **Audits.** This part was read, and not attacked anew. Reused and rewound rows are in the signed hop, and the gateway hashes the new prompt itself, so a cache of other tokens fails the first step. A cache is reused
  only with the same route and the same stages in `exact`. `tests/test_turns.py` and `tests/test_guesses.py` have a cheater spoil such rows.
- **The removal of the estimates and the rounded head** was read too. It took nothing else from the auditor or the sampler.

Not tried: caches on a real model under kills, and coarse classes under kills.

## Keys and upgrades

Both were checked independently, and both stay. Replacing keys had five faults, which are mended but for a remainder of the first:

- An auditor's new key dropped the hits that waited in an outage, and so a verdict ([bug 201](bugs/bug-201-hits-of-a-replaced-auditor.md)).
- A new issuer let a restore undo a revocation ([200](bugs/bug-200-revocation-of-a-replaced-issuer.md)), and a revocation that came with a pool file was confirmed unsaved ([205](bugs/bug-205-revocation-beside-a-pool-file.md)).
- A verifier that had missed two new keys never came back ([202](bugs/bug-202-verifier-that-missed-new-keys.md)).
- A new pool file stopped a node whose disk hung ([204](bugs/bug-204-pool-file-on-a-hung-disk.md)).

No way was found to lose a verdict that had been saved. With those fixes, one run of each on a busy machine:

| run | faults | verdicts |
| --- | --- | --- |
| `tests/promises/record.py --seed 202 --duration 0 --faults keys` | six keys replaced, beside kills, pauses, a cut and an old disk | 6, in one order in 4,241 checks |
| `tests/outside_check.py tests/scenarios/extra/upgrade.toml` | every trusted node restarted in turn under load, and a disk wiped | 9, in one order in 9,470 reads |

The first broke one other check, T2, on 7 of 372 answers. The three that were looked at had taken over 14 s, and counted all but one token of their prompts as cached, as an attempt that follows one of its own would.

The second ran the same programs before and after, since there is only one version. So it shows a rolling restart. An upgrade between two versions was only read.
