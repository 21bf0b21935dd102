# Bug 741: a stolen gateway spoiled a true revocation's signature

**How it showed.** Its author found it by reading, with [bug 740](bug-740-a-peers-forged-revocations.md), and showed it on real processes. A thief gave a starting gateway a serial that was truly revoked, with a false signature. The gateway passed that on, and others refused the revocation.

**Cause.** A serial that was known was not checked, but was stored all the same.

**Fix.** Known serials are skipped.

**Test.** `a_stolen_gateway_spoils_no_revocations_signature` in `crates/lab/tests/pools/thieves.rs`.

**Checked independently.** A false signature inside a thief's roster was neither kept nor passed on.
