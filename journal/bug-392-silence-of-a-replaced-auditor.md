# Bug 392: a replaced auditor's word on a silence publishes no stop (open)

**How it showed.** By reading. A pair withholds a tensor during an outage, and the auditor that signed for that is replaced before the ledger hears of it.
The pair is separated and in quarantine, and its answers are marked, all as usual. But `/v1/verdicts` does not say so, unless one of them is silent again in that term.

**Cause.** A hit carries its proof, so [another auditor can sign it again](bug-201-hits-of-a-replaced-auditor.md). A silence carries none.

**Why it is open.** No fix was written. To count the old key would undo bug 201's rule that a replaced key counts for nothing, and to take the gateway's word would undo [bug 130](bug-130-unpublished-stops.md)'s.
A present auditor would have to ask the pair again, and the spool does not keep the signed hops that this takes.

**Test.** `known_issue_a_silence_whose_auditor_was_replaced_…` in `crates/judge/tests/judge/vetting.rs`.
