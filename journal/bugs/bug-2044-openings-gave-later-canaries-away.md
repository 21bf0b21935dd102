# Bug 2044: auditors' calls about earlier turns gave later canaries away

**How it showed.** In an independent test of blame, a coarse volunteer ranked sessions by how many earlier turns on their cache it had been asked to open. The AUC was 0.74, where 0.52 is promised.

**Cause.** A canary's later turns are canaries too. Every canary was audited, and a fifth of the rest, and volunteers see the audits of a coarse route.

**Fix.** On a language model's coarse routes a canary is drawn like any other session. Promise 2 never counted on canaries.
Drawing whole conversations would also make the two alike, but would tell a cheater which later turns are safe.

**Cost.** Four in five canaries on such routes are no longer audited, so a little more evidence comes of users' requests.

**In `exact`.** Canaries on these routes are all audited, which volunteers do not see. But if an audit lasted while its volunteer began hundreds of other attempts, the gateway asked it to keep that hop: every canary's, and a fifth of the rest.
Now a canary that the draw passed over is named in no such call, and opens no draw. Its volunteers are excused for not showing it once they need no longer hold it, and not before.

**Test.** `volunteers_are_asked_to_open_a_canarys_turn_no_more_often_than_a_users` in `crates/dispatch/tests/gateway/draw.rs`. Beside it are `volunteers_are_asked_to_keep_a_canarys_turn_no_more_often_than_a_users` and `a_volunteer_answers_for_an_old_hop_of_a_canary_only_if_it_was_asked_to_keep_it`.
