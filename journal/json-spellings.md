# Every spelling of an answer in JSON

Superseded by [schemas and values](schemas-and-values.md). The grammar that this describes was last in f0800d93.

**The problem.** llguidance's grammar for a schema allows one spelling of each document. A model that began another was pushed to another value, which was valid and `checked`:
bugs [2016](bugs/bug-2016-escapes-garbled.md), [2017](bugs/bug-2017-fields-out-of-order-dropped.md), [2018](bugs/bug-2018-exponent-cut-off.md), [2201](bugs/bug-2201-indented-json-emptied.md) and [2202](bugs/bug-2202-numbers-within-bounds-changed.md).

| option | why not |
| --- | --- |
| llguidance's options | They reach neither the order of keys, nor exponents, nor escapes under a pattern or in a key. |
| Loosen the schema, and let validation fail the answer | Nothing would make a small model write a required key or keep a bound. Not built. |
| Decode escapes before the matcher | Each mask needs a walk over many tokens, and it mends escapes only. Not built. |
| **Write the grammar ourselves, in llguidance's Lark** | Chosen: `crates/gateway/src/language/json`. |

llguidance still says which schemas can be followed, so the same ones are refused.

A wider mask also gives a model more ways to put off what it has to write. So a token that begins an escape, a line break or an exponent, or adds a digit to a number that could end, is picked only if the model would pick it with no mask.

## Numbers

SmolLM2-135M, eight small schemas that it was not shown, eight seeds each, 100 tokens. *Closed* schemas have `additionalProperties: false`, as strict ones do. No request ended with `invalid_schema` in any row.

| of 64 answers | closed: cut by `length` | closed: tokens | open: cut by `length` | integers with a point, closed and open |
| --- | --- | --- | --- | --- |
| before | 3 | 1,353 | 10 | 0 |
| every valid spelling, and four unlisted keys before the required ones | 3 | 1,561 | 49 | 21 |
| chosen | 3 | 1,500 | 20 | 0 |

Under an open schema the model now indents, and in the cut answers that were read it went on to invent keys.

## Wrong guesses

- **An integer may be written `5.0` or `1.5e3`.** The model wrote `5.0` for most ratings, which typed clients refuse, and a price of `1.99` had to be finished as `1.99E12`. Integers now have no point, and such a number ends where its point would be.
- **A few unlisted keys may come before the required ones.** The model began with keys of its own, and three answers in four never ended. That is now allowed only where a schema has `additionalProperties`, and not as false, or a pattern for keys that begins with `^`; or where the prompt has an example with the required keys, since `{"id": 7, "age": 31}` would otherwise give the age 7.
- **Bounds and steps can be intersected over the whole number.** The lexer ran out of fuel on `1.5e3`. Each range of exponents now has a form of its own.

## Trials

Those grammars still had to guess at a token's time. Under a maximum of 5, `9` may become `9.5` or `9e-3`: a mask that bans it loses the second, and one that allows it must bend the first.

| option | why not |
| --- | --- |
| Allow it, and steer to an exponent | 9.5 became 0.95 ([bug 2260](bugs/bug-2260-steered-to-any-exponent.md)). |
| Allow it, and fail the answer | Strict schemas would fail whenever a model misses a bound. |
| Rewind the volunteers' caches | Canaries and the reference would have to learn it too. |
| **Hold the tokens back, and go on from before them in a new session** | Chosen: `language/completion/trials.rs` and `language/grammar/follower.rs`. To volunteers it is a later turn. |

So masks are narrow again, with no exponents, and the model's own pick is judged apart from them. The grammar gets each number plainly written, and a hidden mark before an unlisted key that comes early.
An integer that was written `5.0` or `1.5e3` is shown as `5` or `1500`.

`tests/manual/schema_endings.py` gave this, on other prompts than the table above. Each figure is of 128 answers.

| | closed: cut by `length` | open: cut by `length` | `invalid_schema`, closed and open |
| --- | --- | --- | --- |
| 20ced15e | 9 | 33 | 0 and 0 |
| with trials | 6 | 30 | 1 and 0 |

## What it costs

- Each lost trial takes a further session, whose rows its user pays for. An answer has at most eight, and then keeps to its masks.
- A stream pauses during a trial.
- An enum of 10,000 strings takes 0.4 s to compile, of the 2 s that a grammar has.

## Still banned, though valid

- Unlisted keys before the required ones, and required ones beyond about 60 out of their order, once the model has had to be led.
- A number of over 64 characters that is not plainly within its bounds, and unlisted arguments of a tool that lists its own.
