# Trusted CPU, from the first version on

The first whole version is `8648de8`, tagged `first-version`. The goal was half of its trusted CPU on `scenarios/benchmark.toml`, or twice the floor.

Three alternating pairs on an otherwise idle 32-core machine. Every run answered all 30,262 requests rightly, and marked them all audited.

| | ms for each audited request | gateways, s | auditors, s | verifiers, s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `8648de8` | 1.79, 1.91, 1.86 | 27.0 to 28.7 | 24.1 to 25.8 | 3.1 to 3.2 | 13.4, 14.5, 14.2 | 90, 115, 84 |
| `69c02ff` | 0.85, 0.83, 0.91 | 13.3 to 14.6 | 8.8 to 9.8 | 3.0 to 3.2 | 10.2, 9.7, 11.2 | 36, 28, 34 |
| new / old | **0.47, 0.43, 0.49** | | | | | |
| `8648de8`, on another day | 1.92, 1.77, 1.86 | 26.4 to 28.4 | 24.1 to 26.3 | 3.0 to 3.3 | 14.9, 13.1, 14.2 | 144, 82, 94 |
| `50643df`, with the waiting line, decoys and screening | 0.93, 0.86, 0.88 | 14.0 to 14.7 | 8.9 to 10.0 | 3.1 to 3.3 | 10.9, 10.0, 10.4 | 33, 30, 30 |
| new / old | **0.48, 0.48, 0.47** | | | | | |

To repeat it, build the tag and run `scripts/compare scenarios/benchmark.toml OLD_BINARY same`. Earlier, on a slower host, `733d500` gave 0.99, 0.99 and
1.04 ms against 2.07, 1.97 and 2.07, which is 0.48, 0.50 and 0.50. Hosts differ by a fifth, so compare only runs that alternate. Coverage rose from 15.2% to 15.5% between the
two versions.

## What was tried

| change | what it gave | |
| --- | --- | --- |
| Seal receipts, and check one signature a trip in place of eight (`979403b`) | gateways 10.7 to 4.0 s, for 12,424 requests | kept |
| Audit in 16-bit integers (`6c37bcd`) | see [audit-arithmetic.md](audit-arithmetic.md) | kept |
| Seal tickets; keep small audits on the links' thread ([gateway-cost.md](gateway-cost.md)) | about 5% of each role | kept |
| Put trusted nodes' heaps on huge pages (`688826a`) | side by side on a busy machine, twice: gateways 3.03 to 2.90 s and 2.88 to 2.79, auditors 1.58 to 1.33 and 1.46 to 1.36 | kept |
| Hold routine audits, and run them back to back every 200 ms (`1158a06`) | auditors 3.43, 3.60 and 3.89 s against 3.69, 4.29 and 3.83: about 2% of the whole, and inside the noise | removed in `aad533a` |
| mimalloc | 0.83, 0.85 and 0.87 ms against 0.78, 0.82 and 0.85, and 11.4 MiB for a volunteer against 4.4 | never on main |
| A larger cache in glibc's allocator, and no fast bins | 0.75 and 0.69 ms against 0.72 and 0.69 | never on main |
| Link-time optimisation of the whole program | had not built after 330 s on 32 cores, where a build takes 110 | not measured |
| Relay every hop; second opinions | [worse](direct-or-relayed.md); [no gain at this width](second-opinions.md) | |

**Two wrong guesses.** A gateway's profile gives `malloc` and `free` 11%, so a better allocator looked like an easy tenth. Two of them gave nothing; most likely the
allocator is only the first to touch memory that has gone cold. And an audit cost 1.8 ms where its arithmetic needs 0.4, so I expected rounds to save a fifth of the
whole, by fetching the weights once. They saved a tenth of that, and would have made every first hit 100 ms later.

## How far from the floor

[The floor](audit-arithmetic.md#the-floor) is 0.12 ms, so this is seven times it. The same pool with `verification = false`, which hashes, signs and recomputes nothing,
already costs 0.37 ms. The floor is timed with warm caches and nobody to wake, whereas a gateway here sleeps between nearly any two events, among 200 other processes.
A gateway with a core to itself and a full queue costs less: see [growth.md](growth.md).

The largest single item left is the last stage's signature, at 15% of a gateway. Checking it after the answer has gone would let a last stage alter a burst of answers under
bad signatures, and never be convicted.
