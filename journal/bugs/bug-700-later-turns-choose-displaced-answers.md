# Bug 700: users could keep only displaced answers without hanging up

**How it showed.** By reading. The fix of [bug 532](bug-532-users-who-keep-displaced-answers.md) put users who hang up behind the others. But a later turn is displaced if its earlier one was.
So a user could ask for one token at a time until an answer said `served_by`, and then go on with a long turn. Many who did so made anybody's older canary late, as before.

**Fix.** A user who goes on with a displaced conversation counts as one who has hung up. Only the reference's order changes.

**Cost.** An honest user who does so is as open to bug 532 as one who has hung up.

**Test.** `the_later_turns_of_displaced_conversations_…` in `gateway/language/canary.rs`. It holds the order, and the lateness was not shown on real processes.

**Checked independently.** Once: 20 users went on with displaced conversations, and twelve canaries were late. None of a bystander's nine answers was displaced, so its protection was not shown.
