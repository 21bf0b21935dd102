# The slowest requests, when something fails at peak

A killed process closes its links, so everybody knows at once. What costs time is a process that freezes, and anything that holds up
[settlement](settlement.md).

## Where the time goes

All at 700 requests a second, with no request lost: p99 in ms during each fault, and before it. One run each, on 32 cores at a load of 55 to 95,
so differences of a few tens of milliseconds are noise.

| fault | `failures-at-peak.toml`, 200 volunteers, `69f02f1` | the same at width 64, before `96c014c` | `failures-in-a-small-pool.toml`, 40 volunteers, `69f02f1` |
| --- | --- | --- | --- |
| a tenth of the volunteers killed | 60, 64 | 16, 15 | 16, 17 |
| a tenth paused | 36, 51 | 89, 21 | 13, 16 |
| an auditor killed | 110, 51 | 23, 15 | 14, 15 |
| an auditor paused | | 27, 23 | 21, 18 |
| a gateway killed | 114, 43 | 20, 16 | 1,621, 19 |
| a gateway paused | | 1,040, 31 | 1,997, 23 |

The paused auditor and gateway in the middle column are from a second run, with `pause` in place of `kill`. That gateway's second is the
client's own wait before it tries the other. The first column is the fourth run of its scenario; the other three are at the end.

On a quiet machine, `failures-at-peak.toml` at `69c02ff` answered all 70,262 requests and kept every check:

| | a tenth killed | a tenth paused | an auditor killed | a gateway killed |
| --- | --- | --- | --- | --- |
| p99 during, and before | 12.9, 12.8 | 22.4, 10.8 | 12.3, 11.8 | 13.1, 12.2 |
| the same at `4f63307`, which also answered all | 12.4, 13.5 | 19.1, 12.4 | 12.3, 11.6 | 12.1, 12.2 |

## Frozen volunteers

A trip was overdue after 60 ms at the least, and a ping was then given 50 ms. Until then a frozen volunteer goes on getting work. With 200
volunteers at width 64, a tenth were paused for 4 s, four times in a run. Two runs of each option, in turn, at a load of 55 to 80:

| option | p99 during | p99.9 during | p99 at other times |
| --- | --- | --- | --- |
| 60 and 50 ms | 116, 116 | 201, 216 | 12, 12 |
| the first retry follows a route that has just worked | 115, 116 | 136, 174 | 12, 14 |
| **30 and 25 ms** (`96c014c`) | 53, 54 | 116, 118 | 10, 13 |
| both | 59, 60 | 82, 103 | 13, 13 |

The second is one changed number in `router.rs`, and was not kept: it does nothing for p99. I expected the shorter waits to take busy
volunteers for gone, and saw none of that: trips beyond one for each request and canary did not grow. They did starve a volunteer that is
merely far away, which has [its own mend](stalling-volunteers.md).

## A lost gateway in a small pool: not improved

The lost gateway may have found a hit that nobody else knows of. So nothing settles until its lease has surely run out, after 2 s, and the
others can send each volunteer only their share of 150 trips meanwhile. At 28 requests a second for each volunteer that lasts; at 140 it
does not, and every request waits. None of these was built:

| option | why not |
| --- | --- |
| Serve unverified meanwhile | Promise 4 allows that only without a majority. |
| Take a closed link for a dead gateway | A firewall can close it too, and the gateway would go on marking answers audited. |
| Give up after 1.3 s, when the lease from this leader ends | Saves 0.7 s, but is safe only if two leaders never answer at once, which nothing else relies on. |

## Without its cores

`failures-at-peak.toml` took 4.3 cores in the run that passed, besides its clients. Three earlier runs, at a load of 130 to 270, got about 3.3, and
failed. Requests took seconds before any fault. Nothing was mended in between: the fourth run only had more of the machine.
The causes were found later, and [mended](overload.md).

| commit | of 70,262 requests, no answer | unverified | the cheater's last work after its verdict (2 s allowed) |
| --- | --- | --- | --- |
| `e4003ef` | 16,970 | 46,758 | 2.13 s |
| `69f02f1` | 12 | 38,724 | 2.25 s |
| `69f02f1` | 2,529 | 29,771 | 2.01 s |

In the first, an answer with only honest volunteers was also marked tainted ([since mended](slow-or-withheld.md)), and the first stage told canaries by their timing with an AUC of 0.57.
In none was an answer through honest volunteers wrong, or anybody honest flagged.

Could the shorter hedge (`917ca7a`) be feeding such overloads? A pool of 4 pipelines was held to 2 cores, at 250 requests a second and 600 for six seconds, eight times with each
binary. Every request was answered and audited. p99 was 1.9 to 6.6 s at `688826a`, 2.1 to 5.3 s at `69c02ff`, and 1.9 to 6.3 s with the old hedge put back. So not at that
load, which is milder than the one above.
