# K44. A hostile template held up everybody's chats, and could take the memory of `init`

**Found by** the author of the fix of bug 379.

**Seen.** While one chat's template ran, no other was rendered. `init` aborted on a template that asked for 9 GB.

**Cause.** A gateway prepares two prompts at a time, each user's one by one, but had one process for templates. `init` used none.

**Fix.** There is a process for each prompt that is prepared, which makes the one for long conversations needless. `init` and `change-model` use one too. Two users together can still hold the others up, for 20 s with each chat.

**Test.** The last two of `tests/test_hostile_template.py`. The first now kills each such process, and not the only one.

**Since then** a gateway prepares 4 to 16 prompts at a time, by its cores, so it takes as many users. `known_issue_k44_…` in `gateway/src/language/mod.rs` shows that. `test_nor_do_the_chats_of_two_users` allows 50 s where it had 5, which excuses nothing: a process that it has stopped never ends.
