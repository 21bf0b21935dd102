# Bug 582: the thief of a replaced gateway key could speak through a keeper for ever (partly fixed)

**How it showed.** An independent check of the fixes of bug 304 found it, by reading. The [secret of a gateway's seat](bug-304-hits-lived-on-one-disk.md) was never replaced, and a gateway reports as its own whatever copy bears that seal.
So whoever had once had its key file needed only an auditor's key, years later, to flag anybody. It could also read the new key's copies, learn the incarnation from them, and have the ledger take all its batches for repeats.
Before that fix, `rotate` had ended all this.

**Fix.** Each node key has its own secret, which follows from the root and the public key. `rotate` adds the old one to the new key file, with a date a week ahead. It seals nothing, and opens copies until then.
Those that the file already had are carried over, so replacing a key twice loses nothing.

**Test.** `test_the_secret_of_a_replaced_key_opens_copies_for_a_week` in `tests/test_outage.py`.

**Cost.** A key file has two more lines after `rotate`. Hits are lost if their gateway loses both key and disk, and hears no keeper for a week.

**False blame in that week.** With an auditor's key too, the thief could still have anybody flagged on invented hits. So a gateway now recomputes every hit in a copy that a replaced key has sealed, as it does those of a lone auditor, and leaves the copy out if one is false.
`a_replaced_gateway_key_and_an_auditors_flag_nobody_…` in `crates/lab/tests/pools/thieves.rs` plays that forgery. It costs one recomputation for each such hit and keeper.

**What is left.** Silences, counts and taints cannot be recomputed. So for that week a thief who also has a keeper's key can still do through them what [a gateway's key alone](../docs/limits.md#stolen-keys) can, which flags nobody. A gateway cannot tell such copies from those that it has to save.
A keeper that was away may have the only copy of such a report, and a stolen one can say just the same. So to refuse them, or to end the week sooner, is to lose true ones. Having auditors sign them again does not help, since the thief holds an auditor's key.
This breaks K1, and is a known issue: `test_nothing_that_a_replaced_key_has_sealed_…` is expected to fail.

**Checked independently.** That test showed the remainder ten times of ten, with the old key's own copies in place of forged ones. Reading found no way past the week.
`rotate` carries earlier secrets over only if the last key file is still in the operator's folder.

**Checked independently again.** True hits, in `exact` and `q8`, outlived a lost disk, two replaced keys and three kills.
