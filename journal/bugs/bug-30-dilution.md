# 30. Failed attempts diluted a cheater's hits

**Seen.** A cheater that wrecked every 20th request, and failed 170 attempts for each request, was stopped and never flagged.

**Cause.** Hits are counted among the hops begun. At an honest rate of 10⁻⁴, some 50 failed attempts a request explained them all.

**Fix.** With [the self-check](bug-28-framed-volunteers.md) the rate is 10⁻⁸, and 19 hits convict among 2²⁴ hops. Users' debts and the term for a diluted case are deleted: they sent the cheater to `exact`, where it could behave.

**Tests.** `diluted_hits_convict` and `no_dilution_lets_the_rest_of_a_window_pass_without_a_verdict` in `crates/judge/tests/judge/quarantine.rs`.
The first case is `test_a_cheater_that_fails_170_attempts_for_each_request_…` in `tests/test_shelter.py`. It has to ask for a check that is not `exact`, or the cheater's backend is passed by.

**Cost.** The stand-in's draw rises from 15.5% to 15.7%.

**Still open.** Beyond 6,000 failed attempts a request a miss is likelier than promised, and beyond some millions it is certain (`known_issue_30_…`, in the same file).
No test can mend that: neighbours that pick out an honest machine's flipped bits give it [the same record](../../crates/judge/docs/statistics.md#dilution). Such a cheater stays in quarantine.

**Checked independently.** The tests that were changed or removed were read: each that accepted a stop now demands a flag. No new attack was run.

The test in `tests/test_shelter.py` was later compared with the first case, is as strict, and passed ten times of ten on busy cores. The case itself holds once it asks for a check that is not `exact`.
