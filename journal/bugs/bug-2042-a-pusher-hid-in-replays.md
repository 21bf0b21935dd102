# Bug 2042: a steady pusher that dropped its caches was never stopped

**How it showed.** In an independent test of blame, a `q8` volunteer kept no cache between turns, and pushed only the replays. After 2,304 pushed answers it had no sign.

**Cause.** One field meant two things: that a request had tried its caches, and that its input was no fresh evidence of direction. So every attempt after a request's first was a `repeat`, and a volunteer chose which of its hops the watch list read.

**Fix.** A request's history says whether it has tried its caches. `repeat` is set only when a user sends the stand-in an input again.
An attempt that gave nothing is not audited, and on a language model each attempt has its own dither, so retries give an honest volunteer no habit.

**Cost.** None.

**Test.** `no_further_attempt_is_a_repeat_to_the_judge` in `crates/dispatch/tests/gateway/draw.rs`.
