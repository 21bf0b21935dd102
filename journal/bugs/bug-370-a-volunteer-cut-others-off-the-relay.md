# Bug 370: one volunteer could cut others off at the relay

**How it showed.** In a pool with UDP blocked, one invited key sent the others frames of 40,000 one-byte packets. A request then failed after 24 s, and the relay logged 24 MB in 12 s.
An empty packet ended its *receiver's* connection. So did a flood at a receiver that did not read for 2 s.

**Cause.** The relay was iroh's own server. It has one queue for all who send to a volunteer, and checks a packet only as it sends it on.

**Fix.** The relay is now ours, on the same protocol (`crates/transport/src/relay`). It checks each frame as it comes, and puts out the sender of a bad one. Senders share a receiver's line equally,
and lose their own packets first. Each may send 20,000 packets a second: without that, a flood of small packets still stalled a request for 12 s, since iroh at the receiver dropped everybody's alike.
Volunteers no longer log each packet that iroh drops.

**Tests.** `an_odd_packet_…`, `a_flood_at_a_slow_receiver_…` and `small_packets_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** A volunteer sends at most some 200 Mbit/s through the relay. We keep 400 lines that follow iroh's frames; `tests/test_nat.py` fails if those change.

**Checked independently.** `take` was read against iroh's decoder, and no frame was found that ends a receiver's connection. Several flooders together gave [bug 440](bug-440-many-senders-at-the-relay.md).
