# Bug 2703: four small faults of calls

**Found by** an independent test of the fixes of 2275 and 2407.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After 8 values were taken back in one answer, a later call of a `{"type": "object"}` tool got `{}`. | The limit on trials also held for a model's own tokens that start none. | It holds only for trials. | `test_a_call_keeps_its_arguments_after_any_number_of_values_were_taken_back` |
| After three line breaks behind its `{`, a call with no required key lost its arguments. An array lost its items so too. | The blanks were read as those after `{` and those before `}`. | An empty object or array has all its blanks with its opening. | `no_blanks_after_an_opening_leave_a_model_only_its_end` |
| The name of a tool that is not on offer was cut: `mail_trucco@y.com` became `mail_trucco`, in 2 of 96 answers of SmolLM2. | The mask allowed only the letters of names. | A name may have whatever does not end it. `go()` and `go,` are still read as a slip, if `go` is on offer. | `a_name_that_is_not_on_offer_is_the_models_own_to_write_unless_the_request_forces_its_pick` |
| Qwen3-Coder's own format came back as words if its tool was not on offer. | Only the names on offer were looked for. | Any name counts, after a mark that begins a line or follows another mark, outside backticks. | `a_call_in_a_format_that_cannot_be_read_is_refused_by_name` |

**Cost.** A model may put twice as many blanks after an opening. Words that quote a call in the model's own format, on a line of its own and in no fence, fail their request.

**Bounds that stay.** A name has at most 128 letters. A fifth line break after `{` is banned, and a `{"type": "object"}` tool then gets no arguments, as in [bug 2407](bug-2407-arguments-lost-over-a-blank.md).
