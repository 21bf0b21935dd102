# 2267. Copies for a hung auditor reset the watch for its hang

**Found by** CI, after gateways had begun to offer taints and bindings to every trusted node at each new link.

**Seen.** An auditor whose threads hung went away and came back every 5 s, and was never found to hang.

**Cause.** Its outbox checks an offer on a thread, so it never replied. The gateway took that for a stalled link, and closed it, which began each audit's watch anew. This is [bug 1100](bug-1100-a-late-step-reset-the-watch-for-a-hang.md) by another way.

**Fix.** A carrier declines an offer that it could not check within a second.

**Tests.** `test_audits_that_hang_are_given_up_though_small_ones_go_on` and `test_no_answer_is_audited_while_the_only_auditor_is_known_to_end_no_audit` in `tests/test_outage.py`, both unchanged.
