# Bug 2821: an old receipt forgot that the gateway had computed a part of its answer

**Found by** an independent test of clients' records.

**How it showed.** A canary displaced some of a request's choices. Past the retention window its receipt said `served_by: null` beside `route_complete: true` (10 of 19).

**Cause.** That fact expired with its row. The receipt itself shows it only if the first choice was displaced.

**Fix.** It is kept as a part of the route, in the same bounded room, and is given up only together with the claim that the route is complete. It is no longer noted where the receipt says it, or one answer in fifty would use that room.

**Test.** `the_gateways_part_in_an_expired_answer_…` in `crates/trust/tests/labels/window.rs`.

**Cost.** Some two bytes in the ledger for each such answer. Beyond a million of them the oldest read `unverified`, as other answers do whose routes are given up.
The test of a window's size notes displaced answers as the gateway now does, and so stores nothing for them. If one answer in fifty were displaced only in part, it would exceed its 1.3 MB.
