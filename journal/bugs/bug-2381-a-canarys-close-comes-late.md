# Bug 2381: a canary's close reaches volunteers 130 µs late

**Who found it.** The red team, in drills with drafts. The last stage's wait for the close alone had an AUC of 0.527, where 0.52 is promised.

**Cause.** The gateway ended the attempt, made its draw and built the audit's job, and only then told the volunteers. Every canary has an audit, and only a fifth of other sessions do.

**Fix.** At the last token or a hang-up, it tells the volunteers first.

**Test.** `volunteers_hear_of_a_sessions_end_before_its_draw_is_made` in `crates/gateway` holds the order for a hang-up. The leak itself takes thousands of canaries to show. With the same change on an earlier branch, that feature scored 0.498 on 4,830 canaries. That was not measured again.

**Cost.** None.
