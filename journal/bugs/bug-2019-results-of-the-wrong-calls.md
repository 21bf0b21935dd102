# Bug 2019: tools' results went to the wrong calls

**Found by** an independent test of clients.

**How it showed.** After parallel calls, "Oslo -5, Cairo 35" and "Cairo -5, Oslo 35" gave the same prompt.

**Cause.** The APIs tie a result to its call by id. Most templates write no ids, and got the results in the client's order.

**Fix.** `text/results.rs` moves each result to just after its call's turn, in the order of the calls. A call with no result keeps its place with `(no result)`, and two results of one call are joined. A result that follows calls and names none is refused.

**Test.** `all_of_a_history_reaches_the_prompt_and_results_are_in_the_order_of_their_calls`, which sends seeded histories by all three chat APIs to 17 published templates. Also `a_result_keeps_its_place_if_an_earlier_one_is_missing_late_or_in_two_parts`.

**Cost.** A client that makes up its results' ids now gets a 400, as it would from OpenAI.
