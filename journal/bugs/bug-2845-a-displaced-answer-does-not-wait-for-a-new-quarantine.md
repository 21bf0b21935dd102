# Bug 2845: a displaced answer does not wait for a new quarantine

**Found by** reading. **Open, and not tried.**

**How it shows.** If a quarantine or a verdict begins while an answer that is not streamed is under way, a real one waits for its audit, or is made again. One that a canary displaced goes out at once, so its user's next request comes sooner.
That tells only of the few requests that are under way at that moment, and only after they have ended. No classifier was tried on it.

**Cause.** `Draft::is_fit` looks at an answer's own attempts, and not at its canaries.

**Test.** `known_issue_2845_…` in `crates/gateway/src/core/records.rs`.
