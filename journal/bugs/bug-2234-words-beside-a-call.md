# 2234. On gpt-oss, words beside a call dropped the loop's thinking

**Found by** an independent test of the fix of bug 2026, which caused it.

**Seen.** Of three turns with thinking, words and a call, the prompt had the last one's thinking alone, and the words as final answers.

**Cause.** The template cannot write words and thinking in one turn. Given a turn of their own, the words are final, and it drops all thinking before a final answer.

**Fix.** Both go through the template as the user's turns, with their own headers in front, and the user's header is then taken off. The prompt has what the model wrote: analysis, commentary, call. Where the template takes a history whole, its prompt stands.

**Test.** `words_beside_calls_cost_a_running_loop_none_of_its_thinking`.
