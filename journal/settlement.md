# Keeping within 2,000 requests, at any rate

Promise 2 leaves 150 requests between the deciding bad hop and the verdict, over all gateways. At full size a volunteer carries 2.4 requests a second,
and that is a minute. In a pool of one pipeline at 1,000 a second it is 150 ms, less than one slow commit. So being quick is not enough: something has
to hold work back.

| option | why not |
| --- | --- |
| count audits under way at each gateway | The hit may be at one gateway and the deciding hop at another, which has not yet heard of the first. |
| ask the ledger before each trip | A commit on every request's path, and no inference without a majority. |
| log each gateway's progress | A synced write on five disks several times a second, for something that is useless a second later. |
| **a quota of unsettled trips, and progress reports that the leader keeps in memory** | Chosen. |

Only the last was built. Each of *G* gateways may have 150 / *G* unsettled trips through a volunteer. The reports carry the lease and the roster too,
so there are no other heartbeats. They go four times a second, and up to 67 times while any volunteer has used half of its quota, so a large pool pays
little and a small busy one is not throttled. A new leader starts with nothing, and learns it all from the next reports.

## When settlement cannot keep up

The first answer was to serve a request as `unverified` if no route had room, since the promise does not count those, and time matters to users.
That was wrong. It removed the only back pressure: on a starved machine 58% of answers were unverified, and p99 still rose to 8.6 s. It would also
have let a cheater who can slow audits down switch them off. Since `56eed67` such a request waits for up to 6 s, which outlasts the loss of a leader or an
auditor, and is then refused with 503. Answers go unverified only when the lease or every auditor is lost.

## What it costs

One slow gateway holds up settlement at all of them until its lease runs out, 1.2 s later. And the quota bounds what a pipeline can carry: with trips
of 400 ms, fewer than 375 requests a second, which no home GPU would reach.

Counting only in the order of sending turned out to leave a hole; [attacking-the-proofs.md](attacking-the-proofs.md) has it.
