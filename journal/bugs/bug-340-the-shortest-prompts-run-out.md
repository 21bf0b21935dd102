# Bug 340: the shortest prompts ran out, and were then always real

**How it showed.** A model has only so many prompts of one token, and no canary is sent twice. Once a gateway had sent them all, the coin could not displace a prompt of that length.
That added half of such prompts' share of the traffic to the AUC.

**Cause.** A canary had to be made of tokens. But the first stage takes rows, and those do not run out.

**Fix.** When no prompt of some length is left, or the disk does not take its record, the canary's first row has each of its values from one of 16 random tokens' rows. So no coin is ever ignored.
A later turn keeps that row, since its volunteers have it in their caches and its audit has to begin with it.

**Cost.** The first stage can see from its content that such a row is no token's. Content is not promised.

**Tests.** `prompts_of_one_token_neither_run_out_nor_come_twice` in `gateway/language/canary.rs`, and `test_prompts_of_one_token_are_displaced_however_many_come_…` in `tests/test_canaries.py`.

**Checked independently.** By reading, and by taking the mix out under its test. Audits and evidence take the rows that were sent and never a token, and a later turn keeps the same row. Nothing was found.
