# Bug 2880: long frames held up an auditor's pings

**Found by** CI. `test_large_frames_at_the_auditors_leave_every_answer_audited` failed once on a very busy machine.

**How it showed.** An invited volunteer sent four frames of 167 MB at once. The gateway missed its only auditor, and answers were `unverified`. On four busy cores the auditor's `/healthz` took up to 0.4 to 2.4 s in 14 runs, and the gateway's under 0.1 s. A ping has 1.1 s.

**Cause.** An auditor serves all links on one thread. A link let other tasks run between frames, but within one only after 128 reads, which is up to 16 MiB.

**Fix.** It does so after each 512 KiB. The longest wait was then 0.3 to 0.6 s in seven runs.

**What is left.** That thread also frees each frame, which took 50 to 100 ms for 167 MB. So volunteers with several invitations, whose frames all end at once, may still make an auditor miss a ping. That was not shown.

**Test.** `other_tasks_run_while_a_long_frame_is_read` in `crates/transport/src/pump.rs`.

**Cost.** One more poll of the sockets for each 512 KiB of a long frame.
