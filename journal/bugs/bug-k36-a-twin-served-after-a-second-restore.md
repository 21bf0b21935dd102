# Bug K36: a flagged volunteer's twin served after a second restore

**How it showed.** The outbox's author had noted it, and an independent test of known bugs showed it. After a restore a second key took a cheater's invitation, and was put out when the hits arrived. After a second restore from that backup it served again.

**Cause.** A flag's binding was kept only from the flag on. By then it was contested, and a contested binding has no signature.

**Fix.** [Every binding is kept](bug-k28-a-restore-gave-a-used-invitation-to-another-key.md) from when it is made. Both come back after each restore, and contest each other again. That entry has the cost.

**Test.** `test_two_keys_of_one_invitation_stay_out_after_a_second_restore` in `tests/test_admission.py`.
