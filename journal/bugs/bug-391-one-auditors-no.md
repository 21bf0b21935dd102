# Bug 391: a stolen auditor could drop the other's waiting hits

**How it showed.** An auditor's key was replaced while its hits waited. The other auditor was a thief's, and the verdict never came.

**Cause.** A hit was given up once every *ready* auditor had refused it, and the replaced one was not up yet. A signature was taken unchecked too, so a worthless one did as well as a no.

**Fix.** A signature that the ledger would not count is a no. After a no, the auditors that are away are waited for.

**Test.** `a_stolen_auditors_no_…` and `a_stolen_auditors_worthless_signature_…` in `crates/lab/tests/pools/thieves.rs`.

**Cost.** A thief's own hit may be one that no honest auditor signs. While a listed auditor is away, it then holds up its gateway's reports, and so settlement.
So the wait ends ten minutes after the first no under an edition of the pool file, and a refused hit is then given up as before. No test waits that long.

**Checked independently,** by reading only. No way was found for a volunteer or a user to make an honest auditor refuse a true hit, so the ten minutes take a stolen or damaged auditor.
They run once for each edition: a hit that is refused later under the same one is given up at once.
