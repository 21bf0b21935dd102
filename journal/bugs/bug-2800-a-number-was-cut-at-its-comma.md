# Bug 2800: a number was cut at its thousands' comma

**Found by** an independent test of small models, against 20ced15e.

**How it showed.** Told of 54,074 people, Gemma wrote `{"capacity": 54,074}`, and its user got 54.

**Cause.** A banned token after a number ends that number, so that 12 cannot become 1200000. And where another key could follow, the comma was taken to begin it, in 20ced15e too.

**Fix.** Only the next token tells what a comma is. So after one to three digits of a member's value, a comma or an underscore goes [on trial](../json-spellings.md#trials), or waits for that token if the mask allows it.
If three digits follow, it is left out of the answer. Before fewer, or after a 0, a comma becomes a point. Otherwise the number has ended.

**Test.** `test_a_number_is_not_cut_at_a_separator`, and the three that follow it.

**Cost.** A further session where a model wants another key after a short number, and its schema has none. A stream gives a comma after a digit one token later.

**Not changed.** In three of the reported answers SmolLM2-135M's own value was the short one: left alone, it goes on from `"salary": 85` with a comma and a further key. 20ced15e gave 85000 by taking its third choice.
In an array a comma always parts items, and a blank always ends a number.
