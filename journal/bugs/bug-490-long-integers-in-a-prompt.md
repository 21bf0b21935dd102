# Bug 490: a long integer was rounded in the prompt

**How it showed.** A chat held an earlier call with the `arguments` `{"amount": 1000000000000000000000001}`. The model was shown `1e+24`, and the request got a 200.
So the answer was to another conversation, and the reference agreed with it.

**Cause.** `serde_json` makes a float of an integer beyond 64 bits. The same held for `tools` and `chat_template_kwargs`. Following each path from the body to the prompt found more:

- `-0` became `-0.0`.
- An object with the key `$serde_json::private::RawValue` was replaced by the JSON in its string, which also passed the limits on a body's nesting.
- `reasoning_content` was dropped from a message. So was `name`, if the template knew no tools.
- `chat_template_kwargs` could replace the `messages`.

**Fix.** `gateway/literals.rs` reads the literals as they were written. Such an integer and that key get a 400, and `-0` is 0. The two fields reach the template, and replacing `messages` or `tools` gets a 400.
Floats, the order of keys and repeated keys were already read as Python reads them. A `response_format` is not shown to the model, and [bug 40](bug-40-broken-schemas.md) covers its numbers.

**Tests.** `test_the_model_is_shown_the_json_that_was_sent_or_the_request_is_refused` and `test_no_part_of_a_conversation_is_dropped_or_replaced` in `tests/test_right_answers.py`.

**Cost.** If the model itself wrote such an integer in a call, the client has to quote it before it sends the call back. A chat's body is read twice.
`arguments` that are no JSON, or hold a number beyond a float, are still shown as the text that they are.

**Checked independently.** By reading each field of a request, and on real processes. Other fields were still dropped ([590](bug-590-fields-that-were-passed-over.md)), and the key still worked in an answer ([591](bug-591-a-key-that-fooled-the-validator.md)). The new tests are stricter than the one that was expected to fail.
