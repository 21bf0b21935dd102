# A tool that is not strict

**The problem.** Every tool's schema was compiled whole, so one `uniqueItems` from pydantic or `propertyNames` from zod, among an agent's many tools, failed each of its requests, even a greeting. The error named no tool.

| option | why not |
| --- | --- |
| No grammar for such tools, as at OpenAI | Small models need it most, and a volunteer could then break any call. |
| llguidance's `lenient` alone | It passes over keywords and formats that it lacks. A pattern that looks ahead, a lost `$ref` or `"required": true` still fail. |
| Always keep only the safe keywords | It drops the patterns and bounds that were followed before. |
| **Follow as much as can be followed** | Chosen. |

Each such tool is compiled leniently. If the whole grammar fails, each tool is tried alone, and one that fails gets its *outline*: types, names and choices. If that fails too, it takes any object.
The other tools lose nothing, and a strict one that fails is named.

Some schemas end the grammar's process, by time or by an overflow, and others fail only in the middle of an answer. Then a new process takes over, in which all tools that are not strict take any object.
Whatever fitted before fits that too, so the answer goes on. Both processes' time is charged. Here the culprit is not known, so an error lists the strict tools.

1,000 random schemas of `tests/test_schemas.py`, as tools that are not strict, failed no request. With the grammar's process killed by hand after 30 characters of a call, the answer went on to its 3,000 tokens,
and with `strict` it ended with an error that named the tool.

**The cost.** A call to such a tool is no longer validated by the second library, since the only thing to do about a failure was to fail the request. So it may hold 29 February of a common year. `strict: true` gives all that there was.
