# Passing activations directly, or relaying them

If every hop went through the gateway, it would hold all nine tensors. Nobody could withhold one, so there would be no openings, no escrow
and no tensors on volunteers' disks, and volunteers would need no link to each other, so no holes in NATs. That is a good third of the design,
and it was worth finding out what it buys. The relay is in `403a5e7`, and `38ca72e` takes it out again.

Three alternating pairs of `scenarios/benchmark.toml` on an otherwise idle 32-core machine. All 30,262 requests were answered rightly in each
run, and trusted machines recomputed about 17% of hops. The first pair without delays met a disturbed host.

| | trusted CPU, ms a request | p50, ms | p99, ms |
| --- | --- | --- | --- |
| relayed | 1.91, 1.70, 1.65 | 17.7, 14.3, 13.6 | 222, 81, 57 |
| direct | 1.28, 1.11, 1.11 | 14.6, 11.7, 11.6 | 106, 46, 34 |
| relayed, links of 5 to 40 ms | 2.05, 1.75, 1.78 | 403, 391, 392 | 508, 466, 469 |
| direct, likewise | 1.24, 1.16, 1.19 | 391, 390, 390 | 463, 461, 462 |

| | relayed | direct |
| --- | --- | --- |
| bytes on trusted links, for each answer | 162 kB | 38 kB |
| gateways' CPU in a run | 30.5 to 35.9 s | 13.4 to 15.1 s |
| volunteers' CPU in a run | 204 to 248 s | 245 to 291 s |

**Direct stays.** The relay costs half as much trusted CPU again and four times the trusted bytes, and at real size the bytes are what counts: see
[../docs/capacity.md](../docs/capacity.md). It does spare the volunteers about a sixth of their work.

One would guess that the relay doubles latency once links have delays, and it changed nothing. A volunteer's delay is that of its own
line, which a tensor crosses once on the way in and once on the way out in either design. A gateway on another continent would show the difference.

To repeat it: build both commits, and run `scripts/compare scenarios/benchmark.toml RELAY_BINARY DIRECT_BINARY`.
