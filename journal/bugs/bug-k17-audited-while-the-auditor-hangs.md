# Bug K17: responses said `audited` while the only auditor hung (partly fixed)

**Found by** a reading of the code. An independent test of known bugs showed it on real processes, with a disk that hangs.

**How it showed.** Responses said `audited` for 32 s while no audit ended.

**Cause.** The auditor answered pings, and a gateway can tell a hung one from a slow one only by a long wait.

**Fix.** A model's files are read a megabyte at a time, and each step is timed. An auditor is not ready while one has lasted 1.5 s. A large file on a slow disk does not set that off.

**Tests.** `test_an_auditor_whose_disk_hangs_says_so_…` in `tests/test_warnings.py`.

**Cost.** An auditor whose disk takes 1.5 s to spin up is away meanwhile.

## Threads that hang

One step of arithmetic may honestly take seconds, so no time limit fits. The auditor asks the kernel instead whether any audit's thread has run, or is ready to. After 1.5 s without, it tells gateways that it takes no more calls, and keeps those that it has.

**Test.** `test_so_does_one_whose_threads_hang_…` in the same file. It has not run on a GPU.

**Cost.** One batch that lasts over 1.5 s, on a GPU or for a displaced answer while all audits wait for it, has the auditor away meanwhile.

**What is left.** A thread that spins for ever, or hangs outside Linux, is found only by the gateway's watch of 15 s.

Asking the kernel cannot mend the first: a thread that spins and one in a long step both run, and neither ends a call. A limit under 15 s would take a slow auditor out for good, since each audit would begin anew. So the gateway's watch decides, and it then takes `audited` back from every answer that had not settled.

## Labels that came back late

One run saw `audited` return 9.6 s after a hang had ended. That did not show again in eight tries on the tiny model: hangs of threads and of the whole process, for 11 and 45 s, under 4 and 12 users with prompts of 40 and 700 tokens, in `exact` and `fp32`. It returned within 0.2 s each time. By reading, the gateway's probe waits behind the audits that the auditor still has, so a large model could take longer.
