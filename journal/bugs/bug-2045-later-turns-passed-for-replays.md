# Bug 2045: later turns that were sent whole passed for replays

**How it showed.** In an independent test of blame, a drill of long conversations said that canaries were replayed, if volunteers were flagged between the turns.

**Cause.** The red team was wrong. A later turn whose volunteers cannot take over its rows is sent whole, a canary's like a user's, and so is a later turn's retry.
A tap knew an attempt by its first 128 rows alone, so both looked like the first turn, answered again.

**Fix.** The first stage's taps record a hash of every row, which that stage sees. An attempt that is sent whole is a later turn only if it has an earlier attempt's whole prompt, some of its answer, and more.
Each turn is held to the rules on retries by itself. The allowances for answers given again, and for attempts that are no retries, still count first turns only.
What such a turn adds has to be new, which was not checked before, and the classifier is told what it follows.

**What is left.** Of a pool with over 32 volunteers in a stage only a tenth is tapped. A turn that passes no tapped first stage still counts as a repeat there.

**Test.** The three in `crates/lab/src/redteam/turns.rs`. The drill that showed it reported replays before the fix and none after, in one run each. It is far too small to decide the AUC.

**Expected to fail.** `known_issue_2045_…` in `crates/lab/src/redteam/turns.rs` shows the turn that passes no tapped first stage.
