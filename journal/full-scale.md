# 4,000 volunteers on one machine

    hearthmesh drill scenarios/full-scale.toml --report full.json

4,000 volunteer processes in 500 pipelines, 30,000 users, 1,200 requests a second for 20 minutes, links of 5 to 40 ms, a quarter of the pool replaced every hour, and 40
cheaters with ten attacks and five evasions. One run at `69c02ff`, on a 32-core Xeon that was also running a simulation on 10 threads at the lowest priority.

| | target | seen |
| --- | --- | --- |
| promises | all hold | all 12 checks that the run put to the test held. It has no faults but churn, so promise 4 was not among them |
| requests | | 1,437,618 sent and answered; none wrong, none unverified |
| trusted CPU | at most 4 cores; aim for 1.5 | **0.83 cores, or 0.695 ms a request:** gateways 0.42 ms, auditors 0.23, verifiers 0.05 |
| against [the floor](audit-arithmetic.md#the-floor) of 0.126 ms | | 5.5 times; [trusted-cpu.md](trusted-cpu.md) says why |
| p50, p99 | | 390 ms, 530 ms |
| cheaters | flagged within 2,000 requests | all 40, after a median of 63 and at most 605; nobody else |
| corrupt answers for each cheater | | 4.6 on average, at most 28; all were marked tainted afterwards |
| hops that trusted machines recomputed | | 17.2% |
| bytes on trusted links | | 40 kB an answer |
| the red team, on 19,429 canaries | 0.52 | 0.509 at worst; 0.644 with popular repeats left in |
| start | 60 s | 20 s |
| a volunteer's own memory | 15 MiB | 4.9 MiB at the median, 6.7 at most |
| the largest gateway, auditor and verifier | | 253, 197 and 78 MiB |

The same pool with `verification = false`, run straight afterwards for two minutes: p50 388 ms, p99 532 ms, 0.31 ms of trusted CPU and 21 kB an answer. Volunteers spent 5.4 ms on a
request there, and 7.5 ms with verification, the cheaters' work and the red team's taps included.

The run takes about 13 cores and **35 GB of disk,** nearly all of it the volunteers' last 512 hops.

## After the last change

One run at `4f63307`, with the same 10 threads of simulation beside it for the first 14 minutes. The same 12 checks held, and all 1,437,618 requests were answered and audited.
Trusted CPU was **0.669 ms a request, or 0.80 cores:** gateways 0.40 ms, auditors 0.22, verifiers 0.04. All 40 cheaters were flagged, after a median of 65 requests and at most 371, and
nobody else. The red team scored 0.504, or 0.642 with popular repeats. The pool started in 22 s. p99 was 522 ms, and 527 ms in two minutes with `verification = false` straight afterwards.

## Earlier runs

| | what happened |
| --- | --- |
| 90 s, while other work had every core | 98% of answers were unverified, and nobody was falsely blamed. It says nothing about cost. |
| 100 s at `badcc84`, on a quiet machine | 0.755 ms a request, p99 538 ms, and every check held. |
