# Bug 441: one unused invitation was any number of senders at the relay

**How it showed.** An invitation that is not bound yet entered with one fresh key after another, as fast as it could dial. By reading, each key had its own share of a receiver's line,
its own 32 handshakes a second there ([bug 373](bug-373-quic-handshakes-at-a-volunteer.md)), and an entry at the relay for as long as that receiver did not read.

**Cause.** Shares were counted by key, and the relay forgot an invitation as its connection ended.

**Fix.** A receiver's line is shared by invitation, and an invitation takes one new key a second at most.

**Test.** `an_unused_invitation_takes_a_new_key_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** The relay keeps a key and a time for each invitation that it has admitted.

**Checked independently,** by reading only: coming back with the same key, and moving a key between invitations, gain no share and put nobody out.
