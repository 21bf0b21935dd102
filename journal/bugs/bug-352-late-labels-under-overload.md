# Bug 352: answers were handed over as `audited` 3 s into an outage

**How it showed.** `python tests/promises/record.py --seed 201 --duration 300` at 32fa79f, on four cores that were 5% idle. Eight answers said `audited` 2.5 to 3.2 s after an outage began. O3 allows 2 s.

**Cause.** There were two.

- Six came after what looked like a gateway's stall. It was the recorder that stalled: from 200.98 to 202.66 s it began no call and read no byte at any node, while both gateways logged the loss of the majority at 201.31 s.
  So their labels were most likely taken within the lease, and read late. The recorder missed its own stall because it looked only half of the time.
- Two had ended before the outage and waited for a check, which failed. That is a real fault. Whether sampling was live was asked only as an answer ended, and the hand-over read the book.
  So whatever held an answer between the two, a check, a slow reader or a stall, let `audited` out in an outage.

**Fix.** `Gateway::label` asks the dispatcher after its last wait, at the present time. In an outage it marks the answer `unverified` in the book first, so the receipt agrees.
Nothing can bound the time that the bytes then take to reach a reader.

**Cost.** An answer that had settled before an outage, and is handed over in it, is `unverified` though its audits had ended. Each `audited` answer takes the gateway's lock once more.

**Test.** `test_an_answer_that_ended_before_an_outage_is_not_handed_over_as_audited_in_it` in `tests/test_readiness.py` holds an answer with a reader that stalls. Without the fix it says `audited`.
It once rightly got `checked`, since a lone user's long sessions [may all be audited](bug-50-long-prompts.md). Other users now ask for as much first, and it demands `audited` before the outage.
Seed 201 was not run again.

**Checked independently.** By reading only. Both APIs take their label through `Gateway::label`, and no way was found to hand over `audited` in an outage.
The later change to its test was read too: it only adds other users and an assertion that the answer was `audited` before the outage, so the test is stricter.
