# How many hits, and how much coverage

Audits are most of the trusted CPU, and their number is the draw's coverage. So the problem was the least coverage for which
promise 2 can be *proved*.

## What the proof may count on

| option | coverage | why not |
| --- | --- | --- |
| count the 2% of injected canaries as part of it | 13.5% | The proof would rest on promise 5 being perfect. A cheater that spoils only repeated inputs, or its own coalition's requests, meets few canaries or none. |
| count on the look-back over older hops | 14.9% | A cheater can space its bad hops wider than the hops that are kept. |
| only the draw, and escrow after the first hit | 15.2% | Chosen. |

With *k* hits needed, a miss takes all bad hops but the last *k* − 1 going undrawn (`miss_chance` in `coverage.rs`; it now asks for 15.48% at
*k* = 3, for reasons given in [attacking-the-proofs.md](attacking-the-proofs.md)):

| *k* | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| coverage | 14.88% | 15.06% | 15.23% | 15.54% | 15.91% |

One hit is proof if the noise bound is right, but then one flipped bit in a home computer is a verdict. Two would save 1.2% of the
audits over three. We took three: blame is final, and the second glitch in a machine's life is not rare enough.

## The wrong guess: forgetting hits

The first design forgot a hit when its escrow ended. Writing the proof showed the hole. A cheater sees when it is drawn, because
it is asked to open. So it can cheat until then, lie low for 2,000 requests, and try again; each try has its one chance in a
million, and the promise is for each cheater, not each try. Now hits are never forgotten, and three that are too far apart to
convict mean escrow for good. That leaves at most three tries, 8.8 × 10⁻⁷ together, which fits under the coverage that the
coin-tossing reading needs anyway. It cost no coverage, and gave a result that was not asked for: a cheater at any rate, however
low, spoils about 20 hops in its life. That was still wrong: the coin-tossing cheater had three tries as well. Escrow is now for good from
the first hit; see [attacking-the-proofs.md](attacking-the-proofs.md).

## The e-value

An e-detector with a bet for every starting point needs a logarithm or a division for each clean hop, and a stake that suits both
a burst and three hits in 2,000. Betting on the *gaps* between hits needs a counter, and its proof is one line. Weights of
1/(*n*(*n*+1)) would cost the millionth newcomer 27.6 nats, and as much again after a million clean hops; the telescoping
1/log₂ weights cost 19.4 each. The null's glitch rate, 2⁻⁴⁸, is then the largest power of two at which three hits convict for any
32-bit id after any 32-bit record. In practice the rule is "three hits"; the e-value is what lets experiments loosen the budget,
let honest volunteers glitch at the null's edge, and see the rate of false blame stay under it.

## Cost

`cargo run --release -p hearthmesh-judge --example costs`: 52 ns to apply a clean hop in a pool of 4,000, with all three signs and
the baseline, and 1.4 µs for an auditor to read one. Records sit in a vector by id, and no clean hop needs a logarithm.

## Escrow that the cheater cannot see

The simulator found what the proof does not mind. In about 3 runs of 10 the first drawn hit is one of a cheater's first two bad hops,
so the look-back cannot complete the evidence. A `stop-when-watched` cheater then saw every hop opened, and lay low for its whole
escrow. That breaks no promise, since it is far below 5%, but the verdict came late or never. A shorter escrow would have cost the
proof, and two hits instead of three would only have halved the problem. But every tensor has a second holder: after a hit, escrow and
look-back now ask the neighbours, and the suspect is asked no more often than before. It costs one more message for each hop in escrow.

| 800 such cheaters (5%, 1.05 times the bound; stages 1, 3, 5 and 8) | median requests to the verdict | over 2,000, or never |
| --- | --- | --- |
| the suspect opens | 135 to 194, by stage | 235 |
| its neighbours open | 69 to 88 | 0 (at most 980) |

A neighbour that colludes can still warn it. Then the proof above is all that holds.
