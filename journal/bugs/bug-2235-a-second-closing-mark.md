# 2235. A prefill that closed the thinking got a second `</think>`

**Found by** an independent test of the fix of [bug 2030](bug-2030-prefill-in-the-thinking.md), which caused it.

**Seen.** On a template that opens the thinking, such a prefill's thoughts reached the model as words.

**Cause.** The open thinking was closed before any prefill that did not open it again.

**Fix.** Not if the prefill closes it.

**Test.** `a_prefill_that_closes_the_open_thinking_gets_no_second_mark` in `crates/text/src/thinking.rs`.
