# Booking caches by use

## The problem

With default settings a gateway deals out about 61,000 rows of a pipeline of SmolLM2 1.7B. A user's only session booked its prompt and 1,024 rows, which let thirty users in. Reading the code showed two gaps.

- A user's further sessions booked all of `max_tokens`, which is 8,192 rows if none is named. An application has one key for all its people, so six or seven ran at once, and the rest waited for a 429 beside nearly empty caches.
- An answer beyond 1,024 rows was not counted at all.

## Options

These were weighed by reasoning. The last was built first, and the third has [replaced it](#pausing).

| when answers outgrow the caches | verdict |
| --- | --- |
| Book little, and let volunteers refuse. | One user could fill the caches, and other users' answers would fail. |
| Pause a session until there is room. | A paused session frees nothing, and volunteers close it after 60 s. |
| Close one, and compute it again later. | Kindest to users. But a displaced answer and its canary would have to do the same, unseen. |
| **End some of that user's own sessions, with a clear 429.** | Nobody else pays for them. |

## The design

It is `crates/gateway/src/api/admission/caches.rs`. A session books its rows and 512 more, and books again at each page. Rows that are sure to come (`min_tokens`, `ignore_eos`) are booked at the start,
and so is everything of a request with several choices, as before.

Sessions that may grow start only while their user holds no more than stays free, and may then grow to four fifths. Without that gap, a user with a queue would always be at the limit, and the first long answer would be ended.

| the 1.7B's room, prompts of 100 rows and no `max_tokens` | before | since |
| --- | --- | --- |
| rows that a first session books | 1,152 | 640 |
| sessions at once behind one key | 6 | 48 |
| rows that each of 30 behind one key may reach together | | about 1,600 |

Those follow from the rules, which unit tests hold in virtual time. In a real pool of a small model, with a share of 3,888 rows, one user asked for four answers of 2,040 tokens at once, streamed and not.
One was whole and three got the 429, each time.

## What ending them cost

Those three would have waited for their turns before, for 25 s at most. So a user whose answers all ran very long lost some in mid-answer.

**A wrong guess:** that newcomers would wait once the caches were booked out. A user's first session never waits, so that nobody can lock others out. Many users' only sessions can therefore still fill volunteers' caches together.

## Pausing

An answer that has begun should not be lost to a limit that its user could not see. Now one that finds no room gives up its rows, its session ends, and a new one goes on from its tokens when there is room.

**The feared difficulty with canaries was none.** The new session begins like any request, with its own coin and floor, or as a later turn if volunteers still have the cache. So they see a user who hangs up and then asks for the rest, which any user could do.
Room is booked by the user's tokens, which are the same whichever way the coin fell. That is an argument: no red team has run on caches so tight. `Resumed`, which did this only for a failed auditor, is gone.

| choice | why |
| --- | --- |
| Its rows are freed in the step that refuses it. | Otherwise all of that user's answers find no room at their next tokens, and pause together. |
| Paused answers go on in order, and that user's new requests book nothing meanwhile. | A flood of medium requests would starve them. So refusals fall on requests that have not begun. |
| It books twice its rows when it goes on. | With 512 more each time, 8,192 rows could be replayed fifteen times. Now it is four at most. |
| The closed attempt is audited for sure. | It ends ahead of its request, and promise 2's proof needs that. The first plan, a plain hang-up, would have had it drawn one time in five. |
| Booking all of `max_tokens` first was not chosen. | No answer would pause, but one key would again run 6 and not 48. |

In `tests/test_long_answers.py` one user asks a real pool for three answers of 1,900 tokens that do not fit together. Before, it failed with the 429. Now all are whole and `audited`, with the tokens that each gets alone, with no canaries and with nothing but canaries.
In virtual time, 53 answers of 8,192 rows, where six fit, all end beside a flood of their own user's, and no later than if they had taken turns whole.

**What it costs.** A pause has no limit of its own: it lasts until that user's other answers leave room. A stream gets keep-alives meanwhile, and an unstreamed request nothing. A replay is not charged to the user.
