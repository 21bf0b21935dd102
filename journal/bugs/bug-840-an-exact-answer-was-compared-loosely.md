# Bug 840: an `exact` answer was compared loosely

**How it showed.** Found by an independent tester. On SmolLM2, with every volunteer in `exact`, a cheater turned "No" into "Yes". The response said `"exact": true`, and a comparison as in docs/using.md said `matches`.

**Cause.** The tolerance followed what the request had asked for. An answer is `exact` unasked if its whole route is, and a comparison had no way to say so.

**Fix.** A comparison's `answer` takes the response's `exact`, and the example passes it. In a pool that takes only `exact` it is the default.
Elsewhere the gateway cannot know it, since only the user says what the answer was; the reply's `tolerance` says which test was made.

**Tests.** `test_an_exact_pool_compares_bit_for_bit_unasked` and `test_an_answer_that_says_exact_is_compared_bit_for_bit` in `tests/test_exact.py`.

**Cost.** One more optional field.

**Checked independently.** With kills, canaries, penalties and schemas, all of 1,772 honest answers matched, 1,457 of them at a tolerance of 0.
