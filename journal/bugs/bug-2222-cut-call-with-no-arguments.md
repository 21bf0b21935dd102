# Bug 2222: a call that was cut short had the arguments `{}`

**Found by** an independent test of clients.

**How it showed.** On Messages, pydantic-ai ran the tool with its defaults.

**Cause.** Half of some JSON cannot be an `input`, so the placeholder stayed.

**Fix.** A whole message leaves such a call out. A stream still has the part that was written.

**Test.** `a_message_has_a_block_for_each_and_its_events_add_up_to_them`, which had demanded the placeholder.

**Cost.** None.
