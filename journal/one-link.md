# One link, and a pool that places its volunteers

## The problem

Tried as a new operator would, each volunteer needed its own invitation, for a stage that the operator chose. A stage whose volunteers all left stayed empty until somebody noticed.

## What a link is

A stage is part of a volunteer's name, and so of its binding, its hits and its evidence. All of those are stored and signed. Three designs were weighed, and only the last was built.

| design | why not, or why |
| --- | --- |
| A gateway signs an invitation for each use. | No gateway holds a key that admits anybody, and a stolen gateway should stay unable to. |
| A member changes its stage in place. | Hits and evidence are checked against the stage in a name, and the stored types would all change. |
| The issuer signs a link. A machine fills in a use's number, its own secret and a stage. | The result is an ordinary invitation with its own key and name. Auditors, the relay, restores and evidence take it as it is, and no stored shape changes. |

The price is that these fields are packed into `serial` and `index` (`crates/protocol/src/placed.rs`). The secret has 43 bits. It keeps others who hold the link from taking another stage of a machine's use, and then having it flagged; each guess takes a call to a trusted node.
The first plan put the secret in the serial's low bits. But receipts and flags know a volunteer by those, so a cheater could have chosen a victim's.
A link's id has 19 free bits. `invite` avoids the ids in its list, but two copies of the operator's folder can draw the same one.

## A move wipes nothing

A move makes a new name, so the ledger ties the names of a use together. Only one serves at a time. A name with a hit or a term holds the machine at that stage, even if the hit lands after the move, and such a name is never forgotten. A flag or a revocation ends them all.
So an honest machine that once flipped a bit never moves again, which costs only some balance. Signs on the watch list that have led to no term stay with the old name; a shared link's machines have none, being in `exact`.

The ledger does not check that a machine went where it was sent: it could get most stages anyway by lying about its size, or by asking until the answer suits it. Its seat, and so its neighbours, are dealt as anybody's.

A shared link's names are `drawn` until 200 of their hops have passed. That holds no answer back, costs about 200 audited hops for each name, and gives a cheater on 5% of its hops a hit with a chance of 1 - 0.95^200, or all but 4 in 100,000. One that waits is left to the usual draw.
Such machines stay in `exact` for good, which is simpler than a term, and is the fastest class in integers.

## Placement

A machine's capacity at a stage is the memory left for caches, for each layer. Below are 200 seeded pools of 24 machines of 4 to 24 GiB, with stages of 3 GiB (`crates/dispatch/tests/placement.rs`). The figure is the worst pool's smallest stage over the mean, which no placement can beat.

| stages | weakest stage first, and no moves | with moves and swaps | moves in a pool |
| --- | --- | --- | --- |
| 2 | 0.85 | 0.95 | 0.3 |
| 4 | 0.78 | 0.92 | 1.4 |
| 6 | 0.64 | 0.88 | 3.4 |
| 8 | 0.50 | 0.79 | 7.2 |

An exhaustive search shows that each of those pools has at least 80% of the best placement. A move must gain 5%, since it costs a download. Moves without swaps were not measured.

Memory is only a claim, so heads count first, up to half of a fair share and at least two. A machine that claims a terabyte still has two others beside it in a pool of 24. Machines that ask and never come do not count for a stage that would lose somebody, nor delay the rescue of an empty one.

On real processes (`tests/test_joining.py`: 24 volunteers, 4 stages of the tiny model, a busy machine, one run) the smallest stage had 0.99 of the mean, and a stage whose volunteers were all killed gave a checked answer after 14.4 s: 10 s of waiting for a restart, and up to 4 s until the chosen machine next asks.
The test's first version showed 1.6 s, because a move to even things out happened to be under way. It now waits for the pool to come to rest.

A run under load, with the link's gateway killed along with a stage, found a fault. Machines asked the other gateway and left their stages at its word, but fetched only from the dead one, and exited: of six that were left, two served on. They now fetch from any gateway, and keep trying. In the same run the pool then gave no answer for 12 s, against 41 s, which had ended only because the killed volunteers were started again.

## Several stages on one card

Treating adjacent stages as one hop would save a trip between homes, but changes routes, tickets, audits and promise 2's proof. Instead `--stages N` runs N ordinary volunteers on one device, each by a use of its own. Each signs and is audited for its own hop, so the proof stands as it is: it never assumed that neighbours are strangers.

What changes is that an honest machine would be both holders of a tensor, and one dead disk would taint answers. So the last four bits of the secret count a machine's uses, and the ledger separates its adjacent names, as it does a pair that withheld. Where a stage has nobody else they are neighbours all the same, like any two volunteers in one home.
A cheater can hide that its names are one machine by using several keys, and is then just a pair of colluders. The card gains work, and requests gain no speed.

## What a machine has given

The ledger counts hops but not tokens or hours, and forgets a name after a day away. So the machine counts for itself, and tells the gateways. It cannot give an audit away, since it knows of none; it can boast, and the page says whose count it is.

## Not done

- Passing rows from stage to stage inside one machine. Nor does the pool choose how many stages a machine takes, or move one that has several.
- Placement knows nothing of a GPU's memory, or of speed.
- `pause` frees a GPU by starting the program afresh. That never ran on a GPU.
- Each gateway plans for the machines that ask it. All ask the link's gateway first, so one plans at a time, but a partition can have two do so. That was not tested.
