# Bug 41: an answer ran past the model's end

**How it showed.** If a file named `<end_of_turn>` as its end, `<eos>` was hidden and the answer went on. Qwen's `<|im_end|>` was not found in a prompt before U+0338.

**Cause.** The list of ends was shorter than llama.cpp's, and `eom_token_id` was not read. Accents were composed before control tokens were looked for, so `>` and U+0338 became one letter.

**Fix.** Ends are known by llama.cpp's spellings and keys, less those of tokenizers that are refused. Control tokens are found before accents are composed.
One difference is meant: `</s>` is an end only if it is a control token, since Gemma 3 and Qwen have it as a tag of HTML.

**Tests.** `an_end_is_known_by_its_spelling_or_by_any_key_that_names_it`, `the_real_models_have_all_their_ends_and_no_tag_of_html_is_one`,
`an_accent_is_composed_with_a_letter_and_never_with_a_control_token`, and `tests/test_right_answers.py`.

**Cost.** A Qwen prompt that has loose accents is tokenized twice.

**Checked independently.** By reading the list of ends only. Nothing was found.
