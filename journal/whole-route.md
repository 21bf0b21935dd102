# Holding a whole route against the reference

Two attacks at 78f843c had one cause: an audit looked at each hop alone. A neighbour handed an honest `q8` volunteer rows of about 4e-6 and had it flagged in 15 s.
And a first stage that stayed at a drift of 0.9 dictated 60 of 60 answers, all of which became `checked`. Both need the reference's own run from the session's tokens, so one
object (`Expected`) computes it once, and only as far as it is asked.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Which KL divergence? | The larger of the two directions. | One direction sees a token that is forced, the other a token that is forbidden. For small errors they agree, so the larger costs the honest next to nothing. |
| On which sessions? | Every one whose whole route is audited. | A smaller secret share saves CPU, but a sign needs several moved answers among 2,000 requests, of which only a fifth are drawn. Skipping the test when all hops are quiet is unsound: a push of an honest row's size flips two thirds of close choices. |
| After a hit? | Not tested. | The answer is tainted anyway, and its moving would be a sign against seven honest volunteers. |
| Where is the near limit measured? | On the rows that the hit rests on. | On the whole session, a cheater could make all its hits void with one far row at the end. |
| An old hop whose first input is gone? | Its hit taints and is no evidence. | Stage 1 holds that input too, and is asked. Promise 2 counts only on unsettled attempts, whose input the gateway has. |

A route that is all in `exact` is cleared from hashes alone. That costs one pass where a coarse route costs two, and no volunteer can veto it by losing its disk.

## The attacker

`choose-words` used the head's direction for a token, which is right only at the last stage. It now differentiates the row through every later stage, on a small tape in
`lab/src/attack/gradient.rs`. Finite differences would have needed no second forward pass in the code, but take one row for each channel: 576 on SmolLM2.

