# Bug 2404: formats, and slips in a tool's schema, changed values

**Found by** an independent test of clients.

**How it showed.** `PT1H30S` became `PT1H30M`, a local time got the zone `-20:30`, and `null` under `nullable: true` became a name.

**Cause.** Formats were those of RFC 3339 alone, and every schema was read to the letter.

**Fix.** Durations are those of ISO 8601. A missing zone is filled only with `Z`. A tool that is not strict takes local times, `nullable`, and a list's choices beside its `items`.

**Test.** `test_a_string_keeps_the_value_that_the_model_gave_it` and `test_a_tool_that_is_not_strict_is_read_as_its_author_meant_it`.

**Cost.** A validator that keeps to RFC 3339 refuses such a duration. The same test found [bug 2275](bug-2275-a-call-went-to-another-tool.md).
