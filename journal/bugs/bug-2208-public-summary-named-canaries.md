# Bug 2208: a verdict's public summary named canaries and audited neighbours

**Found by** an independent test of what is public.

**How it showed.** `/v1/verdicts/1` gave anybody each hit's attempt, whether that was a canary, and the drift of the neighbours that were audited.

**Cause.** It served the judge's whole summary.

**Fix.** Only an operator's token gets those fields.

**What is left.** The evidence file has them. On a language model only the operator and the accused get that, but the stand-in's is public. `test_no_public_evidence_names_a_canary` in `tests/test_known_issues.py` is expected to fail.

**Test.** `test_only_an_operators_summary_of_a_verdict_names_canaries_and_audited_neighbours` in `tests/test_secrecy.py`.

**Cost.** The public page plots no neighbours.
