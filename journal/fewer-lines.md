# One stream of a 70B: fewer lines

**The problem.** One user of a 70B got 4 to 6 tokens a second by simulation. No drill showed that, since a small model's passes take no time.
So scenarios got `pass_ms`, which sleeps beneath the guard, and `scenarios/one-stream.toml` has a 70B's rows, passes and lines in five regions.
A drill's greedy completions repeat themselves, which flatters drafts. So `scripts/one-stream` asks that pool for prose at a temperature of 0.7.

**With SmolLM2-1.7B a stream is over twice as fast as at f0800d93, but the goals of 10 tokens a second and of a first token in 2.5 s are missed.**

    scripts/one-stream --set 'draft_model="smol"' --tokens 64 --streams 10 --at-once 2 --seed N

Old and new ran in turn on 32 quiet cores of an AMD EPYC, with seeds 1 to 3. The old is f0800d93 with only `pass_ms` added, and takes `--set two_stage_share=`. The drafter is the 135M from its 4-bit file.
Each figure is a run's median, of ten streams or five prompts. No answer failed or was unverified.

| | f0800d93 | b4a60516 | ratio | goal |
| --- | --- | --- | --- | --- |
| tokens a second | 2.94; 3.13; 2.73 | 6.91; 7.23; 6.12 | 2.35 | **10**, and twice |
| the slowest and the fastest of 30 streams | 2.4 to 3.6 | 4.7 to 9.4 | | |
| first token after 1,000 rows, s | 12.5; 14.5; 15.9 | 7.2; 6.6; 6.4 | 0.45 | **2.5** |

`pass_ms` is only the least that a pass takes. These processors really compute the 1.7B, and kept ten cores busy on average in the new runs. [Below](#where-the-time-goes) is how much of either miss that is.

The steps on the way are single runs with the 360M in W4 and the 135M as its drafter, on three cores of a machine with a load near 100, of 4 to 7 streams each.

| pool | tokens a second | first token after 1,000 rows |
| --- | --- | --- |
| five regions dealt anyhow, 8 machines, a guard of two passes | 3.5 | 8.5 s |
| dealt by region, and half of the machines with two stages | 5.2 | 4.2 s |
| the same in a pool of one region | 6.6 | 3.3 s |
| five regions again, a guard of one pass, the nearest auditors, and the drafter from its 4-bit file | 6.5 (5.0 to 9.3) | 4.0 s |

The second row has both changes, so it does not say what either gains by itself. It had two auditors for five regions, and the floor then allowed each token a trip to the farthest: 75 ms before any work. Displaced answers now go to the nearest.

## Where the time goes

The same command on 32 quiet cores, for 7847f772 and for that with [lone requests at home](#lone-requests-stay-at-home), in turn. Each cell has one figure for each run. f0800d93 was not run again.

| | 7847f772 | at home |
| --- | --- | --- |
| streams whose route lay in their gateway's region, of 10 | 6; 4 | 9; 7 |
| tokens a second, with seeds 1 and 2 | 6.52; 6.18 | **7.22; 7.35** |
| the same with no canaries, seed 3 | 6.16 (7 at home) | 7.01 (9) |
| first token, s | 5.3; 6.1 | 7.4; 6.7 |
| the same with no canaries | 5.0 | 5.1 |
| the 135M in W8 with no drafts, five streams at once: tokens a second | 3.62 | 3.77 |
| its first token, of ten | 2.44 (1.9 to 2.8) | 2.60 (1.9 to 4.5) |

**A first token's excess is the 1.7B's arithmetic.** The 135M has the same rows on the wire, chunks and passes, and takes about 2.5 s. The median route's slowest uplink alone needs 2.0 s, by calculation. So chunks are not to blame, and even cards would only just meet the goal.
A prompt of the 1.7B cost the volunteers about 100 s of processor time, with its twins, and a route has some 21 threads. That is the 5 s. It is eight times what [VNNI](exact-on-processors.md#against-llamacpp) needs. Later machines of this kind had AVX2 alone, and an idle one took 42 ms for a stage's 32 rows and their twins: 2.6 s for the prompt on a machine with two stages.
Canaries added 0.2 to 2.3 s, although K stayed under 2.3. We did not part the floor's share of that from the auditors' use of the same cores. The new runs' first tokens were the later ones, and five prompts a run cannot say whether that is chance.

**A stream is held by its trip, and not by the floor:** it is no faster without canaries. A trip at home should take 227 ms: 133 on the lines of 5.3 machines, 88 in passes and 6 on the wire. One abroad takes 60 more. The 135M's median was 265, of which up to 2 ms for each delay is the lab's.
At the simulator's 2.5 tokens a trip, 7.2 a second is a trip of 345 ms. The further 80 would be the drafts: writing them, their rows on each uplink, and passes that outlast `pass_ms`. Those parts were not timed.
Even 265 ms would give only 9.4. So **10 needs more tokens a trip,** which means the chain or the tree below, or a better drafter. Our wrong guess was the floor, for both figures.

The scenario's own drafter, the 135M from the hub, could not be fetched on that machine.

## Lone requests stay at home

A gateway keeps to its region as far as that is due the work, and loads were remembered for 10 s. So in a quiet cell each request looked like all of the load, and [went abroad four times in five](regions.md#the-choices), even with users in every region.
A cell now makes its load up to 50 attempts from earlier ones, which each gateway adds up from what it already hears. That gained **17%** at the median of the three pairs above, and nothing else changed between them. Their requests go to each gateway in turn, which is the best case; a test with random gateways keeps over 80% at home.

- Only the first attempt after each review goes by that memory. Otherwise a burst at one gateway would all go to one region. Shares of room do not go by it at all.
- We began with 100 attempts, which is what the table ran with; its 15 requests fill neither. But when all users move to one gateway, other regions go short for about as many, and one had 0.63 of its share of the next 500.
- With all users at one gateway four in five still go abroad, since promise 1 owes everybody a share.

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

Evidence lists the other names' keys behind its body, and only if they signed a hit. So every other file has the bytes that it had. We forgot that `evidence fetch` brought the weights of one stage only, and an independent record found `evidence check` aborting without the other.

The pool file does not say whether a model was converted. So two `exact` stages of one machine are neighbours in any pool with a language model, even one that was not converted and has coarse hops elsewhere on the route. There a lost inner tensor can be computed again from the outer one.

In `scenarios/language/split.toml` the machine was flagged in 40 of 40 simulated runs, and after 27 requests in one drill.

## Drafts that follow a step: built, and not kept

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

A step that follows another is later by the slowest machine's passes, so a chain gains nothing while the guard makes two. We built the chain at 15%, since rewound rows are audited. A draft goes with its token only if its chance, times that delay, is more than it costs the token; the others follow in up to three further steps while the route is idle.

Answers kept their bits, in a property test and in 10,419 drilled requests. But in one region it made 6.2 tokens a second against 6.6, and with passes half as long 7.2 against 7.6; on that machine a draft took 10 to 30 ms. And in 420 s of `scenarios/canaries/drafts.toml` the first stage had an **AUC of 0.533** (0.519 to 0.546), where [one step of drafts](drafts.md) has had 0.517.
Without the chain, the whole drill later scored 0.512 (0.505 to 0.520), on three cores so busy that 4% of its requests failed. The rates and the code differed too, so the chain may not be the cause. With no gain shown and promise 5 in doubt, it stayed out.

**No tree was built.** The kernels have no mask for one, so each branch would be a step of its own behind a rewind, and the rows of a branch that was overwritten would be sent again. Even the simulator's tree takes 3 rows a token, which the auditors' budget does not allow.

## The last stage still sends all of a prompt's rows

Sending only the last would make a first token 4% sooner by simulation. But the gateway holds that row against a digest that runs over all rows, a later turn builds that digest again from the rows, and a test of an answer by its ends reads them. So it changes what is signed, and we left it.
