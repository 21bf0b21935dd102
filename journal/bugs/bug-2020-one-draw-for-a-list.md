# Bug 2020: all prompts of a list shared one draw

**Found by** an independent test of clients.

**How it showed.** `prompt=[p] * 16` with no seed gave one text 16 times.

**Cause.** Choices were numbered anew for each prompt, so that a prompt in a list gets what it would get alone. That is right only for a seed that the user gave. `seed: -1`, which means a random one to other servers, was a fixed seed too.

**Fix.** With no seed, or -1, choices are numbered through the whole list. A comparison's `choice` is then the choice's `index`.

**Test.** `test_with_no_seed_each_prompt_of_a_list_has_its_own_draw`.

**Cost.** Sending a whole list again with the seed that was drawn for it repeated only its first prompt's answers, until [bug 2276](bug-2276-a-lists-seed-repeated-one-answer.md) was fixed.
