# Bug 270: a gateway with a damaged disk was late to answer

**How it showed.** Six more records were made at 021441d, side by side on five cores each. Five held: seeds 302 and 303 on the tiny model, 304 and 305 on the stand-in, and 306 on SmolLM2.
`python tests/promises/record.py --seed 301 --duration 300 --rate 8 --pace 4` broke two checks. No label was false.

- 2 of 47,983 look-ups got 503, ten seconds after their gateway came back with a damaged disk. Its only peer was having its key replaced. Both were answered later.
- 1 of 3,709 requests found the port closed, 2.3 s after its gateway was started on a disk that was still hung.

**Cause.** Both symptoms have been reproduced on purpose. The record itself does not show the pin, so that these were its causes is inferred.

- After a loss, the ledger's word was enough only if the pin said that the ledger had been told everything. It said no whenever any news was on its way, and then all earlier receipts waited for the peer.
- A start read the weights, and wrote to the answer book, before it took its port.

**Fix.**

- The pin holds the news that the ledger lacks, so the two together are enough.
- The port is taken first, so a request waits for the weights. A start waits 3 s at most for the book. Nothing is read from the book or written to it before its flags are loaded.

**Test.** `test_the_ledger_is_enough_after_a_damaged_disk_though_it_had_not_been_told_all` and `test_a_request_waits_for_a_gateway_that_starts_on_a_hung_disk` in `tests/test_gateway_disks.py`;
`the_pin_holds_what_the_ledger_lacks_so_that_those_two_will_do` and `a_start_goes_on_without_a_book_that_hangs` in `crates/node/src/gateway/answers/tests.rs`.

The same seed was recorded again with the fix, and all checks held.

**Cost.** The pin can grow to some 100 kB, and its format has changed. While a gateway reads its weights, a call to it waits and is no longer refused. It cannot take its port before it has read its key and the pool file.

**Checked independently.** Both tests on real processes fail on the programs of 32fa79f, each with its own symptom. A keeper that never came kept the pin empty: bug [385](bug-385-a-keeper-that-never-came.md).
