# Bug 65: the scorer called a row of denormals wrong, and failed requests that it never sent

**How it showed.** One honest answer of the stand-in in 529,600 failed `right_answers`. Its input had a row with a single value of about 10⁻⁵. Apart from that, a drill with over 8 GiB of unchecked answers reported requests as failed.

**Causes.** `answer_error` took every error to be relative, and a denormal's step does not shrink. And past 8 GiB the client checked answers in the loop that collects them, while each request kept its seat until it was collected.

**Fix.** A row that seems wrong is run through 16 honest routes of the same classes, and may be twice as far off as the worst of them. On ordinary rows that is less than the tolerance was already.
Past 8 GiB, answers go to threads of the usual priority, and the loop never waits.

**Tests.** `honest_answers_to_rows_of_denormals_pass_and_altered_ones_fail`, and `a_full_backlog_costs_whoever_collects_the_answers_no_time`. The skipped and misdelivered answers that were planted before are all still found.

**Checked independently.** Both tests fail with their fixes taken out, and the planted answers are still found.
