# One stream of a 70B: fewer lines, and drafts that follow

**The problem.** One user of a 70B got 4 to 6 tokens a second by simulation. No drill showed that, since a small model's passes take no time.
So scenarios got `pass_ms`, which sleeps beneath the guard, and `scenarios/one-stream.toml` has a 70B's rows, passes and lines in five regions.
A drill's greedy completions repeat themselves, which flatters drafts. So `scripts/one-stream` asks that pool for prose at a temperature of 0.7.

FIGURES

## A machine is one node

A large card already got adjacent stages, each under a name of its own, and the ledger kept those apart: one machine would be both holders of the tensor between them. So each token crossed that machine's line twice, and two more lines beside.
In `exact` an audit runs from tokens, and that tensor needs no second holder. The names are now neighbours, and rows go between them in memory, through the same checks as from a link.

Then a cheater can put half of its 5% on each name, where promise 2's count never starts. We weighed three ways to count by machine.

| way | why not, or why |
| --- | --- |
| One name and one signature for both stages | Routes, tickets, audits in parts and evidence all have one hop for a stage. A verdict could not name the stage. |
| One record for the machine | A request through both stages would count twice toward the end of a case, and stored records would change their shape. |
| **Each name has all the machine's hops and hits, and serves a case in requests of its own** | No stored shape changes, and no case can be too short. Hits are kept once for each stage. |

Three things were not plain at first.

- A hit comes with its gateway's count of that name's hops alone. So the allowance for untold hops grows with the stages.
- The router may use one stage of a machine without the other. So settlement, early turns and a gateway's own quarantine had to count by machine too, or 300 requests could be unsettled.
- A machine that has moved has old names. A term on those would never be served, and would pull it back to its old stage. So hops count for all names, but cases and terms only for the present ones.

Evidence lists the other names' keys behind its body, and only if they signed a hit. So every other file has the bytes that it had.

The pool file does not say whether a model was converted. So two `exact` stages of one machine are neighbours in any pool with a language model, even one that was not converted and has coarse hops elsewhere on the route. There a lost inner tensor can be computed again from the outer one.

In `scenarios/language/split.toml` the machine was flagged in 40 of 40 simulated runs, and after 27 requests in one drill.

## Drafts that follow

A trip ends at the first wrong draft. So if a draft is right 67% of the time, no chain brings more than 3 tokens a trip, and one step of drafts already brought 2.5. What a chain can gain on prose is the time of drafting, and of the drafts' rows on the wire.
An event simulator replayed the 135M's recorded guesses for the 1.7B, on 5 or 6 machines with this scenario's lines and passes. It gives tokens a second, and rows for a token.

| drafts, right 67% of the time | two passes for the guard | one | rows |
| --- | --- | --- | --- |
| none | 3.1 | 4.4 | 1.05 |
| one step, down to a chance of 15% | 7.6 | 9.9 | 1.8 |
| the same, to 8% | 7.9 | 10.1 | 2.2 |
| **a continuous chain, to 15%** | 7.5 | 11.1 | 2.0 |
| the same, to 5% | 7.9 | 11.8 | 2.8 |
| a continuous tree, to 15% | 8.5 | 12.4 | 3.0 |
| the same, to 8% | 9.4 | 13.9 | 5.1 |

A step that follows another is later by the slowest machine's passes, so a chain gains nothing while the guard makes two. We took the chain at 15%, since rewound rows are audited. A draft goes with its token only if its chance, times that delay, is more than it costs the token.

**No tree was built.** The kernels have no mask for one, so each branch would be a step of its own behind a rewind, and the rows of a branch that was overwritten would be sent again. Even the simulator's tree takes 3 rows a token, which the auditors' budget does not allow.

## The last stage still sends all of a prompt's rows

Sending only the last would make a first token 4% sooner by simulation. But the gateway holds that row against a digest that runs over all rows, a later turn builds that digest again from the rows, and a test of an answer by its ends reads them. So it changes what is signed, and we left it.
