# Bug 376: audits under way were limited by number and not by memory (partly fixed)

**How it showed.** [real-sizes.md](real-sizes.md) noted it. An auditor fetched the tensors of every job at once, and ran up to eight audits for each core, whatever their size.

**Fix.** An audit books its tensors before it fetches them, and then its arithmetic, by an estimate from its rows (`crates/node/src/auditor/memory.rs`). The rooms are parts of what the machine, or the
control group, had spare at the start. Due audits wait only for due ones, short ones only for short ones, and a user holds half of a room at most. The estimate was not measured against a large model.

**Tests.** `audits_that_do_not_fit_in_memory_together_take_turns` in `crates/node/tests/auditor.rs`, and the one in `memory.rs`.

**Cost.** None until memory is short. Then long audits take turns. One that waits long may find its hops gone, or make a gateway take the auditor for hung.

**Still open.** A job that waits holds its session's input and output, at the auditor and at the gateway. To refuse it would excuse a drawn audit, so they would have to go to disk, and that was not tried.
Second opinions book nothing, and an audit that is larger than its room still runs. The test is `known_issue_jobs_that_wait_for_memory_…`.

**Checked independently.** By reading only. Bookings are taken in one order, so none deadlocks. The cost above is real where memory is short: a gateway counts only replies to itself, so a wait behind another gateway's audits looks like a hang.
And a recheck waits in the look-backs' share, so honest volunteers may have dropped its hops by then.
