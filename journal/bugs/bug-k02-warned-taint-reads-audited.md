# Bug K2: an answer whose taint was not saved yet read `audited` at another gateway (partly fixed)

The witnesses that this page describes are gone. [Reopening](../reopening-settled-answers.md) took their place, and refuted both arguments below that no fix exists. What is left concerns later turns.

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
A taint is also missed if the only witness that answers was away when it was found, or is of another cell.

To be safe in both histories, a look-up would need a fresh word of the answer's gateway or of every auditor. Then one dead auditor and one restarted gateway would refuse an hour's answers, with a majority present. [The limits](../../crates/trust/docs/labels.md#histories-that-cannot-be-told-apart) have the row. The tests above hold the safe part: whoever has seen an outage refuses, and the taint is shown once one holder is back.

## An auditor's disk

**How it showed.** The answer's gateway and the last holder of a taint were away, and the auditor came back on an empty disk. It said that no taint waited, and the look-up said `audited`.

**Fix.** An outbox's file says since when it has been kept. An auditor is a witness only of younger answers, and a gateway that has started takes over just that much of its word. So a new pool's auditors count from the start, and so do those of an upgraded one. Once every trusted node has said that no taint waits, none is left to miss, and any answer is shown. At first that also waited for a node that had been taken out of the pool file, which an independent test of the fix found.

**Tests.** `test_no_gateway_vouches_on_the_word_of_an_auditor_…[empty]` and `test_no_look_up_waits_for_…` in `tests/test_warnings.py`; `an_auditor_speaks_only_for_answers_younger_…` in `keeping.rs`.

**Cost.** If all of a cell's auditors have new disks and any trusted node is away, look-ups of earlier `audited` answers get a 503 after an outage or a gateway's start, until they expire. That is not so while their own gateway has run throughout. Some 10 bytes in each reply between outboxes.

**No fix exists for a disk that goes back.** Two histories look the same:

1. The power fails, and a gateway's machine does not come back.
2. It had just found a taint in an outage, and the auditor's disk goes back to before that.

Only a rule that no restarted auditor is a witness would be safe in the second. It would refuse an hour's receipts in the first, where any gateway is promised to show any receipt. The test's `[old]` case is expected to fail.

Nor are answers doubted where every holder has come back empty. That the lost disks had seen an outage is lost with them. So each loss of a machine with a gateway and the only auditor would take `audited` from an hour's answers, which the ledger has saved.
