# A review of the histories that cannot be told apart

[The table in the limits](../crates/trust/docs/labels.md#histories-that-cannot-be-told-apart) was offered as proof that the rests of K2, K3, K5, K6 and K17 have no fix. An independent review of 559878b5 tried to refute each row, by reading, and one on real processes. Only two rows of eleven stood whole.
The mistake was the same each time: a row compared what the pool keeps today, and a fix may keep more.

| row | the review | what came of it |
| --- | --- | --- |
| Two verifiers go back | A running auditor still holds the signed flag. | Fixed: [2820](bugs/bug-2820-an-auditor-was-no-witness.md). |
| A taint's copies are lost | An empty disk can be seen, though one that went back cannot. | Fixed for an auditor's empty disk: [K2](bugs/bug-k02-warned-taint-reads-audited.md). |
| A wrong coarse hop was not drawn; a drawn pair is away | If the hop changed the words, an auditor can show that from the tokens and the gateway's probabilities, with no volunteer. | Not tried. It needs those probabilities kept for every answer. By the ruling on withholding, such answers are `unverified`. |
| An answer moves in an outage | The user survives, so a second receipt in a stream's last event could name the whole route. | Not tried. It changes what clients get, and helps no look-up by the first id. |
| A restore loses `checked` | A recomputed answer is right in both histories, so it could stay `checked`. | Declined. A user who had seen `tainted` would then see `checked`, and a spoilt cache can taint a checked answer. |
| A backup holds a recheck | The pair could keep the auditor's signed word that it had passed, and so end its term. | Not tried. It would spare the honest pair, and still publish no stop. |
| A silence under a stolen key | It could start a term and a recheck, and never a stop. | Not tried. It gives the thief terms to hand out after `rotate`. |
| An auditor's thread spins | The step is our own code, and could count the products that it finishes. | Done for integers: [K17](bugs/bug-k17-audited-while-the-auditor-hangs.md). It took one line for each task, and no inner loop. |
| A gateway and an auditor are cut off together; parts of two models | Both stand. | The first fell later: [the ledger can know that a check runs](reopening-settled-answers.md). |

So K3, K5, K6 and K17 are open bugs with a way left to try, and not limits. [The same review](histories-that-blame-cannot-tell-apart.md) covered the arguments about blame.
