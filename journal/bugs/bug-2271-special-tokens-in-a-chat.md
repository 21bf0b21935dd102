# 2271. A folder's chats had other special tokens than in `transformers`

**Found by** an independent test of the fixes for folders.

**Seen.** A chat began with the start token though its template writes none, as TinyLlama's does. `pad_token` and `unk_token` were empty in a template.

**Cause.** Chats were tokenized as plain prompts are, which is llama.cpp's way. The converter kept only the first and last tokens' ids.

**Fix.** A folder's conversion says that chats get no start token unasked, and keeps the two ids. A GGUF file still goes by llama.cpp, since some have had the token taken out of their templates for its sake. Pools that are converted already are as they were.

**Test.** `a_chat_has_the_special_tokens_that_its_template_writes_and_no_others`.
