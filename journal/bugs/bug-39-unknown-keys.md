# Bug 39: keys that change a model were passed over

**How it showed.** Files with `rope.scale_linear`, `rope.scaling.attn_factor`, `attention.causal` or `prism.hadamard.*` were served as if they lacked them, and their answers were `checked`.

**Cause.** `Architecture::common` refused a list of keys, and ignored the rest. It also took a key of the wrong type for a missing one, and dropped the tensors of layers beyond `block_count`.

**Fix.** `Keys` notes each key that gave a value. Any other is refused by name, unless it is on a short list of harmless ones. The same holds for `tokenizer.*`.
`rope.scale_linear` is read. A stray layer's tensor, and a key or tensor that is there twice, are refused.

**Tests.** `a_key_or_tensor_that_is_not_understood_is_refused_by_name`, `keys_that_do_nothing_pass_and_an_older_name_is_read` and
`a_tokenizer_that_is_unknown_or_damaged_is_refused_with_the_reason`. `the_real_models_match_transformers` still passes.

**Cost.** A file with a harmless key that is not on the list is refused. So is a Llama or Qwen file with a sliding window shorter than its context, which was computed without it.

**Checked independently.** By reading only. Keys under `general.`, `quantize.` and `training.` pass unread; none is known that changes the arithmetic.
