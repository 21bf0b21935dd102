# Bug 40: accepted schemas were broken

**How it showed.** Five kinds of schema were accepted, and answers that ended with `stop` broke them: 64-bit ids, `exclusiveMinimum: 0`, a pattern that forbids quotes, `minProperties`, and dates.

**Cause.** llguidance keeps these only nearly, and nothing looked at the result.

**Fix.** The `jsonschema` crate validates the answer, or each of its calls, wherever the grammar would let it end. It runs in the answer's own process, under the same limits.
An answer that fails ends with the error `invalid_schema`. A bare number goes on instead, since it may yet fit. Numbers that a schema would lose in rounding are refused at once.
Random schemas then found the date `0000-05-04`, which RFC 3339 allows and Python does not. The year 0 and leap seconds now fail too.

**Tests.** `tests/test_schemas.py`. It holds 200 random schemas against Python's `jsonschema`, with decimal arithmetic, and `SCHEMAS=5000` makes that a long run.
In that run 1,113 requests got a 400, and the others gave 6,912 finished answers and calls, none of which Python rejected.

**Cost.** One choice that fails fails its whole request. A schema that is not valid JSON Schema gets a 400, as does a bound that is 2^53 or more and no 64-bit integer.
An answer nested more than 127 deep fails. An answer that ends with `length` is not validated.

**Checked independently.** Some 50 hostile schemas on a real pool: none fetched a URL or a file, hung, or stopped the gateway, and no difference between dialects of patterns broke a schema. They found bug [193](bug-193-numbers-behind-a-ref.md).
Schemas that mix drafts were still broken: [bug 250](bug-250-mixed-drafts.md).
