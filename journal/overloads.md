# Overloads: refuse at once, and let progress finish

## The problem

An overloaded pool did the worst of both things. A request that had no chance waited 25 s in its user's line before it was told so, and one that was let in just then had 4 s left for its first step.
And a long prompt that was half done was thrown away, by the limit of 28 s ([bug 990](bugs/bug-990-a-crowd-at-slow-volunteers.md)) or by its own hedges. Drills with real-sized prompts had lost 3% to 16% of their requests.

## A refusal at once

A user's line (`gateway/api/admission/line.rs`) counts the turns that it has served in the last 25 s. A newcomer gets a 429 at once if at that rate its turn is over 17.5 s away.

| choice | other option | why |
| --- | --- | --- |
| The line's own rate. | A fixed length. | One user's sessions take a second, and another's minutes. |
| 17.5 s, of the 25 that a request may wait. | 20 s. | Some that were let in then timed out in a tenfold overload, probably since sessions end in waves. |
| It is judged only once it has stood for 12.5 s, and one that has not moved at all only after 25 s. | From the first moment. | A stall looks like an overload, and the first attempt at bug 990 refused nearly all for one of 8 s. |
| Only newcomers are refused. | Cut the line's tail too. | Just after a stall the rate reads far too low. |
| Language models only. | The stand-in too. | Its whole wait is 6 s, which a fault can fill. |

Of the other options only the 20 s was built. The cost is that those who come in the first 12.5 s of a steep overload can still wait 25 s for their refusal.

In virtual time, with room for 10 requests a second and 20, 30 or 100 asked for 100 s, every refusal of the second half comes at once, and at least 1,100 are served. Stalls of 8, 15 and 22 s refuse nobody.

The pace does the same. In an overload it used to keep a request that it had no room for until its time was up, and now refuses it when it comes. A request's later choices still wait, since their own siblings may be the crowd.

## A long prompt

Three faults were in `dispatch/src/session.rs`. They were found by reading, and each has a test in `tests/gateway/sessions/long_prompts.rs` that failed before its fix.

- **A third hedge closed the oldest attempt,** which had most of the prompt back. That one is now kept.
- **Twelve attempts failed a request** even if each got further than the last. The count now starts again when the prompt gets further than it ever has. The limit of 32 in all stays, since a cheater could hide hits among failed attempts.
- **Hedges ran to the prompt's end** beside a late attempt that had moved again. One that is behind is now closed if it is late too, or has the very same volunteers. A hedge on another route that is on time goes on, so a volunteer gains nothing by dripping.

The fourth was the limit of 28 s on a whole prompt in an overload. It is gone. A request still fails if its first chunk is not back within 29 s, or no further one within 24 s, and a stream has a keep-alive every 10 s meanwhile.

Bug 990's crowd is 16 prompts of 1,000 tokens at a stage that takes 0.5 s a chunk, so it needs 64 s. These are all its runs, on four busy cores, with the pool's start.

| programs | the test took, s | outcome |
| --- | --- | --- |
| without the limit of 28 s | 142 | over half served, and no late refusal |
| the same, beside a build | 172 | **failed:** a 503 came after 144 s |
| and with hopeless hedges closed, beside another overloaded pool | 105 | over half served, and no late refusal |

**Cost.** In an overload at slow volunteers a first token can now take minutes, where a 503 came after 28 s. A request that does not stream hears nothing meanwhile.
A drill's client takes no keep-alive for a word, so it would call such a wait a hang, as it always did outside an overload. Serving the oldest prompt first would halve the mean wait, and was not built.

**The tests that changed.** One demanded a token or an error of that crowd within 30 s, and another, expected to fail, that some be served. One test with the same workload replaces both: over half are served, any refusal comes within 30 s, and no stream is silent for 15 s.
It is stricter on answers, and no longer holds a first token to 30 s. That has yet to be checked independently.

## What is left

**Short prompts can still wait over 31 s.** Sixty users sent 300 a second for 40 s to a pool of the tiny model with 24 volunteers, all on four busy cores with the client. In two runs, 5 of 11,780 and 216 of 11,770 waited longer, for 31.5 s and 39.6 s at most.
Both had the margin of 20 s. Earlier programs had 12 and 5, and 32.4 s at most, but not side by side with these, so no gain is shown there. In the second run 3,918 got a 429, half within 0.25 s and nine in ten within 0.95 s, and 863 streams ended with an error, mostly after 25 s or more.

The longest waits ended together, and unrelated streams paused for 3 to 5 s at the same moments. So our guess is that the gateway's one thread is full, and that each wake-up then costs seconds that no timer can cut short. It was not profiled.

The drills with real-sized prompts were not run again, so it is not known how much of their loss these faults explain.
