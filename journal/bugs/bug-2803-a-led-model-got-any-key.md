# Bug 2803: a model that was led to a key got any key, and swapped its values

**Found by** an independent test of small models, against 20ced15e.

**How it showed.** "Arsenal beat Chelsea", under a schema of `winner` and `loser` that the prompt did not name, gave `{"loser": "Arsenal", "winner": "Chelsea"}`.

**Cause.** Since [bug 2017](bug-2017-fields-out-of-order-dropped.md) a mask has every key that is still missing. A model whose own key was banned got the likeliest of them, though it had no reason to prefer any, and then wrote its values in the order of the sentence.

**Fix.** Such a model is led to a key that skips no required one in the schema's order. The parser is asked for those with a hidden token. A key that a model writes by itself stays where it is.

| right answers of 36 | 20ced15e | before | now |
| --- | --- | --- | --- |
| SmolLM2-135M | 32 | 16 | 29 |
| SmolLM2-360M | 36 | 32 | 35 |
| Gemma 3 | 26 | 20 | 25 |

One of the 19 wrong answers has its keys out of order. The others have wrong values under keys in order.

**Test.** `test_a_coerced_model_whose_own_key_is_banned_is_led_in_the_schemas_order`. [A mask now chooses a key](../wrong-values-labels-and-leaks.md) only under `coerce`. The test had gone with the old default, and is back with its three cases. In the third, the optional key is no longer added at the end, which was bug 2806.

**Cost.** A second mask for each token of a key, while a required one is missing. A model that itself writes `answer` before `reasoning` still does: SmolLM2-360M in 2 of 4 answers, where 20ced15e made it reason first.

**Wrong guess.** The hidden token could at first follow any comma, which let a comma pass when no key was left. `whatever_a_mask_allows_can_be_completed_and_the_order_of_keys_takes_nothing_from_it` now looks for such dead ends.
