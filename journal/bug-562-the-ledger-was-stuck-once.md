# Bug 562: the ledger once took no new pool file for two minutes (open, unexplained)

**How it showed.** In the first run of `record.py --seed 600 --duration 240 --model stand-in --rate 30 --rarer 5 --pace 3 --cheaters hiding --more errands,guests,hostile,guesses,canaries`, at 9d2a8b1.
`rotate verifier-1` was not saved, and nor was any `publish` for 120 s, while other faults went on. In the 20 s before, the leader's disk had been emptied, hung and damaged, and three verifiers killed. The recorder gave up as having proved nothing, and kept no logs.

**Cause.** Not known. That verifier runs on with its old key until the new one is saved, and verifiers that restart meanwhile read the new pool file and shut it out. So one more that cannot rejoin would stop the ledger, as documented. Whether one could not is not known.

**What was tried.** None of these showed it again: the same command; that seed for 140 s at a lower rate; the verifiers' faults of those 40 s, 33 times at varied speeds; and 655 damaged verifiers' disks in a row, under load.

**Test.** None in CI. The recorder now goes on, keeps its logs, and counts this as a break: `the_ledger_is_never_stuck_for_minutes`.
