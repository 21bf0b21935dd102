# 25. One slow gateway stopped all auditing

**Seen.** An idle gateway's reports reached the leader, but it gave up on each answer. A healthy gateway then marked every answer `unverified`, said `"auditing": true`, and grew by 7 MiB a second.

**Cause.** The leader waited for the stale marks of any gateway that reported. Nothing settled, and tensors were held until it did.

**Fix.** A report says whether it asks for a lease, and one that does not is answered and not recorded. A gateway without a lease asks only once an answer has reached it.
Merely ignoring gateways that have no lease would not do: the very answer gives them one.

A gateway that is held up now says `"auditing": false`. It keeps at most 64 MiB of tensors for unfinished attempts, beyond those that the quota of unsettled ones allows.

**Tests.** `a_gateway_whose_reports_arrive_and_whose_answers_do_not_holds_up_nobody`, `test_a_gateway_that_gives_up_on_the_leader_s_answers_costs_another_no_audit`,
and `test_a_gateway_that_is_held_up_keeps_few_tensors`.

**Cost.** A lost lease comes back one round trip later. The others still wait up to 3.2 s for a gateway that has just become slow.

**Checked independently.** By reading, and in drills with a majority killed, paused and cut off. No answer was `audited` 2 s into an outage.
The case that first showed it is now `test_an_idle_gateway_700_ms_…` in `tests/test_hangs.py`, with the same times and shares. It redirects connections, since a changed pool file no longer holds.
That copy was compared with the case independently, and is as strict. It runs without canaries; with them it passed once too.
