# Draining: a restart that loses nothing

**The problem.** SIGTERM ended a trusted node at once. A gateway's streams were cut and its unsettled answers turned `unverified`. An auditor's displaced answers were
replayed on volunteers, where a canary that ends early can be seen. A leader's exit cost an election of 1.3 s or more, which is longer than a gateway's lease, so every
gateway wrote off what had not settled. The documented upgrade did all three.

## The design

The first SIGTERM or SIGINT asks a node to stop, and a second ends it at once. Work has `--drain-s`, 300 s by default, which is 750 tokens at the 2.5 a second of slow home
links. The node has exited 20 s after that, whatever hangs.

| role | what it does |
| --- | --- |
| gateway | `/readyz` and new requests get a 503, while look-ups and checks are served as ever. It waits until each response has been handed to its connection, then until every attempt has settled and the ledger has its reports, and then for its disk. Streams that outlast the limit end with an error event, and are drawn like any that a user hangs up on. |
| auditor | It says in each pong that it is stopping, and answers no roll call. Gateways then bring nothing new, but leave it what it has. It exits after 1.5 s with no call. |
| verifier | It stands in no more elections. A leader asks who has all that it has applied, and has Raft transfer the lead to the first that answers. It passes calls on for one more second. |

## Options

| option | what came of it |
| --- | --- |
| Close the gateway's port at once | Not built. A client would see a refused connection in place of a reason, and users of the draining streams could not ask for checks. |
| Move open streams to another gateway | Not built. A client's connection cannot move. |
| An auditor says that it is ready for no stage | That is how it already tells of trouble, and gateways drop its calls when they hear it. So stopping needed a word of its own. |
| Move a displaced answer to another auditor | Not needed. It is written ahead at full speed, so it is finished long before its canary is. |
| The leader picks its heir by Raft's record of who has matched its log | Not built. In an idle ledger a dead follower has matched all of it. Asking takes one round trip. |
| Wait for settlement for the whole closing time in an outage | Rejected. Stopping a whole pool would then take 15 s and gain nothing. A gateway gives up after 3 s without a lease. |

systemd sends SIGTERM to every process of a unit by default. That would have ended the child processes that follow users' schemas in mid-answer, so the unit has `KillMode=mixed`.

## Tests

`tests/test_draining.py` has each role on real processes. `a_leader_that_hands_over_…` in the ledger's schedules has the next command saved within 0.5 s of virtual time, on 20 seeds, with one follower cut off.

## What is left

- Stopping a pool's only auditor makes answers `unverified` until it is back, as it must.
- A change of model still starts gateways and auditors afresh without draining them.
- The other gateways learn that one has gone only from its silence, so settlement pauses for 2 s.
- `deploy/` has not been run under systemd or Docker.
