# Bug 2073: after 20 s away, the same command gave another stage and name

**Found by** an independent test of the volunteer's program.

**How it showed.** Three machines were stopped for 20 s and started in another order. They swapped stages, deleted their weights and fetched others.

**Cause.** The gateway forgets a silent machine after 15 s, and then placed it as a newcomer. Besides, the wait before a rescue ran on while nobody could be sent, so when a whole pool came back its first machines were moved at once.

**Fix.** A machine gets the stage in its offer, or else that of its newest name, if it still fits. The usual moves even things out later. One with several stages is looked at once, 10 s after it is back, and moved whole if other stages still have fewer machines ([bug 2246](bug-2246-returning-runs-pile-up.md)). The 10 s before a rescue count from when there is somebody to send.

At first that look could take a machine out of a working pool whose stage it alone served, and every request failed until it had fetched its new stages. An independent test of the fix found that. That mend was incomplete: see [bug 2860](bug-2860-a-review-emptied-a-stage.md).

**Test.** `a_machine_with_several_stages_is_not_taken_…`, `machines_that_come_back_…`, `machines_with_several_stages_…` and `a_pool_whose_machines_all_rest_…` in `crates/dispatch/tests/placer.rs`.

**Cost.** A machine that returns while another stage is empty first loads its old stage, and a move follows 5 to 10 s later.
