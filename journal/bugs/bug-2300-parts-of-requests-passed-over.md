# Bug 2300: three more things never reached the prompt

**Found by** an independent test of clients, by reading.

**How it showed.** On Messages, a tool's `input_examples` were dropped, and so was a last turn with `content: []`, which made a prefill of the answer before it. Templates got no `pad_token` or `unk_token`.

**Cause.** Nothing read them.

**Fix.** Examples follow the tool's description, the empty turn is kept, and a template gets those tokens if the model's GGUF file names them.

**Test.** `a_model_is_shown_all_that_is_said_of_a_tool_and_no_hint`, `an_empty_last_turn_makes_no_prefill_of_the_answer_before_it` and `a_template_is_given_the_token_for_padding`.

**Cost.** None.
