# Bug 2026: gpt-oss's template dropped a turn's second call

**Found by** an independent test of clients.

**How it showed.** Two calls became one, with both results under its name.

**Cause.** Calls were parted only for a template that raises an error. This one writes the first and says nothing.

**Fix.** The markers of [bug 2021](bug-2021-system-prompt-lost-after-a-result.md) show the lost call, and the calls are parted. A turn with thinking, words and a call, which that template refuses, is parted too, and no longer has all tools spelt out.

**Test.** `all_of_a_history_reaches_the_prompt_and_results_are_in_the_order_of_their_calls`, which sends seeded histories by all three chat APIs to 17 published templates.

**Cost.** That of bug 2021.
