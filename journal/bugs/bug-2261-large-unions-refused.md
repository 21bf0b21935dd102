# Bug 2261: large unions of objects were refused

**Found by** an independent test of the new grammars.

**How it showed.** 50 kinds of 21 fields got "Current row has 2150 items".

**Cause.** Since any member may come first, the parser holds every member of every kind at once.

**Fix.** llguidance's limits are ten times its own. The kernel's limits on time and memory are unchanged.

**Test.** `large_schemas_and_long_answers_are_within_the_parsers_limits`.

**Cost.** Such a schema takes more time for each mask.
