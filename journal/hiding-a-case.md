# A case that cannot be hidden, and is no longer worth noticing

Apart from look-back and escrow, nothing was to tell a volunteer that its case is open. Three things did: its escort, the values in its probes,
and the canaries that were steered to it. We removed the third for all but short requests. The first two are still there, but they now come only
while the suspect is screened, which is a kind of escrow that also stops a push.

## What noticing was worth

`801f6c1` adds a colluder that looks at the age of the volunteer before it, which the public list gives away, and behaves behind one that had only just
joined. It lay low on 96% of its hops in a case, and on 1% of the others. For probes we took the upper limit: a colluder that is handed every label.
`campaign wary --pairs 40` follows each for 20,000 requests. These are the corrupt answers that users got from each, pushing at 0.3 of the bound:

| it looks out for | flagged | before | decoys | longer escorts | **screening** | at 0.7 |
| --- | --- | --- | --- | --- | --- | --- |
| nothing, or its openings | 100% | 368 | 326 | 342 | 147 | 122 |
| its predecessor | 7.5% | 17,560 | 16,945 | 11,549 | 345 | 140 |
| probes | 0% | 19,941 | 19,527 | 19,785 | 359 | 142 |
| all three | 0% | 18,613 | 17,775 | 12,831 | 395 | 183 |
| nothing, but is told of every order | 0% | 19,203 | 18,502 | 12,670 | 1,242 | 1,063 |
| escorts' hops in the pool, second line | | 1,427 | 36,081 | 13,367 | 2,168 | 2,199 |
| hops recomputed, likewise | | 282,000 | 282,000 | 283,000 | 560,000 | 563,000 |

The 7.5% sit at stage 1, which has no escort. No design changed who is flagged, and none flagged an honest volunteer. Screening is at `59b94cf`; the
two columns before it are patches of a few lines on that commit, which we did not keep.

## What we tried

**Decoys.** Cases on anybody, so that two were open at all times among 80 volunteers. An escort then means little, but that does not matter to the colluder: it behaves
behind decoys too, and loses 3% of its chances. Escorts do 25 times the work.

**Longer escorts,** some 500 requests at first and twice as many each time, with the rests as they were. Without rests that would stop one that fears escorts. It does
nothing against one that spares probes, and such a one is easy to build where inputs have structure.

**Ordinary canaries as probes.** On lopsided inputs they have a mean, which users choose. `--example honest_bias 300 1 LEAN` gives hostile canaries such a mean:

| the mean's share of a canary's square | 0 | 10% | 25% | 50% |
| --- | --- | --- | --- | --- |
| worst honest odds (`tf32`); the null allows 1 | 0.39 | 0.41 | 0.81 | **1.28** |

That search is random, and a framer's would not be. A limit of 10% would just admit our own lopsided inputs, and do nothing for words, where a user can fill the
vocabulary. Promise 1 rests on this null, so we left it.

Three more were only reasoned about:

- *Escorts that are enrolled long before, at addresses of their own.* In a pool of 40 every ticket shows eight keys, so one that never had work is soon known. To pass for
  volunteers, seven escorts among five pipelines would do more than a hop for each request, at all times.
- *The usual neighbour passes on what an escort computed.* The neighbour then knows, the detour shows in the timing, and it would sign for noise that is not its own.
- *No escort, and blame on canaries through changing neighbours.* Hostile neighbours could frame. Promise 1 holds whatever the neighbours.

Nor would a perfect disguise convict everybody. A colluder can push only behind volunteers that it knows, and no evidence tells that from their framing it.

## Screening

So we stopped asking how to convict such a colluder, and asked what users get. From the first sign of direction, each hop of the suspect is checked before its answer is
released. If the error points where the last ones did, the request makes one more trip, elsewhere. That needs no trusted input, because it blames nobody: a framer gets
its victim's answers made twice, and nothing else. Screening outlasts the case by 256 hops, and twice as many each time.

What is left to a suspect that notices: it is not flagged, so the answers that it did spoil are not marked; it can push for some 80 requests after each term, if it can tell
when that ends; and it wastes the pool's work until an operator, who sees it on the watch list, revokes it. Places are limited, to 8 or one for every 16 pipelines beside the
open cases, so a larger gang, or one that frames enough others, gets some of its members through.

**The wrong guess** was that only the suspect's own hop needed opening. In the first drill the first stage told canaries with an AUC of 0.66: a request that comes again, and whose first
trip was not opened in full, is real. Now a trip through a volunteer whose last hop was a push is opened and checked just as a canary is (`59b94cf`). That is why the hops
recomputed double under a pair that never stops. An honest suspect mostly costs one hop for each request.

On real processes, `hearthmesh drill scenarios/wary-colluders.toml` has four such colluders among 40 volunteers. One run each, side by side on a busy machine:

| | pushes by each | of which users got | trusted CPU for each request |
| --- | --- | --- | --- |
| `801f6c1` | 4,125 to 4,408 | 4,053 to 4,316 | 0.80 ms |
| with screening | 2,654 to 4,238 | 64 to 85 | 1.44 ms |

Two that were handed every label got 73 and 90 through. But what they spare is not turned back, so they give those labels away, and in a smaller drill the first stage scored 0.62.

With no sign, screening costs nothing. In five simulated runs each, of 40 volunteers, hops recomputed rose by 1.4% on inputs of words, which now and then raise a sign on the honest,
and by 4.3% with a framer that never stops. The slowest 1% then waited 6% and 21% longer.

## Four rows in place of steering

Every row of a probe is fresh, so each can be a bet. Reading up to four brings as much evidence from the usual 2% of canaries as steering did, once requests have a few rows, and
steering now makes up only the rest. It also mended the one corner that was missed, two pipelines, where there had been no canaries to steer.

| `campaign colluders`, pooled | within 2,000 | median | 99% | most | corrupt answers |
| --- | --- | --- | --- | --- | --- |
| 0.3, before | 100% | 413 | 709 | 815 | 349 |
| after | 100% | 397 | 748 | 1,067 | 135 |
| hardest place, 2 pipelines, before | 83% | 1,586 | 2,575 | 3,611 | 1,225 |
| after | 100% | 902 | 1,443 | 1,667 | 253 |

Evidence now comes in lumps, so the tail is longer. Aiming at the old 5.5 rows in 100 requests gave a median of 445, hence 6.6.

It also opened a hole, found by rereading the proof. Probes that were lost before a case's first had cost nothing, since the first is no bet. But now the first canary's other rows are, and a neighbour could fail canaries
until the rows of one happened to agree. Those losses count since `da6feb2`.
