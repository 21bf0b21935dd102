# 2023. Keys of `config.json` were passed over

**Found by** an independent test of answers against `transformers`.

**Seen.** Scores were 0.2 to 1.0 nats off, with no word from `init`: for `rope_scaling` beside `rope_parameters`, for `original_max_position_embeddings` at the top, for settings left to a family's defaults, and for `is_causal: false`.

**Cause.** The reader took the keys that it knew, and had a Llama's defaults for every family. The divergence that `init` prints cannot show this, since both sides have the same misreading.

**Fix.** Each family has its own defaults, and the keys rank as they do in `transformers` 5.27. What is left over is harmless by name, has its neutral value, or is refused.

**Cost.** A folder with a key of its maker's own is now refused until that key is taken out.

**Tests.** `settings_mean_the_same_however_they_are_written` and `what_is_not_understood_is_refused_by_name` in `crates/model/tests/convert/hub.rs`.
