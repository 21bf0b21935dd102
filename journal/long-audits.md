# Audits that take long, and hops that are no longer held

At 78f843c a gateway gave an audit 120 s. A 7,900-row session with one late, marginal row took 188 s, so it was tried again for eight minutes and then dropped: no hit, and the
answer stayed `audited`. Meanwhile nothing settled, and in a pool of one pipeline everybody else got 503. On a 7B model an honest prompt of 1,400 tokens did the same.

The timeout is simply gone. Pings already tell a dead auditor from a busy one. The one way left to wait for ever was a reply dropped from a full queue, so that now closes the link.

## What the others do meanwhile

None of these but the last was built; they failed on paper.

| option | why not |
| --- | --- |
| Write the long audit's trip off, and go on | It erases only trips that were drawn. A cheater then gets a new try at the draw for each size of session, and the proof of promise 2 allows one. |
| Predict an audit's time from its rows, and refuse the long | Short audits are mostly waiting for links, so they foretell long ones badly. A fixed limit would make every answer of a 7B pool `unverified`, even an idle one's. |
| Serve as `unverified` whenever there is no room | Tried long ago ([settlement](settlement.md)): it removes the only back pressure. |
| **Serve as `unverified` only when nothing at all has settled for 4 s** | Chosen. Overload keeps settlement moving, and one long audit stops it dead. Every gateway can see that, though only one knows the cause. |

That alone would let one user keep the whole pool unverified. So the gateway that has the culprit then calls sessions of its size `unverified` from the start. Both decisions come
before the draw, so the proof is untouched. The price: the first long audit, and one in each period after it, still costs others their `audited` while it runs.

An independent attack then found that full checks took the same threads as due audits: 8 checks of 4,000 rows, on an auditor with one core, made 750 of others' 1,090 answers
`unverified`. Work that is not due now waits apart, for at most half as many threads as there are cores.

## Retention

One user got 6 of 8 honest volunteers quarantined. A volunteer kept its last 512 hops *begun*, and the gateway's quota counted attempts *ended*, so cancelled requests
pushed waiting hops off the disks, and the audit then found them withheld.

| option | why not |
| --- | --- |
| Keep every hop for a minimum time | The byte limit still evicts under a flood. |
| Tickets say what has settled | The same, and a dead gateway's hops stay for ever. |
| Limit cancelled attempts as well | The flood then stops everybody else. |
| **Each gateway's hops age by its own attempts, and it counts them too** | Chosen. No new message, and it is exact. A volunteer's disk may hold 512 hops for each gateway. |

The same count tells a full check whether a missing tensor is a taint; it used to guess at the other gateways' traffic. A check also no longer waits for earlier answers' audits,
which had cost two of five a 503 on an idle pool. It waited so as not to take a hop that a look-back might need, and now claims a hop only after recomputing it.
