# 34. Honest `q8` answers of Gemma 3 were tainted

**Seen.** 4 in 1,000 moved by over 0.3 nats, where 1 is promised.

**Cause.** Now and then a row magnifies rounding. Its hop stays inside the bound, which shadows widen there, and the answer moves.

**Fix.** [The self-check](bug-28-framed-volunteers.md) keeps a step only up to a drift of 0.25 before any shadow, and signs the reference for the others.

**Test.** `no_backend_whose_hops_are_checked_can_have_a_hit` holds that limit. In `scripts/survey routes gemma`, none of 202 answers moved, and the furthest was 0.02 nats away.
That is too few to show the promised rate.

At 32fa79f, nine of the 21 cases of `scripts/every-attack` were run on Gemma, with 4,460 requests each: `noise`, `6-bit`, `forget`, `frame-next`, `hang-up`, `steady`, `choose-words`, `wary-split` and `wary-choose-words`.
All passed, and `tainted_receipts`, which allows 1 in 1,000, broke in none; it used to in 12 of 15. Nobody honest was flagged. Each cheater was flagged within 110 requests, but for the wary ones: the splitters were stopped within 36,
and the others altered at most 3 of 2,206 hops. The machine was overloaded during `hang-up` and `steady`, where 405 and 156 requests failed.

**Cost.** 4% of steps are replaced, and 17% at the worst stage. On SmolLM2 it is 26% and 45%.

**Checked independently,** by reading alone. The rate was not measured.

At 9d2a8b1, `steer` and `one-row` passed on both models, and `noise` on SmolLM2. The other cases were not run.
