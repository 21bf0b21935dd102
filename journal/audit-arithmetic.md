# What an audit computes, and the floor

An auditor recomputes 17.5% of all hops, and must know each result to a fraction of a bound that for `fp32` is a few roundings. The bound itself takes 160 to 340 µs for a row
of 256 values. At 12 rows and 8 hops that would be over 3 ms for each request, which is the whole budget.

## The designs

So a first pass clears the rows that it can, and only the rest meet the bound. It may clear only what the bound would, on any input, so it has to know its own worst error.
That rules out a plain `f32` product, which is as noisy as the `fp32` volunteer that it checks. But the stand-in's weights are bytes in disguise, and integer products are exact.
All of the pass's error is then in rounding the rows, where it is measured, and carried through the block by the matrices' spectral norms.

`cargo run --release -p hearthmesh-model --example traffic` times the audit of a request of the benchmark's kind, with cold caches. Here that one file was built against each commit, and
run three times in turn, on a machine that was full of other work.

| design | µs an audit | |
| --- | --- | --- |
| rows cut into as many bytes as each class needs (1cb499f) | 1,054 to 1,149 | |
| the same with wider tiles, and vectorised loops around them (14fa7ea) | 695 to 824 | |
| one 16-bit limb, and two for `fp32` or a second try (6c37bcd) | 565 to 655 | |
| the same, with weights fetched from several pages at once (a61e530) | 597 to 636 | no gain that these runs can show |

No honest row of 19,128 was left in doubt. Other choices:

- **Worst row first.** One hit settles a hop, so a cheater cannot make every row cost the exact price. One who stays between 0.92 and 1 of the bound can, and leaves its baseline.
- **Weights that are not bytes get no first pass.** Every row then costs the exact price, 50 times as much. A real model needs its own pass; see [capacity.md](../docs/capacity.md).
- **Checking a random projection of each product** (Freivalds) was not built. It needs the hidden values, four times the bytes of the output, and a bound on a projection says
  too little about one row near the edge.
- **Auditing some rows only** would let one bad row in a large request escape the coverage that promise 2 is derived from.

## The floor

    cargo run --release -p hearthmesh-lab --example floor scenarios/benchmark.toml scenarios/full-scale.toml

It samples the scenario's own requests, runs them through its volunteers' arithmetic, and times each step that this design cannot do without: on one thread, with warm caches, the
least of seven rounds. Each request causes 1.020 trips and 0.175 audits. On a Xeon with AVX-512 at 2.3 GHz, in µs for each request:

| step | what is counted | `benchmark.toml` | `full-scale.toml` |
| --- | --- | --- | --- |
| arithmetic | the first pass over an audit's eight hops | 64.2 | 66.1 |
| signatures | one Ed25519 check a trip; seals stand in for the other seven | 40.0 | 40.0 |
| hashing | BLAKE3 of a trip's two end tensors, and an audit's other seven | 9.3 | 9.2 |
| encryption | AES-128-GCM of the same bytes, once | 2.2 | 2.4 |
| sockets | two reads and two writes a trip, and four of each an audit, with nobody to wake | 7.4 | 7.9 |
| **the floor** | | **123** | **126** |

That is 0.15 of a core at 1,200 requests a second. It is the least of three runs on a busy machine; the others gave up to 164.

The arithmetic is timed with our own kernel, so it is a floor only as far as that kernel is good. Here it does 102 weights a nanosecond, everything included. Two vector
units that each take 32 products of 16 bits a cycle would do 147 at the nominal clock. With that, and no time for sockets, the floor would be 96.

Left out, because another design could shrink them or they depend on the run: waking threads, HTTP, encoding messages, the copy of an audit's two end tensors to the auditor, making
canaries, the ledger and its five replicas, idle links, and the look-backs and escrow that cheaters cause. [gateway-cost.md](gateway-cost.md) shows where a real gateway's time goes.
