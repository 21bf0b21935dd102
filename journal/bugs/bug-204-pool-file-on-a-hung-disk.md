# Bug 204: a new pool file stopped a node whose disk hung

**How it showed.** Taking a later edition never returned, and nor did any look at the pool file after it: so no token or key could be checked.

**Cause.** The file was saved under the lock that guards it.

**Fix.** It holds at once, and a thread of its own saves it.

**Test.** `a_new_pool_file_holds_at_once_…` in `crates/node/src/keyring.rs`.

**Cost.** A node that is killed in that moment starts with the edition before, as if it had been down.
