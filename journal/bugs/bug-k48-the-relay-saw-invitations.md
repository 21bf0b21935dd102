# Part of K48: the relay's thief could take invitations

**Found by** an independent reading of the stated limits.

**How it showed.** Each volunteer showed the relay its whole invitation, before it had joined. Whoever held the relay's key could use that first, and could go on using a shared link after `rotate relay`.

**Cause.** To check a signature, the relay was given it.

**Fix.** A volunteer only proves that it has the issuer's signature, and binds that proof to its own key. `crates/protocol/src/invitation/concealed.rs` has the scheme, which is a published one. No cryptographer has read our code for it.

**What is left.** A relay that ran format 2 has seen the links of that time. On Windows a volunteer's files still have only their folder's rights. That was not tried, since nothing has run on Windows itself.

**Tests.** `the_relay_can_check_an_invitation_and_cannot_pass_it_on` in `crates/transport/src/quic.rs`, and one beside the scheme.

**Cost.** One more check of a signature for each connection to the relay.
