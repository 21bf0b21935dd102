# Bug 2242: an inherited recheck tainted an honest answer

**Found by** an independent test of the fix of K7.

**How it showed.** Both holders showed their hops, one after the other, and the answer read `tainted`.

**Cause.** The fix of K7 tainted on a missing tensor. An heir asks again for hops that were cleared, and that their volunteers may have dropped.

**Fix.** An heir taints only on a confirmed hit. The code that did otherwise is gone.

**Tests.** None in the repository: the dispatcher no longer tells the shell of a missing tensor at all.

**Cost.** An answer whose tensor both holders withhold from an heir stays `unverified`, and they are stopped.
