# Bug 632: one unused invitation could fill a volunteer's memory slowly

**How it showed.** The fix of [bug 374](bug-374-probes-to-any-address.md) left it. iroh never frees a small entry for each key that comes through the relay, and an unused invitation brought a new key each second until it expired.

**Fix.** That wait doubles after every four keys, so an invitation brings under a hundred in a year. The count begins again when the relay restarts.

**Test.** `an_unused_invitation_brings_few_keys_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** A volunteer that loses its key twenty times before it has joined waits half a minute for the next.

**Checked independently.** By reading only: no break was found.
