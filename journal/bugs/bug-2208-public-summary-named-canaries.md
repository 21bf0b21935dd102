# Bug 2208: a verdict's public summary named canaries and audited neighbours

**Found by** an independent test of what is public.

**How it showed.** `/v1/verdicts/1` gave anybody each hit's attempt, whether that was a canary, and the drift of the neighbours that were audited.

**Cause.** It served the judge's whole summary.

**Fix.** Only an operator's token gets those fields.

**The rest.** The evidence file has them too, and the stand-in's was public. Behind a cheating first stage it also held users' inputs, byte for byte. Now it goes only to the operator and the accused, like a language model's, which deleted the two tests of the model's kind.

**Tests.** `test_only_an_operators_summary_of_a_verdict_names_canaries_and_audited_neighbours` and `test_public_evidence_has_no_users_row`, in `tests/test_secrecy.py`.

**Cost.** The public page plots no neighbours, and the public can no longer recheck a verdict of the stand-in.
