# Bug 2683: `publish` could not move the verifier that led

**Found by** an independent test of the operator's tools.

**How it showed.** `publish` said that no majority took the file, however often it was repeated. Every later `rotate` from that folder failed too.

**Cause.** The command goes by the new file's URLs, where the leader did not listen yet. The others took the file, and did not pass it on.

**Fix.** The leader asks them for a later file every second, as a verifier that is out of touch already did.

**Test.** `test_the_verifier_that_leads_can_move` in `tests/test_editions.py`.

**Cost.** One small call a second to each follower.
