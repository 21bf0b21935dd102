# Bug 2408: a list of integers came back empty

**Found by** an independent test of the fixes to JSON answers.

**How it showed.** A model that began `"ids": ["17"` gave `"ids": []`.

**Cause.** A banned token with a quotation mark gave way to any allowed one with such a mark, here `],"`.

**Fix.** That of [bug 2403](bug-2403-an-ended-string-grew.md): the two must be alike up to the mark.

**Test.** `test_a_list_is_not_closed_because_the_model_would_quote_its_numbers`.
