# Bug 2403: a string that the model had ended grew

**Found by** an independent test of clients.

**How it showed.** `report.txt` became `report.txt_docs`, and the choice `read` became `read_write`.

**Cause.** The token `",` was banned, since the schema had no further field, and the next best went on inside the string.

**Fix.** A banned token with a quotation mark gives way to another that has one, if any is allowed.

**Test.** `test_a_string_keeps_the_value_that_the_model_gave_it`.

**Cost.** A third set of bits with each mask.
