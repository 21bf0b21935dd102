# Bug K22: each change of leader made a second's worth of `audited` answers `unverified` (partly fixed)

**Found by** the drill of a mass failure.

**How it showed.** With the leader killed under 40 requests a second, 31 to 44 answers that had been handed over as `audited` turned `unverified`, in each of 12 tries.

**Cause.** A gateway wrote off its unsettled attempts when its lease ended, after 1.2 s. An election takes 1.2 to 1.6 s. But leaders wait 2 s for a silent gateway, and the difference is needed only if the lease came from a leader that had already been deposed.

**Fix.** Each lease says how long ago a majority last followed its leader. No later leader is older than that. So the gateway knows until when every leader waits for it, up to 1.9 s, and writes off only then. Responses still say `unverified` from the lease's end. In 12 tries no answer lost its label.

**The first attempt** gave every lease those 1.9 s, and had a new leader wait 0.7 s longer. Two tests of open draws failed: behind a dead gateway's draw, the others then waited so long that their answers were `unverified`.

**Tests.** `tests/test_elections.py`; `unsettled_answers_outlast_an_election_…` and `a_gateway_that_a_deposed_leader_has_answered_…` in `crates/dispatch/tests/gateway/settling.rs`. Seeds 0 to 2,999 of the simulation hold.

**Cost.** One more number in each lease.

**What is left.**

- An election that takes a second round still costs those labels: `known_issue_a_slow_election_…`. Waiting longer would have a dead gateway hold the others up for as long.
- Answers that begin and end during an election are `unverified`, 2 to 18 in those tries. Until it is over, it looks like the loss of the majority, which has to be marked within 2 s.
- Behind a long audit, only 150 requests through its volunteers can be `audited`, by promise 2. The others have to wait or be `unverified`, and one user must not stop the pool. That is unchanged.
- K21 and 2252, in overloads, were not run again. A lease that lapses for under 0.7 s now costs no earlier answer there either.
