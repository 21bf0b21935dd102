# 2022. Answers ran past the model's end token

**Found by** an independent test of answers against `transformers`.

**Seen.** A model whose `generation_config.json` names a second end token said "Hi!", and then went on with an invented turn of the user's until `max_tokens`. The answer was `checked`.

**Cause.** The converter read five keys of that file, and passed over the rest, `eos_token_id` among them.

**Fix.** Its ids, or else those of `config.json`, go into the list `tokenizer.ggml.eos_token_ids`, which the vocabulary follows. `suppress_tokens` and `do_sample: false` are followed too.
Any other key is known to be harmless, or is refused by name: see [a-folders-settings](../a-folders-settings.md).

**Cost.** A pool that was converted before keeps its files, and so the bug, until `change-model` converts the folder again.

**Test.** `every_end_token_that_a_folder_names_ends_an_answer` in `crates/model/tests/convert/hub.rs`.
