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

Inputs that come two to four times are another matter: canaries can do that at the live rate, and they do. That is not perfect either. On
`repeats.toml` the first stage scores 0.522 in virtual time with one gateway, 0.545 with two, and 0.559 on real processes, where it also sees
which earlier trips were opened. Closing that would take gateways that share their canaries, and canaries that go unaudited.

The fourth row shows a trade. Popular inputs have their own few sizes. Canaries that follow all sizes are safe on size alone, but among
*new* inputs a popular size then hints at a canary, which is the step from 0.60 to 0.64. Promise 5 names size, so we kept that side.

## Comparing fairly

Our deciding scores for repeats and content leave out popular repeats, and crafted inputs. With three inputs making half of the traffic,
content then scored 0.647 on canaries that were fine: their sizes followed requests that had been taken out. Canaries are now thinned
at the same rate, size by size (`fresh.rs`), and that run scores 0.500.
