# Bug 2403: a string that the model had ended grew

**Found by** an independent test of clients.

**How it showed.** `report.txt` became `report.txt_docs`, and the choice `read` became `read_write`.

**Cause.** The token `",` was banned, since the schema had no further field, and the next best went on inside the string.

**Fix.** A banned token with a quotation mark gives way to another that is alike up to that mark, if any is allowed. With just any such token, `Eve` still became `Eve,`.

**Test.** `test_a_string_keeps_the_value_that_the_model_gave_it`.

**Cost.** A list of those tokens with each mask.
