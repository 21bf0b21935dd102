# Bug 581: what came of a silence was lost if it overtook that

**How it showed.** By reading, and then in the judge. After a lost disk, `Withheld` or `Shown` can reach the ledger before the audit that tells of the silence. Then a withholder's stop was never published,
and an honest volunteer that had shown its hop served a whole term in quarantine.

**Fix.** While an earlier batch is missing, the judge keeps those reports, up to 1,024 for each gateway. It applies them again behind a late batch that has a silence on that volunteer's route.

**Test.** `what_came_of_a_silence_counts_though_it_overtakes_its_audit` in `crates/judge/tests/judge/vetting.rs`.

**Cost.** The judge's state has changed.

**Checked independently,** by reading only. No way was found to lose what came of a silence, short of those 1,024. A `Withheld` that overtakes two silences can publish a stop for each, where in order it would publish one.
