# Bug 2704: an edition that was never published spread from one gateway

**Found by** an independent test of the fixes of 2483 and 2280, which made it common.

**How it showed.** A gateway was started from an edition that was signed with `--offline` and never published. After one verifier failed, the relay took that edition in 3 of 3 runs, and at times an auditor and the other gateway did. The verifiers never did.
Once, where the edition replaced their keys, the relay stopped and answers turned `unverified`.

**Cause.** A gateway gave its own file to whoever asked, and to its volunteers unasked, even when it knew that the ledger lacked it. Those fixes had nodes ask at the first failure of any verifier.

**Fix.** A node that has heard the ledger passes on the ledger's file in the place of one that it was started from. That goes for volunteers, newcomers, briefings and nodes that ask over HTTP, which now say so in their query.
A gateway that has just started makes such an asker wait up to 5 s for the ledger's word; without that the finder's script still showed the bug.
An independent test then found that a starting auditor still told the volunteers who dialled it at once. It now tells them when it has heard the ledger, or every verifier has failed it.
An edition that a running gateway is handed by `publish` in an outage spreads as before. Auditors and the relay again ask a gateway only once every verifier has failed them; they still ask the verifiers at once.

A plain `GET /v1/pool.toml` still gives the gateway's own file. After a restore that can be a published edition which the ledger has lost, and the operator must not edit an older one.

**What is left.** A node that cannot hear the ledger after its start passes its file on. It has to: that is how a gateway whose key was replaced in an outage gets back to its peers. So does one whose own key the edition replaces.
A verifier that is started from an edition publishes it, and so does a node whose records the leader refuses for want of it.

**Test.** `test_an_edition_that_a_gateway_was_started_from_spreads_only_once_it_is_published` and `test_nor_does_it_spread_from_an_auditor_…` in `tests/test_editions.py`.

**Cost.** In an outage, a node learns of an edition from a gateway no sooner than 5 s after that has started.

**A lead,** from an independent reading. A gateway tells volunteers and peers its edition once a peer has briefed it, which can be before it has heard the ledger. Only `/v1/pool.toml` waits the 5 s. That has not been run.

It also caused [bug 2864](bug-2864-newcomers-wait-after-a-restore.md).

**Expected to fail.** `test_nor_does_it_spread_from_a_gateway_that_starts_in_an_outage`, in the same file.
