# Towards the whole load

The target is 4,000 volunteers on the tiny model, over home lines, at 1,200 requests and 240,000 tokens a second, and then the loss of a fifth of the pool.
[The one earlier run](full-scale-llm.md) carried 105,000. That is two million steps of a hop each second, so every microsecond of a step is two cores.

## The questions that need separate machines

A gateway on 8 cores, its 500 volunteers, their auditor and 15,000 users do not fit on one machine of 32 cores that others are using.

1. Does one gateway on 8 cores carry 30,000 tokens a second in 15,000 streams? The smallest pool for that is an eighth of the whole.
2. Do eight do 6.4 times that, and what breaks first, also when a fifth loses power? That takes the whole pool, but only for some minutes.
