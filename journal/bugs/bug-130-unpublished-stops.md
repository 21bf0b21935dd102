# 130. No stop was published as a verdict

**Seen** by reading. The ledger is to publish a stop, without blame. It did so only for far and diluted hits, [which now convict](bug-29-far-inputs.md).
A withholding pair or a pusher inside the bound was stopped, and `/v1/verdicts` never said so.

**Tried, and taken back.** The judge published stops on the gateways' reports. `no_batch_stops_the_judge_or_flags_anybody_without_signatures` then failed, and rightly: a gateway's word alone made verdicts.

**Fix.** A stop is published once an auditor has signed for it, on a hop that the volunteer signed (`crates/judge/src/stops.rs`):

- a withholder's, once in each term, when a tensor has stayed away for good. The auditor signs that it asked, and was shown nothing;
- a pusher's, once in each term in `exact`. The auditor signs that it served in `exact`.

**Test.** `a_withholders_stop_…` and `a_pushers_stop_…` in `crates/judge/tests/judge/vetting.rs`, `what_bears_on_a_stop_…` in `crates/node/tests/auditor.rs`, and `tests/test_stops.py`, for both kinds.
The test that failed before now also sends `Withheld` reports and forged signatures.

**What the signature does not do.** A gateway's thief can really put a volunteer in quarantine, and then get a true signature: it asks for a hop that nobody need keep any more, or for one in `exact`.
So it can have a stop published, which is no blame and taints nothing. Each volunteer gets at most 16, so that it cannot fill the ledger.

**Cost.** Two honest neighbours that lose their disks together are published as stopped. A signature for each hop that is not shown, or is in `exact` in a quarantine. Findings and the judge's state have changed.

**Checked independently.** By reading, receipts, the dashboard, the commands, the scorers and the outside checks all take only `flagged` for blame. One stop went unpublished: [bug 392](bug-392-silence-of-a-replaced-auditor.md).
The earlier term may be one for silence, so an honest volunteer that has lately lost its disk can be published in its first term in `exact`. So can one whose neighbour twice takes it along (bug 36).

**The first term** was left out at first, since honest volunteers serve one now and then. But a pusher that never pushed again was then stopped, as the promises use that word, and the ledger never said so.
The judge cannot tell the two apart, so it publishes both: an honest volunteer that serves a term, by chance or by a user's or neighbour's doing, is listed as `stopped`. That is true, and no blame.

**Checked independently,** for first terms. By reading, no label follows from such a stop, and the scorers and the recorder take only `flagged` for blame. In 1,000 simulated calm pools of 6 volunteers and 1,966 requests nobody served a term.
`honest-days --pools 2 --days 0.01` has 73, but also 84 framers. The test of pushers in `tests/test_stops.py` had come to end before they went on, and now waits for a second stop.

A verdict does not say what a stop is for, so a first term in `exact` could pass for a withholder's stop. The withholders' test in `tests/test_stops.py`, and the recorder's `the_stop_of_a_withholding_pair_is_published`, now want more stops than `/v1/cases` shows terms in `exact`.
