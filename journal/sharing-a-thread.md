# Floods: count time, and charge it to whoever caused it

One thread with no token polled `/v1/status` on 4,000 connections, and 320 of a user's 450 requests were refused. All requests stood in
[one line](overload.md), whose length decided who was refused. The strangers made it long, and only users' requests could be refused.

`crates/hearthmesh/tests/pools/floods.rs` tries ten floods of that kind from the victims' own address, and showed more faults of the same
shape: each limit was one count for everybody. 256 public reads shut out all other readers, and 2,048 requests of one user all other users.

## The options

| option | why, or why not |
| --- | --- |
| tower's `ConcurrencyLimit` and `LoadShed`, or a rate for each key | Not built. They see a request only after its head is parsed, and count a status poll like a body that inflates for milliseconds. They never see a handshake, a dribbled head or a refused body. |
| A limit for each address | The attacker may share a proxy with its victims, and has a whole range on IPv6. |
| HTTP on a thread of its own | Not built. It would protect the lease, but not one client from another, and adds two wake-ups to every request. |
| A line for each user | Not built. It has tower's blind spots. |
| **Run each connection in a lane that times every poll** | Chosen. `async-task` does the hard part. The same 150 lines serve the handshakes and strangers on the link ports. |

[An earlier slow lane](overload.md) failed because answers waited in it behind new requests. So a connection changes lanes: new, public,
a user's request, a user's answer. A stream stays in the last, however long it lasts.

A task in a crowded lane waits long, and a lock that it holds waits with it. The ledger's reads were shared through such a lock, handed
from one reader to the next. They now run in a task of their own, and all who asked get the one result. That replaced the limits on
readers and on streams of verdicts.

Time on the gateway is not the only thing to share. A user's accepted requests fill the volunteers' queues, so each user has a window of
64 small requests, or 4 of the largest, for each pipeline. We did not make it follow the pool's delay: sizes vary too much for one delay to mean anything.

## What was seen

One run each, of 2 or 3 s, on a shared machine with twice as much work as cores. The victim sends one request after another on one connection.

| flood, on 4,000 connections | failed before | failed after | median after; 6 or 7 ms with no flood |
| --- | --- | --- | --- |
| polls of `/v1/status` | 9 of 22 | 0 of 181 | 10 ms |
| polls of `/v1/verdicts` | 7 of 16 | 0 of 211 | 8 ms |
| a user's compressed bodies | 6 of 35 | 0 of 124 | 10 ms |
| a user's small requests | 4 of 6 | 0 of 77 | 18 ms |
| a user's largest requests | 3 of 5, and one took 16 s | 0 of 97 | 14 ms |

With lanes but no window, small requests still cost a victim 3 of 7. The floods of handshakes, refused bodies and pipelined requests failed no request
before, either.

## What is left

- Until its first request is read, nobody knows whose a connection is. So a new one waits behind the flood's own new ones, which took up to 2 s.
- Readers with no token at the flooder's address share its queue. They were not refused, but waited 0.1 to 0.2 s.
- A flood that fills the network, or the kernel's queue of connections, has to be stopped before it reaches the node.
