# 37. Smaller promises that were admitted broken

## Mended

- **Gemma's self-test covered 11,000 of 32,768 rows.** [The self-check](bug-28-framed-volunteers.md) covers every row (`rows_beyond_those_that_the_self_test_tried_are_checked_too`).
- **The accused could not fetch its evidence.** That was already mended, and `tests/test_evidence.py` holds it.
- **A request that changed its route was counted early,** when its attempt ended. A cheater could so have its bad hops drawn whole cases apart, and was missed 3 times in a million.
  Such an attempt is now always audited, and [the proof](../../crates/judge/docs/statistics.md#changed-routes) holds with the same draw (`an_attempt_whose_request_goes_on_without_it_is_always_audited`).
- **A cheater that knocked out a gateway** when it was asked to open a hop erased that draw. Its auditor now ends the audit, and tells another gateway, or the same one when it is back. The judge then has every hop of that volunteer
  drawn for as long as a case lasts ([why that is enough](../../crates/judge/docs/statistics.md#knocking-out-a-gateway)). Tests: `test_a_cheater_whose_hits_go_down_with_their_gateway_has_every_later_hop_checked` in `tests/test_shelter.py`,
  `what_was_found_for_a_gateway_that_is_gone_…` and `an_erased_hit_ends_a_try_…`.
- **A gateway sent a flagged volunteer 8 more requests.** That run cannot be repeated, but the code had such a gap. Verdicts are read apart from the roster, and only the roster steered work. If the majority went between the two,
  the flag took effect only once the lease had run out and a read had failed, some seconds later. Now a verdict ends the work before the gateway shows it (`a_verdict_that_was_read_ends_its_volunteers_work_…`).
- **Accomplices could fill the places in `exact`.** Places limit quarantine, but `exact` alone costs a volunteer that checks its hops nothing. So a term that several users' requests led to now waits in `exact`,
  where a push is a hit (`a_pusher_is_held_in_exact_though_accomplices_seek_every_place`).

- **A gateway and its auditor knocked out together, a gateway between two parts of an audit, and bad hops hurried through another gateway** were one fault: a draw that a volunteer had learnt of could vanish, or stop holding settlement.
  So could the draw of a gateway that was cut off from the ledger alone, whose hit stayed in its spool. Now the leader hears of a draw before any volunteer, and it [stays open](../../crates/judge/docs/statistics.md#knocking-out-a-gateway) until it is decided.
  Auditors vouch for the hops that passed, so the loss of a gateway alone seldom costs anybody a try. Tests: `crates/dispatch/tests/gateway/open_draws.rs`, and `test_a_draw_outlives_its_gateway_and_its_auditor_…` in `tests/test_shelter.py`.
- **A gateway that was kept from every auditor** let the others settle past its open draws. Now it holds them, and reports the hops as erased if no auditor is back in time while another gateway has one.
  The test that it holds nobody up now allows it a second in a busy pool, with no answer unverified.

**Cost.** `tests/scenarios/streams.toml` overloads four cores of a busy machine. There 1,190 of 5,804 requests failed before these fixes and that of bug 221, and 2,143 of 5,681 after, in one run each with other fixes between.
Both runs broke the same three checks of availability, and no other.

## Mended later

A gateway and the ledger's leader that were knocked out together left only the auditor to tell of a draw, and settlement did not wait for it. Each such blow made a miss about 20 times likelier.
[Now a draw is committed before its audit begins](../one-outbox.md#draws-are-committed), and the test that was expected to fail is `a_draw_outlives_its_gateway_and_the_leader_together`.
Two smaller ways were weighed, and not built. Other gateways could keep copies of the open draws; but each audit would have to wait for the slowest gateway's next report, and a pool with one gateway gains nothing.
Or a new leader that never hears from a gateway could end every volunteer's try; but then each election while a gateway is down would have the whole pool audited in full, five times the usual load.

## Open

Each has a test whose name begins `known_issue_37`.

- **A gentle `choose-words` escapes.** No checked row drifts by more than 0.5, so any that does is a sign, where it took 0.65 (`a_row_that_no_self_check_would_have_kept_is_a_sign`). A gentler push on few rows goes unnoticed, unless it moves answers.
  A self-check keeps a kernel's row only up to 0.25, so that limit was tried, with the rounded reference let through. It noticed pushes of 0.26 and 0.45, but was undone.
  Faithful NumPy backends with no self-check went to `exact` within 400 requests, in `fp32`, `fp16` and `bf16`; a cheater with such a backend behaves there, and is stopped where it is now flagged.
  Kept to `q8`, it failed `four_bit_weights_on_a_twentieth_of_sessions_…`, whose weights of 16 bits are harmless. And below 0.25 no test of one row can tell, since honest kernels sign such rows.
- **The bound is over 8 times the median error on some rows.** Taking out the shadows' widening was tried, and does not mend it: the test's first row is still 23 times loose, since it errs far less than is usual.
  And 9 of the 12 tests of kernels' own outputs in `crates/engine/tests/language/bound.rs` then fail, with drifts of up to 975, where promise 2 asks for the bound to be tested on those.
  Without only the extra factor for sensitive rows, that row is as loose, and `fp16` is framed again. A bound that shadows could also narrow would have the self-check run them at every step.
- **A push on one user's requests alone** waits for its place in its own class. Otherwise one hostile user could send the whole pool to `exact`.

## Checked independently

Reading found two more ways to erase a draw ([400](bug-400-an-outage-excused-a-pair.md), [402](bug-402-a-new-finding-hid-a-lost-one.md)), and that the proof claimed too much for a gateway that falls. The proof for changed routes held. The changed tests are as strict.

The rise in failed requests under "Cost" did not show again. The pool of `streams.toml` ran for 55 s with six faults of volunteers and no canaries, on 32fa79f and on efc8bad side by side, each on two busy cores, once at each rate.
At 12 requests a second, 1 and 0 of 647 failed. At 24, which overloads them, 409 and 312 of 1,308 did. No answer was `unverified`. In the simulator such faults failed no request on either, and a fifth more hops were recomputed.

**Terms that wait in `exact`** are not bounded by promise 1's 5%. By reading, no promise is broken. Such a volunteer is in no quarantine as the glossary has it: its hops have the usual draw, and no answer waits for them.
It gets fewer streams only if it says that it is slower in `exact`, and a stock one computes the reference anyway. One user cannot bring such a term about, since it takes three.
One [echoing](bug-36-easy-quarantine.md) volunteer might, for much of the stage before it, if a hit of its own puts off its term. That was not run. Only the places count down a term, so those that wait stay in `exact` for longer.

The campaigns were run again after these fixes: see [campaigns-after-the-fixes](../campaigns-after-the-fixes.md).

A reading of the open draws found two ways to erase one ([640](bug-640-a-call-to-keep-told-of-a-draw.md), [641](bug-641-a-late-report-took-back-a-draw.md)), a use for a thief ([642](bug-642-a-thief-filled-a-gateway-with-draws.md)),
and a gap in the proof ([643](bug-643-written-off-requests-shorten-a-case.md)). The tests that changed with them are as strict.

In tests of the dispatcher, the wait for a gateway with no auditor left no answer of the other unverified, whether the pool was busy or quiet at first. It never ended if that gateway's lease kept lapsing ([711](bug-711-a-lapsing-lease-prolonged-a-hold.md)).
