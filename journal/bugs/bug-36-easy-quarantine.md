# Bug 36: honest volunteers are quarantined too easily

| part | state |
| --- | --- |
| Rows overflow two stages later in `fp16`, and the attempt is not audited | Mended. Every hop before an overflow is audited, and so is one in a later chunk since [bug 57](bug-57-unpunished-failures.md). If all pass, two volunteers get a route penalty, and nobody is quarantined. Test: `an_overflow_has_every_hop_before_it_audited`, in `crates/dispatch/tests/gateway/excuses.rs`. |
| Of 200 simulated pools, 24 had over 1% of honest hops in quarantine, and 3 let framers alter over 2,000 answers | Mended earlier: none did in [the second run](../hundred-days.md#the-hundred-days-again), which was not repeated for this bug. |
| 3 gave somebody under half its due | One did in the second run. It is the newcomer of [limits.md](../../docs/known-issues.md), who joins just as the verifiers go down. |
| Two neighbours are both down for 20 s | Mended. |
| A neighbour echoes a coarse volunteer's error | Open. |

**Neighbours that are both down.** They were asked again only for 20 s. But a pair that is down serves nothing, so waiting for it risks nothing. A recheck that fails on volunteers who were down is now repeated
when both are back, and if all their tensors pass, the term is undone. The answer stays `tainted`, and the stop stands. The gateway remembers that one attempt for as long as both are members, and unless it restarts.
At first it had to remember all attempts since, and gave up after 32,768.
Tests: `neighbours_that_are_both_down_for_long_serve_no_term_once_they_are_back` in `crates/lab/tests/simulate.rs`; in `crates/dispatch/tests/gateway/withholding.rs`,
`a_pair_that_was_down_throughout_its_recheck_…` and `a_pair_is_asked_again_however_many_…`.

**The echo.** A volunteer can work out the error of the stage before it, and add the same to its own output. The two hops are then those of colluders who split a push, whom the pool has to stop.
It was tried to hold the sign against the first only if its own hop is louder than an honest one. That frees the honest maker, but also the first of two colluders that each push at an honest level:
`a_pair_that_pushes_only_side_by_side_goes_to_exact_without_blame` and `but_neighbours_who_split_a_push_only_on_repeats_go_to_exact` failed.
No rule can do better. A colluder may sign an honest kernel's very bytes as its share, and then the two records are the same, while the promise is to stop both however they split a push. So both serve a term in `exact`, which is no blame. A volunteer in `exact` has no error to echo.
Test: `known_issue_a_neighbour_that_echoes_a_coarse_error_takes_its_maker_to_exact_too`, in `crates/judge/tests/judge/signs.rs`.

**Checked independently.** By reading, a term is undone only when every hop that was withheld in it has passed, so playing dead shelters no bad hop. Pairs that keep going down could fill the queue ([401](bug-401-repeated-rechecks-filled-the-queue.md)),
and on real processes a pair that was paused beside a cheater was stopped ([403](bug-403-a-hit-stopped-a-late-pair.md)).
Asking again after any number of attempts held by reading too, and its test is stricter than before.
