# 2236. A header showed in an answer, and words before a quoted `</think>` vanished

**Found by** an independent test of the fixes for histories.

**Seen.** `<|channel|>final<|constrain|>json<|message|>` came back as words. An earlier answer that quoted `</think>` reached the model without all that stood before it.

**Cause.** Headers were matched against a list of spellings. The templates of Qwen3 and DeepSeek split an answer at that mark, and the markers that find losses hold none.

**Fix.** A header is a known channel and any format. The mark is hidden from the template, unless the answer begins with the opening one. So thinking that a client sends back with only its closing mark now stays in the prompt, where `transformers` drops it: the two cannot be told apart, and this loses nothing.

**Test.** `every_message_of_an_answer_in_channels_is_read_for_what_it_is` and `an_earlier_answer_that_quotes_the_end_of_thinking_stays_whole`.
