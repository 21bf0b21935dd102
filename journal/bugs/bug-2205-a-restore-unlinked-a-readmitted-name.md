# Bug 2205: across a restore, a readmitted volunteer was linked to nobody

**How it showed.** In an independent test of restores, two invitations back were made for one flagged name. One was used before a restore and one after it. Both served, and the ledger linked only the second to that name. From a backup older than the flag it linked neither.

**Cause.** A lost binding gave a `readmitted` verdict only if the restored ledger still awaited that name's return.

**Fix.** The signed binding shows that the return was allowed, so it always gives the verdict, once. Trusted nodes [give it back at once](bug-k28-a-restore-gave-a-used-invitation-to-another-key.md), which uses up the return before a second invitation can. The holder of that one is now told why, where it was told of another key.

**Cost.** A restored ledger can link a name whose own verdict it has lost.

**Test.** `a_ledger_that_has_lost_a_flag_links_its_successors_names_again_once` in `crates/judge/tests/judge/readmission.rs`.
