# Bug 2266: a very large set of tools runs out of its grammar's time

**Found by** an independent test of the new grammars.

**How it showed.** 128 tools of 24 fields, many with formats and bounds: strict ones got a 400, and the others were held to no schema.

**Cause.** The new grammars take longer to write and to compile, and each field's numbers and strings were worked out anew.

**Fix.** In part. Those are now worked out once for each type and set of limits. In one run the strict tools were then followed, and the loose ones still were not, so this size is on the edge of the 2 s. **Still open.**

**Test.** None in the repository, since it depends on the machine's speed.

**Cost.** None.
