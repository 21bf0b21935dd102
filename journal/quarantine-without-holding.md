# A quarantine that holds no tokens back

A stream through a volunteer in quarantine used to wait for an auditor after 1, 4, 16 and 64 tokens, and then after every 64 or every 0.8 s. Each such check
recomputed the hop from its first row. So streams came in bursts, and the cost grew with the square of their length. The class `exact` sends every doubt to
quarantine, so far more honest volunteers will see it.

## Holding, or not

We thought that no promise needs the wait. Promise 2 rests on settlement, which bounds the requests between a hit and its verdict whether or not their tokens were held. What holding
bought was that the few answers spoilt in that time were made again, where now they are tainted.

Both designs were drilled with the tiny model: four `q8` stages, two pipelines, links of 3 to 5 ms, 10 requests a second with a median of 80 tokens, for 45 s. Wiping two
neighbours at 5 s puts both in quarantine. One run each, on a machine that was shared and very busy; the two builds differ in other ways too, so compare within a row.

| | gap between tokens, p99 | the longest gap | first token, p99 | the auditor's CPU |
| --- | --- | --- | --- | --- |
| holding (78f843c): calm, then in quarantine | 237 ms, 949 ms | 360 ms, 1,180 ms | 231 ms, 381 ms | 1.7 s, 19.8 s |
| **not holding** (479f5b3) | 133 ms, 203 ms | 217 ms, 317 ms | 207 ms, 274 ms | 3.6 s, 7.0 s |

The figures in quarantine include the replays after the wipe. With holding, the median gap was 0.007 ms: most tokens came in a burst.

We thought of holding a stream's last token, which costs no more audits. But by then the user has read the rest, so it protects nothing. The rule is now one line: an attempt
waits for its audit only if its user has seen none of it. That covers the stand-in, unstreamed answers and one-token answers. `Action::Check` and its timers went.

We were wrong that no promise needs the wait. An independent review of the proofs found one case: a pair that withholds is never flagged, so only quarantine stops it, and a separation lapses where
the next stage has nobody else. Such a pair could have altered every stream. So a stream is held, to its end, where two neighbours both serve a term for withholding. That needs no checks on the way.

## Volunteers that are slow in `exact`

A gateway sees only whole routes, and a neighbour can see in the ticket who is asked for `exact` and slow down to match. So the speed is the volunteer's own word, timed at its
start. It can be believed, since it cuts only its own work and a term is counted in checked requests.

We first thought of a credit for each such volunteer, but the router already knows when each last had work. A stream passes it over unless it has gone without for as long as its scaled
share allows. Other requests reset that clock, so they come first. At a tenth of the speed, with one request in four unstreamed, it got over 200 of those and under 40 streams, of 20,000 requests.

In simulation: SmolLM2, 20 pipelines, links of 2 to 10 ms, 20 streams a second for 600 s, and one volunteer that is sent to `exact` after about 180 requests. The range of three runs:

| its speed in `exact` | its requests there | first token, p99 | gap between tokens, p99 |
| --- | --- | --- | --- |
| nobody is in quarantine | | 868 to 872 ms | 590 to 606 ms |
| 1 | 431 to 465 | 868 to 877 | 586 to 602 |
| 0.5 | 198 to 225 | 872 to 877 | 561 to 578 |
| 0.1 | 40 to 43 | 872 to 877 | 557 to 586 |
| 0.02 | 8 | 872 to 877 | 565 to 578 |

In a pool of a few pipelines, where all users stream, its scaled share can be over 1% of the streams. Then promise 1 wins, and the p99 shows it.

Requests that ask for `exact` have timeout estimators of their own. A stream through a slow volunteer in quarantine does not, or one that stalls there could teach the gateway to wait for it.

## Crashing is not withholding

Any volunteer that failed to open used to get a term. But while its neighbours show its tensors, its hop is judged all the same, so the term found nothing. It no longer gets one.

Two neighbours that are down together do hide a tensor. There were two ways to tell them from a withholding pair:

- Keep their attempts unsettled until the recheck ends. That needs nothing of the judge, but a silent pair would stall every stream that is open through it for 20 s. We did not build it.
- **Start the term at once, and undo it if every such tensor turns up and passes.** A pair that withholds gains no time.

Four neighbours killed for 6 s on real processes then served about 200 hops in quarantine, where a term is 2,150 for each. A pair that stays down for over 20 s still gets its term.

The judge at first only counted the hops that had not been shown. The same review saw that a busy pair could serve out a term while a recheck was open, and then cancel a later term by showing the old hop. It now keeps their ids.

The first version gave no recheck to an answer that was still held, so one such audit kept the term. And the simulator's volunteers kept 512 hops in all, where real ones keep 512 for each gateway.
That put healthy pairs in quarantine in about one slow pool of 50, which only the new limit on honest hops in quarantine showed.

Volunteers in quarantine also used to get no work for 10 s when audits fell behind. That left one with a tenth of its share, and no test of slow volunteers needs it now.
