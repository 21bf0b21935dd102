# 235. A member could say hello without end

**Seen.** By reading, and then with `hostile-volunteer hellos`. A gateway and an auditor checked the invitation of every hello on a link that they had accepted, on the thread that serves everybody.
Only strangers are held to a share of that thread. One such volunteer made another user's answers take 0.10 s, where they took 0.03 s.

**Fix.** A hello on a link that is accepted closes it. No stock volunteer sends one.

**Test.** `test_one_that_says_hello_again_and_again_loses_its_link`.

**Cost.** None.
