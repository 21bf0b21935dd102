# Bug 440: several volunteers together could still drown one at the relay

**How it showed.** Eight invited keys had 160,000 packets a second sent to one receiver. With 16 to 32, an iroh endpoint dropped an honest sender's packets with theirs.
A fast receiver mostly still had a megabyte within a second or two. One that was short of processor time had not got it after 8 s beside 16 flooders, and now has it in 1.8 s.

**Cause.** [Bug 370](bug-370-a-volunteer-cut-others-off-the-relay.md)'s limit was for each sender's connection. Shares count only while packets wait at the relay, and none wait for a receiver that reads and drops them.

**Fix.** A receiver is sent 20,000 packets a second at most, and each packet of a frame counts in its sender's share.

**Test.** `many_senders_together_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** An honest sender has only its share, even where the receiver could have read more. The megabyte took 0.08 to 0.15 s beside one flooder, where it had taken 0.03 s, and 1.5 to 4.6 s beside 32.

**Checked independently.** A real endpoint was flooded through the relay with seven kinds of packet. That found bugs [571](bug-571-answers-used-up-a-volunteers-rate.md) and [572](bug-572-giant-packets-at-the-relay.md).
