# Bug K28: a restore gave a used invitation to another key

**How it showed.** It was a stated limit, first found by an independent test of restores. An invitation that was used since the backup was unused again until its volunteer came back. If a second key took it meanwhile, the honest holder was put out with it.

**Cause.** Only the volunteer kept its binding, unless it was flagged or had a hit waiting.

**Fix.** Gateways put every signed binding in their outboxes, as they did for flagged volunteers. So all trusted nodes keep it, and give it back as soon as they see a new epoch. That deletes the search for a flag's binding.

**Cost.** Each trusted node keeps one more record of about 200 bytes for each binding, and offers it again at each start.

**What is left.** Two keys are still both put out if the second joins before any node that kept its outbox has reached the restored ledger. No order between them exists then.
Two block-level clones of the operator's disk from the pool's first hour still issue the same invitation. It serves its first key, now through a restore too.

**Test.** `test_a_restore_gives_a_used_invitation_to_no_other_key` in `tests/test_admission.py`.

**Expected to fail.** `known_issue_k28_…` in `crates/judge/tests/judge/restores.rs` shows the two keys that are both put out.
