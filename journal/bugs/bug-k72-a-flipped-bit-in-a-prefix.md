# K72: one flipped bit keeps all volunteers from learning a prefix

**Who found it.** The author of [declared prefixes](../declared-prefixes.md), by reading.

**How it would show.** Requests with that prefix are sent whole until the gateway restarts.

**Cause.** A gateway kept the digests of an auditor's one run for good, and no volunteer can meet a wrong one.

**Fix.** Each stage is computed twice. If the runs differ, the prefix is begun again.

**Test.** `no_output_is_taken_in_which_a_bit_has_flipped` in `gateway/src/core/prefix.rs`. No bit was flipped in a real auditor.

**Cost.** Auditors compute a prefix three times for each gateway, where it was twice, and it is ready one run later.
