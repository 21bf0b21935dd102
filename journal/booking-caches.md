# Booking caches at each volunteer

## The problem

Full KV caches broke streams that had begun: bugs [2052](bugs/bug-2052-full-caches-break-streams.md), [2053](bugs/bug-2053-ctrl-c-breaks-streams.md) and [K68](bugs/bug-k68-long-answers-fill-the-caches.md). Rows were booked for the pool, and spent at a volunteer.

## Options

These were weighed by reasoning. Only the last was built here.

| option | verdict |
| --- | --- |
| Let no request pass admission's sum of rows. | Five sessions that each need over half a volunteer fit the sum of four, and no route. |
| Book by use at admission, and end a session that outgrows its user's share. An earlier change did this. | It is the same sum, and does nothing between users. The rest of the answer also needs a new session, coin and floor. |
| Have volunteers reserve rows when a session opens. | It sees all gateways, but tells each volunteer `max_tokens`, and a refusal comes after the earlier stages have worked. |
| Book all of `max_tokens`. | A request that names none would book the whole context. |
| **The dispatcher books rows at each volunteer, and a session waits between two attempts.** | A pause is then a replay like any other, so canaries, draws and labels need nothing new. |

Admission keeps its sum, which now only sets each user's share.

## Choices within that

| choice | why |
| --- | --- |
| A session that waits reserves rows at one volunteer of each stage. | With no reservation, smaller requests starve a long one. With a halt of all new requests, one user's pause would stop the pool. |
| Answers that have begun go first. So do later choices of such a request. | Refusals then fall only on requests that have shown nothing. |
| The answer that outgrows its booking is the one that pauses. | A volunteer would refuse whoever next needs a page. |
| Short sessions have a line of their own, and an eighth of the rows. | They are promised not to wait for long ones. A quarter, as for the count of sessions, would have refused more that fits. |
| A session that is longer than its gateway's share runs where no other long one does. | With two gateways and caches of one context, no long prompt could run at all. |
| So volunteers can still be full, and say so. They are believed for 1 s, doubling to 32 s. | The gateway cannot see another's sessions end. Such attempts still count against a request's 32, which promise 2 needs; that lasts for a quarter of an hour or more. |
| A session that waits closes its stranded attempts, and its late ones after 12 s. | They hold rows at the survivors of its route, which its replay needs. |
