# Bug 960: an answer that was made again passed for a fresh input

**How it showed.** By reading, in a review of the fix of [bug 824](bug-824-the-stand-in-handed-over-tainted-answers.md). It was not seen in a run.

**Cause.** The rounding of a repeated input repeats too, so the judge leaves such an audit out of its tests of level and direction. The stand-in's gateway asked only once whether it had seen an input. An honest volunteer on both routes could thus have one rounding counted twice.

**Fix.** It asks at each making.

**Test.** None for the gateway's part: no interface shows an audit's `repeat`, and one rounding counted twice shows in no verdict. `crates/judge/tests/judge/signs.rs` has the judge's.

**Cost.** None.

**Checked independently.** By reading: each making notes its input. The flag itself was not observed.
