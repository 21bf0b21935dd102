# Bug 300: a log on a hung disk stopped its node

**How it showed.** A gateway or an auditor whose standard error was a file on a hung disk stopped at its next line. A volunteer with such a disk never ended.

**Cause.** [Bug 203](bug-203-output-that-nobody-reads.md)'s fix asked whether there was room, and a file always says yes. A panic's message and one line of a download went past that fix.

**Fix.** A thread writes each output. A line is waited for 0.1 s, and not at all while the writer is behind. At most 1 MiB waits.

**Tests.** `test_a_node_serves_and_ends_though_its_log_is_on_a_hung_disk` and `test_a_volunteer_whose_disk_hangs_serves_and_leaves` in `tests/test_hangs.py`. No test makes a node panic.

**Cost.** Lines beyond that MiB are lost. Such a node takes up to 4 s longer to end.

**Not covered.** A progress bar on a terminal that is stopped holds up a volunteer's start.

**Checked independently.** By reading: every way out but a signal that kills waits for the output, a panic too. Last words are lost only behind a full MiB, or an output that stays stuck for 2 s.

**Why not `tracing-appender`.** It was not tried. Its writer never waits, so a node that is killed could lose its last lines, which are those that explain a fault. Ours waits 100 ms for each line unless the output is behind.
