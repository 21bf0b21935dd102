# A dozen shadows

At 78f843c the accused chose what its audit cost: one marginal row late in a session took 48 shadows over all rows, and up to twice over. A lone row's bound was 12 and 24
times the median honest error, against a promised 8. And four framings were known. [docs/noise-bound.md](../crates/audit/docs/noise-bound.md#language-models) has the result.

## The cost

| option | why not, or what it gave |
| --- | --- |
| Further shadows on a window, with the reference's cache for earlier rows | Not built. The rare errors begin where one row tips over, and reach later rows through the cache, which such a shadow would not see. |
| Further shadows for the worst few rows only | Not built. Rows that further shadows clear would be decoys for a bad one, and the bound would no longer be one function. |
| Fewer shadows | Built. It needs something else to cover the tails. |

On the worst repeated token (SmolLM2, stage 3, `q8`), from 600 runs of the built-in engine and sets drawn from 128 shadows, with *M* the worst shadow's error in usual errors:

| limit | shadows | chance of a hit |
| --- | --- | --- |
| 4.5 *M* | 48 | none seen; worst in a thousand, 0.42 |
| 4.5 *M* | 8 | 2 × 10⁻² |
| 3.2 *M*, widened by the spread between shadows | 8, 12 | 8 × 10⁻³, 4 × 10⁻⁴ |
| 3.2 *M*, widened by *M* itself too | 8, 12 | none seen; 0.28, 0.21 |

We had guessed that the spread would show a long tail. It does not: such a row is calm three times in four, so a few shadows often agree. But even its calm error is ten times the
usual one. So size alone decides, and ordinary rows pay nothing.

The first rule (ba96868) widened by *M* / 2. A search by gradient then tuned rows to a noise just under that, in one direction. On its best input, from 2,000 runs of `transformers`
and 240 shadows:

| widened by | chance of a hit | built-in `bf16` on Gemma: bound over median error |
| --- | --- | --- |
| *M* / 2 | 3.8 × 10⁻⁴ | 7.1 |
| *M* / 1.4 | 1.6 × 10⁻⁴ | 7.2 |
| (*M* / 1.4)², chosen (616703a) | 3.5 × 10⁻⁵ | 7.2 |
| (*M* / 1.25)² | 2.7 × 10⁻⁵ | 7.3 |

The rule was chosen on that input, and the search was not repeated against it on SmolLM2, but for one input of 96 rows (worst drift 0.60). The 106,080 ordinary hops were audited
under the first rule. The second is nowhere narrower, so they have no hit under it either.

## Late rows in `fp32`

The 24 came from holding llama.cpp's stepped angles inside a radius. That error is known in advance, so it is now a second centre: at 2,000 rows of Gemma such an engine lies at 0.12 of the
shadows' error from it, and at 2.5 from the reference. It costs one pass, and only when the first shadow leaves a doubt.

Shadows that really rounded their angles to `f32` had a long tail: held against the other eleven, one reached a drift of 2.7. All of them shared one grid, so at most positions all were
lucky together. With an error of fixed size and random sign, the worst of 153,600 rows is 0.64.

The shifted grid had a bias of its own, as a value was multiplied by a rounded inverse and then by the shift. It made the bound on `tiny` 1.75 times the least. Only the error is scaled back now.

## The framings

| victim | cause | mend | before, after |
| --- | --- | --- | --- |
| `q8`, tiny rows of one sign | ggml keeps a block's step and its sum in `f16`, each rounded by itself, and multiplies the weights' offsets by that sum. Shadows only magnified the step's error by a guess | Shadows compute that term | reported 3.7, and 1.02 in our test; 0.50 at worst in 1,680 hops over 420 inputs |
| `bf16`, fine bits in the input | The engine kept bits that shadows rounded away | The dither rounds first, for any backend, and so does the engine. Fused shadows keep a norm's gains in `f32`, as the engine does | reported 36% to 99% hits; none in our searches |
| `transformers` on Gemma | `1 + tanh` cancels | Every shadow rounds the gate's share to the step that this leaves | 171; under 0.5 |
| `q8` at a distance of 0.2 | **Not reproduced.** The term of the first line is a guess at it | | no hit in our searches |

### And one more, after all that

An independent attack on this bound had a stock `bf16` volunteer flagged in 23 s, on rows at a distance of 0.19, after three minutes of search. The engine keeps its residual in `f32`, so the operand
of its first feed-forward product is not that of any shadow, and a neighbour lined up its roundings unseen: 19 hits in 120. We had taken a finer engine for a safer one. It is not: what protects a
kernel is a shadow that rounds in the same places.

| option | why not |
| --- | --- |
| a wider factor | The drifts were only 1.0 to 1.14, but the search was short, and the bound is already near 8 times. |
| have the engine round its residual | It mends one engine, and llama.cpp itself does not. |
| let no hit under 2 convict | Promise 2 demands a flag at any drift above 1, even of one that behaves in `exact`. |
| **two more shadows: operands only, and operands and products** | Chosen. That input went from 8 hits in 60 to none, with a worst drift of 0.57. They only widen the bound, so the counts of honest hops still hold. |

A second independent attack, of 20 minutes, got past that too, offline: 42 hits in 1,500 hops against the built-in `q8` engine (drift up to 7.65), 24 in 2,000 against `bf16`, and 5 in 1,600 against `transformers`.
This time the lever was the volunteer's own dither. One coin on a row's largest value shifts the norm's factor, or a block's step, and tips many prepared roundings together. Shadows toss their own coins, and mostly miss it.
So no value moves now whose power of two is over twice the row's root mean square. The four inputs that we replayed then gave no hit in 5,400 hops, with a worst drift of 0.63.

A third attack took nine minutes to get past that: 64 hits in 2,000 `q8` hops, with a drift of up to 10.9 (`data/frames-q8.safetensors`). Its lever is a small value in an outlier's block, just short of a tie, which
its own coin tips by a whole step. Shifted shadows only widen the step, and the others all miss the coin more often than not. We stopped patching there.

Each was a patch: any rare toss that the shadows do not share is the same opening. The design with no such gap would have the volunteer commit to its dither's seed in its signed hop and show it when audited,
so that shadows run on the very input that its kernel saw. It is not built.

## Excuses

We meant to excuse no output that is not finite. But an honest `fp16` kernel's recording overflows too, and `score` would then call it a cheat. So the excuse stays, with a route penalty. That is
applied only if the audit finds no hit: parting a cheater from its neighbours would slow its verdict. In 600 first attempts, a volunteer that always overflows spoilt 301, and now spoils 12 at most.

Declining had a gap too. It was held against the volunteer and the one after it, which cannot have caused it. So one that sent rows too large for its neighbour was neither audited nor
penalised: it spoilt 59 of 167 first attempts on real processes, and now 8.

Still open: such rows can pass through one stage and overflow a later one in `fp16`. The penalty then falls on two honest volunteers, and the attempt is not audited.

## The self-test

The tighter bound made the self-test refuse `transformers` in `bf16` at stage 3 of SmolLM2: its longest session was judged without shadows, except in `fp32`. Now an audit decides in every class,
unless the error is gross. Eight stages and types of `transformers` then passed. Our emulated backend does not show the fault, so no test in `scripts/test` guards this.
