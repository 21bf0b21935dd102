# Rejoining: no start is trusted

Promise 3 has to hold when a replica returns with an empty or an old disk. Raft assumes that neither happens, and an old disk looks just
like a good one. [docs/ledger.md](../crates/ledger/docs/ledger.md) has the protocol and its argument; this is why each part is there.

## The options

Each lesser design can be had by switching a part of the real one off, in the model check (`6be33f0`) or around real replicas in virtual
time (`0f98da3`, `3fc0587`).

| design | what happens |
| --- | --- |
| Plain Raft | A verdict on a bare majority, one of it rolled back, the rest cut off: the verdict vanishes in 20 of 20 runs. |
| An empty disk joins as a new member | Not built. It does nothing for an old disk, which nobody knows to be old. |
| Survey the peers, but keep one's own vote | The model breaks safety after 18 steps. |
| Survey, adopt the vote, but keep no floor | After 15 steps. |
| Vote and floor, but no tally | After 15 steps. A leader counts an acknowledgement that its sender has since forgotten. |
| Vote, floor and tally | Chosen (`dafbf3f`). No counterexample in the scopes below. |

The steps are those of the first trace that a depth-first search found, not of the shortest.

## The model check

`cargo test --release -p hearthmesh-ledger --test model -- --nocapture` runs the real survey and tally around a Raft that is cut down to its
promises. A restart finds its disk intact, empty, as at the start, or without its entries. `--ignored larger` runs the last three rows.

| seats | ballots | restarts | a reply held up | states |
| --- | --- | --- | --- | --- |
| 5 | 2 | 1 | no | 1,266,228 |
| 3 | 2 | 2 | yes | 1,620,048 |
| 5 | 2 | 1 | yes | 21,047,125 |
| 3 | 2 | 3 | yes | 60,624,132 |
| 3 | 3 | 2 | yes | 12,390,258 |

We have no result for five seats with two restarts, which takes hours. Only the random schedules cover that.

## What it costs

- After a restart of all five, four have to be up, not three. The promise allows for that.
- A restarted replica is of no use until it has caught up. With an empty disk that took 0.4 s in a pool of 4,000 volunteers and 1.0 s in
  one of 40,000, on loopback ([ledger-load.md](ledger-load.md)).
- The tally can make a healthy leader resign, when a follower restarts while an entry is on its way.

## What we got wrong

- **A leader that can send but not hear** kept its followers from campaigning. A heartbeat that had queued behind a failed call went out
  after Raft had fallen silent, and bought it another lease. Such heartbeats are now dropped (`3fc0587`).
- **A resignation cost a whole election timeout,** since nobody campaigned until then. The leader now stands again at once (`b9b5c2d`).
- **Peers cannot tell that all of them went back together.** That is beyond the promise, but it asks to stop wherever the loss can be seen.
  So each verifier pins its chain in a file beside its key (`e68c5fa`).
- **Recovery has a long tail.** One schedule in 200,000 took over 5 s to have every replica answering. [schedules.md](schedules.md) has the cause and the mend.
- **Random schedules do not find everything.** With the tally's news withheld, 1,000 of 1,000 still pass: it takes a wipe between one
  acknowledgement and the next. Only the model check and a scripted test catch that bug.
