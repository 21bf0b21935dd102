# The journal

Why Hearthmesh is as it is: the options that were tried, their numbers, and the wrong guesses. Each figure is that of the commit named beside it.
[docs/](../docs/architecture.md) says how things stand now. "The starting design" is the plan from which the project began.

## Judging

| file | what it decided |
| --- | --- |
| [framing](framing.md) | Faithful kernels could be framed. The bound now covers each operator, and a volunteer attacks its own backend; it checks every hop only if that fails. |
| [stand-in-family](stand-in-family.md) | The stand-in takes the reference, calibration and self-test of any model. Shadows let steered sums frame it, so the reach stays. |
| [noise-bound](noise-bound.md) | The bound is an estimate of rounding, widened by how far steered roundings could reach; not a shadow. |
| [exact-reference](exact-reference.md) | Sixteen lanes in a fixed tree give the same bits everywhere, about as fast as before; `exact` is the default on a processor, and every pass carries a known answer. |
| [shadows](shadows.md) | A transformer's bound is a multiple of the worst of its shadows, half of them on the class's own grid; its mean is held tighter. |
| [a-dozen-shadows](a-dozen-shadows.md) | Twelve shadows, and a wider bound on sensitive rows, limit what an audit costs. The biases behind four framings, and the price of an overflow. |
| [reference](reference.md) | One forward pass on `gemm` serves every family, the reference and the shadows; a model's id leaves out its calibration. |
| [hits-and-coverage](hits-and-coverage.md) | Three hits convict, hits are never forgotten, and the coverage is derived from the draw alone. |
| [hits-among-hops-begun](hits-among-hops-begun.md) | With a glitch rate that samples can show, hits are counted among all hops begun, and quarantine ends. |
| [drawing-requests](drawing-requests.md) | The draw picks whole requests, so that they are opened just as injected canaries are. |
| [direction-test](direction-test.md) | Colluders are convicted on probes, under a null on the cosine. The first design of probes. |
| [baselines-and-cases](baselines-and-cases.md) | Baselines learn only downward and never blame; cases are rationed. |
| [hiding-a-case](hiding-a-case.md) | An escort cannot be hidden cheaply, so a suspect's answers are screened, and noticing gains it little. |
| [probes-from-auditors](probes-from-auditors.md) | A neighbour can frame through dither and through an escort, so an auditor hands a suspect its probes; escorts are gone. |
| [spans](spans.md) | A split push is found by adding up the errors that an audit has already; one loud volunteer parts only one neighbour. |
| [settlement](settlement.md) | Each gateway has a quota of unsettled trips, and a request waits when that is used up. |
| [long-audits](long-audits.md) | An audit has no timeout. Behind a long one, requests go on `unverified`; and the gateway counts what a volunteer's disk counts. |
| [whole-route](whole-route.md) | The reference's own run of a session decides whether a hit is evidence, and whether an answer has moved. |
| [second-opinions](second-opinions.md) | Volunteers could recompute each other's hops. Removed: it rested on an assumption that nothing enforces. |
| [attacking-the-proofs](attacking-the-proofs.md) | What two reviews broke: hence escrow for good, lost probes as lost bets, and settling in two orders. |
| [one-judge](one-judge.md) | Hits alone blame, and every other doubt is a term in `exact`, in limited places. Probes and screening are gone. Why dilution cannot be ruled out. |

## Canaries

| file | what it decided |
| --- | --- |
| [canary-timing](canary-timing.md) | Canaries replay the gaps of live traffic, and join its clumps. |
| [canary-content](canary-content.md) | Their values were once dealt from many live inputs, and popular inputs were still known to be real. |
| [canary-sessions](canary-sessions.md) | A language model's canaries take the path of users' sessions, and hold enough chance never to repeat. |
| [canary-lengths](canary-lengths.md) | Content is no longer imitated, lengths are drawn from a prediction, and promise 5 is still missed for a whole stage. |

## The ledger

| file | what it decided |
| --- | --- |
| [ledger-storage](ledger-storage.md) | openraft, on one redb file, with the judge in memory. |
| [rejoining](rejoining.md) | No start is trusted: a replica first takes a vote and a floor from its peers. |
| [ledger-reads](ledger-reads.md) | Every read has a majority confirm the leader; only gateways' leases trust a clock. |
| [large-evidence](large-evidence.md) | Large tensors stay out of the log, and a replica takes no entry before those that it names. |
| [ledger-load](ledger-load.md) | Findings are logged in batches, and progress is not logged at all. |

## Serving

| file | what it decided |
| --- | --- |
| [sessions](sessions.md) | Every request is a session of steps, numbered when it ends; a stream in quarantine is checked in bursts. |
| [direct-or-relayed](direct-or-relayed.md) | Activations go straight from volunteer to volunteer. |
| [links](links.md) | TLS over TCP to trusted nodes; that or QUIC between volunteers. |
| [receipts](receipts.md) | An answer's receipt id holds its route, and a look-up reads the ledger first. |
| [stalling-volunteers](stalling-volunteers.md) | A late trip is traced, and the pair between whom it stopped is kept apart. |
| [slow-volunteers](slow-volunteers.md) | A volunteer that falls behind says what it can do, and gets no more. |
| [even-shares](even-shares.md) | Pipelines are drawn evenly, and a pair that meets again gets one attempt at a time. |
| [quarantine-without-holding](quarantine-without-holding.md) | Streams are held only for a withholding pair; a volunteer that is slow in `exact` gets few of them; a crash is no cause for quarantine. |
| [who-took-over](who-took-over.md) | The ledger keeps an answer's replacements and taints, since a stream's id must not change. |
| [full-checks](full-checks.md) | A check that a user asks for ends in a mark, or in a reason. |
| [no-neighbour-left](no-neighbour-left.md) | A gateway waives a separation that would leave a volunteer without work. |
| [slow-or-withheld](slow-or-withheld.md) | A late tensor is asked for again before its answer is tainted. |
| [slowest-requests](slowest-requests.md) | How soon a frozen volunteer is given up, and why a lost gateway still holds up a small pool. |
| [overload](overload.md) | Requests begin a few at a time, refusals are rationed, and a pool that is slow as a whole is waited for. |
| [sharing-a-thread](sharing-a-thread.md) | Each connection's time is charged to its user or to the public, so a flood slows only its sender. |
| [http-path](http-path.md) | A JSON tensor's numbers are read by hand, and tokens carry their own rights. |
| [openai-api](openai-api.md) | What is refused, when a stream starts, how tokens are counted, and which outside clients were tried. |
| [text](text.md) | Ids are llama.cpp's, a seed survives volunteers' rounding, and a row waits for company at the head. |
| [applications](applications.md) | Each schema is followed in a process of its own, a template shows how its model calls tools, and choices share a receipt. |

## Volunteers

| file | what it decided |
| --- | --- |
| [engine](engine.md) | The built-in engine is our own graph on ggml: as fast as llama.cpp's interface, with caches that grow, and no cmake. candle lost. |
| [stage-self-test](stage-self-test.md) | A backend is audited with its errors enlarged, asked outright about rows that it lacks, and given only sizes that it withstood. |

## Cost

| file | what it decided, or measured |
| --- | --- |
| [first-real-model](first-real-model.md) | The first version with a language model: its tokens against `transformers`, its cost, and what one hostile user could do. |
| [trusted-cpu](trusted-cpu.md) | Every change that was tried on the project's number, and what it gave. |
| [audit-arithmetic](audit-arithmetic.md) | A first pass in integers clears nearly every row. The floor under the trusted CPU. |
| [gateway-cost](gateway-cost.md) | Tickets are sealed and not signed; the last receipt's signature is still checked. |
| [latency](latency.md) | What verification adds to p99, with link delays and without. |
| [growth](growth.md) | From one gateway to eight, and what happens past their limit. |
| [full-scale](full-scale.md) | 4,000 volunteer processes on one machine. |

## Testing

| file | what it decided, or found |
| --- | --- |
| [simulator](simulator.md) | It drives the real dispatcher and judge, and draws scores from pools of really computed hops. |
| [attacks-on-sessions](attacks-on-sessions.md) | A push is sized by the least that the bound can be, and measured when its session has ended. |
| [wrong-tokens](wrong-tokens.md) | A token is judged by the reference, with a tolerance measured on the route's classes. The first figures on SmolLM2. |
| [schedules](schedules.md) | Real replicas run the real judge under random faults; a leader that lost its place to nobody stands again at once. |
| [stricter-scorer](stricter-scorer.md) | Which exemptions the scorer lost, and how a drill knows that the pool had room. |
| [fault-campaign](fault-campaign.md) | Random faults on real processes found nothing; random pools found three bugs. |
| [separate-machines](separate-machines.md) | What real partitions and power cuts showed, on 14 virtual machines. |
| [independent-check](independent-check.md) | A second checker that knows only the public interface, and every run of it. |
| [the-demo](the-demo.md) | The visitor's controls live in the demo's own process; its cheater skips its layers, since 3-bit weights gave a better answer. |
| [large-files](large-files.md) | ggml unpacks the rarer types, whose values are exact products; split files give the same model; where the wait went. |
