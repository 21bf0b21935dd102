# Bug 2046: behind one token, a quarantine never ended

**How it showed.** In an independent test of blame, a volunteer flipped one bit. After 3,542 clean requests of one application, 2,096 of its 2,150 were still to be served.

**Cause.** Only an audit with the cause `Quarantine` shortened a term, and the draw came first. One token's long sessions are all drawn. For the same reason an ordinary term took some 2,750 requests.

**Fix.** A whole request through a volunteer in quarantine has that cause, whether or not it is drawn too.

Counting every drawn audit and canary in the judge was the other way. It was dropped, since those may be from before the term.

**Cost.** Terms are now as long as the documents say, canaries aside, which is a fifth shorter than they were. Auditors sign for the clean hops in `exact` of a few more audits.

**Test.** `a_request_counts_toward_a_term_though_the_draw_picks_it_too` in `crates/dispatch/tests/gateway/draw.rs`.
