# Bug 2223: one long comparison got its user's other requests a 429

**Found by** an independent test of clients.

**How it showed.** They waited behind it, and were refused after 25 s.

**Cause.** It kept its user's turn to its end.

**Fix.** It gives the turn up once it is prepared. A user's comparisons have a line of their own.

**Test.** `test_a_long_comparison_holds_up_none_of_its_users_other_requests`.

**Cost.** A comparison that has waited 25 s for earlier ones gets a 503, where it got a 429.
