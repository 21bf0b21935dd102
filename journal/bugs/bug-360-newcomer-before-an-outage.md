# Bug 360: a volunteer that joins just before an outage got only part of its share

**How it showed.** At seed 170 of `campaign honest-days`, one volunteer of 1.2 million [served 70 requests of a due of 148](../starved-beside-streams.md). Half is promised.

**Cause.** A running gateway asked the ledger for the roster every 250 ms, and nobody else. If the verifiers went down in between, it did not hear of the newcomer until they were back.

**Fix.** The leader signs each piece of news of the roster with the evidence key, and gateways keep the latest. One that has lost the ledger asks the others twice a second, and takes only what is signed,
follows on its own roster, and is no older than what it last heard from the ledger. So a stolen gateway can neither make a change up, nor replay one from before a restore to a gateway that has heard of the restore's batches.

A gateway answers only once it has lost the ledger too. Otherwise its news would keep undoing the asker's own way back on a slow link.

**Test.** `test_a_volunteer_that_joined_just_before_an_outage_gets_work_from_every_gateway` in `tests/test_outage.py`, and `a_roster_takes_only_signed_…` in `crates/protocol/src/settlement.rs`.

**Cost.** A signature for each answer with news, and 1 MiB of memory. A gateway that took any fetches the whole roster after the outage. The news is kept in memory, so it is not passed on if all that heard it restart first.

**Checked independently,** by reading. No update takes back a flag or a revocation, and the unit test fails without the check of the signature or of the time.
A thief that had pushed the judge's time ahead before a restore could still replay that ledger's roster in an outage, until the ledger is back. That was not played.

That breaks no promise. It takes a gateway that lies with a key that is still listed: honest ones keep news in memory, and are stopped for a restore. Such a thief [can stall the pool or shield cheaters anyway](../../crates/host/docs/keys.md#stolen-keys).
What is promised against it still holds, as a second reading found. `Gateway::adopt` puts every known flag back on whatever roster it takes, revocations only accumulate, and the ledger vets each hit by its own roster.
Answers in an outage are `unverified` whatever the roster says.
