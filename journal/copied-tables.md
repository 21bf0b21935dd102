# Copied tables: receipts, usage and stored responses

## The problem

Three faults had one cause: a user was told something that was not on any disk.

- A response said `"store": true` while its file was still in a queue. A kill right after the reply lost 12 of 30. It was never synced, never copied, and gave way to 256 MiB of later ones.
- A list of taints said "none, and complete" of a user with 99. The index dropped each receipt after the hour's window, and `complete_from_ms` counted only losses inside that window.
- With one gateway, a lost disk took the lists and all usage with it (K9).

Receipts and usage each had their own cursor, page, loop and file, and responses had no copies.

## One table

`copies` in `host` is a redb table of opaque rows, where the higher rank wins. All of it is used four times: for the latest receipts, the archive, usage and responses.

| choice | why | the other way |
| --- | --- | --- |
| The giver sends. | A response has to wait for the copy, and a keeper that only answers can be any node. | The keeper asked, as before: it would have to follow the ring, and a reply would wait for its next question. |
| After a start, two nodes compare a digest for each hour. | A restart costs the hours that differ. | Each start sent the whole table, which was an hour and would now be a month. |
| An only gateway copies to the last verifier. | Every pool has one, and it need not know what a row means. | An auditor can be missing or be another cell's, and one whose threads hang has to answer at once. Refusing to found such a pool fixes nothing for those that exist. |
| A receipt's row is named by its contents. | A further route adds a row, so a thief of a gateway's key cannot replace one. | With a rank for later volunteers, that thief could have hidden a route from the next gateway's lists. |
| A receipt is written as its user gets it. | Nothing has to be withdrawn. The index is now synced ten times a second, and not twice. | It used to be saved ahead, and removed if the answer failed. |

The verifier is sent no response, not even a sealed one. So an only gateway's lost disk still loses those.

## Stored responses

The last event waits until both disks have the rows, for up to 2 s, and not at all for a node that is known to fail. Earlier events say `"store": false`. One that could not be confirmed is kept all the same, so Vercel's SDK, which never reads that field, goes on while a gateway is away.

Nothing is dropped for room, so room has to be refused. A fixed quota lets a few users fill the disk. Instead a user may hold a quarter of what is free, so a newcomer always finds some. Each turn repeats its whole conversation, so rows are deflated. Storing only a turn's own items would be linear, but then a response would live only as long as its first turn; that was not built.

After a theft the rows are sealed anew and the file is rewritten, since redb's free pages would keep what the stolen secret opens. The old test of that looked at files, and the new one looks for the bytes.

## Thirty days of receipts

FIGURES

## What is left

- A list says `complete: false` for all time before a gateway's last start, even if nothing was lost. Proving otherwise would take a mark of each run's clean end.
- A stream reads its user's whole list again at each new taint.
- A gateway checks each file whole as it opens it, and has no list, and stores no response, until then.
- A verifier keeps its copies if the pool gains a second gateway. They can be deleted.
- None of this ran on more than one machine, or through a real power cut.
