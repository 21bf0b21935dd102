# Part of K43: a neighbour could aim probes at a home's public IPv6 addresses

**Found by** the author of [bug 374](bug-374-probes-to-any-address.md)'s fix.

**Cause.** Under IPv6 a home's machines have public addresses, which the screen let through. A probe from the volunteer reaches them from behind the firewall.

**Fix.** For probes, the volunteer's own /56 counts as private.

**What is left.** Probes still go to any other public address. To punch a hole is to send to an address that nobody has proved yet, and the neighbour could send the same bytes there itself. A home with more than a /56 is covered in part. This has not run on a real IPv6 line.

**Test.** `a_public_address_in_the_volunteers_own_home_counts_as_private` in `crates/transport/src/screen.rs`.

**Cost.** Two volunteers in one /56 talk through the relay, unless they are given `--private-network`.

**Expected to fail.** `known_issue_k43_…` in `crates/transport/src/screen.rs` shows a probe into a home with a /48.
