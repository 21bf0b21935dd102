# Bug 48: one request shut the gateway

**How it showed.** A prompt of 27,000 tokens with `n` = 16 got everybody else a 503 for minutes.

**The cause.** All users shared one limit on inputs, which was tested before a request was added to it.

[One admission](../one-admission.md) had mended that example, but not the kind:

- A user's first request was still let in at any size, so on a wide model one prompt could fill the limit.
- The 16 choices all sent their prompts at once, where 16 requests would have taken turns. Another user then waited over 3 s for 14 of 20 one-token answers.

**The fix.** Memory is never overbooked, by a first request either. A request may have a third of it and a user a half, so the largest request fits beside all that
any one user holds. The limit on inputs is at least three of the model's longest prompts. Each choice counts toward its user's share of the volunteers' work.

**The tests** are `memory_is_never_overbooked…` and `many_choices_give_volunteers_no_more_rows…` in `admission.rs`.

**The cost.** With a long prompt, only two choices for each pipeline run at a time.

**Checked independently.** Twelve clients of one user sent 16 choices each, with long prompts, with 8,000 tokens and with unread streams. Another user got every answer, within 0.2 s.
