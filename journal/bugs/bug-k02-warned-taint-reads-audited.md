# Bug K2: an answer whose taint was not saved yet read `audited` at another gateway (partly fixed)

**Found by** the record of promises (seed 5006), and then shown on real processes by an independent test of known bugs.

**How it showed.** In an outage a gateway warned of a taint. It and the auditors then hung, the others came back, and another gateway said `audited`.

**Cause.** A look-up asked only the ledger, and taints went to two nodes, who need not be gateways.

**Fix.** A taint goes to every trusted node in reach, and a gateway commits what it holds before it shows a label. After an outage or a start, it calls another gateway's answer `audited` only once that gateway or an auditor has said that no taint waits there. An auditor is a witness since one of them found the taint. Until then the look-up gets a 503 that says so. An old copy of a gateway's disk looks just like its own. So after any start a gateway is no witness, to itself or to others, until an auditor has said that to it.

**Tests.** `test_a_gateway_that_has_lost_its_outbox_…` and `test_no_gateway_says_audited_while_…` in `tests/test_warnings.py`; `a_gateway_knows_whether_a_peer_may_hold_a_taint_…` in `crates/trust/tests/outbox/keeping.rs`.

**Cost.** Such look-ups are refused after an outage while all auditors are away, and the answer's gateway is away too or has started since they went. Each gateway calls each other trusted node once a second, and each taint is on every trusted disk.

**What is left.** Two histories look the same to the remaining nodes:

1. A gateway and its auditors die.
2. They are cut off together, find a taint, and warn a user on their side.

The first try refused whenever all of them were silent, which is safe in both. But any gateway is promised to show any receipt in the first, so now it refuses only after an outage that it has seen itself.
A taint is also missed if the only witness that answers was away when it was found, or is of another cell, or has lost its disk since.

To be safe in both histories, a look-up would need a fresh word of the answer's gateway or of every auditor. Then one dead auditor and one restarted gateway would refuse an hour's answers, with a majority present. [The limits](../../docs/limits.md#histories-that-cannot-be-told-apart) have the row. The tests above hold the safe part: whoever has seen an outage refuses, and the taint is shown once one holder is back.

An auditor that has lost its disk still passes for a witness: `test_no_gateway_vouches_on_the_word_of_an_auditor_…` is expected to fail. To pass over every auditor that started empty would also pass over those of a new pool. It would have to say since when it has its outbox, and be held to each answer's age. That is not built.
