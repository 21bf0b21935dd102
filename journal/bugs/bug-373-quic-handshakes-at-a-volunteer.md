# Bug 373: QUIC handshakes at a volunteer had no shares

**How it showed.** One volunteer's handshakes through the relay closed another's new link. And a stranger with fresh keys, at a volunteer's UDP port, added 130 MB in 30 s, as fast as it could dial.

**Cause.** Everything relayed counted as one party. And iroh holds some 16 KB for a minute for each key, before we can refuse it.

**Fix.** A relayed handshake counts for the key that the relay saw. Each address or key gets 32 handshakes a second. The same stranger now adds 15 MB. [Bug 374](bug-374-probes-to-any-address.md) has what is left.

**Tests.** `one_volunteers_handshakes_…` and `one_address_gets_few_quic_handshakes_a_second`, in `crates/transport/tests/links`.

**Cost.** If more than 32 neighbours behind one address dial a volunteer at once, some wait a second or more.

**Checked independently.** Fresh keys on one invitation got round the limit: [bug 441](bug-441-fresh-keys-at-the-relay.md).
