# Bugs 740 and 741: a stolen gateway's forged revocations held up a peer, or spoiled a true one

**How they showed.** The author of the second fix of [bug 722](bug-722-a-revocation-is-confirmed-before-it-is-pinned.md) found them by reading, and showed them on real processes. A gateway that starts in an outage asks its peers for their revocations.

- **740.** A thief answers with 200,000 forged ones. The gateway then confirms no true one to the operator.
- **741.** A thief answers with a serial that is truly revoked, and a false signature. The gateway keeps that signature in place of the true one, and passes it on, so others refuse the revocation.

**Cause.** The signatures were checked in the task that also moves the pin. And a serial that was known was not checked, but was stored all the same.

**Fix.** `take_revocations` checks them on a thread of its own, for 5 s at most, and skips known serials altogether. A peer's roster keeps only the signatures that this gateway has. A peer whose list was not checked to its end lends no roster in that round.

**Test.** `a_stolen_gateways_forged_revocations_hold_up_no_real_one`, `a_stolen_gateways_roster_with_forged_revocations_holds_up_no_real_one` and `a_stolen_gateway_spoils_no_revocations_signature` in `crates/lab/tests/pools/thieves.rs`.

**Cost.** A stolen peer can still hold up a start in an outage for 5 s, and keep one thread busy until the ledger is heard.

**Checked independently.** With 200,000 forgeries inside a thief's roster, 261 of 261 revocations were confirmed, each within 0.21 s.

**Checked independently again.** A rewrite of its test had dropped the limit of 3 s on each confirmation, which is back.
