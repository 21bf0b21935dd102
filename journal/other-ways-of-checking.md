# Other ways of checking

The same 100 sessions of SmolLM2, of 64 answer tokens, were held to five tests. The hop on trial is the last stage, run by `transformers`. Where two figures are given, they are for `bf16` and `q8`.

| | Hearthmesh | TOPLOC | Activation-DiFR | Token-DiFR | fixed threshold |
| --- | --- | --- | --- | --- | --- |
| caught: 4-bit weights | 100% | 100% | 100% | 100% | 100% |
| 6-bit weights | 100% | 72%, 100% | 100% | 75%, 23% | 100% |
| 8-bit weights | 0% | 0%, 2% | 100%, 80% | 3%, 0% | 0%, 2% |
| a skipped layer | 100% | 100% | 100% | 100% | 100% |
| an 8-bit KV cache | 99%, 0% | 2%, 30% | 100%, 97% | 9%, 0% | 24%, 65% |
| tokens to catch 95% of 4-bit weights | 1 | 1 | 1 | 16, 32 | 1 |
| false alarms | 0% | 1%, 2% | 0%, 1% | 1%, 0% | 0% |
| with a framer | 0% | 100% | 100% | 80%, 60% | 100% |
| let through: the second choice made to win | 84%, 89% | 100%, 99% | 99% | 5%, 36% | 97%, 92% |
| the tenth choice | 20%, 56% | 100%, 99% | 95% | 0% | 40%, 25% |
| bytes to keep for each token | 2,304 or 4,608 | 8 | 128 | none | as ours |
| passes of the model to check | 1; up to 18 in doubt | 1 | 1 | 1 | 1 |

**Where they win.** All four are cheaper: the first three keep next to nothing, and none runs shadows. Activation-DiFR sees cheats that are inside our bound, such as 8-bit weights, and in `q8` so does a fixed threshold.
Token-DiFR is far better against dictated words, since it holds each token to the sampler's seed. In `q8` even a fixed threshold lets fewer tenth choices through.

**Where we win.** Their thresholds come from ordinary sessions, so whoever chooses the input gets an honest volunteer blamed at will. Our bound is measured on each input. And a `checked` answer in `exact` lets nothing through.

## How it was measured

`scripts/sessions/rivals.py MODEL.gguf` prints all but the last two lines, which are counted and not timed.

- TOPLOC is the real package, 0.1.6, with 128 values for each 32 tokens. DiFR's tests are our own code: 32 random projections, and the mean margin at temperature 1. The fixed threshold is on a row's relative error.
- A rival's threshold is the worst of 200 other honest sessions. That flatters it, for a pool needs far fewer false alarms than 1 in 200.
- The framer sends twelve kinds of odd input, five times each, and the worst kind is shown. It does not search. [Searches have framed our bound five times](attacks-on-the-bound.md#honest-hops).
- The dictator pushes one token's row just far enough, in three ways, and is let through if any passes. Choices are ranked after the sampler's noise. Our column includes the test of the answer.
- This compares tests of one hop. It leaves out the judge, which in our case adds up many hops, also those inside the bound.
