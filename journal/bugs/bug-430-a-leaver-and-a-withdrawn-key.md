# Bug 430: a volunteer stops "with work unfinished" if a gateway's key is withdrawn while it leaves

**How it showed.** In the record of seed 513 at 1baed25, a gateway's key was replaced 2 s after a volunteer's Ctrl-C. The volunteer ended 2 s later with code 0, and said that its work was unfinished.
That breaks H7 by the letter. No request failed for it, and nobody was blamed.

**Cause.** The volunteer rightly hangs up on that key, and `Membership::leave` took the broken call for a gateway that still had work.

**Fix.** If a link ends while it leaves, the volunteer logs that and dials again, with no hello. A gateway that is up has it wait until its hops are audited.
One that is down, or whose key is withdrawn, is not waited for, just as if it had been so before the Ctrl-C. "With work unfinished" is left for a second Ctrl-C, and for a gateway that still needs the volunteer, which the log names.

**Tests.** `test_a_leaver_is_done_though_the_key_of_a_gateway_is_withdrawn_meanwhile` and `test_a_leaver_is_done_though_a_gateway_dies_meanwhile_and_says_so` in `tests/test_volunteer.py`, and `a_leaver_whose_link_breaks_asks_again` in the node.
The gateway's wait on the new link has no test of its own.

**Cost.** After a broken link a leaver waits 0.8 s, and for one dial. It takes a gateway that it cannot dial for one that is down.

**Checked independently.** A leaver with hops yet to be audited was kept from dialling a live gateway. It logged that the gateway was gone, and said "Left" a second later. In two runs it was not put in quarantine, before or after it came back: its neighbour holds its tensors too. By reading, two neighbours that leave so together are in quarantine until they come back and show them, as after a crash.
