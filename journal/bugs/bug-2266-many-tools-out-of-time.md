# Bug 2266: a very large set of tools runs out of its grammar's time

**Found by** an independent test of the new grammars.

**How it showed.** 128 tools of 24 fields, many with formats and bounds: strict ones got a 400, and the others were held to no schema.

**Cause.** The new grammars take longer to write and to compile, and each field's numbers and strings were worked out anew.

**Fix.** Grammars have no exponents any more, each pattern and class of letters is worked out once, and a grammar gets a second more for each 16 tools, up to 10 s.

**Test.** `test_each_of_very_many_large_tools_keeps_its_schema`, in which no two of 3,072 fields have the same limits.

**Cost.** That request takes some seconds of a processor, where it took under one in version 2. Its user pays for them.
