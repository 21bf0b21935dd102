# Bug 860: an old copy of the pool file brought a stolen key back

**How it showed.** Found by an independent tester. A gateway's key was replaced. Later `rotate issuer` was run in a backup of the operator's folder; it failed, said that it was safe to repeat, and then succeeded.
Every node listed the stolen key again, its thief got a lease, and the rightful gateway was shut out. Two `rotate`s at once made two files with one number.

**Cause.** A later edition was any with a higher number, and each refused try raised the number.

**Fix.** An edition lists every key that was ever replaced, and succeeds another only if it lists all of that one's. `rotate` and `publish` lock their folder, and first ask the verifiers for the pool's file. If half of those that answer would refuse theirs, they change nothing.

**Tests.** The first two in `tests/test_operators_folder.py`.

**Cost.** The pool file has one more field, which older programs refuse once a key has been replaced.

**Checked independently.** That found [bug 910](bug-910-an-unsaved-pool-file-stayed.md). A node that is taken out of the file by hand is not among the replaced keys, and two editions that were signed offline from an older copy brought one back. So `rotate` a node before you take it out.
