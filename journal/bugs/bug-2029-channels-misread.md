# Bug 2029: gpt-oss's second analysis, and some of its calls, came back as words

**Found by** an independent test of answers.

**How it showed.** `content` had later thinking in it, or the header and arguments of a call.

**Cause.** Only the first message could be thinking, and a call's header had one form. The template itself shows the model another.

**Fix.** The splitter reads every message's header. A call may name its tool before or after the channel, on `commentary` or `analysis`, and the grammar holds each form to its schema. The decoder now passes frames on, so Messages can also tell which stop string ended an answer.

**Test.** `every_message_of_an_answer_in_channels_is_read_for_what_it_is`.

**Cost.** None measured. No trained gpt-oss was run.
