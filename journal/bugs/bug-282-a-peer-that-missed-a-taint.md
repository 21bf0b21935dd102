# Bug 282: a peer that had missed a taint stood in for the ledger

**How it showed.** In a new test of [bug 5](bug-05-a-taint-lived-on-one-disk.md). Only the ledger took a taint, and the gateway lost its disk in an outage. Its peer had heard the ledger long before, which was taken for having everything. The answer read `unverified` until the ledger was back.

**Fix.** The pin also holds the news that any other gateway lacks, or says that it cannot. Then the peers are not enough.

**Test.** `a_peer_that_missed_a_taint_does_not_stand_in_for_the_ledger` in `crates/node/src/gateway/answers/tests.rs`.

**Checked independently.** By reading, which found bug [384](bug-384-a-peer-with-a-lost-disk-stood-in-for-the-ledger.md).

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
