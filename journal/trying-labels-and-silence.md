# Trying the labels and the rule on silence

The fixes of [reopening](reopening-settled-answers.md), [silence](silence-is-no-proof.md), hung auditors and [checks of displaced answers](checking-displaced-answers.md) were tried on real processes, with other cases than their own tests.

## Two wrong labels of turns that move

A conversation can move to another gateway while the audit of its last turn is under way. If that audit then found a hit:

- a giver that was cut off warned of the later turn, while the taker said `audited`;
- a giver that died left its draw to an heir, which tainted the first turn, and the later one stayed `audited` for good.

The giver had taken the later answer as its own to taint, though no audit would reopen it. `tests/test_moved_taints.py` shows both.

| option | why or why not |
| --- | --- |
| Give no turn away while it is audited | One turn in five would wait, or be replayed. |
| Reopen the caches before giving them | A commit in the path of those turns, and a further rule in the ledger. |
| Name the caches of every moved turn in the ledger | A record in the outbox for each. |
| **Name them only if an audit may be under way** | The way exists already, for a giver that cannot be told. Nobody then knows of the later turn's taint before the ledger does. |

Such a turn gets no warning in an outage, where it sometimes had one. The heir of a draw now taints that turn's caches too.

At first it missed a moved turn if another had come in between at the dead gateway (3121). The moved turn named its caches by the giver's last turn, and the heir knows them only by the one that was drawn. So a giver now names them by each of its turns that may still be in an audit, and the heir of a recheck taints them too. One name for the whole conversation would be simpler, but a hit would then taint the right turns that came before it. The turn in between has not settled, and is doubted with its gateway's run.

A later turn that has passed its own check can still be warned of while it reads `checked` elsewhere (3120). All its rows were recomputed, so that label is true of it. To spare it the taint would narrow what is promised of caches, and to doubt it would take back a `checked` after any crash.

## What held

| tried | outcome |
| --- | --- |
| An honest pair loses its hops, serves its term, and loses them again | `unverified` both times; only the second stop is published |
| The same in a moved later turn with two choices, for each pair and all three stages | `unverified`, no verdict |
| The same under load on the stand-in, with inputs from 0 to 1,000 times the usual size | nothing tainted |
| A full check whose hit has a pair hiding behind it | both serve terms, no verdict |
| A look-back in a partition; a gateway paused in a check | no warned answer read good |
| Later checks of displaced answers, asked at another gateway: one token, none, stop strings, three choices, a schema, after the auditor's restart, across an outage | all `checked` |
| An auditor is paused, or its working threads block, under load with three canaries in ten | the last `audited` came 0.4 and 1.0 s later, in one run each |

## Two false alarms

- An `exact` stream that moves after a kill need not have the attempt that it left audited. While that volunteer is away, the attempt waits for the request's end and is drawn like any other. With the volunteer back in mid-stream, five of five had an audit.
- Tests that bring in spare volunteers under an open stream need them within the stream's 24 s. With twelve pools on three cores their self-tests took 33 s, and 10 runs of 19 never reached the fault. With five pools, all passed.
