# Bug 2804: a prefill's thinking was dropped

**Found by** an independent test of clients, as a lead.

**How it showed.** A client of `/v1/messages` that went on after `max_tokens` sent back a `thinking` block and a `text` block. The model was shown only the text, after empty thinking.

**Cause.** Only text was taken from the assistant's last messages.

**Fix.** The thinking is written between the model's own marks, and the answer goes on after it. It is refused by name if it follows words, or if the model has no such marks.

**Test.** `a_prefills_thinking_reaches_the_model_or_is_refused_by_name`, on seven published templates.

**Cost.** Those two requests got an answer before. Thinking that `max_tokens` cut is taken as finished: to go on inside it, the next part would have to keep its first blanks, which a `thinking` block does not.
