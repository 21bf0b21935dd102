# K60: a long prompt is refused beside its user's request with many choices

**Who found it.** Recorded runs under faults, at a gateway with 20% of canaries: 2 of 818 and 9 of 1,679 requests.

**How it showed.** Prompts of 2,000 tokens or more got a 503 for an overload, in a pool that had room.

**Cause.** Found by reading, and repeated in virtual time. Sixteen choices slow their user's clock tenfold, which counts as an overload. `Pace::has_room` forecast a new prompt's wait as if that would last for all of it, though short choices are gone in a moment.

**Fix.** The forecast counts a user's own crowd only until the last of its prompts is due.

**Test.** `a_users_many_choices_never_have_its_long_prompt_refused_…` in `crates/dispatch/tests/floor/`. The recorded seeds were not run again, so it is not shown that this was their only cause.

**Cost.** If a user keeps up a flood of short prompts, its long one is refused after 25 s, and not at once.
