# Does an honest pool give the right answer?

An independent check of bugs 38 to 45, by somebody who wrote none of their fixes. It found bugs [320](bugs/bug-320-patterns-as-python-reads-them.md), [321](bugs/bug-321-names-taken-for-keywords.md) and
[322](bugs/bug-322-displaced-siblings.md), whose fixes are the checker's own, and have not been attacked.

The scripts are run from `tests/`. Python had `torch` 2.16, `transformers` 5.27, `accelerate` and `jsonschema[format]`.

| what | how | at | result |
| --- | --- | --- | --- |
| The cases of 38 to 43, and 45 | as they are | 32fa79f, 175a371 | held |
| The case of [44](bugs/bug-44-many-choices-on-an-idle-pool.md) | a copy that waits 500 s, and not 170 | 32fa79f, 175a371 | held, after 240 s and 237 s |
| The example backend | `pytest test_example_backend.py` | 32fa79f with 320 and 321 fixed | 9 passed, none skipped |
| Random schemas | `SCHEMAS=5000 pytest test_schemas.py`, with seeds from 700,000 | the same | 1,050 refused; 7,120 answers and calls, none rejected |
| Odder ones | `python -m manual.odd_schemas 5000 10000` | 32fa79f | bug 320 |
| | the same | 32fa79f with 320 and 321 fixed | 2,443 refused; 4,755 answers and calls, none rejected. One request's number was too small for the script to divide |
| Real models, row by row | `the_real_models_match_transformers` | 3150bc8 | SmolLM2 within 1.1e-5 nats, Gemma within 6.3e-5 |
| Real models, through a pool | `python -m manual.real_chats smol`, and `gemma` | 175a371 | the same tokens and text, within 7e-5 nats |
| Canaries, guesses, turns, streams and kills | `python -m manual.same_answers`, with `200 0`, `1600 1001` and `1600 2000` | 32fa79f | 3,400 requests, each answered or refused as by a plain pool, to the last bit of each log-probability |

In those 3,400, the gateway computed some of 1,262 answers, 730 reused an earlier turn, and there were 900 replays. They had stop strings, split characters, tools, schemas, up to 7 choices, and answers that filled the context.

One long prompt of SmolLM2's had other tokens in `transformers`, for a blank line before a digit. That difference is [known](text.md).

Templates, start and end tokens and model files' keys were attacked only by reading, beyond their cases and the two real models. `scripts/compare-text` was not run again.

## Again, at 1baed25

By another checker, who wrote none of the code. It found bugs [490](bugs/bug-490-long-integers-in-a-prompt.md) and [491](bugs/bug-491-spelling-of-a-prompt.md), which have since been fixed.

| what | how | result |
| --- | --- | --- |
| The cases of 38 to 43, and 45 | as they are | held |
| The case of 44 | a copy that waits 600 s, and not 170 | held, after 288 s on busy cores |
| Random schemas | `SCHEMAS=3000 pytest test_schemas.py`, with seeds from 900,000 | 661 refused; 4,183 answers and calls, none rejected |
| Odder ones | `python -m manual.odd_schemas 2500 910000` | 1,255 refused; 2,338 answers and calls, none rejected |
| Patterns | 32 by hand: POSIX and nested classes, operators in classes, possessive counts, `\b`, rare letters | none passed a text that Python rejects |
| Real models, through a pool | `python -m manual.real_chats smol`, and `gemma` | the same tokens and text as `transformers`, within 7e-5 nats |
| Canaries, guesses, turns, streams and kills | `python -m manual.same_answers 400 7` | 400 requests, each answered or refused as by a plain pool; 93 replays |
| Stop strings | 120 random sets, half of them streamed, against the same answer cut in Python | the same |
| Prompts, before and after templates got [a process](bugs/bug-379-templates-and-memory.md) | `python -m manual.same_prompts`, here and at 32fa79f: both real models, and a template with the date and tools | the same tokens for 46 chats each. Each of Gemma's begins with one start token |
| Prompts against Jinja | the same, with llama.cpp's templates of Qwen 2.5 and 3, Llama 3.1 to 3.3 and Mistral Nemo | the same but for bugs 490 and 491 |
| One user's costly chats | ten kinds, of up to 4 MB, on one to four real templates; the costliest on 8 connections | each took under 0.8 s. Another user's chats took up to 0.65 s, where they had taken 0.06 s |

Those 46 chats have tools, keys out of order, large numbers, odd Unicode and control tokens in a user's text. SmolLM3, Qwen3-Coder and DeepSeek R1 get the plain format for calls, so their chats with tools
cannot be compared with Jinja. The script's Jinja could not run the templates of Hermes 3 and Gemma 2. `the_real_models_match_transformers` and `scripts/compare-text` were not run again.

`tests/test_cache_room.py` passed, but was then less strict than the case of 44: its 16 choices took seconds, so none waited for its turn longer than a step's 24 s.

## A third time, at 0f334f4

By a third checker. This attempt too got wrong answers from an honest pool: bugs [590](bugs/bug-590-fields-that-were-passed-over.md), [591](bugs/bug-591-a-key-that-fooled-the-validator.md) and [592](bugs/bug-592-generators-and-filters.md),
whose fixes are the checker's own and have not been attacked, and [594](bugs/bug-594-pythons-types-in-a-template.md), which has since been fixed. The machine was overloaded. Rows marked * are from 1dc3cf6 with those fixes.

| what | how | result |
| --- | --- | --- |
| The cases of 38 to 43, and 45 | as they are | held |
| The case of 44 | as it is | **proved nothing**: its client gave up after 170 s |
| | a copy that waits 600 s, and is otherwise the same | held, after 313 s |
| Random schemas | `SCHEMAS=3000 pytest test_schemas.py`, with seeds from 590,000 | 631 refused; 4,247 answers and calls, none rejected |
| Odder ones * | `python -m manual.odd_schemas 1500 595000` | 737 refused; 1,401 answers and calls, none rejected |
| Real models, through a pool | `python -m manual.real_chats smol`, and `gemma` | the same tokens and text as `transformers` 5.27, within 2e-5 and 7e-5 nats |
| Real templates * | `SEED=590 manual/template_fuzz.py`, 50 chats for each of `trl`'s 118 | no prompt differed; we alone refused 1, and `transformers` alone 19 |
| Canaries, stop strings, split characters, `n`, seeds, streams and kills | `python -m manual.same_answers 240 591` | 240 requests, each answered or refused as by a plain pool; the gateway computed some of 86, and there were 102 replays |

That script at first called one text wrong, which ended in the bytes `ED BD`. No character begins so, and the pool wrote two U+FFFD, as Python's `bytes.decode` does. Python's incremental decoder, which the script uses, holds them back.
The script now allows for that, and the same requests were asked again.

## A fourth time

By a fourth checker, who mended [594](bugs/bug-594-pythons-types-in-a-template.md). This attempt was on templates alone, and **it did not fail**: it found bugs [660](bugs/bug-660-more-of-minijinjas-ways.md), now fixed, and
[661](bugs/bug-661-scopes-and-attributes-in-a-template.md), which has since been fixed. Both need a template written for the purpose. The fixes are the checker's own. Their files say how they were attacked later.

`SEED=660 manual/template_fuzz.py` ran 50 chats for each of the 220 templates of `trl`, before and after those fixes, against Jinja set up by hand as `transformers` does it.
Both times 9,953 prompts were the same and none differed. We alone refused 2, Jinja alone 24, and both 1,021.

The change to `manual/same_answers.py` was read, and is as strict: it only brings forward two U+FFFD that no later byte could take back.
