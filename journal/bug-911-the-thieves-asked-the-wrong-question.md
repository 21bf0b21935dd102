# Bug 911: the thieves' tests listened for the wrong question

**How it showed.** Found by an independent tester. At b9ecbc0 the two tests of [bugs 740 and 741](bug-740-a-peers-forged-revocations.md) timed out.

**Cause.** The tests were wrong. Their thief knew a gateway's question for a roster by its number, and the fix of [bug 600](bug-600-a-keeper-that-lost-its-disk-too.md) had put a new question before it.

**Fix.** They use the new number. Their limits and assertions are unchanged.

**Tests.** Those two, in `crates/lab/tests/pools/thieves.rs`.

**Cost.** None.
