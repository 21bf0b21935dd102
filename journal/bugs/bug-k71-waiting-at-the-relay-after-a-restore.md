# K71: after a restore, a volunteer waited at the relay

**Found by** an independent reading of the stated limits.

**How it showed.** A restored ledger lacked the binding of a volunteer whose invitation had expired, or whose issuer had been replaced. The relay refused it, and it said hello to no gateway before the relay had let it in.

**Fix.** It had been mended with [naming by key](../naming-by-key.md): while it waits for the relay, a volunteer shows its binding to the gateways. Since [K28](bug-k28-a-restore-gave-a-used-invitation-to-another-key.md), every trusted node gives it back too.

**Test.** `test_after_a_restore_the_relay_keeps_out_no_volunteer_of_a_former_issuer` in `tests/test_admission.py`. It was written after the fix.
