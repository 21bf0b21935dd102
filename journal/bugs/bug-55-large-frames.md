# Bug 55: large frames were decoded for anybody

**How it showed.** A volunteer sent auditors frames of 167 MB, each a list of 28 million addresses. They were decoded on the thread that answers pings, and 40% of answers became `unverified`.
A revoked invitation was already refused at the hello, but a good one could still do it.

**Cause.** A volunteer's link takes frames as large as an opening, and each was decoded before the sender was looked at. Gateways and volunteers decoded such lists too.

**Fix.**

- An auditor decodes nothing from a volunteer that is larger than a hello, but for the openings that it asked for.
- The lists that a volunteer can send, of addresses, waypoints and signed hops, are not read beyond their honest lengths. What is left costs no more to decode than to receive.
- A volunteer of a language model takes frames of one step, and no longer of a whole context: 360 KB on Gemma 3, where it was 84 MB for each of 32 strangers.

**Tests.** `test_an_auditor_decodes_no_large_frame_of_a_volunteer` in `tests/test_hostile_volunteers.py`, `a_volunteer_s_lists_are_not_decoded_beyond_any_honest_length` in `crates/protocol`,
and `a_frame_may_be_no_larger_than_a_language_model_s_step` in `crates/node/tests/volunteer/hostile.rs`.

**Cost.** None. An invited volunteer can still have an auditor or a gateway hold one unfinished frame for each of its links, and decrypt what it sends.

**Checked independently.** The test of lists fails without their limit. The other lists that a volunteer sends were read, and none was found that is dear to decode. The test of frames holds the cause, by the auditor's memory, and does not look at answers' labels.
`test_large_frames_at_the_auditors_leave_every_answer_audited` was added for that, with frames of 167 MB, on a revoked invitation and on a good one.
The original case no longer gets as far as its attack, since it revokes through a route that is gone.
Compared with it, independently, that test could end on a revoked invitation before the first volley. It now waits for three.
It is as strict on labels and frames, but shorter than the original's 40 s, and has one auditor and the stand-in.
