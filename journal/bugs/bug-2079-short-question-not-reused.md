# Bug 2079: after a short question, another gateway reused nothing

**Found by** an independent test of answers.

**How it showed.** A question of 20 tokens with an answer of 200 gave `cached_tokens` 0 at the other gateway.

**Cause.** Gateways told each other only of prompts, and one of under 32 tokens has no fingerprint.

**Fix.** Such a prompt is announced when its answer ends, with that answer's first tokens.

**Test.** `test_a_short_question_and_its_answer_are_reused_at_another_gateway`.

**Cost.** One more fingerprint for each short prompt. A next turn that comes within about 20 ms can still outrun the news.
