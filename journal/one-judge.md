# One judge: every doubt goes to `exact`

## The problem

At `78f843c` a push inside the bound was convicted by probes on the stand-in, and not at all on a language model. A suspect could tell a probe, so its answers were also screened; neighbours who split a push were only
separated, and then each went on alone. That was three mechanisms, one more assumption about honest arithmetic, and nothing for the models that people use.

## What replaced them

A sign now costs a term in `exact`, where hits convict. With the same arguments and seeds (`campaign colluders --pairs 40 --real-pairs 1 --grid-pairs 10`):

| | probes and screening | `exact` |
| --- | --- | --- |
| a pair at 0.3: median requests to both verdicts | 165 | 25 |
| its corrupt answers, mean | 134 | 31 |
| pairs that push only side by side | separated | flagged |
| pairs at 0.6 on one request in 20, of 10 | 9 separated | 10 flagged |

The right column is from `bd06ab2`; [figures.md](old-figures.md) has later ones. Much of that gain is not the judge's. Findings waited a second for their batch, which is 150 requests in a busy pool, and a volunteer that behaves in `exact` gets that
again after each term. A batch now goes once 48 attempts have passed one volunteer.

## Wrong guesses

- **A far hit can go to `exact` at once.** One ordinary input in 50 may be far, so one plain cheater in 50 that behaves in `exact` would be stopped and never flagged. Every hit now opens a case in the volunteer's own class first.
- **Then a case can simply keep `exact` away until it ends.** One deliberate hit would buy 2,150 requests of pushing inside the bound. So a case only delays a term, for as long as hits come at about the pace of promise 2.
- **Honest errors have no direction on a language model either.** On SmolLM2 in `q8`, a fifth of the error's square at stage 5 is steady on prose, and three quarters on one repeated token; the stand-in's null allowed a sixteenth. Gemma and the tiny model show next to none.
  A push has 0.73 to 0.96. With the null at a half and odds linear in that share, a steerer got 430 requests before each term, and up to 2,946 of 100,000 answers. Squaring the odds, and drawing every hop while a sign rises, made that 113 and 564 on the tiny model.
- **An honest row stays under 0.37.** Only once shadows have run, and an audit ran none for a row below 1: 2% to 17% of SmolLM2's honest hops had a row above 0.56. Audits now run them from 0.6. Even so `transformers` passes 0.6 on up to 3.6 hops in 1,000, so the sign is at 0.65. At 0.7, 6 of 600 that choose words were flagged late, and at 0.65 one.
- **`choose-words` at 0.9 pushes by 0.9.** It pushed each row by 0.5, as if all rows were pushed, which honest rows reach too. Only its moved answers showed: 3 of 30 were flagged in time on the tiny model, and 10 of 30 on SmolLM2. It now uses 0.9 wherever the mean has room. **The gentler attack
  still gets through,** as long as it moves under about 1.3% of answers past the limit.

## One observation for each user, or places

Dropping a user's later observations would blind a pool whose traffic has one token. So all count, and what is limited is the number of terms that run at once. One place for each stage was too few: two colluders at one stage, or a moved answer that lists a whole route,
would wait for each other while other stages' places stood empty. Places are therefore the pool's, and held in turns, or accomplices with ever longer terms would keep them.

A hostile user with far hits cannot put more than 4% in quarantine, but does get every hop of the pool checked, because the draw must not lose a cheater that it has found. We left that: it costs trusted CPU, and no answer.

## Dilution

Three designs were worked through on paper.

| design | why not |
| --- | --- |
| Ask for `exact` on a request's retries, and count only coarse hops | It bounds what the volunteer can do, and not what a user or a neighbour can. |
| Let each request that ends pay for two coarse attempts, and ask for `exact` beyond that | It does bound the count. But one that fails 11 attempts for each request and behaves in `exact` then has 9 hits in 2,000 requests and is never flagged, where the plain test flags it. |
| Leave out the attempts of users who cancel much | With one token nothing would count. |

None can be complete, since a framed volunteer can be given the same record ([statistics.md](../crates/judge/docs/statistics.md#dilution)). So the test is as it was, with 96 hits kept in place of 64; it waits for as long as the pace would convict, and otherwise stops the volunteer without blame.

## What a review of the proofs found

| hole | what was done |
| --- | --- |
| A look-back can seldom tell where an input became far, and the judge dropped all such hits; nor did a far hit hold up settlement. A cheater could put the stop off to about request 2,970. | The auditor says whether it measured the distance. A far hit starts a look-back and holds up settlement. |
| Cancelled attempts used up a case's delay: with five for each request, 92% of those who behave in `exact` were stopped and not flagged. | Only whole requests shorten anything. |
| Places counted volunteers, and the promise counts hops. | A place weighs by its stage's size. |
| Waiting for diluted hits was said to cost users nothing. Streams are not held. | The page says so. |
| The 1% and 5% of honest hops in quarantine do not follow from the limit on honest hits. | The page says so. Places for near hits would give up promise 2's proof. |
