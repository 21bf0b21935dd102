# Bug 2604: `/v1/responses/input_tokens` gave a misleading 404

**Found by** an independent test of clients.

**How it showed.** `responses.input_tokens.count` of OpenAI's SDK was told that "a response cannot be fetched again".

**Cause.** Every path under `/v1/responses/` got that refusal.

**Fix.** It counts, as `/v1/messages/count_tokens` does.

**Test.** `test_the_tokens_of_a_request_for_a_response_are_counted`.

**Cost.** None.
