# Bug 2254: a volunteer on an auditor's cores can tell canaries

**Found by** drills of [the code that CI refused](../the-second-refusal.md). **Open.** No code was tried, and no drill has looked for it since.

**How it showed.** On shared cores the classifier scored 0.524 and 0.527, where 0.52 is promised. With cores of their own, volunteers scored 0.503 and 0.499.

**Cause.** An auditor begins the displaced answer just as the canary's prompt goes out, and that slows a volunteer on the same cores.

**Why it stays.** Hiding that work means doing it for every session, so auditors would compute all of the pool's prompts. A volunteer at home shares no core with an auditor.

**Test.** None. The leak shows only in thousands of canaries on a quiet machine, so a test of it would pass or fail by chance.
