# Bug 2262: `maxLength: 0` was refused

**Found by** an independent test of the new grammars.

**How it showed.** "End number in range cannot be 0".

**Cause.** llguidance's Lark takes no `{0,0}`.

**Fix.** The empty string is written as such.

**Test.** `large_schemas_and_long_answers_are_within_the_parsers_limits`.

**Cost.** None.
