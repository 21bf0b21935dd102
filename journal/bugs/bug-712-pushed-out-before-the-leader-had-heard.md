# 712. A hop was pushed out before the leader had heard of its draw

**Seen** by reading the fix of [bug 640](bug-640-a-call-to-keep-told-of-a-draw.md), and then in a test of the dispatcher; not on real processes. When an audit begins late, no call names its hops until the leader has its draw.
If that report was slow, about 100 more attempts could push an old hop off the disks of stock volunteers, and their silence counted against them.

**Fix.** When the leader has the draw, the gateway asks again whether the hops are kept. If not, it writes off what is unsettled, as it does when an audit begins too late. No volunteer knows of the draw by then.

**Test.** `nobody_is_held_to_a_hop_that_was_pushed_out_…` in `crates/dispatch/tests/gateway/keeping.rs`.

**Checked independently.** A paused auditor and a flapping link to the ledger gave no case and no taint in 13,773 requests. Whether a hop was pushed out was not confirmed.
