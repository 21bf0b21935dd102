# Bug 2043: declaring `exact` by turns wiped a pusher's signs

**How it showed.** In an independent test of blame, a volunteer pushed its `q8` sessions and declared `exact` before they were drawn. After 499 pushed answers it had no sign.

**Cause.** The judge took a hop for exact if its volunteer declared that when the audit was saved. The same let coarse hops serve a term in `exact`.

**Fix.** A hop's class is what the gateway fixed when it began. The baseline now stays through a change to `exact` and back. Otherwise an honest volunteer's last coarse hops would be held to the baseline of `exact`.

**The same mistake elsewhere.** A volunteer that stayed away for a day was forgotten with its signs. The judge now keeps them.

**Cost.** The judge keeps the record of each forgotten volunteer that had a coarse hop read, at most one for each invitation. Logs of versions 1 and 2 replay by the old rules.

**Tests.** `crates/judge/tests/judge/choices.rs`.
