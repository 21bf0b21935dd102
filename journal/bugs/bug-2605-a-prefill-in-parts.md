# Bug 2605: a prefill in parts was not continued as one

**Found by** an independent test of clients.

**How it showed.** A client of `/v1/messages` that went on after `max_tokens`, by adding each part as a message, got another continuation than for the joined text.

**Cause.** Only the last message was the prefill, and blocks were joined by a line break.

**Fix.** All of the assistant's last messages and blocks are the prefill, joined by nothing.

**Test.** `a_prefill_that_comes_in_parts_is_one`.

**Cost.** None.
