# Bug 371: a stranger could fill the relay's memory

**How it showed.** One connection with no invitation sent WebSocket pings and read no pongs: the relay grew to 2.3 GB in 12 s. A connection that proved no key was kept for good, with up to a megabyte.
20,000 QUIC connections, which need no invitation since they only tell an address, took 1.6 GB. One invitation could hold any number of connections.

**Cause.** iroh's server limits none of that, and the admission queue of every other port was not in front of it.

**Fix.** With [bug 370](bug-370-a-volunteer-cut-others-off-the-relay.md)'s relay. TCP and UDP each have 1,024 seats in the admission queue. A stranger has 10 s and frames of 256 bytes,
a WebSocket ping ends a connection, and an invitation has one connection. The same attacks now leave the process at 27, 70 and 195 MB.

**Tests.** `nobody_can_pile_up_…`, `a_stranger_that_proves_no_key_…`, `strangers_that_ask_for_their_addresses_…` and `an_invitation_holds_one_connection`, in `crates/transport/src/relay/tests.rs`.

**Cost.** Beyond 1,024 volunteers, some have to ask for their public address anew, where they used to keep one connection for it. That was not tried at that size.

**Checked independently.** The tests were run many times side by side, which gave [bug 442](bug-442-the-relays-port.md). A key that is only claimed, and a second key on an invitation in use, are refused (`a_key_that_is_only_claimed_…`).
