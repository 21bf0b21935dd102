# Bug 2049: the accused could not fetch its evidence if it joined by a link

**How it showed.** In an independent test of the operator's tools, `evidence fetch --invitation LINK` got a 401 about tokens. So did an accused whose invitation was revoked after its verdict.

**Cause.** The command derived its key from the link's own serial, and not from the use and stage that the machine had. The gateway asked whether the invitation still admits its holder, which has nothing to do with evidence.

**Fix.** The command tries the link's uses until one gives the verdict's key, so it needs no folder. The gateway asks only for a pass that this key has signed.

**Cost.** For a link with 4,095 uses, that search takes up to 65,520 keys.

**Test.** `test_the_accused_fetches_its_evidence_by_its_link_even_once_it_is_revoked` in `tests/test_admission.py`.
