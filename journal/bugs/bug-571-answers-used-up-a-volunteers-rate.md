# Bug 571: a flood at the relay used up its victim's own rate

**How it showed.** One invited key sent a volunteer 20,000 packets a second with an unknown version of QUIC, and each was answered. An honest neighbour's 2 MB then took 0.2 to 1.2 s, where they had taken 0.07 s.

**Cause.** A member may send as many packets as it may be sent, so the answers left it none.

**Fix.** Each packet that a member is sent lets it send one for nothing. What any member is sent stays limited.

**Test.** `answers_to_a_flood_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** None.

**Checked independently,** by reading only: members that flood each other can send twice their rate at most, and nobody is sent more.
iroh can leave a slot of its queue to the relay with each connection that found it full. Four invited keys that each made 30 connections a second, beside bursts of 10 MB, slowed no call of a neighbour beyond 50 ms.
A volunteer has 32 seats for strangers, and that queue has 256 slots.
