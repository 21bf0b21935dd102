# Bug 322: a choice was refused while its displaced siblings were computed

**How it showed.** This is [bug 44](bug-44-many-choices-on-an-idle-pool.md) by another way. On an idle pool, a request with `n` = 3 ended with "the pool is overloaded", and its two finished choices were thrown away.
Canaries had taken the place of those two, each might have grown to the whole context, and the reference took over 20 s for them. With a large model and a chat that gives no `max_tokens`, only the first of these is rare.

**Cause.** Each choice waited for the reference's room as if it were a request of its own, for at most 20 s. Its own siblings filled its user's share.

**Fix.** Once one choice has been let in, the others wait for as long as it takes, or until the user hangs up.

**Test.** `a_choice_outwaits_its_displaced_siblings_and_another_request_is_refused`, in `crates/node/src/gateway/core/canaries.rs`. On real processes, the request above now gets all three choices.

**Cost.** Such a request holds its share of the pool while it waits.

**Checked independently.** By reading only: a choice that waits ends when its user hangs up, and holds no more than that user's share.
