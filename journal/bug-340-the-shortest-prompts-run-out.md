# Bug 340: the shortest prompts run out, and are then always real (open)

**How it shows.** A model has only so many prompts of one token, and no canary is sent twice. Once a gateway has sent them all, the coin cannot displace a prompt of that length.
That adds half of such prompts' share of the traffic to the AUC. With thousands of words to choose from, it takes some hundred thousand requests of one token. A chat is never that short.

**Why it stays.** After that, a session of that length is real, or is a repeat, or is not sent at all. A repeat breaks promise 5 too. If the gateway computed all such answers by itself,
any user could have it do all the work. A longer canary in its place makes that other length likelier to be a canary.

**Test.** `known_issue_340_prompts_of_one_token_run_out` in `gateway/language/canary.rs`.
