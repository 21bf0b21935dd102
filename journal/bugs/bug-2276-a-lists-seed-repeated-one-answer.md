# Bug 2276: the seed that a list reported repeated only its first prompt's answers

**Found by** an independent test of the fix of [bug 2020](bug-2020-one-draw-for-a-list.md), which caused it.

**How it showed.** A list of prompts with no seed, sent again with the seed in its response, gave other answers.

**Cause.** With a given seed, each prompt gets what it would get alone. With none, two equal prompts get different answers. No single number can stand for both.

**Fix.** Such a request draws a seed for each choice, and reports the list. A request may give that list back, and so may a comparison. One of its seeds repeats its choice alone.

**Test.** `test_the_seed_that_a_list_reports_repeats_all_of_its_answers`.

**Cost.** `hearthmesh.seed` is a list for several prompts with no seed.
