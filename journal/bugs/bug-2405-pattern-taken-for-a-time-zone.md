# Bug 2405: a string under a pattern was filled with `Z`

**Found by** an independent test of the fixes to JSON answers.

**How it showed.** Under `^[A-Za-z0-9 .,:+-]*$`, `Hello, World!` became `Hello, WorldZ`.

**Cause.** Any place where both `Z` and `+01:00` could end a restricted string was taken for a time's zone, where a banned pick gives way to `Z`.

**Fix.** A place that also takes `ZZ` is no zone.

**Test.** `test_a_pattern_that_could_spell_a_time_zone_is_not_led_to_one`.
