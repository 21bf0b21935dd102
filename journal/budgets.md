# Budgets and usage

**The problem.** A token limited only rates, at each gateway by itself, and nobody could see who had used what. A total has to outlive restarts and hold across gateways, yet inference must go on without the verifiers.

| option | what it gives | why not |
| --- | --- | --- |
| Charge through the ledger | an exact total | A commit before each request, and nothing served in an outage. |
| Report charges to the ledger afterwards | copies on five disks | Each user's traffic in the log and its snapshots, no sharing in an outage, and a restore takes charges back. |
| Split each budget among the gateways | never overdrawn | A user whom a balancer keeps at one gateway gets only a part. |
| One count for each gateway, merged by maximum | few rows | A gateway on an empty disk counts from 0 again, and its new charges hide under its old count. |
| **One count for each process, merged by maximum** | no waiting, and an old disk takes nothing back | Taken. It is soft by about a second, and has a row for each token and each start in which that was used. |

Only the last was built; the others were ruled out by these arguments, and no speed was measured. `docs/operating.md` has the bound.

**Open requests count too.** With charges alone, a user could open 2,048 requests on a budget's last token. Each request now sets aside what it pays ahead for its rate: its prompt, and up to 1,024 tokens of answer.
The last request may be larger than what is left. To refuse it would leave a remainder that a client with a generous `max_tokens` could never use.

**A token carries its budget and its expiry,** under the issuer's signature, so gateways still keep no list of users. Both are optional parts of the old form, and old tokens read as before.

**A spent budget is a 429 with `insufficient_quota`,** as at OpenAI. Its clients repeat every 429 twice, so the response also says `x-should-retry: false`.

**What it costs.** Rows are never deleted, and a gateway copies no more than 2^20 of them. Counts are not signed, so a thief of a gateway's key can use up any budget; it could already reuse the tokens that it saw.

**Tests.** `each_charge_counts_once_…` in `crates/node/src/gateway/api/usage/table.rs` copies and restarts at random, on 200 seeds. `tests/test_budgets.py` uses the `openai` client on two real gateways.

**A mistake.** The file's handle first lived in an async task. Closing redb writes, so a gateway whose disk hung no longer ended on SIGTERM. `test_a_node_serves_and_ends_…` in `tests/test_hangs.py` showed it, and one thread now owns the file.
