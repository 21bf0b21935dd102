# Probes that pass no volunteer

A verdict by direction needs inputs on which an honest machine's errors point nowhere in particular. We used fresh canaries, sent through an escort: a trusted
volunteer that stood before the suspect and added dither. Escorts cannot join a session with a KV cache, a suspect could notice its escort, and they reached into
every crate. Once volunteers dithered their own inputs, the hope was to drop escorts and read any fresh canary as a probe.

## Dither does not do, and nor did escorts

Before running any campaign, we attacked the null. `580ecbf` has the experiment, `--example framed_probes`. A framer of class `fp16-acc16` stays inside its own bound, knows its
victim's arithmetic and none of the coins, and sees canaries of the size that users taught the gateway. With an escort, it sits one stage earlier and solves for the input from which the escort computes what it wants.
It steers one of two roundings: that of the normalised row, or that of the result.

These are the mean odds on an honest `fp16` victim, at the worst of 12 sizes, with the dither of `cd4c78d`. The null allows 1. In brackets is the highest log e-value within 96 probes; no threshold is above 45.

| the victim is guarded by | normalised row | result |
| --- | --- | --- |
| nothing | 2.50 (78) | 3.96 (123) |
| its own dither, on one value in 8 | 0.81 (0) | **3.18 (102)** |
| its own dither, on every value | 0.10 (0) | 1.13 (2) |
| an escort | 0.91 (0) | **3.69 (118)** |
| an escort and its own dither | 0.57 (0) | **2.99 (95)** |

A `bf16` victim reached 0.91 behind its own dither; its framer has less room, beside its roundings.

So the design that we had was unsound too: two stages up, with a user's help, one volunteer could have had an honest one convicted. This was shown on the judge's test alone, and not on a running pool.

The wrong guess was which rounding mattered. We expected dither to fail on the normalised row, and there it holds. But where the input is 10 times the branch, the error is nearly all in rounding the sum. A last bit of
the input barely moves the branch, while a neighbour's whole allowance moves it by enough to put every result just short of a grid point. Any kernel rounds its result, so the attack needs no knowledge of the victim. Whoever moves last, or
furthest, wins; and a neighbour's allowance is always larger than any dither that fits in the victim's bound.

## What else we considered

These were only reasoned about.

| option | why not |
| --- | --- |
| count only probes of about unit size | mends this attack, and leaves a null that is only as good as our last search |
| take out the error's part along the rounding of the reference | a framer can place half the values so that this part vanishes and the bias stays |
| demand evidence from behind several neighbours | promise 1 holds whatever the neighbours |
| no verdicts by direction | steady pushes must still be flagged |

## What we did

An auditor hands the suspect one random row, over the link on which it asks for openings (`cba0083`). The row follows from its id by a hash, so evidence shows that nobody chose it. The null is now about one machine on one
fixed distribution, and can simply be measured: at most 0.014, where 1 is allowed, on 47 kernels that others wrote.

That removed escorts, the steering of canaries, a second input for each canary, the limits on what canaries may learn, lost bets, the guard against like probes, and the assumption about the order in which probes return. With so much room
in the null, the odds became the fourth power of the cosine, and a push needs 7 to 10 probes, where it needed 12 to 27.

The shipped crates lost 448 lines by it, and the repository 1,067.

## The same campaigns on both

`campaign colluders --pairs 200 --real-pairs 8`, `wary --pairs 20` and `honest-days --pools 4 --days 0.1`. The later run also has sessions, dither and the test of spans; its binary was built a few unrelated commits before `b628210`.

| | escorts, `2084381` | probes from auditors, `b628210` |
| --- | --- | --- |
| push of 0.3: requests until both are flagged, median and most | 396, 781 | 161, 334 |
| push of 0.6 on half of all requests: median | 1,128 | 305 |
| pairs flagged, of the 5,016 that both ran | 2,253 | 2,365 |
| within 2,000 requests | 2,116 | 2,324 |
| corrupt answers of a push of 0.3 that behaves behind escorts, or on probes | 345 | 336 |
| that is handed every label | 358 | 363 |
| that is told of every order | 1,207 | 1,187 |
| honest days: cases, separations | 176, 423 | 372, 530 |
| escorts' hops, or probes | 27,256 | 7,120 |
| hops recomputed | 58.46 million | 58.52 million |
| least share of its due work | 0.83 | 0.85 |
| honest flagged | 0 | 0 |

We compared the pairs one by one. Each that was flagged before is flagged now, and within 2,000 requests if it was before. In a first run one was not: it pushed on 30% of its requests, and took 2,460 where it had taken 1,696. Probes are cheap now, so we let a case
go on to a log e-value of −5, where it had been −3.5, and ran everything again. Among the weakest and rarest pushes, which neither design flags, 79 pairs were separated only before, and 98 are stopped only now.

Honest volunteers have twice as many cases, probably since a sign behind a known framer is no longer excused. That rule existed to save escorts.

The first drill flagged nobody by direction: the lab's tap did not pass probes on to its cheater, which so answered them honestly (`0ba5936`). The test that compares drills with the simulator found that.

## What stays

**Screening.** A suspect can tell a probe, more easily than it could tell an escort, which it already did on 97% of its hops. One that answers probes honestly is not flagged by either design. Without screening, users got 19,941 of its 20,000
answers ([hiding-a-case.md](hiding-a-case.md)). The test of spans parts it from its partner, but does not stop it pushing alone. So screening stays, for the stand-in.

**On a language model there is no test of direction at all.** Engines round weights, so an honest error is a fixed function of the input, and prompts are alike. There, neighbours who push are parted, and a lone push inside the bound goes unpunished.
