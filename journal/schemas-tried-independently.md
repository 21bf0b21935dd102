# The rule for schemas, tried with other schemas

[The rule](schemas-and-values.md) was tried at 7a79e20c, with schemas that had no part in making it. Each figure is of one run. What counts as right is model-labelled.

## A scripted model

24 schemas as pydantic and zod write them: tagged unions, recursion through `$defs` and `#`, tuples, maps, formats, bounds, bare scalars, and keys such as `$ref`, `a/b~c` and the empty one.
51 documents, cut into tokens at random, gave 135 cases as formats, strict tools and loose tools. Each was asked five ways: on the three APIs, streamed or not, sampled, and checked. All were asked again with a canary share of 1, and the strict ones with `coerce`.

The five ways always agreed. No finished strict answer broke its schema, each loose call was the model's own, and each error about a value had its path, the value and a receipt. No valid document was refused under a schema that was taken.

## What was found

Each numbered one [has since been fixed](wrong-values-labels-and-leaks.md).

| bug | what happens |
| --- | --- |
| 3160 | A schema is refused if the stock grammar cannot take it, though without `coerce` that grammar only paces a stream: `uniqueItems` (a `set`), `propertyNames` (a record), `not`, a lookahead (zod's e-mail address), and the formats `uuid4` and `path`. f0800d93 refused the same. |
| 3161 | An object that has all its keys is closed at once, so `{"a": "red", "blue"}` gives `"red"`, and a key that comes twice keeps its first value. |
| 3162 | A strict tool whose root is a `$ref`, as that of a recursive pydantic class is, has no slip mended: `"4"` for an integer is an error. The `type` that each tool is given counts as a case that allows any object. |
| 3163 | Under `coerce`, a bare `85 000` gives 85, and `coerced` is empty. |
| 3164 | A model that is led to a key may write there what it meant for another. |

Under `check` with tools, `invalid_schema` quoted a call's value before it was known to have passed. It did so on each API, streamed or not, with the auditor gone. Its test is in `tests/test_checked_calls.py`.

## Can a led key get another key's value?

Yes. The led key is in the model's context before it picks the value, so no value is moved. But a small model may pay no heed to it. The seeded property cannot see this, since it exempts the key.

SmolLM2-360M was given eight sentences under two keys that are easily swapped, at a temperature of 0, and the same prompt's tokens with no schema to hold it.
Four finished answers had a value under the wrong key, such as `"loser": "Spain"` for "Spain beat Italy". In three of them the free model copied the schema, which would have been an error; in the fourth it made the same swap by itself.
No value that the free model had under the schema's own key was changed. So leading turns some errors into silent wrong answers, as it turns others into right ones.

In 18 further requests to that model, -14 under a minimum of 0 was an error, and with `coerce` 14 with its path. One strict call copied `its arguments as a JSON object` from our example, and was an error.
