# 8. A stop left past answers `audited`

**Seen.** A cheater was stopped, and a wrong answer that it had given 400 requests earlier still said `audited`. That case used far inputs, whose cheater is now flagged.
A withholding pair did the same, and had no look-back at all.

**Cause.** Only verdicts bore on past answers, and withholding earns none.

**Fix.** When a recheck fails too, the gateway tells the ledger, which puts a dated stop into the roster, once in each term. The roster keeps it after the member is forgotten. Every gateway then:

- asks for each hop that must still be held. A hit taints the answer. At first so did a tensor that both withheld while they were online, which [punished a power cut](../absence-is-not-withholding.md);
- writes off each remembered attempt that it cannot clear, whether it is too old, its holders are away, or there is no auditor;
- reads every older answer through that volunteer as `unverified`, and every one that an earlier incarnation gave before that date.

Waiting for the recheck keeps a restart or a short pause of two neighbours from costing anything.

**Tests.** `after_a_stop_every_past_hop_passes_or_leaves_its_answer_unverified` and its neighbours, and `tests/test_stops.py` on real processes.

**Cost.** Two dead disks look the same, so honest pairs pay too. The drills' scorer excuses that.

## A limit of the fault model

A wrong answer whose tensors are gone is only `unverified`. Nothing is left to tell it from a right one, and tainting them all would let two dead disks taint a volunteer's whole history.
No fix is possible. Take two runs that differ only in whether one hop was wrong. It was not drawn, and both holders of its tensors have dropped them, as honest ones may by then, or withhold them.
The gateway has only hashes, and of a coarse hop it cannot work out the honest bits, so both runs look the same to every trusted node, and one label has to be true of both. Only `unverified` is.
Holding tensors for longer moves the limit, and the pair can withhold those too. Keeping every prompt and answer for the window, to recompute them, would put users' words on the gateway's disk, and still could not tell a swayed choice from noise.
`an_answer_whose_hop_is_no_longer_held_is_unverified_whether_it_was_right_or_wrong` holds the gateway to that, and it is no longer listed as a bug.

**Checked independently.** A restart could undo it ([bug 212](bug-212-restart-forgot-a-stop.md)).
