# 2027. Tokens that a folder declares outside `tokenizer.json`

**Found by** an independent test of answers against `transformers`.

**Seen.** `<think>` was cut into letters, and a template wrote no start or end token.

**Cause.** `added_tokens_decoder`, `added_tokens.json`, `special_tokens_map.json` and the lists of special tokens were neither read nor downloaded.

**Fix.** `convert/hub/settings.rs` reads them. A token that two files number differently is refused by name.

**Test.** `tokens_count_wherever_a_folder_declares_them` in `crates/model/tests/convert/hub.rs`.
