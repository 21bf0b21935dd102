# Bug 44: `n` = 16 failed on an idle pool with few caches

**How it showed.** With room for 4 sessions, the later choices waited for their own siblings' seats. That counted toward the 24 s in which a step must
come back, so the request ended in a 503, and the finished choices were thrown away.

**The cause** was that of [bug 49](bug-49-choices-take-all-caches.md): all choices began at once, whatever the room.

**The fix** came with [one admission](../one-admission.md). A request runs only as many choices at a time as its user's share has room for. A choice's
session, and so its deadline, begins when a sibling has ended.

**The test** is `tests/test_cache_room.py`: on 6 caches, 16 choices never hold more than 4, and all are answered.
A second test has the case's model, its 4 caches, its 16 choices and as much delay for each choice, so the last ones wait as long. It has 30 tokens over links five times as slow where the case has 150, and it does not accept a 400.
The case itself ends with "proved nothing", since its client gives up after 170 s and eight turns take longer.

**The cost.** A user gets at most four fifths of the caches, so on such a pool the choices run two at a time, and the answer takes eight times as long as one: 269 s for 150 tokens each, over slow links on a busy machine.

**Checked independently.** The case gives up after 170 s. A copy that waits longer got all 2,400 tokens with a 200, after 240 s. One choice alone took 21 s, of which 14 are the links' delay, and two took 24 s.
So the time is that of eight turns, and no choice stalls: of four caches one is kept for retries, and one for other users. Siblings could still fail a choice at the reference: [bug 322](bug-322-displaced-siblings.md).

**Checked again,** at 0f334f4 on overloaded cores. One choice took 22 s, two 28 s and three 58 s, and the copy that waits longer held after 313 s. The links alone take 108 s of eight turns.
To fit in 170 s a user would have to hold all three caches that are not kept for retries, which is bug 49. So the case's limit no longer fits. The second test was compared with the case line by line, and is as strict.
