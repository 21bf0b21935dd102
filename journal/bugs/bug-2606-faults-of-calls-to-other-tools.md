# Bug 2606: four faults of the fixes to calls

**Found by** an independent test of the fixes of [bug 2275](bug-2275-a-call-went-to-another-tool.md) and of very many required keys, which caused all but the second.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A call that `allowed_tools` barred was streamed, or returned if `max_tokens` came first. | Its name was checked only where the answer could end. | The reader gives out nothing from such a call on. | `test_no_part_of_a_barred_call_is_given_out` |
| After one led value, a later `delete_file` still became `delete_folder`. | Being led counted for the whole answer. | It counts for each call. | `test_a_later_call_keeps_its_name_though_a_value_of_the_first_was_led` |
| A blank ended a name, so `delete all` was `delete`. A led model was refused for calling `r`, or `its name`. | Blanks were taken inside the quotation marks, and banned blanks never counted as leading. SmolLM2 copies our own example. | A name keeps its spaces. A second ban in a call counts, whatever it is. A forced model that begins to copy the example is led. | `test_tool_choice_says_whether_and_which_and_how_many`, and `a_forced_model_that_copies_our_own_example_has_named_no_tool` |
| Beyond 60 required keys, a repeated one stood for a missing one. | Those are only counted. | An object that repeats a key loses its trial. | `very_many_required_keys_may_come_in_any_order` |

**Cost.** Each token of an object on trial takes one more question to its grammar. Under `required`, with a template that knows no calls, a name that begins with `its` is led to one on offer, unless one of those begins so too.

**A second test** found one more. Under `required`, Llama 3.1's answer `{"name": "Bob", "age": 31}` was refused as a call to `Bob`. Where calls are bare JSON, a name of the model's own is now on trial until its arguments begin. `test_a_name_in_plain_json_is_no_call_to_a_tool_of_that_name` shows it.
