# K27: a change of model gave honest coarse volunteers a term

**Who found it.** The author of `change-model`.

**How it showed.** A volunteer's baseline had come down to 0.1 on one model. On the next its honest drift was 0.34, and it served a term in `exact`.

**Cause.** Baselines outlived the model on which they were learned.

**Fix.** With a new model, every baseline starts from its class's again. Old logs replay by the old rule.

**Test.** `a_noisier_model_gives_nobody_a_term` in `crates/judge/tests/judge/signs.rs`, which also runs the old rule.

**Still open: a popular prompt.** In one history, honest rounding moves the answer to a prompt that makes up 2% of the traffic. In the other, a volunteer moves just that answer on purpose, by errors of an honest size. The records are the same, and the second has to be stopped once it reaches 5%.
Counting a prompt once would let cheaters keep to popular ones. Serving that prompt in `exact` would spare the honest, but the cheater would never be stopped. So both serve a term, with no blame: `known_issue_k27_a_popular_prompt_whose_answer_always_moves_earns_a_term`.
