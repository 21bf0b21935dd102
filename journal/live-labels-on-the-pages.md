# Live labels on the pages, and a chat that can be kept

## The problem

Somebody who tried the pages as a new user looked up a receipt, got a green `checked`, and watched it stay green after its volunteer was flagged. The chat did follow its receipts, but with
code of its own, and the Receipts page had a second reading of the same statuses. That second reading also told the owner of an exact, checked answer that its words might have been swayed.
Looking for the same kind of fault found four more good signs that outlived their grounds: "0 tainted answers", a volunteer's "is serving", the map's green, and the chat's own marks, which
stayed good for as long as a look-up hung, up to 30 s, and for old answers were looked up only every 30 s.

## What we chose

One class, `web/receipt.js`, follows a receipt for both pages. A status is worked out when it is drawn, from the gateway's last word and that word's age. So silence takes a good mark
away, and no code has to notice a failure for that.

| option | why not, or what it gave |
| --- | --- |
| Look up again at each verdict only | A hit taints an answer with no verdict. |
| Follow a stream of the user's taints | It would not tell of `unverified`, `checked` or `expired`, and a stream that hangs looks like good news. Not built. |
| A timer for each answer, as the chat had | After a reload all would fire at once, against a token's 20 look-ups a second and a browser's six connections. Not built. |
| **One pace for all, those in view first** | Chosen: at most five look-ups a second, two at a time. |

We measured a reloaded chat of 60 answers, in Chromium against a pool of real processes on three cores, once for each row. The last answer was sampled 40 times in 20 s.

| the token's rate | last answer confirmed after | times that it was `pending` again | answers `pending` at the end, of 60 | look-ups refused with 429 |
| --- | --- | --- | --- | --- |
| 20 a second, the default | 1.1 s | 0 | 5 | 0 of 106 |
| 1 a second | 2.1 s | 0 | 51 | 15 of 38 |

With the gateway frozen, the mark turned `unknown` in 3.4 s. It came back 4.4 s after the gateway did.

## The map

A dead volunteer was green for 47 s. The list gave the ledger's standing, and a gateway reports an absence only after two looks 45 s apart, so that a restart does not cost a seat.
Shortening that would have changed the pool to mend a picture. The gateway knew all along that the link was closed, so the list now has `online` too. In one run a killed volunteer was grey
after 1.8 s, and a frozen one under traffic after 4.1 s. A frozen one that gets no work stays green, since there are no standing heartbeats.

## Markdown

A cheater chooses the text, so we wanted no path from it to `innerHTML`, with or without a sanitiser. markdown-it parses, and the page makes nodes from its tokens. marked is smaller, 91 kB against
130 kB; we took markdown-it for its limit on nesting and its flat list of tokens, and did not time marked.

We guessed that this limit made any text safe to draw. It covers blocks and links, but not emphasis: 30 kB of nested `**a *` took 2.9 s to draw, where five other hostile or long texts took 7 to 317 ms. The page now
stops at 32 levels.

## Smaller choices

- **A double click** stopped the answer because Stop took Ask's place. Stop now has a place of its own. On a phone the first click moves the whole page, so the second click is also dropped.
- **A chat that is too long** is found by the gateway's refusal, since the page has no tokenizer. Halving takes few refusals, and each costs the user tokens. It also leaves the start of the prompt the same for many turns, which the volunteers' caches reuse.
- **The chat is in `sessionStorage`,** with the token. `localStorage` would leave a conversation behind on a shared computer.
- **A reload in mid-answer** at first said "the gateway does not answer". The browser breaks off a request before `pagehide`, so the failure was saved as the gateway's. The page now ends the request itself, at `beforeunload`.
