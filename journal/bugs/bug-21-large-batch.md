# 21. A large batch was never acknowledged

**Seen.** One batch of 848 kB, on links of 300 kB/s, left a gateway `unverified` for good, and two verifiers refusing reads.

**Cause.** Every call had 2 s, whatever its size. A batch was never split, and each repeat was replicated again.

**Fix.**
- The spool cuts a batch into parts of at most 64 kB, and numbers those itself. The dispatcher's batch is saved with its last part.
- A call's deadline grows with its size, and so does the silence after which its link is replaced. That covers attachments, and one audit with hits at many stages.
- Before a repeat, the gateway asks whether the batch is saved.

**Tests.** `test_a_great_many_hits_at_once_get_through_a_slow_line`, and `a_large_batch_goes_in_small_calls_and_is_saved_only_with_the_last`.

**Cost.** At most 64 kB for each round trip, which is some 140 audits. Beyond that, clean findings are given up first.

**Checked independently.** Cutting and repeating were read, and no fault was found. The same kind of fault was there for [large answers](bug-233-large-change-on-a-slow-line.md).
