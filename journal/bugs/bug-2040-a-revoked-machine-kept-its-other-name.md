# Bug 2040: revoking one name of a machine left its other name good

**How it showed.** In an independent test of the operator's tools, a machine with `--stages 2` was revoked by its second name. Started without `--stages`, it served half of all answers under its first.

**Cause.** `Register::admit_use` looked for revocations within one use, and such a machine has a use for each stage. Gateways, auditors and the relay compared only the name's own serial.

**Fix.** One function, `Register::puts_out`, says whom a set of revocations puts out, for the ledger and for each node's own list. It covers every use of the machine, and all of its names now stand as `revoked`.

**The same mistake elsewhere.** A flag that came back after a restore missed a name that its machine had taken meanwhile. And the flags on three names of one machine then closed its shared link, as if three machines had cheated.

**Cost.** Admitting a link's machine reads through all revoked invitations.

**Tests.** `revoking_one_name_ends_all_uses_of_its_machine_and_no_other_machine` in `crates/judge/tests/judge/links.rs`, and `a_lost_flag_reaches_a_name_that_its_machine_has_taken_since_and_closes_no_link` in `links_in_restores.rs` there.
