# Bug 101: canaries on a hung disk held up every prompt

**How it showed.** By reading, while mending [bug 24](bug-24-hung-disk-stopped-the-gateway.md).

**Cause.** A short canary's prompt is written down before it is sent, on one of the two turns that all prompts are tokenized in. Two canaries on a hung disk kept both for ever.

**Fix.** A thread of its own writes. A prompt that is not written within 250 ms is not used, and none is tried until that write has ended.

**Test.** `a_disk_that_hangs_holds_up_no_prompt`.

**Checked independently.** With no limit on the wait, the test hangs.
