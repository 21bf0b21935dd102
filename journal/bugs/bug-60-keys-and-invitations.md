# Bug 60: keys, invitations, addresses, folders and versions

All seven points had been mended by the work in [keys.md](../keys.md) and [versions.md](../versions.md). Nothing was changed for this bug. These tests hold them:

| what was admitted | test |
| --- | --- |
| one stolen gateway flags anybody | `a_stolen_gateway_key_flags_nobody_mints_nothing_and_can_be_revoked`, in `crates/lab/tests/pools/thieves.rs` |
| keys cannot be replaced | `test_every_nodes_key_is_replaced_under_load_and_evidence_from_before_and_after_checks`, in `tests/test_keys.py` |
| invitations never expire | `test_an_invitation_expires_unless_it_was_used_and_is_then_good_for_that_key_alone`, there too |
| revoked ones still download | `test_tokens_and_invitations_are_revoked_by_name`, there too |
| a volunteer can make neighbours dial private addresses | `test_a_volunteer_dials_no_address_that_is_more_private_than_its_pool`, in `tests/test_nat.py` |
| two volunteers can share a folder; a new invitation in an old folder is called used | `test_a_folder_takes_one_volunteer_at_a_time_and_a_new_invitation_after_an_old_one`, in `tests/test_volunteer.py` |
| formats carry no version | `tests/test_formats.py`, and `crates/transport/tests/links/versions.rs` |

**What is left** is in [limits.md](../../docs/known-issues.md): the probes of hole punching can go to any address, each role's shared secret is never replaced, and a gateway's and an auditor's key together flag anybody.
A volunteer's kept hops carry no version, since one that does not match its digests is passed over.

**Checked independently.** The relay and QUIC were attacked on real processes: bugs [370](bug-370-a-volunteer-cut-others-off-the-relay.md), [371](bug-371-strangers-filled-the-relay.md), [372](bug-372-revoked-at-the-relay.md), [373](bug-373-quic-handshakes-at-a-volunteer.md) and [374](bug-374-probes-to-any-address.md). Reading found no way to pass for another key, on a link or at the relay.
