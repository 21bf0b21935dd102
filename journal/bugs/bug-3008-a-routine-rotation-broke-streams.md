# Bug 3008: `rotate --routine` broke a gateway's streams

**Found by** an independent test of deployments.

**How it showed.** The gateway's streams stalled for 24 s, and broke off with "some stage has no volunteer".

**Cause.** Every node drops a replaced key at once, as it must after a theft.

**Fix.** Before it changes anything, the command sends the new edition to that gateway alone, which drains as on SIGTERM and does not adopt it. The signed edition is the warrant, so no token is needed, and `publish` does the same for a file that was signed offline or that takes the last gateway out. A gateway that does not answer is not waited for.

The gateway stays up afterwards, and refuses requests. If it exited, its service would start it again with the old key, and new streams would break. It then no longer says "is stopping", for which other nodes wait before they restart.

**Test.** `test_a_routine_rotation_waits_for_the_gateways_streams`.

**Cost.** The command takes as long as the longest answer. If it is interrupted, the gateway has to be restarted, or the command run again.
