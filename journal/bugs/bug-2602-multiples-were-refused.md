# Bug 2602: multiples of a step were led to other values

**Found by** an independent test of JSON answers, as a lead.

**How it showed.** Under `multipleOf: 0.75`, `7.5e0` was taken back. A property test then showed the same for `-0.24` under a step of 0.012 with any maximum.

**Cause.** Steps that last digits cannot tell are left to llguidance. It wants all of the step's decimals, as in `7.50`, while its bounds refuse some numbers that end with 0.

**Fix.** The parser is given the missing zeros. The multiples that are less than 1 from a bound or from 0, where its bounds go wrong, are listed beside its rule.

**Test.** `a_number_passes_in_any_spelling_if_and_only_if_it_is_a_multiple_of_its_step`, a seeded property over 300 schemas.

**Cost.** Up to 6,000 constants for such a field. They are not listed for a step under 0.001, or near a bound of a million or more.
