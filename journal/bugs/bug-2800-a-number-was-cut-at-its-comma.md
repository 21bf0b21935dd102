# Bug 2800: a number was cut at its thousands' comma

**Found by** an independent test of small models, against 20ced15e.

**How it showed.** Told of 54,074 people, Gemma wrote `{"capacity": 54,074}`, and its user got 54.

**Cause.** A banned token after a number ends that number, so that 12 cannot become 1200000. And where another key could follow, the comma was taken to begin it, in 20ced15e too.

**Fix.** Only the next token tells what a comma is. So after one to three digits of a member's value, a comma or an underscore goes [on trial](../json-spellings.md#trials), or waits for that token if the mask allows it.
If three digits follow, it is left out of the answer. Otherwise the number has ended. Where the mask allows the comma, the first of those digits has to be 0, unless an earlier separator was left out.

**Wrong guess.** At first any three digits counted, and before fewer the comma became a point. An independent test then had Gemma turn "Add 7,8" into 7.8 and 8, and "Add 15,230" into 15230 and 230.

**Still open.** So where another key may follow, `2,450` is still 2, as in 20ced15e, and `19,99` is 19 anywhere. `test_a_number_keeps_its_thousands_though_another_key_is_due` is expected to fail.
A further independent test found two more on SmolLM2-135M. Told of $23,750, it writes a point after `23`, and a call's integer is then 23, in 5 of 8 such prompts; 20ced15e had all right. Letting digits follow a point that was taken back would make 1999 of 19.99, and was not tried.
And since [2803](bug-2803-a-led-model-got-any-key.md) leads to keys in their order, a rent of 1,450 before a currency is 1 again, as in 20ced15e.

**Test.** `test_a_number_is_not_cut_at_a_separator`, `test_a_calls_number_keeps_its_thousands` and `test_a_model_that_was_led_to_its_json_keeps_its_thousands`.

**Cost.** A further session where a model wants another key after a short number, and its schema has none. A stream gives a comma after a digit one token later.

**Not changed.** In three of the reported answers SmolLM2-135M's own value was the short one: left alone, it goes on from `"salary": 85` with a comma and a further key. 20ced15e gave 85000 by taking its third choice.
In an array a comma always parts items, and a blank always ends a number.
