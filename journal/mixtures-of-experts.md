# Mixtures of experts, YaRN and Mistral 3

**Problem.** The open models that are too large for one home machine are mostly mixtures of experts, and `init` refused them all. With coarse classes that was right: two honest kernels
can choose different experts for a row, and then differ by as much as a cheater does. In integers the router's logits have fixed bits, so the choice is fixed too.

## Decisions

These were made by reasoning, unless a figure is given.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Routing | The best logits, the lower number on a tie, and a softmax over the chosen. | Mixtral's softmax over all, renormalised, is the same function, so one rule serves all three families. |
| Adding experts' results | Each straight onto the row, in the order of their numbers. | In the order of rank, a kernel that goes expert by expert would have to keep every result. |
| The router's numbers | W8, with inputs of two bytes, in W4 models too. | `f32` would need a fixed order of sums on GPUs. |
| Where a GPU routes | On the host, by the definition's code. | On the card, with one launch for all experts. That is the fast design, and is **not built.** |
| A sink | One more score in the softmax's best and total. | A row in the cache would be rounded as a key is, and a sink does not depend on the query. |
| YaRN | Other frequencies, and its factor squared in the scale of scores. | Scaling sines and cosines, as others do, is the same, and would have touched every kernel. |
| Ministral's scale by position | The context ends where that first differs from 1. | One more factor for each row in four kernels. Not built. |
| Experts in safetensors | Views whose rows are made as they are read. | Stacking them as GGUF does would copy the whole model into memory. |

**Rarely chosen experts.** With 128 experts and 2,048 rows of text, some get no row. Each is calibrated on its own rows, made up to 256, or to an eighth of all, with those that came nearest to choosing it.
Sharing one smoothing among all experts is not possible for `down`, whose inputs differ for each. In the test, an expert that was never chosen errs by 1.9%, as it does when always chosen, and by 3.3% on its one nearest row.
The test's text is shorter than 256 rows, so it says nothing of that constant.

## Checks

No trained model of these kinds could be downloaded. `crates/model/tests/convert/make_families.py` has `transformers` 5.27 write random ones of two layers, with tokenizers of the four kinds. CI holds tokens and log-probabilities to those.
For the table they were made 256 wide and written as GGUF with the `gguf` package's names, since llama.cpp's converter was not at hand; llama.cpp loads those files.

| the `f32` reference's worst error, in nats | against `transformers` | against `llama-server` | W8's KL divergence |
| --- | --- | --- | --- |
| Mixtral | 0.000006 (32 wide) | under 0.00001 | .010 |
| Qwen 3 MoE with YaRN | 0.000008 | under 0.00001 | .009 |
| gpt-oss | 0.000007 | 0.055 | .001 |
| Mistral 3 with YaRN | 0.000007 | under 0.00001 | .001 |

- **A wrong guess:** that the two references agree. With `beta_fast` 8, Qwen was 1.8 nats from llama.cpp, and matched it once the key was left out: llama.cpp ignores it. We follow the key.
  gpt-oss's gap was not taken apart. Likely causes are that llama.cpp rounds the ends of YaRN's ramp, and the inputs of MXFP4 products.
- The mixtures' divergence varies from .001 to .02 between nearly equal files, as it would if a few rows that change experts made most of it. Whether trained ones stay under W8's limit of 0.05 is **unknown.**
- Qwen's file loaded and converted in each of the 24 types that `llama-quantize` could make of it, and the others in `Q8_0`, `Q4_K_M` and `MXFP4_MOE`.
- The splitters `falcon3` and `gpt-4o` gave llama.cpp's tokens on one text, with a vocabulary of 320. Falcon 3's own tokenizer was not at hand.
- gpt-oss's published template renders a chat with tools. It fails on a tool with no description, which therefore gets an empty one. The headers that the model writes are from its documented format, and no trained model has written them here.

## Speed on a processor

One layer of Qwen 3 30B's shape in W8, with 8 of 128 experts, beside a dense layer that does the same products for each row. Four cores of a busy Zen 5, three alternating runs, in ms:

| | mixture | dense |
| --- | --- | --- |
| one row | 0.72 to 0.80 | 0.58 to 0.64 |
| 32 streams | 8.4 to 11.4 | 1.9 to 2.5 |
| a prompt of 512 | 47 to 53 | 29 |

One row reads 57 MB in both, so the mixture reaches four fifths of the dense kernel's bandwidth. 32 rows choose most experts between them, and read up to eleven times as much: a mixture gains little from a batch.
Each expert is a job of its own for the threads. One job for all of them is the next thing to try.

## Memory in `init`

Converted files used to stay in memory until the pool was written. Each now goes, as it is made, to a nameless file on the disk of the pool's folder. A folder for temporary files may itself be memory,
and named files would be left behind by a refusal or a kill, or would replace a running pool's. The price is that the disk holds the model twice until `init` ends.
A mixture is calibrated on its mapped source, since it has no noise bound that would need the converted weights in another form.
