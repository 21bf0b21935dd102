# Hits, when honest volunteers have them too

**The problem.** The test took an honest hop to leave the bound once in 2⁴⁸. Three hits in a lifetime convicted, and one meant quarantine for good. A
language model's bound rests on samples, and no sample can show less than about 10⁻⁵. At 10⁻⁴ an honest volunteer at the target load has three checked bad hops
in a day, so the old test would have emptied the pool.

## What the hits are counted among

The plan was an e-detector over checked hops, with clean counts as evidence. On paper it fell to an attack before it was built. A neighbour sees a
hop's output, its accomplice knows the input, and so the two can tell which hops came out bad. They fail all the others, and a failed attempt is never audited. Then
*every* checked hop of an honest volunteer is a hit. At 10⁻⁴ that takes some 50,000 attempts: slow, but far from one chance in a million.

| option | what went wrong |
| --- | --- |
| also report failed attempts, as clean hops | a look-back brings hits from before those were counted, and neighbours can hold clean hops open while the bad ones end |
| the volunteer numbers its own hops | a cheater would skip numbers |
| each gateway numbers them | each gateway's first hit then has to pay for its own starting point. With eight, a verdict would take most of the 93 bad hops that promise 2 has |
| **the ledger counts every hop begun, and a hit is placed by when it began** | chosen |

None of the first three was built. With the last, the proof is one union bound over subsets, and does not care who chose what to show. It costs a count for each volunteer in
each batch. `hits_that_were_picked_out_of_many_hops…` plays the attack.

## A quarantine that ends

A cheater that sees its first hit can behave until its quarantine ends, and try the draw again.

| option | cost |
| --- | --- |
| terms that double | only 21 tries in a lifetime, but an honest volunteer's terms soon outlast the time between its stray hits |
| one coverage that allows for 10,000 tries | about 28% of all requests, by the starting design's estimate, and still a limit on tries |
| **more coverage only for the hops of a volunteer that has had hits** | chosen: 29.7% after one hit and 47.8% after a thousand, on that hop alone |

## What it costs

Promise 2 now needs 24 hits from the worst cheater, where it needed 3, so a language model's coverage is 20.8% and not 15.5%. That is a third more auditing. The stand-in's rate is unchanged, and
its coverage went from 15.475% to 15.486%. Both follow from the rate in `Budget`, so a lower measured limit lowers them.

**Not done:** a row far beyond the bound weighs no more than one just beyond it. An audit reports the earliest bad row, to keep evidence small, and that is seldom the worst.

## What a review of the proofs found

A reader who had written none of this recomputed the constants, which held, and then went for the count of hops.

| attack | why it worked | now |
| --- | --- | --- |
| Keep 93 altered sessions open for an hour, and end them together. | A hit older than the 64 blocks that were kept was placed at the volunteer's first hop, so a veteran was never flagged. | Older marks are thinned, not dropped. |
| As a stage's only volunteer, fail ten attempts for each token. | A token renewed the allowance of attempts, so one request began 1,100 hops, and 5% of requests fell below ε. | A request has 32 attempts, and one more for every 64 tokens. |
| Hang up during quarantine. | Each broken attempt counted towards its end. | Only finished, audited requests count. |

The first two are eased and not closed. The promise counts requests as they end, the test counts hops as they begin, and a cheater with a user in league can
pull the two apart. Closing that needs a far smaller ε, or hits that weigh more the further they lie beyond the bound. Neither is built.

The review also showed that the samples fall short of A1. A hop is as bad as its worst row, and nearly all sampled hops are short.
