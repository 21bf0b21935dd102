# Bug 2050: one number from one volunteer aborts every gateway that drafts

**Who found it.** Two independent tests, of blame and of stress.

**How it showed.** A volunteer said that a row takes `Duration::MAX` on its uplink. Each gateway that routed a session through it, and considered guesses, died at the first token: "overflow in iter::sum over durations".

**Cause.** The dispatcher clamped its own copy of the number. The gateway kept another, as it came.

**Fix.** `protocol/src/message/claims.rs` bounds `Line::row_time`, `Behind` and `Hello::exact_speed` as they are decoded, so there is no unbounded copy. The last could be NaN, which passes `clamp`.
`sessions_max` is only ever widened or compared. An offer's memory is used as a float, and a volunteer's counts are only shown.

**Tests.** `a_gateway_serves_through_a_volunteer_whatever_numbers_it_states` in `lab/tests/pools/extremes.rs` sends the extremes of all four to a serving gateway with a draft model. `claims.rs` tests the decoding.

**Cost.** None. The bytes are the same.
