# Silence is no proof

## The problem

A tensor that neither holder showed was taken as proof twice over: it tainted the drawn answer, and had both holders published as `stopped`. Each earlier fix excused one more innocent reason
([absence](absence-is-not-withholding.md), [slow lines](slow-or-withheld.md), [a new model](bugs/bug-2840-a-new-model-stopped-a-pair-that-had-lost-power.md)), and there was always another.
A review then showed one in a default pool: a volunteer in `exact` that loses power behind a cheater which hides its output was published, in 3 runs of 3.

## The design

Silence still starts a term, a look-back and the doubt on the pair's past. What it no longer does is decide anything that a test can decide.

- **The recheck tests the answer by its ends.** It used to do so only if the first audit had, and never on the stand-in. It now does unless a hit has settled the matter.
- **The stand-in has a bound for a whole route.** The lab already judged every drill's answers by one. That moved to `crates/audit`, so that "wrong" means the same to the pool and to its scorer.
  It costs two audits of each hop, so only rechecks pay for it.
- **The gateway says which kind of stop it is.** `Spoilt` is a withheld hop of a wrong answer that nothing else explains; `Withheld` is any other. The judge publishes the first kind, and the second from a volunteer's second such term on.
  The new variant is the one that publishes, so a `Withheld` that version 3 left in an outbox is read in the honest volunteer's favour.
- **The log keeps what is known of the answer** with each recheck, in the byte that said whether silence taints. An heir tests the answer too, and has to ask the last stage for the output.
- **Silence behind a hit on a settled attempt starts a term** (K35), while the hops must be held. That sequel is sent as a due audit, so that the auditor signs for the silence, but holds up no settlement.

## Options

| option | why not |
| --- | --- |
| The judge reads "wrong" off the audit that reported the silence | A hit on an earlier hop can turn up later, in the recheck, and the judge cannot tie a stop to one attempt. |
| Publish whenever the answer is wrong and no hit is known | An audit of one hop has not looked at the earlier ones, so a cheater there would get an honest pair published. The hops before the silent ones must have passed. |
| Test the stand-in's route in the first audit | Auditors that share the stages do not know of each other's silences, so every audit would pay for it. |
| A count of stops in each volunteer's record | It changes the shape of every snapshot. Two more states of a stored `bool` hold the same. |
| Delete rechecks, since silence now costs only a term | A joint power cut would cost a full term in `exact`, which breaks the 1% of promise 1 in small pools, and a late tensor with a hit would go unjudged. |
| Delete the excuse for a changed model | Such a stop would count as a first one, and the next power cut would be published. |

## What it costs

- A pair whose change is beyond its hops' bounds, but leaves the answer within 0.3 nats or the route's bound, is published a term later. It is in `exact` from the same request on as before.
- So is one whose accomplice takes a hit anywhere on that route, or one that includes the last stage and outlives a gateway of the stand-in before the first recheck ends.
- A cheater that hides its output can give a term to an honest successor that is away when a user checks an old answer. It is undone once that one shows its hop.

## A wrong guess

Taking `withheld` out of `Findings::taints` also took the taint from an output that was signed for an input that is not finite, and from a bad hop with a bad signature. Both were filed as a pair's silence, but are proof, and now count as a wrong answer.
