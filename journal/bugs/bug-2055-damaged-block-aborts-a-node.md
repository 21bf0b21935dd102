# Bug 2055: one damaged block aborted a running node

**Found by** independent tests of labels and of known bugs.

**How it showed.** A zeroed block of the ledger, the outbox, the usage or the index of answers ended in `unreachable!` inside redb.

**Cause.** redb checks its checksums only as it opens a file, and releases abort at a panic.

**Fix.** `crates/ledger/src/database.rs` gives redb a file that remembers a checksum of each block, and fails a read that differs. Each store already opened its file again after an error, and that sets a damaged one aside. The outbox then writes again what its file lacks.

Keeping the abort was advised, since a start mends the file. But it breaks every stream, and a flipped bit in a key panics nowhere: it gives a wrong row. Catching the panic would need unwinding in the whole program, and would miss those too.

**Tests.** `damage_to_any_block_of_an_open_file_…` in that file, and `tests/test_damaged_blocks.py`.

**Cost.** One BLAKE3 hash for each block read or written, and 1 MB of memory for each GB of file. The speed was not measured.
