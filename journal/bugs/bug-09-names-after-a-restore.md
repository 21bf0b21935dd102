# Bug 9: a restored ledger gave names out again

**How it showed.** Two volunteers joined after a backup, and came back after the restore in the other order. The cheater's wrong answer stayed `audited`, and the honest one was named as flagged.

**Cause.** Receipts hold names, and the judge gave each newcomer the lowest free one.

**Fix.** `hearthmesh invite` counts names out, and signs each into its invitation. If that one is taken, the name follows from the invitation's serial. Neither depends on who enrols first.

**Test.** `test_the_runbooks_restore_…` in `tests/test_saved.py`, and `a_restored_ledger_gives_the_same_names_…` in `crates/judge/src/membership/tests.rs`.

**Cost.** An unused invitation leaves a gap among the names. The count is in `names.json`, beside the issuer's key.

**Two invitations for one name.** With two copies of `names.json`, or an old one, a restore can still give a name to the other of them. Names from serials alone would all have nine digits.
So the past no longer goes by names: receipts, later routes, flags and stops hold 32 bits of the invitation's serial too, and are matched by those. A receipt shows the names of its own time.
The tests are `test_a_volunteers_past_follows_it_…` in `tests/test_saved.py` and `flags_and_stops_follow_…` in `crates/node/src/gateway/answers/tests.rs`.
It costs 5 bytes for each stage in a receipt's id and in the book. Two of a stage share those bits once in four billion pairs. Whoever compares an old route with the verdicts by name can still be misled; the receipt is right.

**Checked independently.** A lost `names.json`, or a copy of the key alone, began the count at 0 again and so gave names out twice. It now begins at random (`test_a_copy_of_the_issuers_key_…` in `tests/test_saved.py`).
Ids are reused after a restore. By reading, nobody can inherit a hit by that, since a hit is held to its volunteer's key; a batch that waited can at most send the newcomer away or to quarantine.
Matching by the invitation's serial was read, and nothing was found.
The former known-issue test asked that names stay. Its successor asks only that identities do, so it is weaker: two such names can still swap.

**Copies of the folder.** Whoever read `/v1/verdicts` beside an old route could still take the honest one for the cheater. So the count now holds only beside the very file of the key that it was last written with, by its inode and time of change, which every invitation moves on.
A copy, a backup and an old `names.json` all fail that, and draw each name at random from 2^29. So does every invitation after the pool's first hour, which covers images of a disk.
`test_a_restore_gives_nobody_the_name_of_another` in `tests/test_saved.py` tries each. The cost is that only founders have short names.

**What that left open.** A snapshot that is taken in the first hour, and invites within it, cannot be told from the original; a last case of that test showed it. Two equal machines differ only in what they draw at random, so only random names from the first invitation on would close it.
Founders are to be `s1-0` and so on, and sit by those names, so that was not done.

**No fix gives the two different names.** Invitations are made offline, so the original and its snapshot read the same bits. If one must say `s2-1`, so must the other.
A shorter hour, or a count that ends at a reboot, only narrows the case: a snapshot of a running machine passes both. Nor can the ledger choose between the two, since the restore has erased that the first ever came.

**Checked independently, again.** The changed helper in `tests/test_saved.py` still gives two invitations one name. Long names were read against seating, receipts, the API's patterns and the documents, and tried on the dashboard: [bug 602](bug-602-long-names-ran-together.md).

## Closed: the clone issues the same invitation

The wrong guess was that the two had to differ. A counted invitation's serial now follows from its name, so the original and its clone issue one invitation twice. The ledger binds it to its first key, and whoever comes second is told to ask for a new one.
No name has two invitations, so none swaps in a restore.

**That alone would have made labels worse.** Receipts and flags knew a volunteer by its serial. If a restore lost the binding and the second holder then joined and cheated, the first one's answers would have turned `tainted`.

| what stands for a volunteer of a counted invitation | why not |
| --- | --- |
| the serial's bits, as before | the wrong taint above |
| 32 bits of its key | a cheater can try 2^32 keys until it passes for any victim |
| a whole hash of its key | old receipts and signed flags have room for 32 bits only |
| **16 bits of the index, and 16 of its key** | taken: by choosing its key, one can pass only for the other holder of its own invitation, or for one random serial in 65,536 |

A random serial of format 1 looks counted once in 2^28. The test is `test_a_clone_of_the_operators_disk_…` in `tests/test_saved.py`. It takes the place of `test_a_volunteers_past_follows_it_…`, whose two invitations for one name can no longer be made.

**What no rule changes.** If a restore loses every copy of a binding, the invitation is unused again, and its name goes to whoever holds it and comes first. The receipts stay right.
