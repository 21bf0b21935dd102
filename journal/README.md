# The journal

Why Hearthmesh is as it is: the options that were tried, their numbers, and the wrong guesses. Each figure is that of the commit named beside it.
[docs/](../docs/architecture.md) says how things stand now. "The starting design" is the plan from which the project began.

## The design, in twelve decisions

| read | for |
| --- | --- |
| [drawing-requests](drawing-requests.md) | why requests are drawn for audit only after everybody has signed |
| [one-judge](one-judge.md) | why only hits blame, and every other doubt is a term in `exact` |
| [settlement](settlement.md) | how audits that take time still stop a cheater within 2,000 requests |
| [defining-exact-in-integers](defining-exact-in-integers.md) | one arithmetic with the same bits on every device |
| [audits-from-tokens](audits-from-tokens.md) | audits that ask no volunteer |
| [auditors-compute-displaced-answers](auditors-compute-displaced-answers.md) | canaries that take a request's place |
| [rejoining](rejoining.md) | a ledger whose replicas may lose their disks |
| [one-label](one-label.md) | one function, on one read of the ledger |
| [one-outbox](one-outbox.md) | signed records that anybody may deliver |
| [one-simulation](one-simulation.md) | how those three are tested together |
| [uplinks](uplinks.md) | chat through home lines |
| [cells](cells.md) | growing without limits that shrink |

The tables below have every decision by subject, and [bugs](#bugs) come last.

## Ten lessons

1. **Every noise bound so far has been used to frame somebody,** usually within minutes of all tests passing. Attack it afresh after each change ([framing](framing.md), [a-dozen-shadows](a-dozen-shadows.md)).
2. **A kernel that is finer than its class is no safer.** What protects it is a shadow that rounds in the same places ([a-dozen-shadows](a-dozen-shadows.md)).
3. **Exact arithmetic is cheap,** and one place to send every doubt replaced three mechanisms ([exact-reference](exact-reference.md), [one-judge](one-judge.md)).
4. **Count hits among the hops begun,** and not among those checked: neighbours can fail the clean ones ([hits-among-hops-begun](hits-among-hops-begun.md)).
5. **Draw after everyone has signed.** Then catching a cheater does not need secret canaries, which we could not make secret enough ([drawing-requests](drawing-requests.md), [canary-lengths](canary-lengths.md)).
6. **Eight errors inside the bound can choose an answer's words,** so test the answer too ([whole-route](whole-route.md)).
7. **Attacks come through excuses, timeouts and limits.** None may be free, and the accused must not choose what its audit costs ([long-audits](long-audits.md)).
8. **Raft trusts its disks, and we cannot.** A replica with an old one does not know it ([rejoining](rejoining.md)).
9. **Keep I/O out of the deciding code,** and a simulator can run it for a hundred days ([simulator](simulator.md)).
10. **Checks drift toward passing.** Give each a planted bug, and let it say "no evidence" ([stricter-scorer](stricter-scorer.md), [one-harness](one-harness.md)).

## Judging

| file | what it decided |
| --- | --- |
| [silence-is-no-proof](silence-is-no-proof.md) | An answer with a missing tensor is tested by its ends, and a first stop is published only if it was wrong. |
| [absence-is-not-withholding](absence-is-not-withholding.md) | A missing tensor waits for its holders, taints only if it was drawn, and costs a term in `exact`. |
| [framing](framing.md) | Faithful kernels could be framed. The bound now covers each operator, and a volunteer attacks its own backend; it checks every hop only if that fails. |
| [stand-in-family](stand-in-family.md) | The stand-in takes the reference, calibration and self-test of any model. Shadows let steered sums frame it, so the reach stays. |
| [noise-bound](noise-bound.md) | The bound is an estimate of rounding, widened by how far steered roundings could reach; not a shadow. |
| [exact-reference](exact-reference.md) | Sixteen lanes in a fixed tree give the same bits everywhere, about as fast as before; `exact` is the default on a processor, and every pass carries a known answer. |
| [shadows](shadows.md) | A transformer's bound is a multiple of the worst of its shadows, half of them on the class's own grid; its mean is held tighter. |
| [a-dozen-shadows](a-dozen-shadows.md) | Twelve shadows, and a wider bound on sensitive rows, limit what an audit costs. The biases behind four framings, and the price of an overflow. |
| [loud-shadows](loud-shadows.md) | Shadows share the volunteer's dither, and most of them move every rounding by a whole step, in opposite pairs, to find what a kernel seldom meets. |
| [rotary-angles](rotary-angles.md) | A kernel's angles are a fixed table that a neighbour can line up. So twins have the real tables, and the self-test looks for unknown ones. |
| [blocks-of-32](blocks-of-32.md) | `q8` allows only blocks of 32, and the built-in engine is finer where that moves the most answers. |
| [reference](reference.md) | One forward pass on `gemm` serves every family, the reference and the shadows; a model's id leaves out its calibration. |
| [hits-and-coverage](hits-and-coverage.md) | Three hits convict, hits are never forgotten, and the coverage is derived from the draw alone. |
| [hits-among-hops-begun](hits-among-hops-begun.md) | With a glitch rate that samples can show, hits are counted among all hops begun, and quarantine ends. |
| [drawing-requests](drawing-requests.md) | The draw picks whole requests, so that they are opened just as injected canaries are. |
| [direction-test](direction-test.md) | Colluders are convicted on probes, under a null on the cosine. The first design of probes. |
| [bounding-dilution](bounding-dilution.md) | A diluted case goes to `exact` before a window can pass, and a user who cancels is served there. |
| [what-a-stop-taints](what-a-stop-taints.md) | Hops that are too old to recompute are tainted with the window before a stop. |
| [review-of-stops](review-of-stops.md) | Far hits no longer prolong a quarantine, and a stop waits for no place. |
| [hundred-days](hundred-days.md) | A level that was tolerated almost up to the bound, and one odd sample in 64. |
| [campaigns-after-the-fixes](campaigns-after-the-fixes.md) | Short runs of four campaigns missed no cheater, and blamed nobody falsely. |
| [attacks-on-the-bound](attacks-on-the-bound.md) | How often honest kernels and cheats left the bound. |
| [other-ways-of-checking](other-ways-of-checking.md) | The audit beside TOPLOC, DiFR and a fixed threshold. |
| [campaign-figures](campaign-figures.md) | What long simulated campaigns showed of honest volunteers, cheaters and colluders. |
| [old-figures](old-figures.md) | The judge beside four other ways of checking, and a pool of 40,000. |
| [baselines-and-cases](baselines-and-cases.md) | Baselines learn only downward and never blame; cases are rationed. |
| [hiding-a-case](hiding-a-case.md) | An escort cannot be hidden cheaply, so a suspect's answers are screened, and noticing gains it little. |
| [probes-from-auditors](probes-from-auditors.md) | A neighbour can frame through dither and through an escort, so an auditor hands a suspect its probes; escorts are gone. |
| [spans](spans.md) | A split push is found by adding up the errors that an audit has already; one loud volunteer parts only one neighbour. |
| [settlement](settlement.md) | Each gateway has a quota of unsettled trips, and a request waits when that is used up. |
| [long-audits](long-audits.md) | An audit has no timeout. Behind a long one, requests go on `unverified`; and the gateway counts what a volunteer's disk counts. |
| [audits-in-parts](audits-in-parts.md) | An audit shares each product among the cores, passes from auditor to auditor with a sealed baton, and follows each outside estimate with a known answer. |
| [forecasting-audits](forecasting-audits.md) | A session whose audit is forecast to hold others up is itself `unverified`. Canaries still lag behind a drift of sizes. |
| [whole-route](whole-route.md) | The reference's own run of a session decides whether a hit is evidence, and whether an answer has moved. |
| [second-opinions](second-opinions.md) | Volunteers could recompute each other's hops. Removed: it rested on an assumption that nothing enforces. |
| [attacking-the-proofs](attacking-the-proofs.md) | What two reviews broke: hence escrow for good, lost probes as lost bets, and settling in two orders. |
| [one-judge](one-judge.md) | Hits alone blame, and every other doubt is a term in `exact`, in limited places. Probes and screening are gone. Why dilution cannot be ruled out. |

## `exact` in integers

| file | what it decided |
| --- | --- |
| [defining-exact-in-integers](defining-exact-in-integers.md) | One definition for every family and any bytes, and the check that holds a device to it. |
| [exact-on-processors](exact-on-processors.md) | The processor's kernels, their checksums and threads, and their speed against llama.cpp. |
| [exact-on-cuda](exact-on-cuda.md) | Kernels for NVIDIA's cards, and how they were checked without one. |
| [exact-on-vulkan](exact-on-vulkan.md) | Kernels for other GPUs, and why small self-tests miss a fused multiply. |
| [converting-models](converting-models.md) | Smoothing, GPTQ, the square law for rows between stages, and the loss beside llama.cpp's files. |
| [one-copy-of-the-weights](one-copy-of-the-weights.md) | The guard against flipped bits: twin rows in one pass, and checksums on products. |
| [integer-pools](integer-pools.md) | How pools serve a converted model, what that gains, and what is left to make it the default. |
| [integers-by-default](integers-by-default.md) | Coarse classes in converted pools, and why one `exact` hop makes a route `exact` in place of dealing seats by class. |
| [checking-the-move-to-integers](checking-the-move-to-integers.md) | An independent check: one leak, three small gaps, and a ruling on each changed test. |
| [one-engine](one-engine.md) | Batches stay together along the pipeline, and idle helpers yield. No two flipped bits cancel in a checksum. |
| [mixtures-of-experts](mixtures-of-experts.md) | Experts, sinks, YaRN and Mistral 3 on every device, held to `transformers`. |

## Canaries

| file | what it decided |
| --- | --- |
| [the-floor](the-floor.md) | The prompt leaves at once, and a later turn's floor counts its new rows. What auditors as the source of displaced answers would take. |
| [one-floor](one-floor.md) | The floor is steered by lateness, an auditor's batches decide how low it can be, and a drill fails without it. |
| [checking-the-floor](checking-the-floor.md) | Drills whose number and length were fixed beforehand show that the floor keeps promise 5. |
| [auditors-compute-displaced-answers](auditors-compute-displaced-answers.md) | Two paces, right of way over audits, both answers to bursts, and a leak of 100 µs. |
| [checking-the-floor-at-scale](checking-the-floor-at-scale.md) | Promise 5 held after the floor was changed for crowds, but the drills have no such crowd. |
| [canary-drills](canary-drills.md) | The AUC of each drill, before and after the floor. |
| [overloads](overloads.md) | Refuse at once, and let progress finish. |
| [canary-timing](canary-timing.md) | Canaries replay the gaps of live traffic, and join its clumps. |
| [canary-content](canary-content.md) | Their values were once dealt from many live inputs, and popular inputs were still known to be real. |
| [canary-sessions](canary-sessions.md) | A language model's canaries take the path of users' sessions, and hold enough chance never to repeat. |
| [canary-lengths](canary-lengths.md) | Content is no longer imitated, lengths are drawn from a prediction, and promise 5 is still missed for a whole stage. |

## The ledger

| file | what it decided |
| --- | --- |
| [one-label](one-label.md) | Labels come from a table in the ledger, so keepers and pins are gone. |
| [one-outbox](one-outbox.md) | Signed records in one table replace the spool, its copies, bars and legends. |
| [committed-labels](committed-labels.md) | A look-up shows only what a majority has committed, and otherwise refuses. Signed receipts, and the stream of taints. |
| [naming-by-key](naming-by-key.md) | Reports carry the keys and signed bindings behind their ids, so they outlive a restore. |
| [a-start-with-the-date-behind](a-start-with-the-date-behind.md) | No answer is dated earlier than the verifiers' date. |
| [recording-format-1](recording-format-1.md) | Whole pools of the released format are kept, and what that release shows of them is the oracle. |
| [safe-defaults](safe-defaults.md) | A new converted pool takes only `exact`, plain HTTP off loopback has to be asked for, and only TLS can carry our own secrets. |
| [keys](keys.md) | An offline root signs the pool file, and auditors their hits. With one of two auditors dead the gateway confirms them. What a thief could do. |
| [ledger-storage](ledger-storage.md) | openraft, on one redb file, with the judge in memory. |
| [rejoining](rejoining.md) | No start is trusted: a replica first takes a vote and a floor from its peers. |
| [ledger-reads](ledger-reads.md) | Every read has a majority confirm the leader; only gateways' leases trust a clock. |
| [large-evidence](large-evidence.md) | Large tensors stay out of the log, and a replica takes no entry before those that it names. |
| [ledger-load](ledger-load.md) | Findings are logged in batches, and progress is not logged at all. |

## Serving

| file | what it decided |
| --- | --- |
| [cells](cells.md) | Cells, shares by load, and 40,000 volunteers in simulation. |
| [signing-batches](signing-batches.md) | One signature for a batch of hops, and one check for a trail. |
| [gateway-throughput](gateway-throughput.md) | A token's roofline at the gateway, and each bottleneck in turn. |
| [cutting-the-core](cutting-the-core.md) | Why the gateway's parts get handles, and not its core. |
| [mass-failure](mass-failure.md) | What losing a fifth of the pool costs, and each cause. |
| [draining](draining.md) | How each trusted role stops without losing work. |
| [moving-turns](moving-turns.md) | A parked turn moves to the gateway that gets the request. |
| [declared-prefixes](declared-prefixes.md) | System prompts that volunteers hold like weights. |
| [drafts](drafts.md) | A small model drafts where the links make that pay, on routes in `exact` only. |
| [uplinks](uplinks.md) | Int8 rows, token ids, and sharing home uplinks. |
| [founding](founding.md) | Fetching by name, `run`, and a change of model that loses no hit. |
| [one-request-four-apis](one-request-four-apis.md) | Each API is a reader and a writer around one request and one answer. A stream's head waits 14 s at most. |
| [scoring-a-prompt](scoring-a-prompt.md) | A prompt's rows ride on its first token, and are scored in `exact`. |
| [budgets](budgets.md) | How a token's budget holds across gateways and restarts. |
| [converter-keys](converter-keys.md) | What each key of llama.cpp's converter gets; SmolLM2-1.7B on real processes. |
| [choosy-templates](choosy-templates.md) | A template is probed as it loads, and a history is rewritten only in the ways that it needs. |
| [thinking](thinking.md) | One splitter serves stop strings, calls and validation; the grammar begins after the thinking. |
| [loose-tools](loose-tools.md) | A tool that is not strict is followed whole, in outline, or not at all. |
| [live-labels-on-the-pages](live-labels-on-the-pages.md) | One follower of receipts serves all pages; the map's 47 s; Markdown with no HTML. |
| [turns](turns.md) | A later turn is a new attempt that takes over an earlier one's KV caches, and signs for their rows again. Hits on one cache count once. |
| [sessions](sessions.md) | Every request is a session of steps, numbered when it ends; a stream in quarantine is checked in bursts. |
| [guesses](guesses.md) | Rows are guessed from the session's own text, if the operator asks. Wrong ones stay signed and audited. |
| [short-routes](short-routes.md) | Pipelines are not sorted by distance: what that gains, colluders gain too. |
| [regions](regions.md) | Gateways find out where volunteers are, deal each pipeline within one region, and mend it once for all streams. |
| [promises-with-one-stream](promises-with-one-stream.md) | The drills of a flood, of drafts, of flipped bits and of a cheater with two stages, each run once by a plan. |
| [fewer-lines](fewer-lines.md) | A machine with several stages is one node, with no line between them. Why drafts do not follow a step. |
| [convoys](convoys.md) | A pipeline's steps travel in one frame under one signature. What that saves, and what it adds to a trip. |
| [direct-or-relayed](direct-or-relayed.md) | Activations go straight from volunteer to volunteer. |
| [links](links.md) | TLS over TCP to trusted nodes; that or QUIC between volunteers. |
| [receipts](receipts.md) | An answer's receipt id holds its route, and a look-up reads the ledger first. |
| [answer-book](answer-book.md) | Trust is an ordered enum, so copies of an answer merge in any order, and redb can hold them. |
| [stalling-volunteers](stalling-volunteers.md) | A late trip is traced, and the pair between whom it stopped is kept apart. |
| [slow-volunteers](slow-volunteers.md) | A volunteer that falls behind says what it can do, and gets no more. |
| [even-shares](even-shares.md) | Pipelines are drawn evenly, and a pair that meets again gets one attempt at a time. |
| [starved-beside-streams](starved-beside-streams.md) | A pace counts a volunteer's work only as far as steps wait for it, and a probation waits only for a first token. |
| [quarantine-without-holding](quarantine-without-holding.md) | Streams are held only for a withholding pair; a volunteer that is slow in `exact` gets few of them; a crash is no cause for quarantine. |
| [who-took-over](who-took-over.md) | The ledger keeps an answer's replacements and taints, since a stream's id must not change. |
| [full-checks](full-checks.md) | A check that a user asks for ends in a mark, or in a reason. |
| [no-neighbour-left](no-neighbour-left.md) | A gateway waives a separation that would leave a volunteer without work. |
| [route-penalty](route-penalty.md) | Six ways to steer work became one: the cheapest route, by penalties less the turns that are owed. |
| [slow-or-withheld](slow-or-withheld.md) | A late tensor is asked for again before its answer is tainted. |
| [slowest-requests](slowest-requests.md) | How soon a frozen volunteer is given up, and why a lost gateway still holds up a small pool. |
| [overload](overload.md) | Requests begin a few at a time, refusals are rationed, and a pool that is slow as a whole is waited for. |
| [sharing-a-thread](sharing-a-thread.md) | Each connection's time is charged to its user or to the public, so a flood slows only its sender. |
| [all-attacks-together](all-attacks-together.md) | Ten minutes of every attack of one party cost another user 1 request in 6,000, and most of them where caches were few. |
| [one-admission](one-admission.md) | One queue for connections and one for users' requests replace seven limits. Cache rows are booked before a request starts, and its choices take turns. |
| [http-libraries](http-libraries.md) | Metrics and write timeouts come from libraries. axum's server with tower's limits, utoipa and mimalloc were built, measured and not kept. |
| [http-path](http-path.md) | A JSON tensor's numbers are read by hand, and tokens carry their own rights. |
| [openai-api](openai-api.md) | What is refused, when a stream starts, how tokens are counted, and which outside clients were tried. |
| [text](text.md) | Ids are llama.cpp's, a seed survives volunteers' rounding, and a row waits for company at the head. |
| [applications](applications.md) | Each schema is followed in a process of its own, a template shows how its model calls tools, and choices share a receipt. |

## Volunteers

| file | what it decided |
| --- | --- |
| [one-link](one-link.md) | Links that many machines share, and how the pool places and moves them. |
| [other-systems](other-systems.md) | The volunteer on Windows, arm64 and macOS. |
| [engine](engine.md) | The built-in engine is our own graph on ggml: as fast as llama.cpp's interface, with caches that grow, and no cmake. candle lost. |
| [against-llama-cpp](against-llama-cpp.md) | Smaller batches keep all stages at work, and `Q4_1` has a kernel of our own. Standing threads made a lone session slower. |
| [hops-in-memory](hops-in-memory.md) | Hops are kept in shared memory, which outlives a crash, and only while their gateway remembers them. |
| [one-layer](one-layer.md) | A layer is a chain of operators that two interpreters run in one engine, the stand-in's too. Why our dequantisers stay, and why the aim of 7,000 lines was missed. |
| [stage-self-test](stage-self-test.md) | A backend is audited with its errors enlarged, asked outright about rows that it lacks, and given only sizes that it withstood. |
| [versions](versions.md) | One version, settled in each handshake and named in each log entry. What a made-up version 2 and 3 showed; releases. |
| [a-volunteer-s-say](a-volunteer-s-say.md) | Caps work by taking less, never by holding back; a quarantine's reason gives nothing away; whom a volunteer dials. |

## Cost

| file | what it decided, or measured |
| --- | --- |
| [audits-from-tokens](audits-from-tokens.md) | Audits that ask nobody, the auditors' cache, what volunteers keep, and what trust costs. |
| [capacity-before-integers](capacity-before-integers.md) | What pools in `f32` cost, at 7B and 70B. |
| [first-real-model](first-real-model.md) | The first version with a language model: its tokens against `transformers`, its cost, and what one hostile user could do. |
| [trusted-cpu](trusted-cpu.md) | Every change that was tried on the project's number, and what it gave. |
| [less-arithmetic](less-arithmetic.md) | A head of 4 bits picks the same tokens, and products of 16 bits clear coarse hops. What a language model costs now, and its floor. |
| [audit-arithmetic](audit-arithmetic.md) | A first pass in integers clears nearly every row. The floor under the trusted CPU. |
| [gateway-cost](gateway-cost.md) | Tickets are sealed and not signed; the last receipt's signature is still checked. |
| [latency](latency.md) | What verification adds to p99, with link delays and without. |
| [growth](growth.md) | From one gateway to eight, and what happens past their limit. |
| [first-estimate-of-capacity](first-estimate-of-capacity.md) | The cost of an audit as the stand-in grows, and what that suggested for a 70B model. |
| [real-sizes](real-sizes.md) | At a 70B model's size the bound in `fp32` was too tight, and timeouts could not learn. Both now begin from the model's shape. |
| [earlier-measurements](earlier-measurements.md) | The figures of earlier versions, in one place. |
| [measurements-of-version-1](measurements-of-version-1.md) | The promises, cost and scale before the fixes. |
| [what-the-fixes-cost](what-the-fixes-cost.md) | Each fix of version 1 that cost speed or availability. |
| [histories-that-blame-cannot-tell-apart](histories-that-blame-cannot-tell-apart.md) | Why K14, K31, K34 and the rests of K35 and 2037 may have no fix. |
| [a-review-of-the-histories](a-review-of-the-histories.md) | Most of the arguments that lost labels have no fix fell to an independent review. |
| [contradictions](contradictions.md) | Where the documents promised less than the cooperative, and which of those are known issues. |
| [what-rotate-cannot-undo](what-rotate-cannot-undo.md) | What a thief leaves behind, and the fixes that were considered. |
| [full-scale](full-scale.md) | 4,000 volunteer processes on one machine. |
| [goals-and-results](goals-and-results.md) | Each goal beside what f0800d93 and today's code reach, and what never ran on real hardware. |
| [where-the-time-goes](where-the-time-goes.md) | The whole load on separate machines, in three rounds of runs, beside its limits: why auditors idled, what machines do, what requests wait for, and which are last. |
| [the-whole-load](the-whole-load.md) | 4,000 volunteers in cells on 74 machines: seven bottlenecks, of which three are open. |
| [full-scale-llm](full-scale-llm.md) | The same on a language model and 76 machines: what a token costs, and how badly a mass failure went. |

## Testing

| file | what it decided, or found |
| --- | --- |
| [checking-the-changed-tests](checking-the-changed-tests.md) | Which tests changed with version 2, whether each is as strict, and one wrong label that the check found. |
| [one-simulation](one-simulation.md) | One seeded simulation of the trust layer, the bugs planted in it, and those that it found. |
| [tests-run-what-users-run](tests-run-what-users-run.md) | Canaries are on in tests, and where CI's time goes. |
| [a-fault-that-missed](a-fault-that-missed.md) | A test failed one time in twenty, since its fault was not always injected. |
| [given-up-attempts](given-up-attempts.md) | A slow cheater's abandoned attempts do not count for promise 2, and the scorer stays strict. |
| [real-homes](real-homes.md) | Uplinks, regions and power cuts in the lab, and the baseline of real chat beside the lines' roofline. |
| [simulator](simulator.md) | It drives the real dispatcher and judge, and draws scores from pools of really computed hops. |
| [one-simulator](one-simulator.md) | Planted bugs decide which half of the schedules stays. Drills and simulations share their rules, and not their records. |
| [attacks-on-sessions](attacks-on-sessions.md) | A push is sized by the least that the bound can be, and measured when its session has ended. |
| [wrong-tokens](wrong-tokens.md) | A token is judged by the reference, with a tolerance measured on the route's classes. The first figures on SmolLM2. |
| [schedules](schedules.md) | Real replicas run the real judge under random faults; a leader that lost its place to nobody stands again at once. |
| [schedule-campaigns](schedule-campaigns.md) | What two campaigns of 100,000 random schedules found. |
| [stricter-scorer](stricter-scorer.md) | Which exemptions the scorer lost, and how a drill knows that the pool had room. |
| [one-scorer](one-scorer.md) | Drills and simulations share one set of rules, which excuses less. The one wrong answer in 85,000 fits the token check's own tail. |
| [two-programs](two-programs.md) | The lab includes the shipped commands, and runs the shipped program where it is up to date. |
| [fault-campaign](fault-campaign.md) | Random faults on real processes found nothing until hits were counted; random pools found three bugs. |
| [separate-machines](separate-machines.md) | What real partitions and power cuts showed, on 14 virtual machines. |
| [independent-check](independent-check.md) | A second checker that knows only the public interface, and every run of it. |
| [independent-results](independent-results.md) | What that checker saw of each promise, up to 550ddfb. |
| [right-answers](right-answers.md) | An independent attempt to get a wrong answer from an honest pool, made twice, and the five bugs that it found. |
| [promise-record](promise-record.md) | What the recorder saw of the list of promises, before and after the fixes. |
| [one-harness](one-harness.md) | One pool, recorder and checker serve every black-box test. A check without evidence no longer passes, and the test command runs its steps side by side. |
| [the-demo](the-demo.md) | The visitor's controls live in the demo's own process; its cheater skips its layers, since 3-bit weights gave a better answer. |
| [the-manual](the-manual.md) | One reader for each page, and known issues that say what to do. |
| [large-files](large-files.md) | ggml unpacks the rarer types, whose values are exact products; split files give the same model; where the wait went. |

## Bugs

Each bug has a file in [bugs/](bugs): how it showed, its cause, its fix and its test. [the-refused-work](the-refused-work.md) says what became of the last large change before them. [The table there](bugs/README.md) says which of those known since 20ced15e are open.

| file | what it decided, or found |
| --- | --- |
| [bad-news-for-good](bad-news-for-good.md) | Whatever lowers a label is kept and offered until the ledger shows it. |
| [blame-follows-keys](blame-follows-keys.md) | Flags, stops and revocations go by keys, and names are only shown. |
| [copied-tables](copied-tables.md) | One way to copy receipts, usage and stored responses, and 30 days of receipts in 23 bytes each. |
| [editions](editions.md) | Each field of the pool file is fixed, read live, or restarts its node. |
| [booking-caches](booking-caches.md) | Caches are booked at each volunteer, and a stream waits for room. |
| [schemas-and-values](schemas-and-values.md) | A mask writes form and never a value; what does not fit is an error, unless the request asks to be coerced. |
| [schemas-tried-independently](schemas-tried-independently.md) | Other schemas found no broken answer, but a led key can get the value of another. |
| [json-spellings](json-spellings.md) | Which spellings of JSON a grammar allows, and what allowing more cost. |
| [more-families](more-families.md) | One layout for every family's files, and what the real SmolLM3 showed. |
| [recurrent-layers](recurrent-layers.md) | A recurrent state is only a memo of the rows in the cache. |
| [a-folders-settings](a-folders-settings.md) | Each setting of a model's folder is followed or refused. |
| [one-loop-for-joining](one-loop-for-joining.md) | A volunteer exits only on a final refusal. |
| [recording-format-2](recording-format-2.md) | The samples of the second release. |
| [the-second-refusal](the-second-refusal.md) | What became of the work on speed that CI refused. |
| [tests-that-failed-now-and-then](tests-that-failed-now-and-then.md) | Their causes, two of them the product's. |
| [lanes](lanes.md) | Cores for each test, phases side by side, and what that found. |
| [reopening-settled-answers](reopening-settled-answers.md) | A check or a look-back waits until the ledger knows of it, so no answer that was warned of reads `audited`. |
| [trying-labels-and-silence](trying-labels-and-silence.md) | A turn that moves during an audit of its caches is tainted by the ledger alone. |
| [checking-displaced-answers](checking-displaced-answers.md) | A check computes a displaced answer again, and takes no longer for that. |
| [calls-under-a-check](calls-under-a-check.md) | An answer with tools is held whole, and made again if it fails. Codex CLI through a cheater. |
| [checked-by-name](checked-by-name.md) | A model's name or a token asks for checked answers. Which fields of other servers are taken. |
| [private-answers](private-answers.md) | Auditors compute a private answer as a displaced one, but with no deadline. |
| [proof-of-an-exchange](proof-of-an-exchange.md) | A response's second signature ties a receipt to its texts, and the pool keeps nothing. |
| [a-clients-text-stays-text](a-clients-text-stays-text.md) | A client's marks are veiled on their way through the template. |
| [shared-tokens](shared-tokens.md) | A request that names nobody shows an answer to reuse a conversation. |
| [fitting-a-stage](fitting-a-stage.md) | What a volunteer is asked for, how stages are dealt to cards, and why a machine's stages take one use of a link. |
| [the-owner-comes-first](the-owner-comes-first.md) | `pause` in a download, `--when-idle`, short absences, and one rescuer. |
| [one-scheduler](one-scheduler.md) | Two windows and a verdict within a second replace the gates, and ten ways in which that went wrong first. |
| [lagging-auditors](lagging-auditors.md) | Auditors that are only slow no longer pass for an outage, and the order of audits matters more. |
| [overdue-requests](overdue-requests.md) | A request that has had no turn in 10 s is refused in a lane of its own. |
| [two-relays](two-relays.md) | Gateways watch the relay, and a second machine runs it with the same key. |
| [trying-the-fixes-for-clients](trying-the-fixes-for-clients.md) | An independent trial of held calls, stored responses, lists and safe defaults, and its six finds. |
| [the-last-check-of-labels](the-last-check-of-labels.md) | 100,000 schedules, every attack and the cases of the bugs. One attack inside a coarse bound goes unnoticed. |
| [wrong-values-labels-and-leaks](wrong-values-labels-and-leaks.md) | No mask chooses a key, only the ledger taints a checked turn, and nodes show a scraper their own keys. |
| [handing-out-stages](handing-out-stages.md) | Copies, mirrors and turns; the old model serves until half of each stage has the new one. |
| [measuring-an-overload](measuring-an-overload.md) | The benchmark of admission, how it finds a pool's best work, and three bugs of the lab. |
| [the-pools-prefix](the-pools-prefix.md) | Every attempt begins with its prefix, and a displaced conversation's caches move with its turn. |
