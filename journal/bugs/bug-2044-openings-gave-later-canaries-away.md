# Bug 2044: auditors' calls about earlier turns gave later canaries away

**How it showed.** In an independent test of blame, a coarse volunteer ranked sessions by how many earlier turns on their cache it had been asked to open. The AUC was 0.74, where 0.52 is promised.

**Cause.** A canary's later turns are canaries too. Every canary was audited, and a fifth of the rest, and volunteers see the audits of a coarse route.

**Fix.** On a language model's coarse routes a canary is drawn like any other session. Promise 2 never counted on canaries.
Drawing whole conversations would also make the two alike, but would tell a cheater which later turns are safe.

**Cost.** Four in five canaries on such routes are no longer audited, so a little more evidence comes of users' requests.

**What is left.** Canaries on routes in `exact` are still all audited, which volunteers do not see. But if such an audit lasts while its volunteer begins hundreds of other attempts, the gateway asks it to keep that hop. That has not been measured.

**Test.** `volunteers_are_asked_to_open_a_canarys_turn_no_more_often_than_a_users` in `crates/dispatch/tests/gateway/draw.rs`.
