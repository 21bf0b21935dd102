# Bug 392: a replaced auditor's word on a silence published no stop

**How it showed.** By reading. A pair withholds a tensor during an outage, and the auditor that signed for that is replaced before the ledger hears of it.
The pair is separated and in quarantine, and its answers are marked, all as usual. But `/v1/verdicts` does not say so, unless one of them is silent again in that term.

**Cause.** A hit carries its proof, so [another auditor can sign it again](bug-201-hits-of-a-replaced-auditor.md). A silence carries none.

**Fix.** For a silence, and nothing else, the ledger takes the signature of any key that an auditor has had. The register remembers those, and `rotate` lists them in the pool file, for editions that the ledger never gets.
A batch with a silence also waits until the ledger has its gateway's pool file, as one with a hit does, since the key may be too new as well.

That gives no thief anything. The report still has to come from a listed gateway. An honest one got the signature while it took the key for listed, and a stolen one [can have a true signature for the asking](bug-130-unpublished-stops.md).
To have a present auditor ask again would prove no more, since by then nobody need hold the hop.

**Test.** `a_silence_whose_auditor_was_replaced_…` and the next in `crates/judge/tests/judge/vetting.rs`, and `a_silence_waits_…` in `spool.rs`.

**Cost.** A stolen auditor's false silence that waits at a gateway is published even after its key is replaced, as it would have been without the outage. A stop is no blame.

**Checked independently,** by reading. A former auditor's key gains nothing without a listed gateway's, and each test fails with its rule taken out. A stop could still be lost to [bug 581](bug-581-a-sequel-overtook-its-silence.md).
