# Receipts that stay true

A user may ask any gateway about any answer, after any crash, and must not hear "audited" once anyone has seen the verdict that taints it.
That has to cost next to nothing for each request.

What a look-up may show has since changed: see [the rule for look-ups](committed-labels.md).

## Where an answer is remembered

| option | for each request | after a lost disk |
| --- | --- | --- |
| a row in a database, synced before the answer leaves | a sync, on the path that p99 is measured on | nothing is known |
| in the ledger | five replicas' disks, for what is mostly never read | all is known |
| **in the receipt id itself,** with a state on the gateway's disk | one AES-SIV of some 40 bytes, and 49 bytes written later | the route, and so every taint by verdict |

Only the last was built; the other two fail on the face of it. The id holds gateway, start, serial, time, user and route. What can change
is one byte for each answer, at its own place in a file, and 0 means "not settled". I began by designing a journal of marks with checksums,
in which "settled up to here" had to follow the taints before it, also when the disk was full. With one self-contained byte there is no order
to keep: any part of any write can be lost, and the answer reads as `unverified`. Only a taint is synced, and a lookup waits for that.

## Whether the roster is fresh enough

Gateways hear of verdicts through the roster, a few times a second, and the obvious design looks a route up there. I ran 12 cheaters in a
pool of 56, polled a verifier, and asked a gateway the moment each verdict showed. **In 10 of 12 its roster still said `serving`,** for up to
181 ms. So a lookup first makes a linearizable read of the verdicts since the last, which lookups that wait together share. All 12 receipts
said `tainted`, in 2 to 22 ms on a busy machine. Inference pays nothing for it. `tests/test_answers.py` keeps one such race.

Without a majority there is no such read. A gateway then asks all the others, takes the worst that any knows, and says `"current": false`.

## When the gateway that gave the answer is down

Another gateway can still say `tainted` by verdict, or `expired`. For the rest I first meant to say `unverified`. But the owner may already
have said `tainted`, for a hit with no verdict yet, and a receipt must not go back. So it is a 503, with words that say what is known.

## Answers that change their route

A stream's id is given with its first token, so it cannot hold who takes over later, nor whether the answer ends up audited.

| option | why not, or what it costs |
| --- | --- |
| a second id with the last chunk | A user who hangs up never gets it, and OpenAI's clients keep one id for a stream. |
| replacements in the ledger | Any gateway could tell of them, but each would be a write to five disks, and impossible without a majority, when inference has to go on. |
| **replacements in a file beside each page** | Chosen. One sync, off the path of any token, for each save in which an answer moved. |

The danger is a state that reaches the disk without the names: the answer would read `audited` though a flagged replacement served it. The file is
synced first, but a disk that is restored from a copy may still mix two moments. So the state's byte also counts the answer's moves, and if the
file has another number, the answer is `unverified`. What is given up: a verdict on a replacement taints only while that gateway's disk has the page.
The window now runs from an answer's end, which only its gateway knows, so the others ask it before they say `expired`.

## What went wrong

A full check asked through another gateway failed about one time in six, and used up the quota all the same. The owner first waits for the
answer's own audits, which takes up to the second between batches, and the call between gateways gave up after exactly one second. Each kind
of question now has its own limit, and a check that is refused costs nothing.

## What is left

A taint with no verdict behind it lives on one disk; if that disk is lost, the answer reads `unverified`. The list of tainted answers is a
scan of the window, one at a time, with no index to keep up on the path of a request; it misses what a crash kept off the disk.
