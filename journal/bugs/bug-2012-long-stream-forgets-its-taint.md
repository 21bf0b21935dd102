# Bug 2012: a stream that outlasted the window forgot its taint

**Found by** an independent test of labels.

**How it showed.** A stream whose receipt had said `tainted` ended as `audited`.

**Cause.** An answer's expiry is fixed at its first token, and the book dropped its row though it was open. Doubts and later volunteers went the same way.

**Fix.** The book lets no row expire from the oldest open answer on.

**Tests.** `a_stream_that_outlasts_the_window_…` in `crates/trust/tests/labels/expiry.rs`.

**Cost.** While such a stream lasts, its gateway's later rows stay in memory too.
