# Bug 811: the caches of `exact` took more memory than was counted

**How it showed.** Found by a developer, by reading, beside [bug 421](bug-421-memory-under-attack.md), and then with a counting allocator.

**Causes.** The engine counted a session's rows. But its cache grew by doubling, to nearly twice as many, and kept its memory when the session was cut back.

**Fix.** A cache grows by 64 rows at most, and the engine counts the room that it has. A gateway's own caches grow in the same way.

**Test.** `crates/engine/tests/memory.rs` counts the heap's bytes. `a_step_needs_every_earlier_row_and_room` had filled the room to its last row by the old count, and now does by the new.

**Cost.** A cache is copied once in 64 rows, while each row's attention reads all of it. That was not timed.

**Checked independently.** With small caches, turns that were cut back and guesses, 367 of 367 answers matched bit for bit. The changed test is as strict.
