# 18. Hits died with their gateway

**Seen.** The verifiers fell silent, a cheater was caught, and its gateway was restarted a second later. No verdict ever came.

**Cause.** One loop took batches from the dispatcher, called the ledger, and wrote to disk only after that call had timed out. Hits waited in memory for up to 4 s.

**Fix.** Two loops share the spool. One writes each urgent batch as it is found, and the other calls the ledger. A gateway that is told to stop writes what is left, for up to 2 s.
A file that was written and not yet renamed is read back too, if its hash holds.

**Test.** `test_hits_that_were_found_while_the_verifiers_are_silent_outlive_their_gateway`, with SIGTERM and SIGKILL.

**Cost.** Two syncs for each urgent batch, even while the ledger is well.

**Checked independently.** By reading: the order and the names of files, and a kill at each step of writing one. No way to lose a hit was found there. But a hit could wait [half an hour before it got here](bug-230-second-opinion-from-a-hung-auditor.md).
A count of hits under random faults found that they died with their gateway's disk: [bug 304](bug-304-hits-lived-on-one-disk.md).
