# Bug 376: audits under way were limited by number and not by memory

**How it showed.** [real-sizes.md](../real-sizes.md) noted it. An auditor fetched the tensors of every job at once, and ran up to eight audits for each core, whatever their size.

**Fix.** An audit books its tensors before it fetches them, and then its arithmetic, by an estimate from its rows (`crates/node/src/auditor/memory.rs`). The rooms are parts of what the machine, or the
control group, had spare at the start. Due audits wait only for due ones, short ones only for short ones, and a user holds half of a room at most. The estimate was not measured against a large model.

**Tests.** `audits_that_do_not_fit_in_memory_together_take_turns` in `crates/node/tests/auditor.rs`, and the one in `memory.rs`.

**Cost.** None until memory is short. Then long audits take turns. One that waits long may find its hops gone, or make a gateway take the auditor for hung.

**Checked independently.** By reading only. Bookings are taken in one order, so none deadlocks. The cost above is real where memory is short: a gateway counts only replies to itself, so a wait behind another gateway's audits looks like a hang.
And a recheck waits in the look-backs' share, so honest volunteers may have dropped its hops by then.

## Jobs that waited

A job that waited for memory held its session's input and output, at the auditor and at the gateway, and so did every unsettled attempt behind it. Only their number was limited.

**Fix.** To refuse a job would excuse a drawn audit, so the limit comes before the draw (`crates/dispatch/src/holdings.rs`). A gateway keeps such tensors in an eighth of its spare memory, and one session more for each user.
An attempt that does not fit is treated as one that finds the quota of unsettled ones full: it waits, and if nothing settles it is `unverified`. One through a quarantined volunteer is audited all the same.
Second opinions now book their arithmetic.

**Tests.** `what_is_kept_for_audits_fits_in_memory_…` and the next in `crates/dispatch/tests/gateway/long_audits.rs`. They replace the test that was expected to fail, which wanted an auditor to refuse jobs.
For second opinions, `a_second_opinion_waits_for_memory_…` in `crates/node/tests/auditor.rs`.

**Cost.** None until a gateway's memory is short. Then a user's long requests wait for its earlier ones.

**What it does not cover.** An audit that is larger than its room still runs.

**Checked independently.** By reading, no `audited` answer escapes its draw. Quarantine got round the limit ([bug 630](bug-630-quarantine-got-round-the-memory-limit.md)).
The two new tests were less strict than the one that they replaced, which had a small auditor and patient jobs. Those now have a fix and tests ([bug 631](bug-631-the-rest-of-the-audits-memory.md)).
