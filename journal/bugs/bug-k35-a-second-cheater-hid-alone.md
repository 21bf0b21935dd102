# K35: a second cheater could hide its input alone

**Who found it.** The author of audits from tokens.

**How it showed.** On a route in integers, a cheater right behind another withheld its input. It was stopped and not flagged, though the first hid nothing.

**Cause.** Volunteers in integers kept only their inputs, so that tensor had one holder. Promise 2 excuses only what both holders withhold.

**Fix.** Every volunteer keeps both tensors, in every class. The buffer that held outputs for later turns has gone.

**Test.** `test_one_that_alone_hides_its_input_right_behind_a_cheater_is_flagged` in `tests/test_audits_from_tokens.py`. The test that demanded the smaller store has gone.

**Cost.** Hops in integers take twice the room that they did, about half of what coarse ones do. The first stage keeps its own again.

**The store's size** is bounded again, for every stage, by `test_every_stage_stores_two_tensors_a_hop_and_no_more` in the same file.

## Since version 4

[Silence is no proof](../silence-is-no-proof.md). Two that hide a tensor behind the hit of a full check or a look-back now start a term too.
