# Bug 430: a volunteer stops "with work unfinished" if a gateway's key is withdrawn while it leaves

**How it showed.** In the record of seed 513 at 1baed25, a gateway's key was replaced 2 s after a volunteer's Ctrl-C. The volunteer ended 2 s later with code 0, and said that its work was unfinished.
That breaks H7 by the letter. No request failed for it, and nobody was blamed.

**Cause.** The volunteer rightly hangs up on that key, and `Membership::leave` takes the broken call for a gateway that still has work. It still waits for the other gateways.
A gateway that dies meanwhile has the same effect, which the recorder allows. One whose link had closed before the Ctrl-C is not asked at all.

**Open.** It was found after the last fixes, and no fix was tried. Such a gateway can confirm nothing, so all that could change is what the volunteer says.

**Test.** `test_a_leaver_is_done_though_the_key_of_a_gateway_is_withdrawn_meanwhile` in `tests/test_volunteer.py` is expected to fail.
