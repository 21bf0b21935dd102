# Bug 387: one flipped bit left the answer book without a disk for good

**How it showed.** Under `python tests/promises/labels.py 3 420`, a gateway came back with a damaged book and refused its earlier receipts though all was well. Flipping bits at hundreds of restarts then gave the same, with a log line that asked for a manual upgrade.
Such a gateway saved nothing, gave no list, and could call nothing `checked`, until somebody deleted the file.

**Cause.** Four bits of the file's header turn redb's version into an older one. That error was taken for a disk that is away, and not for damage.

**Fix.** The file is set aside like any other that is damaged, as a verifier's is.

**Test.** `no_flipped_bit_of_the_files_header_…` in `crates/node/src/gateway/answers/tests.rs` flips one bit in each of the header's bytes. All 2,560 bits were tried once: those four failed, and none raised a label.

**Checked independently.** A reading of the fix found no fault. No label went back in 28 rounds of `python tests/promises/labels.py SEED 420`, with seeds 451 and 452, which do not aim at this bug.
