# Bug K65: a hung disk left a checked request with no reply

**Found by** an independent test of known bugs.

**How it showed.** With one auditor, a request whose audit found a hit got nothing for 40 s, and `/readyz` gave 200.

**Cause.** The gateway confirms such a hit itself, and waited for the stage's file without limit.

**Fix.** After 15 s, and a second for each 10 MB, the audit counts as not made. Until the read ends the gateway is unready, and answers are `unverified` unless two auditors are up. Passing the hit on unconfirmed would let one stolen auditor's key expel anybody. Doubting the pair could get an honest neighbour stopped, and holding every stage in memory would cost each gateway the whole model.

**Tests.** `test_a_request_is_answered_though_its_hit_cannot_be_confirmed` in `tests/test_hung_disks.py`.

**The rest.** The hit that could not be confirmed now counts as a hop that its volunteer alone has not shown. So it serves a term in quarantine, in `exact`, at every gateway. The same test holds it to that.

**Cost.** That one hit never counts, and a cheater that behaves in `exact` is flagged only if it cheats again after its term. Nobody else is caught through that gateway meanwhile, as when no auditor is up.

**No test is expected to fail.** One was tried, which lets the disk answer again just after the term begins. A hit then counted after all in 3 of 11 runs, probably by the look-back, so it would have passed by chance.
