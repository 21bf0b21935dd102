# Attacking the proofs

A review by someone who had written neither, of [statistics.md](../crates/judge/docs/statistics.md) against the promises and the code. The tables and
thresholds recomputed, and Ville's argument and Lemma 1 held. What failed was mostly the step from the code to an assumption. Below,
*q* = 1 − *p*. The probabilities are derived; only the figures for censoring are measured.

## Mended

| attack | what it gave | mend | test |
| --- | --- | --- | --- |
| Toss 5% coins until drawn, wait out the escrow, start again | three tries: a miss of 2.6 × 10⁻⁶ | escrow is for good after one hit | `a_stray_glitch_is_never_blame…` |
| Serve the escrow with unverified or overflowing requests, which promise 2 does not count | it ends inside a window: 3.3 × 10⁻⁵ | the same | the same |
| Fail all probes but the most damning | an honest `tf32` machine reaches 3.5 × 10⁸; the lowest threshold is 1.5 × 10⁷ | a lost probe is a lost bet | `probes_that_agree_convict_only…`, `a_probe_that_is_failed…` |
| See a canary at stage 1, simulate the victim, and fail the trip only if its retry would hurt | a way to choose probes | a retry counts as a repeat | `a_canary_that_is_sent_again_is_no_probe` |
| All eight of a route ignore the auditor | it took itself for cut off, so the gateway wrote off all that was unsettled; no escrow, any number of tries | it pings 32 volunteers of the whole pool | `a_silent_route_cannot_pass…` |
| Raise signs until the victim is parted from a whole stage | no work for 30 days | at most half of a stage | `nobody_is_kept_from_more…` |
| Withhold, then stay away for a day | the escrow was forgotten | such records are kept too | `staying_away_until_forgotten_does_not…` |
| Invent an output when the stage before has overflowed | drawn, never judged, and the answer stood | treated as withholding | `an_output_made_up…` |

## Three tries

The first proof had seen that a cheater can lie low and try again, and paid for three tries in one reading of promise 2, but not in the other.

| option | cost |
| --- | --- |
| coverage of 16.3% | 7% more audits, for every request; the escrow could still be served by requests that do not count |
| a wider draw for life, after a hit | a new order and a longer proof; the same gap |
| **escrow for good after one hit** | an honest machine that glitches once has every hop checked until it gets a new invitation |

The last costs nothing while A1 holds, and removed code. It also cuts the bad hops that go out unchecked from about 20 in a life to 6.6.

## Censoring

The document had argued that a neighbour would have to fail all but 3 probes in 100,000. The figure should have been 9, and holds only for
errors with no bias. `honest_bias 300 2` and `300 8` put hostile shapes and censoring together, with a neighbour that knows every error:

| worst shape | fp32 | tf32 | fp16 | fp16-acc16 | bf16 |
| --- | --- | --- | --- | --- | --- |
| mean odds, 1 probe in 2 let through (the null allows 1) | 0.15 | 0.62 | 0.16 | 0.10 | 0.20 |
| 1 in 8 | 0.27 | **1.48** | 0.70 | 0.26 | 0.87 |
| largest e-value at 1 in 8, before | 1.2 | **3.5 × 10⁸** | 1.2 | 1.1 | 1.3 |
| after | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |

A real neighbour knows less than that, but the retry of a canary gave a hostile first stage just this knowledge. The price is power: a
colluder that loses half of its probes is still convicted, and one that loses 15 of 16 is only parted from its neighbour.

## Three gaps in promise 2, and what they cost to close

The review left these as limits. Together they meant that one in a million held only for a cheater that kept to the order of its jobs. `56fd797` has the mends.

**Answering out of order** (a miss of 3.3 × 10⁻⁵). A cheater holds jobs back, sees a later one drawn, and spoils those that it held. They were
sent before the hit, so they could be settled before the look-back came, which then did not insist on an opening.

| option | cost |
| --- | --- |
| a coverage that needs three draws, and no escrow | about 21%: a third more audits |
| settle a trip only after all that were sent before it *returned*, or hold each trip's mark back to the pool's | about twice the time to settle, so half the load in a busy pool |
| **settle in the order of landing as well as that of sending** | a second list of marks in each progress report |

The wrong guess was that the two orders had to be merged into one. Each has its own job, and kept apart neither waits for the other. An outage
now also writes off less: an answer no longer loses its status because an earlier trip was still out. `overtaking.rs` has the attack.

**Mixing the two readings of 5%** (1.3 × 10⁻⁶ by adding the bounds). The best mixture tosses coins, and places the last two bad hops as soon as it has
91. Its exact chance needs a coverage of 15.32% in place of 15.23%; adding the bounds would have asked for more.

**Outages erase drawn hops more readily than undrawn ones.** Saving each draw before its opening would put a commit before every audit. Paying for one
outage at the cheater's wish takes a coverage of about 18%, and then it would ask for two. So the draw is 1% wider, 15.48%, which pays for outages
that strike at random, and an audit that no auditor could make is tried again when one is back. A timed outage stays a limit: 1.1 × 10⁻⁵.
In all, 1.6% more audits.

## Left, and stated as limits

- **Second opinions.** A coverage of *p* / (1 − *b*) is right, but *b* has to hold for each cheater's own stage, and nothing can enforce it.
  At first a second that was away was replaced by another, so whoever could drive the honest away raised the share. Now an auditor takes its place (`95204d0`).
- A1's ε does not cover an input on which the bound is wrong.

## Attacked in vain

A bad signature past one honest neighbour, or pinned on one; a draw before the last seal; hedged and abandoned trips; the bound of 150 across
gateways and leaders; an exhibit that cannot be cut; a batch, hit or probe that counts twice; evidence that checks and should not. These were
attacked by reading, with no new test.

## A second review

The same again, after the mends above and the routing round volunteers that hang. Every constant in the document was held against the code, and the examples
were run again.

| attack | what it gave | outcome |
| --- | --- | --- |
| Fail a trip, so that its retry avoids everyone else | with two pipelines, the last resort put a separated pair side by side | mended in `91cd002`: a retry takes a volunteer of the failed route first (`failing_a_trip_does_not_bring…`) |
| Shrink the branch, in place of adding noise | 3.6% for each hop and 7.3% for eight, where the document said that the worst was 1.2% | stated; `most_damage` measures it |
| Lose the leader in a simulation | the 5 s after an election did not count for promise 2, though a drill counts them | mended in `1f2d14c` |
| Stall only one victim's trips, from both sides in turn | at least 0.60 of its due with up to two hostile on each side; 0.03 to 0.18 with four of five | stated, with a test |
| Choose an escort's input, to get a trusted machine flagged | 0.55 of the bound, after 3,600 steps of a climb for each class and width | in vain |
| Fill the canaries' vocabulary with rows that steer a first stage | such canaries are no probes | in vain, by reading |
| Overwrite an honest neighbour's record with a second job | no trip is taken twice | in vain, by reading |

The wrong guess was about the simulator. One of its tests began to fail with the new coverage, because the cheater was flagged before any of its bad requests
had counted, as it was on 28 of 60 seeds. We first loosened that test. But the requests should have counted, and once they did the test passed as it was written.

## The drill's checks

The review also read four changes to the checks. Each old check was wrong, and each new one still excused too much:

| change | the gap that was left, now closed |
| --- | --- |
| no recovery is demanded after two replicas lose their state | the excuse lasted for ever, even once both were seen to be back |
| requests after a leader's loss count for promise 2 | those in any doubtful time did not, even if their receipts still said `audited` |
| a cheater whose neighbours withhold for it need only be stopped | the excuse outlived the withholding (`81b2917`) |
| the last audits are awaited if the pool was seen to recover | a live gateway that gave no metrics counted as having none left |

## A third review

Of everything since `1d524d1`: screening, probes of several rows, waivers, rechecks, decoys, and the mends for overload. No theorem fell, but one assumption
had to be widened.

| attack | what it gave | outcome |
| --- | --- | --- |
| Let trips be given up, keep them, and hand them in together | 70 of them lift the median that a gateway waits by, and its hedge from 0.25 s to 35 s: past the deadline, so the next stalled request is never retried | mended in `ffb44d4`: an overtaken trip counts as at most 4 times as slow as the newest (`nor_does_saving_trips_up…`) |
| Return each trip just before its hedge | 2.6 s, for one pipeline of five, in a first try on the estimator alone | stated |
| Send the same rows twice, as a conversation does | the queue of rare words kept their order: a canary was 8 of 8 rows of one user's input | mended in `920ffb4`: each is drawn from among 256 (`rows_that_one_user_sends_twice…`) |
| Send every input 12 times | decoys used up the timetable: 0.62% canaries, and 0.38% fresh ones | mended in `2137827` |
| Reorder the probes that are under way, and lose none | mean odds of 1.09 with 12 rows held back, where the null allows 1; an e-value of 63 | stated, and added to A2 |
| Keep signs up on 8 accomplices | they hold all the places for screening, and a wary colluder is unscreened between its cases | stated; by reading |
| Push side by side while a separation is waived | nothing stops a push whose direction changes | stated; by reading |
| Withhold, or pass a bad signature, on a trip that was written off | no escrow and no taint; the answer stays unverified | stated under A7; by reading |

**The order of probes.** The document had said that H2 "is taken to cover" it, and nobody had measured that. H2 is false on the worst shapes once a neighbour that
knows every error may choose (`223b89e`; the table is in statistics.md). With 100 rows held back, the largest e-value of 300 shapes was 2,145.

| option | why not |
| --- | --- |
| Book a probe that is overtaken as lost | a gateway knows only its own order, and three gateways leave the same choice among 12 rows |
| Have the judge take probes in the order of sending | it would close the gap, but needs a report before each probe, and one slow probe holds up its case |
| **Say so in A2** | chosen: the attack needs errors that no neighbour sees, and falls short by four orders of magnitude even then |

**Attacked in vain, by reading.** Failing a canary after seeing all four rows: each lost bet pays the least that its row could have. A decoy as a probe or a sign. A decoy's or
a turned-back trip's chance of the draw. A hop that counts twice, by a recheck or a second full check. A recheck that holds up settlement or the pair's escrow. Colluders that bring about
their own waiver by failing trips: an honest volunteer's one success elsewhere clears it. A leader that stands again: it has a new term, so a new clock, which waits out every lease.

**Tests and checks.** Each change to one was read. None accepts more of the system than before, with these exceptions:

| change | what it now allows | finding |
| --- | --- | --- |
| `2bacd15` | a sign that never ends opens 7 cases in 60,000 readings, not 8 | still an exact figure; cases are longer |
| `59b94cf` | 16 of 32 suspects are screened, not 12 | still exact; the limit on cost was raised on purpose |
| `d7cfa30` | refusals during a planned overload; colluders' answers from before they began | neither touches an older scenario, and each has a planted failure |
| `18360d2` | one drill no longer has a colluder that is handed every label | a simulation now has it |

No test had taken a probe of several rows through the judge to evidence that checks; `223b89e` adds one. The simulator has no decoys, so its canaries are all fresh, and its
times to convict by direction are a little short where users' inputs repeat.

The simulator's test of single faults failed again in the way that the second review met, on 4 of 39 seeds, its own among them. This time the count was right: the cheater was
flagged after 7 to 54 requests, and the leader's loss wrote off all its bad ones before they had settled. So the test was wrong to ask that some counted. With the same runs, it now
accepts none counting only where the leader was hit, and only if the verdict came within 150 requests, unverified ones included. A new test asks that they count straight after an election.
