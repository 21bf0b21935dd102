# Bug 621: a probe behind one long step could make a short canary late

**How it showed.** By reading. A probe waits for every step that is under way, and no new one begins meanwhile. Sessions allow for twice a chunk at row 1,024, but a chunk at row 8,000 of SmolLM2 is over three times that work.
So a user who sent many very long prompts could now and then stop the reference for longer than others' canaries could wait.

**Fix.** From row 2,048 on chunks are smaller, so that none is over twice that work.

**Test.** `no_step_of_a_long_prompt_holds_up_a_probe_…` in `gateway/reference.rs`. It counts work, and the lateness was not shown on real processes.

**Checked independently.** By reading. Nothing was found.
