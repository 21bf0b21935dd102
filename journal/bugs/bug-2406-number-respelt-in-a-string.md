# Bug 2406: a number in a string let it pass `maxLength`

**Found by** an independent test of the fixes to JSON answers.

**How it showed.** With a limit of 10, a model that wanted `Price 1.50, or less` failed its request.

**Cause.** A string was known by its taking a backslash, which a full one does not. So the parser got `1.5,` for `1.50,`.

**Fix.** The parser is asked from before the number.

**Test.** `test_a_number_in_a_string_counts_in_full_towards_its_length`.
