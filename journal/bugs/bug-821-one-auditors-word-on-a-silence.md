# Bug 821: one auditor's word on a silence was final

**How it showed.** Found by an independent tester. For 30 s one of two auditors could not be reached from two neighbouring stages, which reached everybody else. Right answers were tainted, and honest volunteers published as `stopped`.

**Cause.** An auditor counts silence if it reaches any volunteer at all. A recheck or a full check went to one auditor, often the same, and nobody else was asked.

**Fix.** If a recheck or a full check lacks a tensor, the gateway has up to three other auditors fetch it (`ToAuditor::Fetch`), and the first then does the job again with what they bring (`with_others_tensors` in `gateway/core/confirm.rs`).

The others only carry tensors, which count if they have the signed digests. It would be simpler to take a second auditor's findings, but then one stolen key could clear every withholding pair.
Nobody is asked anything until a tensor has been missing for the whole of that audit, so volunteers learn of no draw by it.

The first audit still reports the pair, so it is in quarantine until its rechecks end, some 22 s later, and again and again while the link is bad. That is no blame, and nothing is published.

**Tests.** In `tests/test_silence.py`, `test_an_auditor_that_is_cut_off_from_two_stages_taints_nothing_and_stops_nobody`, and `test_a_pair_that_withholds_from_both_auditors_is_stopped`, which holds with and without the fix.
In `crates/node/tests/auditor.rs`, `what_another_auditor_has_fetched_counts_only_if_it_is_what_was_signed`.

**Checked independently.** With one auditor cut off from two stages, 8,362 answers to 128 clients gave no error, taint or verdict, and a cheater behind that link was flagged after 20 requests. It failed where each run of stages has one auditor, which is bug 980. The changed tests are as strict.

**The first of those had a race of its own,** and failed once in some fifty runs. It looked for the report only after each tenth answer, and from the report on each answer takes 1.5 s, for a reason that we did not trace. So it restored the second auditor's link 8 to 22 s in.
A sweep showed that the pair is cleared if that happens by 25 s. From 25.5 to 26.5 s the test fails just as it had: its checks pass, and the pair rightly serves its term. It now looks after each answer. An independent reader found that as strict.
