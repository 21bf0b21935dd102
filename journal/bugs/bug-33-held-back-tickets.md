# Bug 33: held-back tickets erased the witness

**How it showed.** A first stage refused attempts and kept their tickets. It altered some answers, and then delivered 576 old tickets, which pushed the altered hops off every honest disk.
It was not flagged, 15 of its 16 wrong answers stayed `audited`, and 12 honest volunteers went into quarantine. On a language model it was 29 of 38, and 3.

**Cause.** The gateway aged a hop by the attempts that it began, and the volunteer by those that arrived. The stage before chooses what arrives, and when.

**Fix.** Only the gateway's count ages a hop.

- Each ticket, and each call to resume, says how many attempts the gateway has begun with the volunteer. Files age by the highest count seen. Each record on disk says how far that moved, so a restart changes nothing.
- An attempt that is over 512 behind is refused. So held-back tickets take at most as much room again, and the limit in bytes has that room.
- A volunteer names each link to a gateway at random, and tickets carry the name. So none from before a restart is taken, whether to age a hop or to hide it behind a namesake.
- The gateway counts from a session's last step that *came back*. It used to count from the last one sent, which a stage could keep from those behind it.

**Tests.** In `crates/node/tests/volunteer/hostile.rs`: `tickets_that_were_held_back_push_no_later_hop_off_the_disk`, `an_attempt_that_need_no_longer_be_kept_is_not_begun` and
`no_ticket_from_before_a_restart_hides_a_hop_or_ages_it`. In `crates/dispatch/tests/gateway/sessions.rs`: `a_step_that_has_not_come_back_has_kept_no_hop_on_any_disk`.
Both attacks run on real processes in `tests/test_hostile_volunteers.py`. There the attacker is the only first stage, since after [bug 54](bug-54-refusing-for-free.md) its refusals would
otherwise leave it too few tickets to try. For that reason the two first cases, run as they were written, now prove nothing.

**Cost.** About 8 bytes for each stage in each ticket, and 4 for each step on disk. Under this attack kept hops may take twice the room.
A session is `unverified` if 410 attempts begin at one of its volunteers during two of its steps; it used to be during one.

**Checked independently.** Reading found no way round. The test of `hoard-sessions` could pass with no old ticket delivered; now it needs a run in which they were, and every run must hold.
