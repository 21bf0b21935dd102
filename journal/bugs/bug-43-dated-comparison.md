# Bug 43: a right answer differed the next day

**How it showed.** With a template that writes the date, a comparison of an `exact`, `checked` answer said `differs`.

**Cause.** The comparison rendered the template at its own time.

**Fix.** A prompt is rendered at the response's `created`, and a comparison takes that as `answer.created`. Without it, the prompt is rendered at two unlike times, and the comparison is refused if they differ.

**Tests.** `test_a_prompt_with_the_date_is_compared_as_of_its_own_time_or_not_at_all` in `tests/test_right_answers.py`.

**Cost.** Users of such a model must keep `created`.

**Checked independently.** By reading only. Nothing was found.
