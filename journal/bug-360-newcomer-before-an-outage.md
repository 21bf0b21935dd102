# Bug 360: a volunteer that joins just before an outage gets only part of its share

**How it shows.** At seed 170 of `campaign honest-days`, one volunteer of 1.2 million [served 70 requests of a due of 148](starved-beside-streams.md). Half is promised.

**Cause.** A running gateway asks the ledger for the roster every 250 ms, and asks nobody else. If the verifiers go down in between, it does not hear of the newcomer until they are back.

**Open, and no code was tried.** Gateways could pass rosters to each other in an outage, as they do at a start. But only flags and revocations are signed, so a stolen gateway could then
give every other gateway a false roster. The verifiers would first have to sign each enrolment.

**Test.** `test_a_volunteer_that_joined_just_before_an_outage_gets_work_from_every_gateway` in `tests/test_outage.py` is expected to fail.
