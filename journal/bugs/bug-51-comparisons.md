# 51. Comparisons blocked others' checks

**Seen.** Two long comparisons kept everybody's full checks waiting: for 71 s at first, and for 23 s with later, quicker arithmetic.

**Cause.** All that users ask of an auditor shared a few threads, first come first served, and the auditor did not know whose it was.

**Fix.** Calls name their user. Each user has one thread that nobody else can take, and so do look-backs; the spare ones are shared as before.

**Test.** `nor_another_user_s_check_nor_a_look_back`.

**Cost.** Up to four such threads for each core run beside the due audits.

**Checked independently.** By reading, and with twelve clients of one user asking for full checks, beside which another's answers came within 0.2 s. Those threads had no limit on memory: [bug 376](bug-376-audits-and-memory.md).
