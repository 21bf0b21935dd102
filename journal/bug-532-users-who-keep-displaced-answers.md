# Bug 532: many users together can make another's canary late (open)

**How it shows.** By reading. Users can hang up until their answers are displaced, and so keep more of those open than the pace allows for. The reference then favours each user's newest.
That protects a new canary, and any canary from one user. But if many users keep opening new ones, at some 50 requests for each, another's long canary falls behind and is late.

**Why it stays.** Slowing the pace for them was tried, and lets the coin move the pace ([bug 460](bug-460-the-pace-tells-the-coin.md)). Favouring the oldest makes every new canary late, at no further cost to those users.

**Test.** `known_issue_532_…` in `gateway/pace.rs`.
