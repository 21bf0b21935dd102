# Bug 2806: a model is led to optional keys, and makes up their values

**Found by** an independent test of small models, against 20ced15e. **Open, and not tried.**

**How it shows.** Under a closed schema of `name`, an optional `phone` and `age`, and `city`, SmolLM2-360M adds a phone number and an age to "Tom Hill lives in Leeds", in 7 of 7 answers. 20ced15e did in 1.

**Cause.** After its last required key the model writes a comma, for a key of its own. Since [bug 2017](bug-2017-fields-out-of-order-dropped.md) the optional keys that it has skipped may still come, so the comma is allowed, and then only they are.

**What could be done.** Take the comma back and end the object, if the key's first token is banned and no required key is missing. That costs a session each time, and loses a model's `telephone` where the schema has `phone`.

**Test.** `test_a_model_is_led_to_no_optional_key` is expected to fail.
