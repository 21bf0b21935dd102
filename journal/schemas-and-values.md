# A schema shapes an answer, and never changes a value

**The problem.** A mask that bans a token makes the model say something else. Under an ordinary schema `30 June 2026` came back as `3006-06-26`, -42 as 42, and the model's `null` as an invented coupon, all labelled `checked`.
Four rounds of [a grammar of our own](json-spellings.md), with trials and tokens that were taken back, had 66 and 92 of 120 tasks right on SmolLM2-360M and -1.7B, where llguidance's stock grammar had 67 and 90. The faults are those of any masked decoder.

**The options,** from a prototype outside the product. Cells are right / loud / silently wrong, of 120. *Changed* counts wrong answers whose unmasked twin was right.

| rule | 360M | 1.7B | changed |
| --- | --- | --- | --- |
| stock masks, with the schema shown | 68 / 5 / 14 | 85 / 0 / 11 | 23 |
| retry when a mask overrules a value | 67 / 4 / 16 | 86 / 0 / 11 | 22: told of a bound, the model bends the value itself |
| fail whenever it does | 34 / 64 / 5 | 83 / 15 / 3 | 1 |
| no mask, then validate | 59 / 32 / 4 | 86 / 10 / 3 | 0, but a small model loses the nesting |
| **a mask writes form, and never a value** | 60 / 23 / 5 | 91 / 7 / 1 | 0 |

## What was built

The model picks with no mask, and the answer's process says whether that pick stays. Only if not is there a mask, and a second pick from the same logits. So most tokens need no mask at all.
What the process says depends only on the model's own picks and what stood for them, which is all that rewinds, canaries and comparisons need.

It departs from the prototype in four ways, each so that a valid document or a value cannot be touched:

- **Quotation marks around a number go from the text, not from the model's context.** Struck from the context, they leave a model that was about to write `"N/A"` to invent a number, and ` "` becomes a lone space, after which no vocabulary has a likely minus. For the same reason a `{` where a number is due is an error.
- **Keys are led from the schema, not by llguidance,** whose grammar has one order of keys. A key of the schema's that comes early stays. llguidance only says how far a stream may go.
- **No key is led in an object that may have others.** `{"id": 7, "age": 31}` is valid there, and a forced first key gives the 7 to `age`.
- **A tool that is not strict is left alone altogether.** That undoes [the earlier choice](loose-tools.md), which now holds only with `coerce`.

The schema is shown with `coerce` too, so that the switch changes nothing but the mask.

## What it gives

Sixty tasks with model-labelled answers, on a pool of two stages in `w8`, at a temperature of 0. Each figure is of one run.

| | right | loud | silently wrong | wrong with no schema too | other |
| --- | --- | --- | --- | --- | --- |
| 360M, f0800d93 | 35 | 1 | 6 | 16 | 2 missed calls |
| 360M, the rule alone | 28 | 12 | 3 | 13 | 2 missed calls, 2 loose calls that do not fit |
| 360M, with the new prompt for tools | 30 | 14 | 2 | 13 | 1 loose call that does not fit |
| 1.7B, f0800d93 | 46 | 0 | 5 | 9 | |
| 1.7B, with both | 43 | 5 | 2 | 10 | |

Three of the loud ones are tasks whose true value the schema forbids. What stays silently wrong is the model's own, such as a low and a high that are swapped. So the rule costs a small model right answers: it is the price of not guessing.

**Time,** in ms, by `tests/manual/schema_cost.py`: the first token, and then each later one. Each column is one run on three cores of a very busy machine, so compare within a column.

| | f0800d93 | now |
| --- | --- | --- |
| no schema | 72, 2.3 | 46, 1.8 |
| a small schema | 78, 2.3 | 56, 1.9 |
| a schema of 120 fields | 104, 2.2 | 82, 2.8 |
| 40 tools | 187, 6.0 | 95, 7.3 |
| 40 strict tools | 230, 5.9 | 138, 7.4 |

The tools, and now the schema too, make the prompt thousands of tokens longer, and that cost was not told apart from the grammar's. The process's reply is now waited for after each pick, where a mask used to be made while volunteers worked. The small schema bounds that wait at about 0.1 ms.

## Measured again

At 7847f772, which leads a model to no key, since [a led key can get another's value](schemas-tried-independently.md). One run each, on four shared cores, with no change to any prompt.

| | right | loud | silently wrong | wrong with no schema too | other | the goal |
| --- | --- | --- | --- | --- | --- | --- |
| 360M, the sixty tasks | 28 | 16 | 3 | 12 | 1 loose call that does not fit | 28 right and 4 silent: met, with no right answer to spare |
| 1.7B, the same | 44 | 4 | 2 | 10 | | 42 and 2: met |
| 360M, twelve nested schemas | 3 | 8 | 0 | 1 | | the prototype had 6, and f0800d93 had 8 |
| 1.7B, the same | 7 | 3 | 1 | 1 | | 10, and 8 |

No strict answer broke its schema, and the three unfit tasks were errors on both models. The prototype led keys, which is probably why it kept the nesting better: the 1.7B's three loud answers all put a key in the wrong object.
The 1.7B also made a call in both tasks that need none.

**The SDKs,** by `tests/manual/sdks_on_the_demo.py`, at their default temperature and with up to 200 tokens. A loop insists on its first call. A cell counts the runs that ended well, and does not judge their values.

| | the demo's 135M, of 10 | with `coerce` | 1.7B, of 4 | with `coerce` |
| --- | --- | --- | --- | --- |
| the guide's example of JSON and tools | 0 | 10 | 2 | 4 |
| OpenAI's Agents SDK: a loop; typed output | 1; 0 | 7; 10 | 4; 3 | 4; 4 |
| pydantic-ai | 0; 1 | 10; 10 | 4; 4 | 3; 4 |
| Anthropic's SDK | 0; 0 | 10; 10 | 4; 2 | 4; 4 |
| Vercel's AI SDK: both, whole and streamed | 0 | 10 | 2 | 4 |

The guide's other two examples ran every time. The 7 is the limit of 200 tokens; without it, 10 of 10 ran. Twice the 1.7B went on calling until the SDK gave up: in the 3 above, and in the Agents SDK's one run at a temperature of 0.

**So on the demo's model the SDKs run only with `coerce`.** It mostly copies the schema where the arguments are due. Three other prompts were tried on it, with six new tasks and the call begun as far as its brace:

| prompt | arguments that fit: greedy, of 6 | sampled, of 30 |
| --- | --- | --- |
| as it is | 1 | 2 |
| the example names the keys | 4 | 9 |
| that, and "Begin the arguments with" the first key | 3 | 8 |
| a signature in place of the JSON Schema | 1 | 9 |

None was taken. The best still fails two calls in three, and one that then fits rolls 20 dice of 2 sides for 3 of 20. It was not tried on the larger models.

**`coerce` is not f0800d93's grammar.** The stock one knows one order of keys and few spellings, so it changes valid answers that the old one kept. A scripted `{"id": 7, "age": 31}` becomes `{"age":4}`, and `25e-08` and `PT1H30S` change too. `coerced` lists each.

## The prompt for tools

Where a template knows no tools, the model got one example with `its name` in it. These are 19 tasks written for the purpose, with model-labelled answers, at a temperature of 0 and one run each.

| example | right on 360M | what went wrong |
| --- | --- | --- |
| `its name` | 7 | 4 calls to `its name`, and 2 that copy the schema |
| `<function-name>` and `<args-json-object>` | 7 | made-up names, and 5 calls that do not fit |
| an empty name, to be filled in | 6 | no tags |
| a sentence, and no example | 6 | 7 lessons in Python |
| a whole call to an invented function | 3 | it is copied |
| each tool, with its required keys and `...` or `<key>` | 6, 3 | those are copied |
| all real names in one example | 10, 9 | the first is picked |
| **each tool's real name, with `its arguments as a JSON object`** | **11** | no call to a placeholder |

Whatever looks like a value is copied. The words for the arguments do no harm, since the brace has to come there. On 1.7B the first and the last row both have 11. Each tool costs about 25 tokens more.

## Made-up optional keys: not solved

Twelve tasks, of which eight have optional keys that the text does not give.

| after the schema | right on 360M | on 1.7B |
| --- | --- | --- |
| **"If you were not given a value, write null."** | 3 | 7 |
| "Never make up a value", and the keys that may be null | 2 | 7 |
| "Leave out each optional key whose value you were not given." | 1 | 7 |
| the first, with `null` among those keys' types | 1, and lists are copied | not run |

No wording moved these models. A mask that ended the object would drop true values just as silently.

## Wrong guesses

- That two parsers would do for a call's frame, one for the template's spelling and one for any. A model that wrote one blank of its own was then led into a name of noise. There are three.
- That a validator needs no help with numbers. It rounds an integer of more than 64 bits, perhaps onto its bound.
- That the guide's example would run on the demo's 135M as it stood. That model says that the capital of Peru is Puna, and copies a tool's schema for its arguments, so the example asks to be coerced.
