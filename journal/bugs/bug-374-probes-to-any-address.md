# Bug 374: whoever dialled over QUIC could aim probes at a private address

**How it showed.** A key with no invitation, which the node would refuse, named a loopback address as its own, and the node sent a UDP probe there. The receiver chooses up to 20 of a probe's bytes.
iroh also never frees a small entry for each key that it has met.

**Cause.** To punch a hole, each side probes the addresses that the other names. iroh 1.4 has no filter for them, ignores a limit below eight, and runs its hook afterwards. By its source, 1.7 is the same.

**Fix.**

- iroh takes its ciphers from us, so `crates/transport/src/screen.rs` sees each packet as it is decrypted. A frame that names an address outside the volunteer's scope becomes a ping. A packet with an unknown frame is dropped.
- A connection that does not come through the relay is not registered with iroh, unless iroh knows its key already. So a stranger leaves no entry.

**Tests.** Two in `quic.rs` and one in `screen.rs`, and `a_stranger_cannot_have_probes_sent_to_a_private_address`, which was expected to fail. `tests/test_nat.py` shows that holes are still punched.

**Cost.** Two volunteers in one home no longer find each other's private addresses, unless they are given `--private-network`. The screen has to follow `noq-proto`'s list of frames when that is upgraded.

**What it does not cover.** Like any UDP service, a volunteer answers to a forged sender's address.

**Checked independently.** The screen was read against `noq-proto` 1.6, frame by frame. They differ only on datagrams, which are switched off, and the screen drops those. No way to pass for another key was found in the early answer, by reading.
The test that was expected to fail has the same body as before. `tests/test_nat.py` now has two neighbours in one home too. New keys through the relay became [bug 632](bug-632-one-invitation-many-entries.md).
