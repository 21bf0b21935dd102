# Bug 372: a revoked volunteer could keep the relay

**How it showed.** A volunteer opened a second connection and closed it. A revocation then missed the first. And a relay that restarted while the verifiers were down let a revoked invitation in.

**Cause.** The relay remembered only an invitation's latest connection. It was also the one trusted node that kept no revocations on disk.

**Fix.** An invitation has one connection. The relay keeps revocations in `relay.revoked`, beside its key. Each minute it also puts out those whose unused invitations have expired.

**Tests.** `a_second_connection_does_not_hide_…` in `crates/transport/src/relay/tests.rs`, and `test_a_relay_that_restarts_…` in `tests/test_keys.py`. The check each minute has no test.

**Cost.** The relay writes in its key's folder.

**Checked independently.** Once, on real processes: the check each minute put out an unused invitation that had expired, and kept a used one of the same date. Nothing was found.
