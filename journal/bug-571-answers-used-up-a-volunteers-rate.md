# Bug 571: a flood at the relay used up its victim's own rate

**How it showed.** One invited key sent a volunteer 20,000 packets a second with an unknown version of QUIC, and each was answered. An honest neighbour's 2 MB then took 0.2 to 1.2 s, where they had taken 0.07 s.

**Cause.** A member may send as many packets as it may be sent, so the answers left it none.

**Fix.** Each packet that a member is sent lets it send one for nothing. What any member is sent stays limited.

**Test.** `answers_to_a_flood_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** None.
