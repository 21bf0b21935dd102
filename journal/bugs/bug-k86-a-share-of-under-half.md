# K86: an honest volunteer's share can fall under half

**Found by** [independent drills](../independent-results.md) of an earlier version. **Open, and not tried.** No test shows it.

**How it showed.** Beside a greedy user of a language model, a volunteer served 0.24 and 0.25 of its due of another user's requests, in 2 of 15 runs. Two other runs gave 0.507 and 0.502, where 0.5 is promised.

**Cause.** Not known. One suspect was a probation that is spent on a long stream, and that now ends with the first token. [2701](bug-2701-a-far-volunteer-never-gets-its-share-back.md) was another way to lose a share, but only on the stand-in.
