# Bug K65: a hung disk left a checked request with no reply

**Found by** an independent test of known bugs.

**How it showed.** With one auditor, a request whose audit found a hit got nothing for 40 s, and `/readyz` gave 200.

**Cause.** The gateway confirms such a hit itself, and waited for the stage's file without limit.

**Fix.** After 15 s, and a second for each 10 MB, the audit counts as not made. The answer goes out `unverified`, and the gateway is unready until the read ends. Passing the hit on unconfirmed would let one stolen auditor's key expel anybody.

**Tests.** `test_a_request_is_answered_though_its_hit_cannot_be_confirmed` in `tests/test_hung_disks.py`.

**Cost.** Hits of that time are not counted, as when no auditor is up. Before, they counted once the disk answered.
