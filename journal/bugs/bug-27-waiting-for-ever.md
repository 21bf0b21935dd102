# Bug 27: commands and volunteers waited for ever, or died of their output

**How it showed.** `backup` and `verdicts` never left a verifier that fell silent in mid-answer. A volunteer with a hung disk never ended. One whose output was closed or full aborted.

**Cause.** No timeout covered an answer's body, or the disk at the end. `println!` panics.

**Fix.** Every call of a command fails after 15 s of silence, and the next verifier is asked. A leaving volunteer gives its disk 5 s for what is queued, and 10 s for the hops in memory. What it prints may fail.

**Test.** `test_commands_go_on_…` and `test_a_volunteer_serves_and_leaves_…` in `tests/test_saved.py`.

**Cost.** None.

**Checked independently.** A pipe that fills without closing still stopped any node: [bug 203](bug-203-output-that-nobody-reads.md). The test of the hung disk is as strict as the case that it came from.
`test_a_volunteer_whose_disk_hangs_…` in `tests/test_hangs.py` is that case with the whole disk hung, log and all. It failed until [bug 300](bug-300-log-on-a-hung-disk.md) was fixed.
That copy was compared with the case independently, and is as strict. It runs without canaries; with them it passed once too.
