# Bug 374: whoever dials over QUIC can aim probes at a private address (open)

**How it showed.** A key with no invitation, which the node would refuse, named a loopback address as its own, and the node sent a UDP probe there. [limits.md](../docs/limits.md) had admitted that of neighbours only.
It also said "a few", and that the bytes are not chosen. But each new connection brings more, and in QUIC the receiver chooses a packet's connection id, of up to 20 bytes.

By reading, iroh also never frees a small entry for each key that it has met. [Bug 373](bug-373-quic-handshakes-at-a-volunteer.md) limits how fast one address can add those.

**The attempt.** We looked for a place to refuse either in iroh 1.4. Its hook runs after the connection is registered, its address filter is for what a node publishes, and its UDP socket is its own.
A fix needs a change to iroh, and none was tried. A stranger has to reach the volunteer's UDP port, which most NATs prevent.

**Test.** `known_issue_whoever_dials_over_quic_…` in `crates/transport/tests/links/relay.rs`.
