# Bug 2621: after a restore, `tainted` read `unverified` until one of three nodes was back

**Found by** an independent test of restores.

**How it showed.** Answers had met a flagged volunteer on a later route. After the restore of an older backup, a gateway with no copy of those routes said `unverified` while their three holders were down, and for good if they had lost their disks.

**Cause.** Later volunteers stayed on three disks even once they tainted an answer, while other taints went to all. And only `audited` waited for a holder's word.

**Fix.** A record of later volunteers goes to every trusted node once one of them is flagged. An answer from before a restore gets no label but `tainted` until an auditor has said that the restored ledger has all its taints and flags. That word names the epoch, since an auditor that ran through the restore may not have noticed it yet.

**Tests.** `test_after_a_restore_a_gateway_with_no_disk_…` in `tests/test_warnings.py`; `later_volunteers_go_to_every_node_…` and `an_auditor_that_has_yet_to_notice_a_restore_…` in `crates/trust/tests/outbox/keeping.rs`.

**Cost.** After a restore, look-ups of earlier answers get a 503 until an auditor is up. Each flag is compared with every record of moves that a node keeps.

**What is left.** The auditor that speaks may have lost its disk too, or have been away at the verdict. If the gateway that is asked has no copy either, it says `unverified` until a holder is back.
