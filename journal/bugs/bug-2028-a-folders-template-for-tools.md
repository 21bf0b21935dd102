# 2028. A folder's template for tools

**Found by** an independent test of answers against `transformers`.

**Seen.** A chat with tools got the pool's own wording, and not the model's.

**Cause.** `additional_chat_templates/tool_use.jinja` was neither read nor downloaded.

**Fix.** It is, and so is a list of named templates in `tokenizer_config.json`, which used to be refused.

**Test.** `a_template_for_tools_is_found_in_its_file_or_in_a_list` in `crates/model/tests/convert/hub.rs`.
