# Two carriers: TLS over TCP, and QUIC for volunteers behind a NAT

The starting design put every volunteer's link on iroh, which dials by key through home routers. But each volunteer keeps a link to
every gateway and auditor, so a trusted node holds 4,000 links that are nearly always idle, and its CPU is the number that matters.
Only a link *between* two volunteers needs to get through a NAT: trusted nodes have open ports, and volunteers dial them.

## What each costs the node that holds the links

`cargo run --release -p hearthmesh-transport --example carriers -- tcp 1000`, and the same with `quic`. One run each, on loopback, on
a busy machine. Calls go round the links a millisecond apart, so that none shares a wake-up with another.

| with 1,000 links | TLS 1.3 over TCP | QUIC, through iroh |
| --- | --- | --- |
| the endpoint | 40 KiB | 1,308 KiB |
| a new link: CPU | 0.24 ms | 1.9 ms |
| a new link: the process's own memory | 10 KiB | 101 KiB |
| an idle link, each second | under 0.1 µs | 35 µs |
| a call and its reply, 100 bytes | 34 µs | 108 µs |
| 5,000 bytes, the median activation | 39 µs | 97 µs |
| 262,144 bytes, the largest | 235 µs | 814 µs |

TCP's socket buffers are the kernel's, and are not in that memory. Scaled to 4,000 volunteers, QUIC would cost each gateway and each
auditor 0.14 of a core and 400 MiB before the first request; with two of each, that is a seventh of the four trusted cores.

## The options

| option | why, or why not |
| --- | --- |
| QUIC everywhere | One carrier, but 2.5 to 3.5 times the CPU for each message, and idle links are not free. |
| TCP everywhere | Cheapest, but a volunteer could not be reached without opening a port. |
| all activations through a trusted relay | No NAT to cross, but trusted machines would carry every hop. |
| TCP to trusted nodes, either between volunteers | Chosen. Both hide behind one `Link`, and both name a peer by its ed25519 key. |

## What the second carrier cost us

- TCP tells a neighbour at once that a process has died. QUIC does not, so the old link to a restarted volunteer swallowed jobs. A
  QUIC address now carries a number for each start, and a link is replaced when that changes (`5f1b88f`).
- TCP's own weak spot is the reverse: after a partition its retransmissions have backed off, so that wait had to be bounded (`b361ee3`).
- iroh's defaults reach public relays and DNS, and ask the router to map ports. All of that is off, so the pool runs its own relay.
