# Bug 2681: a gateway that was cut off heard of no newcomer after a verifier's rotation

**Found by** an independent reading of the fix of K39, which caused it.

**How it showed.** One gateway had lost the verifiers. After `rotate verifier-0` it gave no later volunteer any work.

**Cause.** Its peer passed on the roster's changes as the verifiers had signed them. The first bore the stolen key, so they were refused, and the later ones did not follow on.

**Fix.** Once a key of evidence has been replaced, the leader sends the whole roster with each edition. So that bears the present key, and the old one still counts for nothing.

**Test.** `test_it_gives_a_newcomer_work_and_finds_its_way_back[True]` in `tests/test_cut_off_gateway.py`.

**Cost.** One roster for each gateway and edition. As before, a peer keeps only the last MiB of changes. A whole roster does not count towards that, or a large pool's would go with the next change.
