# Bug 2230: an earlier pool's revocations put a new pool's volunteers out

**How it showed.** In an independent test of the operator's tools, a trial pool had revoked `s2-0`. A new pool on the same machines then saved its own first invitation to stage 2 as revoked.

**Cause.** A verifier's `.revoked` lies beside its key, outside the folder that is marked with its pool. Founders' serials are the same in every pool.

**Fix.** Each line names its pool's root under [its checksum](bug-2041-a-flipped-bit-revoked-a-volunteer.md). A line of an earlier format needs a signature by one of this pool's keys.

**Cost.** 64 more characters for each line.

**Test.** `neither_a_flipped_bit_nor_another_pools_file_revokes_anybody` in `crates/host/src/revocations.rs`.
