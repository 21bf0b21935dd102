# Bug 2600: Mistral's calls had to have one certain id

**Found by** an independent test of clients, as a lead.

**How it showed.** On Mistral Nemo's template, each call had to go on with `, "id": "a1b2c3d4e"`. A token that closed the arguments and the call together was banned, so the model was led to write something else inside its arguments.

**Cause.** A format is learnt by showing the template an invented call, and that call's id became part of it.

**Fix.** A call may have any id or none, after its arguments or after `[CALL_ID]`. Its user gets an id of ours, as before. Blanks may stand between `[TOOL_CALLS]` and the list.

**Test.** `each_familys_calls_pass_and_are_read_whole_in_any_spelling_forced_or_not`, and `an_id_between_a_name_and_its_arguments_may_be_any_or_none`.

**Cost.** None.
