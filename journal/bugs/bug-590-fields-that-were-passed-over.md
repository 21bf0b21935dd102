# Bug 590: fields inside a message or a `response_format` were passed over

**How it showed.** An earlier turn with `function_call`, the older form of a call, got a 200, and the model was shown the turn without it. So it answered another conversation.
By the same code, so did `refusal`, `reasoning`, `images`, `prefix`, and `tool_calls` that were no list. `{"type": "json_object", "schema": …}`, as llama.cpp takes it, was served without its schema.
In a chat with tools, a template that knows none also lost each message's `name` and `reasoning_content`, which [bug 490](bug-490-long-integers-in-a-prompt.md) had meant to keep.

**Cause.** Only a request's outermost fields were refused unless they had been read.

**Fix.** A field of a message or of a `response_format` that is not read gets a 400 that names it. It may be null, false or empty, or one of six remarks such as `annotations`. The plain format for calls keeps a message's other fields.

**Test.** `test_no_field_of_a_message_or_of_a_format_is_passed_over` in `tests/test_right_answers.py`.

**Cost.** A client that leaves other fields of its own on its messages has to take them off.

**Checked independently.** The `openai` package's parsed and streamed messages, sent back as objects or dumps, give the prompt of the bare message (`test_the_messages_that_openai_makes_can_be_sent_back_as_they_are`).
LangChain's test passes, and the chat page sends only `role` and `content`. Open WebUI was not run.
