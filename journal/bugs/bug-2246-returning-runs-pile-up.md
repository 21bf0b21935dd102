# Bug 2246: machines with `--stages` came back to an uneven pool

**Found by** an independent test of the fix for bug 2073, which caused it.

**How it showed.** Four machines of two stages rested. They came back as [1, 1, 3, 3], and stayed so.

**Cause.** An early one left its old stages to fill a gap, and the gap's own machines then got their old stages whatever the layout was.

**Fix.** Such a machine gets its old stages. Ten seconds later it is moved whole, if they have more machines than those that a newcomer would get. A first fix decided that at once, so machines that came back together changed names. It also passed over the first to return, so a gap could stay open for good.

Gaps after a crash were [bug 2702](bug-2702-a-gap-stays-after-a-power-cut.md).

**Tests.** `machines_with_several_stages_…` in `crates/dispatch/tests/placer.rs`, and `test_machines_with_several_stages_…` in `tests/test_joining.py`.

**Cost.** A machine that has to fill a gap loads its old stages first.
