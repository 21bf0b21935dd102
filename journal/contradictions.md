# Where the documents contradicted the promises

An independent reading of 20ced15e listed 30 places where a document promised less than the cooperative had, or disagreed with another. These are 15 of them, checked by reading today's code, tests and documents. No run was made for this page.

*Settled* means that the code keeps the promise and the documents agree. Otherwise the promise stands whole in [promises.md](../docs/promises.md), and the breach is a [known issue](../docs/known-issues.md).

| | the promise | what stood against it | today |
| --- | --- | --- | --- |
| 1 | A cheater is flagged however it hides. | One right behind another was only stopped, and the page allowed just 6,000 failed attempts. | Behind another it is flagged, unless both withhold their tensor, which the promise excepts. The 6,000 have left the promise. **Known issues:** that limit, and a pair whose first hit a full check or a look-back found. |
| 2 | If both holders withhold a tensor, the answers are tainted. | The page said so only of drawn answers. | Settled by the cooperative's ruling: withholding taints only the answers whose drawn tensor was withheld. |
| 3 | The ledger publishes a stop. | After a restore it may not. | The page had left the publishing out, and now has it. **Known issues:** a restore, a new model or a lower `max_rows` can leave a term unpublished. |
| 7 | A fault costs time, and never a right answer. | An overloaded pool that lost a fifth of its machines failed 33% of requests. A coarse pair's power cut tainted answers. | The page now has this promise. A pair that has lost its hops computes them again. **Known issues:** pairs that cannot, and the 33%, which the list had not named. |
| 8 | Nobody waits for data that may be recomputed. | With a hung disk an answer got a 503 after 24 s. | The page now has this promise. That request is [answered](bugs/bug-k65-hung-model-disk.md). **Known issue:** it first waits 15 s or more, and nobody is flagged through that gateway. |
| 9 | An honest volunteer is flagged with a chance of one in a million, by proof. | The proof was exact only for one gateway that never crashed. | [The proof](bugs/bug-k18-too-few-hops-behind-a-verdict.md) covers several gateways, crashes and restores, given a limit on what they lose. **Known issue:** nothing enforces that limit. |
| 10 | Under 1% of honest hops are in quarantine. | A small pool had reached 21%. | **Known issue,** where volunteers cannot compute their lost hops again. |
| 11 | The bound is at most 8 times the median honest error. | It is 10 to 20 on sensitive rows. | **Known issue.** |
| 12 | A steady push is caught on any model. | A gentle one goes unnoticed. | The page had left out "on any model", and now has it. **Known issue.** |
| 13 | Canaries cannot be told apart. | Timing can tell them, and pools with drafts were not shown. | Drafts are settled: their drill's intervals end at 0.511. **Known issues:** the cases of timing, and crowds on quick routes. |
| 14 | Conversations go only to the operator and the accused. | Any trusted node's key reads the hits that it carries. | **Settled.** Only gateways, auditors and verifiers carry hits, and those are the operator's. That line describes a thief of their keys. |
| 15 | Hostile parties cost others at most 0.1% of requests. | Many hostile volunteers, or a flood of handshakes, cost more. | **Known issues,** both. |
| 16 | 99.9% of answers are `audited`. | A long session can turn `unverified`. | **Known issue.** |
| 17 | | The cooperative's page cited `docs/promise-list.md`, which had moved. | **Settled.** Neither that page nor this repository's manual cites it. |
| 26 | All resumes within 5 s. | On very slow disks a restart takes a minute. | **Known issue** ([K66](bugs/bug-k66-slow-disks-lose-their-leader.md)). The runbook now points to it. |
