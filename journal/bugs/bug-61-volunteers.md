# Bug 61: what many hostile volunteers can do together

Each part takes a third of a stage or more; one volunteer alone can do none of it.

## Fixed: a third of each stage is slow, and keeps quiet about it

**How it showed.** In `scenarios/slow/every-stage.toml`, simulated with no volunteer saying that it is behind, 2,380 of 10,007 requests failed.

**Cause.** Most pipelines then have a slow volunteer, so the pool looks slow as a whole and is waited for. No step is late, so none is traced, and no other route is tried.

**Fix.** A step that takes four times the *quickest* of its size is probed: traced, for a route penalty, and tried on another route. No volunteer can raise the quickest.
In a pool that really is slow that would only add to the load, so probes are paid for by quick attempts (`crates/dispatch/src/probes.rs`), and none is made if somebody on the route has said that it is behind.

| also tried | failed, of 74,787 in 300 s; three seeds |
| --- | --- |
| 20 probes a second | 0, 341, 159 |
| and a window of one attempt, as in TCP, for both volunteers of a traced pair | 0, 0, 864; with more probes, up to 10,374 |

**Tests.** `a_third_of_each_stage_that_is_slow_and_quiet_about_it_costs_no_request` and `nor_does_it_on_a_language_model`, in `crates/lab/tests/simulate.rs`.
`a_pool_that_has_slowed_down_and_does_not_say_so_is_soon_probed_only_seldom`, in `crates/dispatch/tests/gateway/sessions.rs`, holds the cost.
On a language model, six seeds lost 0 to 3 of 1,943 requests, where about 200 were lost without probes of sessions; slow volunteers that do say so lose as many. It was not run on real processes.

## Fixed: one that is separated from half of a stage is starved by the other half

**How it showed.** If that other half fails its attempts and nobody else's, it served nothing, in pools of 2, 4 and 8 pipelines.

**Why it stayed open.** A gateway sees the very same failures from a colluder that spoils its own attempts, to get back to its partner. Any rule that feeds the one reunites the other.

**Fix.** Let them meet, but in `exact`, where a pair has no noise to hide in. That holds while every other neighbour on that side has failed with it and given no token since, twice or more in all.
A first version wanted all those penalties to be running at once. It gave 0.99, 0.92 and 0 of the victim's due: with four refusers its own rests outlast the first pair's penalty.

**Test.** `one_that_is_separated_from_half_a_stage_is_not_starved_by_the_other_half`, in `crates/dispatch/tests/gateway/routing.rs`. It now also demands `exact` of each such meeting.

## Open

**Half of each stage is slow, and keeps quiet.** With two volunteers a stage, one route in 256 is quick, and every penalty falls on a quick volunteer too. A fifth of the requests or more fail, with each remedy above.
Test: `known_issue_half_of_each_stage_that_is_slow_and_quiet_about_it_fails_requests`, in `crates/lab/tests/simulate.rs`.

Five more remedies were tried, in 20 mixes. The promise allows 10 failures.

| remedy | failed of 10,007; three seeds |
| --- | --- |
| none | 4,977, 2,735, 2,400 |
| a volunteer gets a penalty of its own only after failing with two neighbours on one side | 4,362, 2,539, 4,441; and 411 of 74,787 where a third is slow |
| a trace clears those that passed the step on | 5,654, 3,801, 4,439 |
| A: a late attempt takes no room at its quick volunteers | 2,228, 3,651, 1,422 |
| B: probes are free | 3,554, 2,592, 3,214 |
| C: only pairs are penalised | 665, 374, 324 |
| B and C | 68, 123, 29 |
| A, B and C | 9, 11, 7 |

So the chief cause is the penalty of its own that a quick volunteer gets, which leaves only the slow one of its stage. None was kept. All three together only reach the limit, and each takes away a guard:
without B's limit a pool that really is slow doubles its own load, and with C one volunteer that stalls costs an attempt for each of its neighbours.

**A stage that hides from the auditors stops the pool.** If all of two neighbouring stages withhold, no route has a tensor between them that anybody will show, and requests fail.
Nothing tells their answers from wrong ones, and in `tests/scenarios/stonewall.toml` some are wrong. To serve them would let any such pair go on altering, against promise 2. So this stays by choice. Its test has every audit end in a taint, so it could pass only by handing a user an answer that is known to be tainted.
Test: `known_issue_a_whole_stage_that_hides_from_the_auditors_with_the_next_stops_the_pool`, in `crates/dispatch/tests/gateway/sessions.rs`.

**Checked independently.** An understated word switches probes off: [bug 420](bug-420-understated-lag.md). By reading, a probe leads only to route penalties, and an attempt that it replaces is drawn if it gave any token.
The former known-issue test, the starvation test and the TLS flood are at least as strict as before.
