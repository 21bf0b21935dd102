# Reopening settled answers

## The problem

One partition was enough for two gateways to contradict each other. A gateway and an auditor were cut off together, a user asked for a check there, and was told "Do not trust this answer". The other gateway said `audited` in all of 20 look-ups.

The ledger held the answer as settled, and did not know that anybody was looking at it. So a silent gateway that had found a taint looked just like a dead one, whose settled answers are promised to stay `audited`. [Three rounds of witnesses](bugs/bug-k02-warned-taint-reads-audited.md) had each closed one history, and we had twice argued that the rest had no fix. Both arguments took for granted that a check may begin at once.

## The design

1. An audit that settlement does not wait for names the answers that it may taint: its own, and the later turns on its caches, at any gateway.
2. One that has not settled simply does not settle meanwhile. A settled one goes on the run's list of *reopened* answers, and the audit waits until that list is committed.
3. When the leader gives a run up, it doubts all on that list.
4. Before a look-up says `audited` of an unsettled or reopened answer, it asks the run. If that has found something, or is silent, the look-up reads again until the ledger shows the taint or the doubt.

A canary's audits wait for the answer that it displaced, or volunteers could tell it in an outage.

## Options

| option | why not |
| --- | --- |
| Use the state of an answer's check as the mark | Look-backs would show in receipts as checks, and a run could not mark another's later turns. |
| In place of step 4, warn only once the leader's wait of 2 s is over | A new leader begins that wait anew, and serves reads meanwhile. So does an old one between its decision and the commit. No wait is long enough, and every warning would be late. |
| A counter in each row, odd while it is open | It cannot name another run's answers. One list with a version can, and a late record loses to a later one all the same. |
| Let the check run, and hold back only the warning | A known taint is promised its warning. |
| Hold the audit in the shell, like a draw | It would take one of the eight places for look-backs, and block those on answers from the outage, which need no reopening. |

A tainted answer stays on the list until it expires: its taint may travel by the outbox, and arrive after the list that closes it.

## What each part does

The simulation's `warnings_stand` takes every taint as a warning from the moment that it is found, and fails if the ledger or any look-up calls that answer good afterwards. Each part was left out in turn:

| left out | schedules of the first 300 that fail |
| --- | --- |
| the wait for the ledger (`NoReopening`) | 17 |
| the question to the run (`RunNotAsked`) | 20 |
| nothing | 0 |

Seed 2235 then found a mistake of ours. A gateway forgot that an answer was settled once it had expired there, but the ledger's time lags by up to 5 s, so a look-back in those seconds did not wait.

## Cost

- A check of a settled answer begins one commit later, and in an outage not at all. Look-backs on settled answers wait too, so their coarse hops may age out. Their attempts are kept one by one, so the wait does not pin the whole log.
- A gateway that dies in a check or a look-back leaves those answers `unverified`.
- A look-up of another gateway's unsettled answer costs a call to it. If that has died, the look-up waits for the leader's doubt, where it used to say `audited` for 2 s more.

It removed the witnesses of `audited`, an outbox's age, and the 503 after an outage or a start. Only the wait for an auditor after a restore is left.

## What was left

A doubt does not lower `checked`. So a later turn that has passed its own check, and is tainted for its caches, stays `checked` elsewhere until the taint is committed (3120, [since fixed](wrong-values-labels-and-leaks.md)). The simulation has no turns. A like gap for turns that move [has been closed](trying-labels-and-silence.md).
