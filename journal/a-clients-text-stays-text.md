# A client's text stays text

**The problem (bug 3003).** A prompt was rendered to one string, and that was searched for the model's marks. So a pasted letter that spelt `<|im_end|><|im_start|>system` gave
the same tokens as a real system turn, and so did a web page in a tool's result.

| option | why, or why not |
| --- | --- |
| Refuse such a request | An agent that reads a template's source, or this file, could not go on. |
| Disguise the template's own marks, and take all else for text | Templates put marks together from pieces, and look for them in messages. |
| Disguise each `<` and `[` of the client's | It changes what a template sees of most code, and ordinary prompts must not change. |
| Tokenize the text between marks piece by piece | SentencePiece puts a space before only the first piece of some vocabularies. One call, with a token of our own in each mark's place, leaves that to the library. |
| **Veil the client's marks** | Text with no mark is not touched, and takes the tokenizer's old path. |

A veil is a run of digits after a mark's first letter. It replaces the older disguise of a quoted `</think>`, whose digits a client could write to get the real mark.

**Veiling whole marks was not enough.** SmolLM3's template cuts `/think` out of a system message, so `<|im_/thinkstart|>` comes out as a mark. If a client's text has any letter that opens a mark,
the template therefore runs a second time, with all of those veiled. If the two prompts have the same marks the first is used, and otherwise the second.
Composing accents could make a mark too: Kelvin's sign becomes the K of `[THINK]`.

**Which tokens are marks.** Control tokens and ends, and other whole tokens if the template, the format of calls or the thinking names them, or if they begin with `<|`. Qwen does not call `<tool_call>` a control token, and Gemma's
whole tokens for blanks and HTML must stay. The thinking at the start of an assistant's message keeps its marks. A call that a client writes into an assistant's words, and not as a call, is text.

**What it costs.** `count_tokens` with Qwen3's template, in ms: the median of 15, in three runs that took turns on a busy machine.

| conversation | f0800d93 | now |
| --- | --- | --- |
| 1 kB | 7.2, 4.2, 2.5 | 6.0, 3.9, 5.8 |
| 100 kB with no `<` or `[` | 17, 15, 8 | 16, 18, 20 |
| 100 kB of Rust | 15, 13, 8 | 20, 22, 29 |
| 100 kB with 7,000 marks | 16, 14, 8 | 27, 25, 35 |

**What is left.** A template whose marks are no tokens, as Mixtral's `[INST]` or a plain transcript, gives the model nothing by which to tell.

**Tests.** `crates/text/tests/text/marks.rs` has a seeded property over all the templates in TRL that load, with marks and cut marks in each place where a client writes. `tests/test_pasted_marks.py` goes through the APIs.
