# What is in a canary, and whether it repeats

A canary has to look like live inputs without copying one. Users choose live inputs, so whatever a canary learns from them must not let
anyone steer the direction test (see [direction-test.md](direction-test.md)).

Figures are held-out AUCs for the whole first stage, each within 0.011, from `hearthmesh red-team scenarios/canaries/content.toml`.

## Values

Live inputs are sorted into kinds (precision, scale, sparse or not, loud channels or not). A canary takes a recent kind, and its values
take sizes from that kind's pool, with fresh signs and 3% of jitter.

**The wrong guess: that passes, because our red team says so.** It looked at two rows of each tensor. Given statistics of the whole
tensor, it found this at once:

| `inputs` | at first | now | what it was |
| --- | --- | --- | --- |
| `normal` | 0.584 | 0.510 | values were drawn with replacement from 8,192, so a large canary showed the pool's own sampling error |
| `outliers` | 0.502 | 0.518 | |
| `scales` | 0.529 | 0.519 | |
| `sparse` | 0.723 | 0.503 | no canary had a row with fewer than two values set |
| the benchmark's mix | 0.574 | 0.507 | |
| `lopsided` | 0.998 | 0.499 | fair signs and shuffled channels, where live channels have a mean and a scale each |
| `tokens` | not run | 0.515 | an invented row is in no vocabulary |

"At first" is the injector before `4a6e14e`. The last row, and that masked values leave −0.0 where ours left 0.0, were found by the
independent checks in `checks/`.

A larger pool would only have shrunk the first leak. Dealing values *without* replacement ends it: the hand is then a true sample of
live values, however small the pool.

The other three mends make rows that a user could have shaped, which a probe must not have. We could have widened the direction test's
null, but promise 1 rests on it. So such a canary is marked as no probe, and a probe is made the old way. That gives up a probe's
secrecy on such traffic (0.72 on `sparse`, 0.95 on `tokens`, 1.00 on `lopsided`), and never risks false blame.

At first *every* canary was made the old way while any case was open, since an input is made before its route is known. One suspect then
unmasked canaries for the whole pool. Now such a canary has two inputs, and the route picks one (`1a63165`). With one case held open among
80 real volunteers on `tokens`, all clues scored 0.83 before and 0.64 after.

The independent check still finds 0.62 among first-seen inputs of words: 11% of real ones hold a row that was never seen, and no canary does.
Inventing rows at that rate would please it. We did not, because whoever holds the embedding table knows an invented row for certain. For the
same reason a lone unknown row is now taken for a rare word (`a8f73d0`), which took that check's overall score from 0.69 to 0.65.

## Repeats

A fifth of requests repeat one of 50 popular inputs, and a volunteer knows those to be real. That alone is worth 0.5 + 0.2 / 2. We
expected that letting canaries repeat would close it. With `inputs = { normal = 1 }`, each from a few changed lines that were not kept:

| a canary that stands in for a popular request | size, timing, source, rate | repeats | everything |
| --- | --- | --- | --- |
| is new (chosen) | 0.506 | 0.599 | 0.639 |
| repeats an earlier canary once | 0.521 | 0.675 | 0.702 |
| is one of the canaries' own 50 favourites, with the same Zipf law | 0.522 | 0.624 | 0.664 |
| is never sent: sizes follow only the other requests | 0.540 | 0.607 | 0.608 |
| is a copy of a popular input | 0.522 | 0.501 | 0.525 |

Repeating hides "never seen before" and gives away "how often". Canaries are a fiftieth of the traffic, so their favourites come fifty
times more rarely than the users' do; the popular inputs are still known to be real, and the rare repeats are now known to be canaries.
Worse, every trip of a canary is audited, so a cheater would learn its favourites from the openings alone.

Only copying closes the gap. We rejected it: a canary must not copy a user's input, and a repeat is no fresh evidence. Nor does the gap
help a cheater. Drawn hops cover popular inputs like any others, and promise 2 is proved with no help from secret canaries.

We tried again on `badcc84`, with the same traffic and again without keeping the lines:

| | size, timing, source, rate | repeats | everything |
| --- | --- | --- | --- |
| as chosen | 0.507 | 0.604 | 0.631 |
| one lasting favourite, which comes as often as the users' tenth | 0.614 | 0.539 | 0.702 |
| three such | 0.590 | 0.585 | 0.626 |
| one, replaced after 100 trips | 0.525 | 0.668 | 0.639 |
| sizes give popular requests half their weight | 0.515 | 0.599 | 0.626 |
| the gateway answers repeats from a cache | 0.517 | 0.494 | 0.507 |

One favourite looks like a cure in the column for repeats. It is none: that classifier just cannot name an input, and with size or content it
can. Whoever has labels can list the inputs that were real, so if a share *p* of trips repeats those, no injector that does not copy gets
below 0.5 + *p* / 2.

The cache does close the gap, by keeping repeats from volunteers. But then a cheater's one unchecked answer is served thousands of times
while promise 2 counts it once; answers share a hop's receipts; and a user learns from the speed what others have asked. We left it out.

A third try gave popular *synthetic* inputs every advantage: one live input in fifty has a stand-in, which comes through any gateway within 2 s of each of
its trips, and is opened only as often as a user's. Means of six seeds:

| | size, timing, source, rate | repeats | everything |
| --- | --- | --- | --- |
| no stand-ins | 0.510 | 0.599 | 0.637 |
| the same inputs have them throughout | 0.592 | 0.554 | 0.639 (0.59 to 0.82) |
| other inputs have them every 10 s | 0.523 | 0.624 | 0.616 |

The law of popularity is then right on average over runs, and wrong in each. Neither gets under 0.60 with every clue, and both show in the traffic.

The fourth row of the first of these tables shows a trade. Popular inputs have their own few sizes. Canaries that follow all sizes are safe on size alone, but among
*new* inputs a popular size then hints at a canary, which is the step from 0.60 to 0.64. Promise 5 names size, so we kept that side.

## Inputs that come a few times

Canaries can do that at the live rate. At first each gateway repeated its own, and `repeats.toml` broke the promise, at 0.563 on real processes.
A user's input comes through any gateway; and every canary was opened, which told of its next trip. Now gateways tell each other what has come, and an
input that is to come again travels as a *decoy*, which is audited only if drawn (`b87c301`). In virtual time with openings, for the first stage, popular repeats
set aside, means of six seeds:

| | repeats | content | everything |
| --- | --- | --- | --- |
| canaries never repeat | 0.552 | 0.506 | 0.560 |
| they repeat across gateways, and every trip is audited | 0.557 | 0.533 | 0.563 |
| decoys, each gateway by itself | 0.523 | 0.527 | 0.533 |
| decoys across gateways, with only as many waiting as are needed | 0.523 | 0.530 | 0.532 |
| with four times as many (chosen) | 0.503 | 0.533 | 0.523 |

The fourth row failed its drill, at 0.550: a repeat came after a third of the time that a user's does, for want of a decoy that was old enough.

**Content rose,** though the values are made as before. The trees are given the label of an input's earlier trips, and learn to know that input
again. So against true labels a canary is spotted if it repeats and also if it does not. A real volunteer has no labels, only openings. The leak
grows with the run: one of 1,300 s scored 0.544 with 2.5 times as many decoys, where the old injector scored 0.562 even without openings.

We could not even out the openings from the other side. To open every repeat of a drawn input would tell a cheater what will be drawn.

Decoys are sent on top of the 2%, up to half as many again. At first they could take the canaries' place beyond that: users who sent everything 12
times left 0.6% (mended in `2137827`).

## Rare words

We meant to give canaries rows that were never seen. A model of the pool of words (32,000, Zipf, two gateways) showed that to be the small leak:

| a canary invents a row | "never seen", after 50,000 requests | after 500,000 | "when was its rarest row last seen" |
| --- | --- | --- | --- |
| never (chosen) | 0.517 | 0.496 | 0.87 to 0.88 |
| as often as its gateway meets a new one | 0.585, or 0.631 with the table | 0.496 | 0.88 |
| as often as the pool does | 0.500 | 0.496 | 0.87 to 0.88 |

New rows die out as a pool runs. A gateway that has restarted, or whose memory of rows overflows, would go on inventing them, and do harm as in the second row.

The last column was news, and neither the red team nor the independent check looks for it: a canary's words had all come within the last 1,600 requests. Now a rare
word gives way to one from far back (`e95f90f`). A test of the real code (`crates/dispatch/tests/canary/content.rs`) went from 0.837 to 0.525; dealing the old words at random, and
not the oldest first, gave 0.592. But the oldest came out in one user's order, so they are blended (`920ffb4`).

**Decoys made words worse,** which our own tests let pass. The independent check failed, at 0.595 among new inputs. Short inputs of words recur by chance, and so do
canaries that are made of words; decoys doubled that. Such inputs are now left out of the count of repeats. With `canaries-tokens.toml` stretched to 200 s, each within 0.024:

| | all trips | inputs not seen before |
| --- | --- | --- |
| before decoys (`1d524d1`) | 0.618 | 0.507 |
| with them (`2137827`) | 0.648 | 0.526 |
| but not for short inputs of words (`4f63307`) | 0.609 | 0.495 |

## Comparing fairly

Our deciding scores for repeats and content leave out popular repeats, and crafted inputs. With three inputs making half of the traffic,
content then scored 0.647 on canaries that were fine: their sizes followed requests that had been taken out. Canaries are now thinned
at the same rate, size by size (`fresh.rs`), and that run scores 0.500.
