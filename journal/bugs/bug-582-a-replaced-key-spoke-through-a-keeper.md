# Bug 582: the thief of a replaced gateway key could speak through a keeper for ever

**How it showed.** An independent check of the fixes of bug 304 found it, by reading. The [secret of a gateway's seat](bug-304-hits-lived-on-one-disk.md) was never replaced, and a gateway reports as its own whatever copy bears that seal.
So whoever had once had its key file needed only an auditor's key, years later, to flag anybody. It could also read the new key's copies, learn the incarnation from them, and have the ledger take all its batches for repeats.
Before that fix, `rotate` had ended all this.

**Fix.** Each node key has its own secret, which follows from the root and the public key. `rotate` adds the old one to the new key file, with a date a week ahead. It seals nothing, and opens copies until then.
Those that the file already had are carried over, so replacing a key twice loses nothing.

**Test.** `test_the_secret_of_a_replaced_key_opens_copies_for_a_week` in `tests/test_outage.py`.

**Cost.** A key file has two more lines after `rotate`. Hits are lost if their gateway loses both key and disk, and hears no keeper for a week.

**False blame in that week.** With an auditor's key too, the thief could still have anybody flagged on invented hits. So a gateway now recomputes every hit in a copy that a replaced key has sealed, as it does those of a lone auditor, and leaves the copy out if one is false.
`a_replaced_gateway_key_and_an_auditors_flag_nobody_…` in `crates/lab/tests/pools/thieves.rs` plays that forgery. It costs one recomputation for each such hit and keeper.

**What that left.** Silences, counts and taints cannot be recomputed. So for that week a thief who also had a keeper's key could still quarantine volunteers or shield cheaters. A gateway cannot tell such copies from true ones.

**Checked independently.** That test showed the remainder ten times of ten, with the old key's own copies in place of forged ones. Reading found no way past the week.
`rotate` carries earlier secrets over only if the last key file is still in the operator's folder.

**Checked independently again.** True hits, in `exact` and `q8`, outlived a lost disk, two replaced keys and three kills.

**The rule that closed it.** A replaced key says nothing more, except hits that present keys recompute. The gateway no longer submits such a copy. It recomputes each hit, and reports it in a batch of its own with only what the volunteer and the auditors signed: no id, route, cause, date or count.
The ledger finds the signer [by its key](../naming-by-key.md), and takes the run to be long.

- **Rejected: keeping the copy's counts.** They only lengthen a run, but a thief could lengthen it without end.
- **Rejected: refusing old copies once the new key serves,** which the first test asked for. A keeper that was away may have the only copy of a true hit, and promise 4 says that delayed is not dropped. That test now demands the verdict, and that its evidence holds nothing of the old key's word.
  `a_replaced_gateway_key_quarantines_nobody_…` in `crates/lab/tests/pools/thieves.rs` forges the rest.
- **Cost.** A silence or a taint that waits only in such copies is lost, if its gateway loses disk and key in one outage.

**Stolen or routine.** What the old key had already committed is another matter: it is good unless a thief had the key. Only the operator knows, so `rotate` takes the key for stolen, and `--routine` lists it in the pool file's `routine_keys`. Keys that were replaced under format 1 count as stolen.
Copies are treated alike either way, since a key that is out of use is no longer guarded.
