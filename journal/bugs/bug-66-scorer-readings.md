# Bug 66: checks that could hide a defect

**How it showed.** Reviews of 83aca7f found three readings of the scorer that could hide a defect, a simulator whose window over a stopped cheater's answers did not slide, an outside check that said "held" on
too few canaries, two weakened checks, and a removed test.

**Cause.** Drills and the simulator each had a scorer, and each check was eased by itself when a design changed.

**Fix.** All but the last were mended with the [single scorer](../one-scorer.md), whose table has each reading, and its test in `crates/lab/src/checks/tests.rs`. The window slides in `rules/career.rs`.
`tests/checker/canaries.py` says "held" only if the interval's upper end is within 0.52, which `tests/test_checker.py` plants. The removed test of canaries' drifting sizes is not back: a canary now [takes a real request's place](bug-62-canaries-take-a-requests-place.md), and nothing imitates sizes.

The readings that remain are listed in [drills.md](../../crates/lab/docs/drills.md#where-the-promises-leave-a-gap).

**Checked independently.** The window, the outside check, the replay check and the demos' drills are as described. Three later changes had eased checks, and are tightened:

- A possible stop excused all answers of a pair, even after a short restart. It now excuses only those from before it, and only if the pair lost or withheld hops and went into quarantine. The simulator goes by the stop's date.
- A response's `checked` or `tainted` was taken on trust. Drills now hold it to its receipt, and on the stand-in the outside checker holds it to the reference and the route.
- The README's limit left out any text under "Known issues". What stands there besides the issues now has a limit too.
