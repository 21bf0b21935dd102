# The keys that llama.cpp's converter writes

**The problem.** `init` refuses a file with a key that it does not know, since a key that is passed over gives a wrong prompt that nobody notices. The converter then
began to write three more. One of them, `clean_spaces`, comes from a setting that nearly every model has, SmolLM2 among them. So a freshly converted model was refused.

**Options.** Passing over unknown keys with a warning would have ended this for good, and would have served a model that lowercases its input as if it did not. We kept the
refusal, and went through the keys instead.

## What each key gets

| `tokenizer.ggml.` | here | why |
| --- | --- | --- |
| `clean_spaces` | no effect, true or false | llama-server writes an answer token by token, which cleans nothing. `transformers` 5.27 passes over it for BPE, with a warning. We had expected to write the cleaning, since Llama 3.1 sets it. |
| `normalizer.nfc` | followed; without it, on for Qwen's splitter as before | Refused in a SentencePiece vocabulary, where composing token by token would add a space twice. |
| `metaspace.prepend_scheme` | followed in a SentencePiece vocabulary, by the `Metaspace` of `tokenizers` | `first` puts no space after a control token, which a file without the key gets. In a byte-level vocabulary only `never` is taken. |
| `suppress_tokens` | never picked, but for a token that ends an answer | A grammar that allows only an end must be able to end. |
| `add_sep_token`, `token_type_count` | no effect | They bear on pairs of texts. |
| `add_eos_token`, `remove_extra_whitespaces`, `normalizer.lowercase`, `normalizer.strip_accents`, `dna_auto_tags` | false is taken; true is refused by name | Each would change a prompt, and no model of these families is known to set one. |
| `precompiled_charsmap` | refused by name | It belongs to unigram vocabularies. |

Of a family's keys, those of experts' groups and gates, `attention.layer_norm_epsilon` and an unused `rope.freq_base_swa` now pass. Gemma 3's `attention.sliding_window_pattern` may be a list
that repeats. `general.sampling.*` gives the defaults of a request; one that we lack, such as Mirostat, is logged by name. YaRN, capped logits and pooling are still refused by name.

## What was not checked

**The converter itself never ran.** Its source could not be had on the machine at hand, and conda-forge's llama.cpp (build 9222) ships none. The list of keys is from `llama-arch.cpp` in
`llama-cpp-sys-2` 0.1.161, from `gguf` 0.19, and from excerpts of later copies of `constants.py`. So a key that the converter has gained since may be missing, and `init` would name it.
Neither of those llama.cpp versions reads `prepend_scheme` or `normalizer.nfc`, so these two follow `tokenizers` alone.

## SmolLM2-1.7B-Instruct on real processes

The weights are Hugging Face's. `tests/manual/write_llama_gguf.py` stood in for the converter: it writes bf16 with llama.cpp's `gguf` package, and `clean_spaces` from the model's settings.
The released `init` refuses that file for `clean_spaces`, and `llama-quantize` reads it.

```sh
python tests/manual/write_llama_gguf.py SmolLM2-1.7B-Instruct model.gguf
cat > big.toml <<END
pool = { model = "model.gguf", stages = 2, pipelines = 2, spares = 0, verifiers = 3, gateways = 1, auditors = 2, classes = { exact = 1 } }
cheater = [{ volunteer = "s2-0", attack = "skip-layer", share = 1.0 }]
END
hearthmesh-lab up big.toml --dir pool
```

The `openai` client then asked for capitals, one at a time: 21 tokens of prompt, at most 6 of answer, temperature 0. It was one run, at 5283fb85, with all ten processes on four cores that a compiler shared.

| | |
| --- | --- |
| until the pool was up | 58 s |
| an answer | 9 to 22 s |
| until `s2-0` was flagged | 8 requests, 3 of them through it; 131 s |
| its 3 answers | all `tainted`, and all other than those of `transformers` in f32 |
| the 8 honest answers | none tainted, and all token for token those of `transformers` |
| prompts with the ids of `transformers` | 11 of 11 |

The cheater's answers were right ("Ottawa"), only worded otherwise. A user would not have seen it.

Gemma's vocabulary now goes through `Metaspace`. On 600 KB of this journal, it and SmolLM2's give the ids of `llama-tokenize`: 174,515 and 180,821 of them.
