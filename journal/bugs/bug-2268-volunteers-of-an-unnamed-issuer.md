# Bug 2268: a restore put out the volunteers of an issuer that format 2 had replaced

**Found by** an independent test of restores.

**How it showed.** After an upgrade and a restore, a volunteer that had joined since the backup was told that its invitation was not from this pool.

**Cause.** The first fix of K39 wanted a lost binding to come with an issuer's invitation. Format 2 listed a stolen issuer's key among the former keys of all roles, and those cannot all be trusted to have invited.

**Fix.** The backup knows who the issuer was. The register keeps each issuer of an earlier edition that the later one does not name as such.

**What is left.** If format 2 replaced the issuer as stolen twice since the backup, nothing shows that the key in the middle was an issuer's and not a verifier's. Add it to `former_issuers` by hand.

**Test.** `test_a_restore_keeps_the_volunteers_of_an_issuer_that_the_file_does_not_name` in `tests/test_admission.py`.

**Cost.** None.

**Expected to fail.** `known_issue_2268_…` in `crates/judge/tests/judge/admission.rs` shows the issuer in the middle.
