# Bug 572: giant packets got round the relay's rate

**How it showed.** One invited key had a gigabyte a second sent to one volunteer, in packets of 60 KB. The limit of [bug 440](bug-440-many-senders-at-the-relay.md) is meant to be some 200 Mbit/s.

**Cause.** Packets were counted, whatever their size.

**Fix.** A packet counts once for each 1,500 bytes.

**Test.** `a_giant_packet_counts_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** None. QUIC sends no packet that large.

**Checked independently,** by reading only: a batch of giant packets counts by its bytes too.
