# Bug 2021: Mistral's templates lost the system prompt after a tool's result

**Found by** an independent test of clients.

**How it showed.** The round of a tool loop that writes the answer had no instructions. A lone system message gave an empty prompt on Gemma 3 too, and Llama 3.1, Mistral and gpt-oss dropped the words beside a call.

**Cause.** Losses were probed once, with histories that end with the user. What a template drops depends on the history's shape.

**Fix.** Each conversation is rendered a second time, with a marker for each message, call and tool (`text/losses.rs`). For what is missing, the next fit is added; then tools are spelt out; then the request is refused by name. The old probe is gone. A new fit gives the words beside a call a turn of their own.

**Test.** `all_of_a_history_reaches_the_prompt_and_results_are_in_the_order_of_their_calls`, which sends seeded histories by all three chat APIs to 17 published templates. Also `what_a_template_leaves_out_in_any_case_is_refused_by_name`.

**Cost.** Two runs of the template for each chat, and more where fits are needed. Where `transformers` would lose something, the prompt now differs from its. On Mistral, words beside a call need a filler turn of the user's.
