# Bug 490: a long integer is rounded in the prompt (open)

**How it shows.** A chat holds an earlier call with the `arguments` `{"amount": 1000000000000000000000001}`. The model is shown `1e+24`, and the request gets a 200. So the answer is to
another conversation, and the reference agrees with it. It is so with the templates of Qwen 2.5 and 3, Llama 3.1 to 3.3 and Mistral Nemo, and with the plain format for calls. 32fa79f does the same.
Integers from -2^63 to 2^64 - 1 are kept, and so is any number in a string or in a message's `content`.

**Cause.** `message` in `crates/node/src/gateway/api/openai/chat.rs` parses the `arguments` for the template, and `serde_json` makes a float of such an integer. By reading, the same holds for `chat_template_kwargs`.

**No fix has been tried.** It was found after the last change to the programs. The smallest would be a 400 for such a number, as a schema's `const` gets.

**Test.** `test_the_model_is_shown_every_digit_of_an_earlier_call` in `tests/test_right_answers.py`, expected to fail.
