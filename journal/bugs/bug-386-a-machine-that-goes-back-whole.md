# Bug 386: a gateway's machine that went back whole vouched for a tainted answer

**How it showed.** By an independent reading of the fix of [bug 210](bug-210-taint-shown-on-a-hung-disk.md). A disk and a pin that go back together look sound.
If the keepers that took a taint were away and two others were up, the answer read `audited` again. An `unverified` was copied nowhere, and so was lost for good.

**Cause.** A taint was shown with one copy or none, and a start vouched after hearing any two keepers. The two sets did not have to overlap.

**Fix.** They do now. A *quorum* of a gateway's keepers is the ledger, or any two that are not both lone verifiers. In a pool with one gateway and one auditor, that auditor is one too.

- Once an answer has settled, a copy of the disk could vouch for it. From then on a taint or an `unverified` is shown only when a quorum has it: in a receipt, in a list, and at another gateway. Until then the receipt gets 503.
  A verdict's taint waits for nobody, since the ledger has the verdict. Nor does a taint of an answer that has not settled.
- A start says `audited` of an earlier answer only if the keepers that it has not heard are no quorum. The ledger counts as heard once its verdicts have been read too.
- Failing that, the first look-ups wait for them for 2 or 3 s, and then the answer turns `unverified`, for good. Receipts that nobody asks for meanwhile lose nothing. A 503 for as long as an outage lasts would break promise R11.

So a start can do without any one node, or without a minority of verifiers, and a taint can be shown with all verifiers down.

**Test.** `a_machine_that_goes_back_whole_never_vouches_again_…` tries every set of keepers before with every set after. It and the three tests after it are in `crates/node/src/gateway/answers/tests.rs`.
`test_a_machine_that_goes_back_whole_…` in `tests/test_gateway_disks.py` does it with real processes.
Five tests there expected a settled answer's taint to be shown with less than a quorum. They now expect a refusal at that step, or have one keeper more, and check all the rest as before.

**Cost.** A gateway that reaches no quorum gives 503 where it would have said `tainted` or `unverified` of a settled answer, and its list is then not `complete`.
One that restarts in an outage, or with two keepers away, gives up the `audited` of each earlier answer that it is asked about before they are back. Updates and rows have more fields.

**What it does not cover.** A quorum of two outlasts no second loss: if one of them has lost its disk as well, and the other is away, the start is misled.
An answer that was `unverified` only because a disk had been lost is `audited` again if the whole machine is then put back. Nothing had been found against it.
And see [bug 500](bug-500-checked-again-after-a-verdict.md).

**Checked independently.** Read against receipts, lists, responses and other gateways. That found [bug 601](bug-601-one-waiting-taint-emptied-a-list.md), and the second loss above is now [bug 600](bug-600-a-keeper-that-lost-its-disk-too.md), with a test.
In 15 rounds with real processes, cuts and whole machines put back, no taint turned `audited`, and one turned `unverified`: [bug 603](bug-603-a-taint-is-unverified-while-its-keepers-are-away.md).
The five changed tests still ask for exact results, and differ only by the new refusals. A response whose settled answer has a taint with no quorum says `unverified`, while its receipt gets 503.

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
