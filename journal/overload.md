# Past capacity: refusing some requests without losing the rest

Issue 5 asks that overload give 429 or 503, not collapse. It collapsed: eight gateways that were offered a quarter more than they could do
[answered one request in nine](growth.md#past-the-limit), and [a machine short of cores](slowest-requests.md#without-its-cores) lost its leases,
marked most answers unverified, and gave work to flagged volunteers. We first blamed the machine. There were two bugs.

`scripts/overload` shows them on one machine: it pins the processes of some roles to one core, beside busy loops, for 20 s. All figures are single runs
on a shared machine, before at `1d524d1` and after at `723fa9e`, unless they say otherwise.

## A gateway began everything that arrived

Its one thread serves tasks in the order in which they woke. With thousands of requests ready, each message from the ledger, an auditor or a
volunteer waited behind them all, and the lease ran out.

| option | what came of it |
| --- | --- |
| Keep the connections that are being worked for (`956fda8`) | Half as many answers again, and the leases were still lost. Kept. |
| All of a user's connection in a slow lane | No gain. We now think that was because a request's later steps ran there too, so trips that had come back were left waiting. |
| The ledger's calls on a thread of their own | Not built. A gateway whose other thread hung would keep its lease, and hold up the whole pool's settlement for ever. |
| Refuse as soon as the thread lags | Not built. We put a refusal at a sixth of an answer's cost, which is an estimate and was not timed, and a client that tries all eight gateways makes eight: refusals alone would fill the thread. |
| **Ration the beginnings, and the refusals too** (`4f0a6a4`) | Chosen. 16 requests begin and 48 are refused for each round of the other tasks. What has begun is never held back. |

On a thread with time to spare that costs one more wake-up for 17 requests.

Then on 37 virtual machines, as before: eight gateways with a quarter of a core each, which together can do about 10,000 requests a second, were
offered 14,000 for 20 s by clients that take each refusal to all the others.

| of 280,254 requests | answered | and audited | flagged volunteers that got work over 2 s later | errors that were a 503, at one generator |
| --- | --- | --- | --- | --- |
| `956fda8`, on other machines | 110,853 | 34,134 | 13 of 16 | |
| with the line | 225,300 | all | 0 | 75% |
| and 4 new connections a round, not 32, once three quarters are taken | 255,293 | all | 0 | 95% |

Each connection taken in had cost another client its own, who dialled again. At 10,000 a second every request was answered, with a p99 of 474 ms against
1,623 before. The command is that of [growth.md](growth.md#the-machines), with `--pipelines 128 --rates 14000 --seconds 20` and three busy loops on each
gateway's core 0.

## A pool that slowed down at once had every trip given up

A late trip is given up when the pool is short of room, and only trips that were waited for taught the gateway how long to wait. So once all
were late, it never learned: it gave up each trip, which stayed in the volunteers' queues, and sent another. It also parted and rested the volunteers of
each. With all volunteers on one core, no request that was sent in 11 s was answered, and some honest ones got 1% of their due until the end.

| option | why, or why not |
| --- | --- |
| Learn from given-up trips like any other | One volunteer that returned 2% of all trips late would lengthen every wait without limit. |
| Double all waits when most trips are late | Volunteers that never answer would cause that too, just when waiting helps least. |
| **Wait for at least twice the median of all trips that come back** (`723fa9e`) | Chosen. It follows a hundredfold change in 50 trips. We thought that it took half of all trips to move it, but one volunteer could hand in old ones together ([mended](attacking-the-proofs.md#a-third-review)). |

The deadline used to grow with those waits, which is how requests came to have no reply in 40 s. It now depends on the quickest trip of their size.
It was also 30 s to the millisecond, so the independent check's clients gave up just before their error came; it is now 24 s.

A review found that one volunteer could move the median after all, by saving up trips and handing them in together. So a trip that was overtaken counts for little (`ffb44d4`).
With all volunteers on one core, 40,154 and 40,634 were then answered.

## Both together

| run | | answered | unverified | checks broken, besides those on refused requests |
| --- | --- | --- | --- | --- |
| `failures-at-peak.toml` on 3 cores; it needs 4.3 | before | 61,355 of 70,262 | 56,491 | `no_false_blame` (shares of work), `no_work_after_verdict`, `stays_audited` |
| | after, twice | 58,786 and 58,912 | 0 and 2 | none |
| the same, beside 12 busy loops | after | 37,582 | 0 | none |
| 2 gateways beside 24 busy loops, 2,000 a second | before | 28,294 of 59,757 | 6,928 | `stays_audited`, `tainted_receipts` |
| | after | 28,558 | 0 | none |
| all volunteers on one core, 2,000 a second | before | 19,266 of 59,757 | 0 | `no_false_blame` (shares of work), `detection` |
| | after, twice, beside 2 busy loops | 39,085 and 37,235 | 0 | none |
| a whole pool and its clients on one core | before | 9,737 of 30,073 | 6,411 | `stays_audited` |
| | after, twice | 11,648 and 11,973 | 0 | none |

The last is now a test (`an_overloaded_pool_refuses_what_is_too_much_and_audits_the_rest`). The first answers 4% fewer than before, since it no longer skips its audits.
`detection` broke once in two such runs before, and we did not keep its record. The drill counts a cheater's hops on trips that were given up, which reach no user and no auditor;
that is the likely cause.

## What is left

- Refusing takes time too. When the clients above had multiplied their load, what the gateways could not even refuse waited in the kernel: the median answer took
  4.7 s, and 1.2% of one generator's requests had no reply in 30 s.
- A pool without the cores for its traffic refuses the rest, so `answers_through_faults` is broken in those runs.
- A trusted process that gets no CPU at all for over a second is as good as paused, and its answers are unverified.
