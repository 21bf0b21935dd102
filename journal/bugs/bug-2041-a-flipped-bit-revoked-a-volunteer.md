# Bug 2041: a flipped bit in the file `revoked` expelled an honest volunteer

**How it showed.** An independent test of old bugs flipped one bit in one verifier's file. After its restart the ledger saved the next founder as revoked. At a gateway or an auditor, that node alone turned the volunteer away.

**Cause.** Any line that decoded was believed, and founders' serials are consecutive.

**Fix.** Each line has a checksum. A line of an earlier format counts only if a present or former key of the pool signed it. Damage is logged, and what the line held comes again from the ledger or the outbox.
Checking signatures alone was rejected: it costs each start 50 µs for each line and key, and a pool file that lags would drop true revocations.

**Cost.** 16 more characters for each line.

**Test.** `neither_a_flipped_bit_nor_another_pools_file_revokes_anybody` in `crates/host/src/revocations.rs` flips every bit in turn.
