# Bug 2246: machines with `--stages` came back to an uneven pool

**Found by** an independent test of the fix for bug 2073, which caused it.

**How it showed.** Four machines of two stages rested. They came back as [1, 1, 3, 3], and stayed so.

**Cause.** An early one left its old stages to fill a gap, and the gap's own machines then got their old stages whatever the layout was.

**Fix.** Such a machine keeps its stages only if they have no more machines than those that a newcomer would get.

**Test.** `machines_with_several_stages_…` in `crates/dispatch/tests/placer.rs`.

**Cost.** Such machines can still change names and fetch other stages if they return in an uneven order. To avoid that, the pool would have to be able to move a whole run later.
