# Bug 2380: a stop makes open answers `unverified`, though their audits need no volunteer

**Who found it.** A run of `scripts/every-attack`. With two withholding pairs, 17 of 4,460 answers were handed over `unverified`, where promise 4 allows 4.

**Cause.** A stop doubted every answer through its volunteer that began before it. But one that is all in `exact` and ends after the stop is drawn after it, and is audited from its tokens.

**Fix.** Such an answer's row holds the roster's version at its end, and only later stops doubt it. An open answer stays "not ended" through a stop, since `unverified` may rise only from that.

| other option | why not |
| --- | --- |
| A bit in the receipt | A receipt is made at the first token, and the answer may later move to a coarse route. |
| No stop doubts an answer in `exact` | A pair that quits before it is flagged would leave undrawn wrong answers `audited`. |
| A bit for "ended after the stop" | A second stop could not be told from the first. |

**Tests.** `trust/tests/labels/stops.rs` and `tests/test_stop_in_exact.py`.

**Cost.** `Rows` has one more field in format 3. Format 2's tables and signed records are read through `RowsV2`.

**What is left.** An open answer on a coarse route still loses its label. `known_issue_a_stop_costs_an_open_coarse_answer_…` shows that.
