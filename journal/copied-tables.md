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

A verdict can blame anybody, so every answer's route has to be kept, and a receipt's id has to be made again bit for bit.

As single rows, a receipt of eight stages takes 170 bytes, and 400 of the file. At 1,200 a second that is 3.1 billion receipts and 1.2 TB in 30 days. A list would also have stepped through 2.6 million seconds.

So receipts that are 10 to 20 minutes old move to an archive. A batch is one run's ten minutes. Its head names each volunteer once, and each user's blocks have only differences and places in that head. A list reads the heads, and opens its user's blocks only where a flag or a hit touches the batch. Two gateways pack the same lines into the same rows, so nothing is kept twice.

| weighed on paper | why not |
| --- | --- |
| One chunk for all users, by time. | A rare user's list would unpack the whole month once a cheater had served through it. |
| A dictionary in each user's block. | With 10,000 users a block has a few answers, and would be no smaller than rows. |
| A table of tainted answers, filled at each verdict. | It is further state that every copy and restart has to bring up to date. |

`bytes_and_times_of_large_lists`, an ignored test in `crates/gateway/src/answers/index/tests.rs`, measured these once, on a busy machine with the files in its page cache. Users are drawn unevenly, and the times are the index's alone, without the ledger's look-ups.

| | an hour at 1,200 a second; 8 stages of 64; 10,000 users | 30 days at 2 a second; 4 stages of 8; 100 users |
| --- | --- | --- |
| answers | 4.3 million | 5.2 million |
| bytes each, in rows and in the file | 23 and 33 | 17 and 28 |
| packing, for each answer | 5.4 µs | 5.8 µs |
| opening the file | 0.54 s | 0.51 s |
| a list with no taint | 10 to 21 ms | 78 to 94 ms |
| a first page after a flag | 6 to 9 ms | 2 to 29 ms |
| 5,000 scattered hits, for a rare and the busiest user | 14 and 70 ms | 112 and 206 ms |

So 30 days at 1,200 a second are 67 GiB of rows, and about 96 GiB of file. redb doubles its file as it grows, so rows get only half of the archive's 8 GiB: 185 million receipts, which is 43 hours at that rate. Beyond that the oldest ten minutes go, and `complete_from_ms` moves.

By extrapolation a full archive takes 20 s to open, and the worst list above 3 s. With much more room that list would pass its limit of 5 s, and say that it cannot tell.

## What is left

- A list says `complete: false` for all time before a gateway's last start, even if nothing was lost. Proving otherwise would take a mark of each run's clean end.
- A stream reads its user's whole list again at each new taint.
- A gateway checks each file whole as it opens it, and has no list, and stores no response, until then.
- A verifier keeps its copies if the pool gains a second gateway. They can be deleted.
- None of this ran on more than one machine, or through a real power cut.
