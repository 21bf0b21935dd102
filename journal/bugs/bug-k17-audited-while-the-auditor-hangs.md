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

## Threads that hang under load (3004)

**How it showed.** A recording stopped every thread of all auditors but the one that answers pings, and each new thread within milliseconds. Responses said `audited` for up to 20 s.

**Cause.** The test above has threads that never begin. Here each new audit's thread ran for a moment, which counted as work, and under load one began between any two looks. An empty job, such as a gateway's probe, could even end in that moment, and had the auditor forget all that hung.

**Fix.** A job stands still by its own account, and only one that is at work after its first look excuses it. Steps of displaced answers and the probes of speed are watched too, so one long batch of those no longer looks like a hang. An auditor that has hung for 10 s tries a new thread for a second, and goes on without the others only if that works.

**Threads that spin.** We had argued that a thread that spins cannot be told from one in a long step. It can, if the step counts its work: each task of the processor's kernels and each batch of the engine adds one to a counter of its thread. Jobs in integers that together use 2 s of processor time and count nothing spin. A limit in processor time cannot be reached by a machine that is only slow or crowded. A limit for each job would not do, since every new job would bring 2 s more.

**Tests.** Those in `crates/auditor/src/hangs.rs`, with real threads. No real process was made to spin, and nothing ran on a GPU.

**What is left.** A thread that spins in floating point, or hangs outside Linux, is found only by the gateway's watch of 15 s. That then takes `audited` back from every answer that had not settled.

## Labels that came back late

One run saw `audited` return 9.6 s after a hang had ended. That did not show again in eight tries on the tiny model: hangs of threads and of the whole process, for 11 and 45 s, under 4 and 12 users with prompts of 40 and 700 tokens, in `exact` and `fp32`. It returned within 0.2 s each time. By reading, the gateway's probe waits behind the audits that the auditor still has, so a large model could take longer.
