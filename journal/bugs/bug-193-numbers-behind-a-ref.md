# Bug 193: a `$ref` hid a number that could not be held

**How it showed.** A schema pointed into its own `default`, or into a key of its own making, at `{"const": 1000000000000000000000001}`. The answer had another number, and ended with `stop`.

**Cause.** [Bug 40](bug-40-broken-schemas.md)'s check of numbers passed over those places, and both libraries rounded alike.

**Fix.** The validator drops `default` like other remarks, so a `$ref` into it is refused. Large numbers are refused in the other places too.

**Test.** Two more schemas in `KNOWN` of `tests/test_schemas.py`.

**Cost.** Such schemas get a 400.

**Checked independently.** By reading, no other place hides a number. The same validator had [bug 250](bug-250-mixed-drafts.md).
