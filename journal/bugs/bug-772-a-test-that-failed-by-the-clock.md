# Bug 772: a test of comparisons failed at certain times of day

**How it showed.** `test_a_prompt_with_the_date_is_compared_as_of_its_own_time_or_not_at_all` got `matches` for the day before. On 6 January 2027 that happened in 4 of 12 seconds in a row, with an earlier build too.

**Cause.** The test was wrong. Its model follows a script and all but ignores the date. In those four seconds both days gave the very same log-probability, so `matches` was true.

**Fix.** The test has a model with no script. Its template, requests and assertions are unchanged. With 150 random times, each answer matched its own prompt and differed from that of the day before.

**Cost.** One more small pool in the tests.

**Checked independently.** The changed test is as strict.
