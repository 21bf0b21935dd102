# Bug 203: an output that nobody read stopped a node

**How it showed.** A volunteer whose output was a full pipe never joined, and an auditor never became ready.

**Cause.** [Bug 27](bug-27-waiting-for-ever.md)'s fix let a write fail, but this one waits. Every node's log had the same fault. One `println!` was also left on a volunteer's way to `--backend`.

**Fix.** A node asks whether there is room before it writes, and drops what has none.

**Test.** `test_a_node_serves_though_nobody_reads_its_output` in `tests/test_saved.py`.

**Cost.** Lines are lost while the reader of a pipe is over 0.1 s behind.

**Since.** A log that is a file on a hung disk still stopped a node, and [bug 300](bug-300-log-on-a-hung-disk.md)'s fix has replaced this one.
