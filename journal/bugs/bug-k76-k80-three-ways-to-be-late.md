# K76 and K80: three ways for a canary to be late

**Who found it.** An independent reading of the floor. Each was then shown in virtual time.

| cause | fix | test |
| --- | --- | --- |
| Each gateway allowed for its own displaced answers only. With two on one auditor and 60 sessions each, too many were displaced ten times as often as planned. | A gateway counts each session beyond its first once for every gateway that shares an auditor. | `gateways_that_share_an_auditor_seldom_ask_it_for_too_much_together` |
| In a crowd a slow probe was taken for one hold-up in each batch. An auditor that was six times slower throughout was allowed twice its best. | A probe also tells how slow its quickest step was, and that much counts for all work. | `in_a_crowd_an_auditor_that_is_slow_in_all_its_work_is_given_the_time_for_it` |
| A user's clock was set only when one of its own sessions began or ended, though its allowance shrinks with the crowd and with an auditor's batch. | All clocks are set when the allowance changes. It follows the number of users to one part in 64. | `a_busy_users_displaced_answers_stay_on_time_when_its_allowance_shrinks` |

**Cost.** With more gateways than auditors, bursts and a user's many choices wait longer, and are an overload sooner. A lone session is as fast as before. The reply to a roll call has one more field.

**What is left.** A gateway does not know the others' sessions, since roll calls are slower than a burst. So many gateways with one session each allow for too few, though the floor's slack covers four displaced answers at once.
On the pace of prompts no user counts for more than one answer in all, so with a share far above 2% and different users at each gateway the allowance is still too low. No drill has shown the change in late canaries.

**Expected to fail.** `known_issue_k80_…` in `crates/dispatch/tests/floor/` shows eight gateways that share an auditor's bursts, on [the present floor](../one-floor.md). The tests in the table went with the old one.
