# What the fixes cost

Each row is a fix that costs speed or availability, or changes a format. The number is the bug's, and its file in [journal/](README.md) has the rest.

| bug | fix | cost |
| --- | --- | --- |
| [review](the-refused-work.md) | No estimate clears a hop, and the head is never rounded. | Audits of `q8` and `bf16` take about 1.6 times as long, and a lone token's head about 7 times. `auditor --backend` and `--copy-mib` are gone. |
| [9](bugs/bug-09-names-after-a-restore.md) | An invitation carries its volunteer's name, and a receipt holds a part of each invitation's serial. | A receipt's id is some 7 characters longer for each stage, and its row 5 bytes. An unused invitation leaves a gap among the names. The operator keeps one more file, `names.json`. |
| [16](bugs/bug-16-pins-outvoted.md), [17](bugs/bug-17-newer-disk-overwritten.md) | A verifier supports nobody who lacks its pin. | Three or more disks that went back now need a restore, even if a whole one is up. An election may take a round trip more. The pin file and the verifiers' messages have changed. |
| [20](bugs/bug-20-revocations-undone.md) | Each trusted node keeps every revocation. | `revoke` waits up to 12 s for each gateway that is silent. The register holds 64 bytes more for each. The operator's clock must be less than 10 minutes behind the verifiers'. |
| [22](bugs/bug-22-leader-that-cannot-serve.md) | A verifier is silent while a write has taken over 3 s. | It refuses reads meanwhile. If most disks stall together, answers are `unverified` some 2 s sooner. |
| 46 | Inflating is limited in time | A body of very many tiny deflate blocks gets a 400. |
| 47 | A request's JSON is limited in shape, and its memory is booked | At most 64 levels and 32,768 lists and objects. One user's answers with a schema are limited to one for each 256 MiB of the gateway's machine, or 32 if that is more. Long responses have no `Content-Length`. |
| 48 | Each choice counts toward its user's share of work | With a long prompt, two choices for each pipeline run at a time. |
| 52 | Each address has its own line for new connections | Up to 4,096 more sockets on each port. Beyond that, the longest line's oldest are closed. |
| 61 | Smaller buffers, shared reads of attachments, a shorter wait | Large bodies take more reads. Downloads of evidence take turns. A request beyond its user's share is refused after 25 s, not 60. |
| [18](bugs/bug-18-hits-die-with-gateway.md) | Findings go to the gateway's disk when they are found. | Two syncs for each urgent batch, off every request's path. Stopping a gateway can take 2 s. |
| [19](bugs/bug-19-gateway-started-in-outage.md) | The judge remembers when it first heard from each start of a gateway. | Its snapshot changes. |
| [21](bugs/bug-21-large-batch.md) | Batches are cut at 64 kB, and a repeat asks first. | A new call. A gateway saves at most 64 kB for each round trip, and a repeat takes one more. |
| [25](bugs/bug-25-slow-peer.md) | A gateway asks for a lease only once an answer has reached it. | Progress reports change. A lost lease comes back one round trip later. |
| [233](bugs/bug-233-large-change-on-a-slow-line.md) | A gateway whose reports keep failing pings first, and waits for a long answer. | After an outage, the lease comes back one more round trip later. |
| [234](bugs/bug-234-dripping-in-exact.md) | A volunteer in `exact` is held to the pool's pace, whatever speed it declares. | One that is really that slow there loses sessions. |
| [61](bugs/bug-61-overload.md) | A request's waits and its first step share 29 s. | One that waited 25 s to be admitted is refused if its first step takes over 4 s. |
| [50](bugs/bug-50-long-prompts.md) | A session whose audit may hold others up is always audited, and gives way. | Five times the audits of such sessions. Requests wait up to 2 s longer before they are served `unverified`. Progress reports change. |
| [50](bugs/bug-50-long-prompts.md) | A user's own sessions do not make their length usual. | Five times the audits of long sessions at a gateway that has one user. Progress reports change. |
| [61](bugs/bug-61-volunteers.md) | Slow steps are probed. | A pool that slows down, and whose volunteers do not say so, makes 256 more attempts, and then one in 16 more. Each brings a route penalty, and on a language model is a replay. |
| [330](bugs/bug-330-slow-step.md) | Hops are needed for as long as an attempt awaits a step. | Volunteers keep more hops meanwhile, up to their limit. |
| [51](bugs/bug-51-comparisons.md) | Each user has a thread of its own at an auditor. | Calls to auditors name a user. Many users' checks at once take more of the cores from due audits. |
| 39 | A model file with a key that is not understood is refused | Some files that were served are now refused, among them any whose unknown key was harmless |
| 40 | A second library validates each finished JSON answer and call | A request fails if any of its choices does. Invalid schemas, and ids of 2^53 or more, get a 400. One more dependency |
| 43 | A comparison renders the prompt at `answer.created` | Without it the prompt is rendered twice, and the comparison is refused if the template writes the date |
| 45 | The self-test waits for its backend | A wrong `--backend` is reported after 20 s |
| 33 | Tickets carry the gateway's count of attempts, and the name of each volunteer's link | Tickets, hellos, calls to resume and kept hops change format. Under attack, kept hops may take twice the room. A session is `unverified` if 410 attempts begin at a volunteer during two of its steps, where it was one |
| 58 | A session leaves a route that lags far behind the pool | A replay for each move. A very slow honest volunteer loses sessions too |
| 59 | An attempt ends at its next token if one of its volunteers is out of reach | A replay, even if that volunteer was only slow to answer a ping |
| 11, 31, 32 | A node keeps its own copy of the weights, and checks them at each use. | One row through SmolLM2's head took 2.1 to 3.3 ms, against 2.0 to 2.4, on a busy machine. A node with damaged memory stops. Nodes on one machine no longer share weights, and a gateway keeps each stage that it has ever rechecked. |
| 150 | Verifiers limit the bodies of calls that take no token | An edition of the pool file may be at most twice as long as the last, and 16 KiB more. |
| [28](bugs/bug-28-framed-volunteers.md) | Every coarse volunteer checks each step against the reference. | 2.8 times its CPU on lone streams, so a GPU is no faster than its processor. A given `--cache-mib` holds a third of the sessions. `--check-hops` is gone. |
| [29](bugs/bug-29-far-inputs.md) | Every hit counts, and few unsettled turns are handed on. | A hasty later turn may wait 1 s, and be replayed. Findings, orders and the judge's state have new formats. |
| [30](bugs/bug-30-dilution.md) | Hits convict among 2²⁴ hops. | The stand-in's draw is 15.7%, from 15.5%. |
| [35](bugs/bug-35-withholding-neighbours.md) | A withheld hop in `exact` is judged by its hash. | Auditors recompute such hops, and their evidence holds the whole input. |
| [1](bugs/bug-01-audited-after-its-verdict.md), [2](bugs/bug-02-unstreamed-answers-skipped-quarantine.md) | Every label comes from the answer book, and an unseen answer waits or is made again. | Any response may say `tainted` or `checked`. An unstreamed answer that meets a quarantine takes an audit longer, or twice as long. |
| [4](bugs/bug-04-old-disk-took-taints-back.md), [6](bugs/bug-06-serving-on-an-old-roster.md) | A gateway keeps a pin, and catches up before it answers. | Its key's folder must be writable. With a disk that has gone back, its earlier `audited` answers turn `unverified`, and it refuses while it reaches neither a majority nor a peer. |
| [5](bugs/bug-05-a-taint-lived-on-one-disk.md) | A taint or a later route is synced and copied before it is shown. | An answer with several routes ends a sync and a round trip later: up to 2 s, if nobody answers. The ledger's state, its reports and the gateways' questions have changed. |
| [380](bugs/bug-380-a-stolen-gateways-copies-raised-labels.md), [381](bugs/bug-381-one-keeper-held-up-and-filled-the-others.md) | Copies of a receipt hold less, and an auditor's or a verifier's bear a MAC. | After a lost disk a tainted answer no longer says that it was `exact`. The ledger's, the pin's and the keepers' updates have one more field. |
| [450](bugs/bug-450-a-stolen-gateway-hid-tainted-answers.md) | No copy of a receipt says who computed the answer. | After a lost disk an answer that the gateway computed in part no longer says so, unless it is `checked`. |
| [5](bugs/bug-05-a-taint-lived-on-one-disk.md), [214](bugs/bug-214-checked-is-lost-with-the-disk.md), [270](bugs/bug-270-late-receipts-after-a-damaged-disk.md) | Auditors, lone verifiers and the pin keep copies too, and `checked` is copied. | Auditors and verifiers sync each copy, and hold up to 524,288. `checked` is shown a sync and a round trip later. With disk and pin both lost, earlier receipts get 503 while any trusted node is away. The pin, the ledger's state and two messages have changed. |
| [216](bugs/bug-216-stops-and-a-date-ahead.md), [280](bugs/bug-280-the-books-memory.md) | An answer's row names the stops before it, and the book's memory is bounded. | The book's format has changed. A disk that is away for 49,152 updates counts as lost. |
| [12](bugs/bug-12-a-flipped-bit-raised-a-label.md), [13](bugs/bug-13-checked-was-lost-in-a-kill.md) | The book has checksums, and `checked` is synced first. | Its format has changed, and takes some 25 bytes more for each answer. |
| [14](bugs/bug-14-checked-answers-could-be-swayed.md) | `check` implies `exact`. | Such requests are slower, and their tokens count twice. |
| [8, 820](absence-is-not-withholding.md) | A stop for a withheld tensor rechecks the pair's past, or takes `audited` back. Absent holders are asked again. | Two honest neighbours that lose coarse hops together cost their past answers `audited`, and serve a term in `exact`. |
| [200](bugs/bug-200-revocation-of-a-replaced-issuer.md), [202](bugs/bug-202-verifier-that-missed-new-keys.md) | Verifiers report any issuer's revocations again, and pass pool files on. | With no majority, a new revocation holds at the gateways alone. Verifiers have one more message. |
| [201](bugs/bug-201-hits-of-a-replaced-auditor.md) | A present auditor signs a replaced one's waiting hits again. | Until one runs, that gateway's later reports wait. A new report, and a new call. |
| [390](bugs/bug-390-hits-with-one-signature.md), [391](bugs/bug-391-one-auditors-no.md) | A gateway checks each hit's signatures, and gets those that are missing. | Its reports wait for a second auditor that the pool file asks for, and up to ten minutes for one that is away after another has refused. Answers can turn `unverified` meanwhile. |
| [215](bugs/bug-215-made-up-flags.md) | Verifiers sign each flag. | Each start of a gateway fetches the whole roster. The roster, the book and gateways' questions have changed. |
| [130](bugs/bug-130-unpublished-stops.md) | The ledger publishes a stop that an auditor has signed for. | Two honest neighbours that lose their disks together are published as `stopped`. Findings, audits' scopes and the judge's state have changed. |
| [203](bugs/bug-203-output-that-nobody-reads.md), [300](bugs/bug-300-log-on-a-hung-disk.md) | No node waits for its output. | Lines are lost once 1 MiB of them waits. |
| [16](bugs/bug-16-pins-outvoted.md) | A restore waits while any pin names a verdict that nobody has. | One pin that the runbook's step 5 overlooks keeps the ledger down until it is deleted. A verifier's testimony has one more field. |
| [301](bugs/bug-301-failing-disk-was-not-shown.md) | A gateway whose disk fails is not ready. | A balancer sends it nobody, though it still answers. |
| [303](bugs/bug-303-backup-replaced-any-file.md) | `backup` replaces only a backup whose verdicts it holds too. | A damaged one has to be moved away by hand. |
| [304](bugs/bug-304-hits-lived-on-one-disk.md) | Auditors and other gateways keep copies of a gateway's unsaved hits on disk, and the ledger takes batches in any order. | New messages; each hit goes to each of them, who holds up to 64 MiB of memory and disk for each gateway, and is called every 2 s. Key files have a third line. Batches and the judge's state have changed. |
| [360](bugs/bug-360-newcomer-before-an-outage.md) | The leader signs the roster's changes, and gateways pass them on in an outage. | A signature for each answer with news, and a new question. A gateway keeps 1 MiB of them, and one that took any fetches the whole roster after the outage. |
| [580](bugs/bug-580-overtaking-hits-were-diluted.md), [581](bugs/bug-581-a-sequel-overtook-its-silence.md) | The judge remembers what overtaking batches brought. | Its state has changed. |
| [582](bugs/bug-582-a-replaced-key-spoke-through-a-keeper.md) | A replaced key opens a gateway's copies for a week. | Only recomputed hits are taken from them. `rotate` adds two lines to a key file. |
| [583](bugs/bug-583-an-earlier-commits-folder.md) | A folder from a commit before the first release is refused. | Its mark has another name. |
| [392](bugs/bug-392-silence-of-a-replaced-auditor.md) | An auditor's signature on a silence outlasts its key. | The pool file and the register list former auditors. |
| [191](bugs/bug-191-gateway-with-a-damaged-stage.md) | A gateway checks every stage's file as it starts, and stops if it cannot read one that it needs to confirm a hit. | It starts later, by one reading of the model. A damaged file keeps it down until it is replaced. |
| [62](bugs/bug-62-canaries-take-a-requests-place.md) | A canary takes a real request's place, and every language session keeps to a pace. | A session's first token waits 1.5 times as long as one gateway core takes for its new rows, and its tokens come no faster than two thirds of that core's speed. A gateway holds the whole model, and may refuse a user whose displaced answers fill half of its room. A conversation is computed anew every 16 turns. One answer in fifty has `served_by` and no route, and the answer book has one more field. |
| [320](bugs/bug-320-patterns-as-python-reads-them.md) | An answer has to fit a pattern as Python reads it too. | An answer such as `é` for `\W`, which the standard allows, ends with `invalid_schema`. |
| [250](bugs/bug-250-mixed-drafts.md) | Every schema is validated as draft 2020-12. | A `$ref` into a list of `items` gets a 400. |
| [67](bugs/bug-67-unexplained.md) | A node waits for its port. | A port that is taken is reported 2 s later. |
| [221](bugs/bug-221-a-bad-signature-between-accomplices.md) | A gateway checks every hop's signature at every step. | About 30 µs of its CPU for each stage: 0.2 ms more for each token of 8 stages. |
| [37](bugs/bug-37-smaller-promises.md) | An attempt whose request changes its route is always audited. An auditor passes on what it found for a gateway that has gone. | Five times the audits for the streams that a failure breaks. Two new messages, and more in the judge's state. |
| [37](bugs/bug-37-smaller-promises.md) | A term that several users' requests led to waits for its place in `exact`. | A backend with `--skip-self-test` is slower for that time too. |
| [36](bugs/bug-36-easy-quarantine.md) | A pair that was down is asked again when it is back. | Meanwhile its gateway remembers that attempt, and volunteers drop hops only by their count. |
| [310](bugs/bug-310-damaged-calibration-in-memory.md) | The calibration and the rotary frequencies are checked at each use. | A checksum of some kilobytes for each step. |
| [260](bugs/bug-260-users-who-fill-the-references-room.md) | A user with under an eighth of the reference's room never waits for room, and no coin is ignored. | Its KV caches may take twice the room, and a context for each thread. Beyond that the longest answers wait, and their caches are computed again. |
| [62](bugs/bug-62-canaries-take-a-requests-place.md), late canaries | The pace follows the number of sessions and the machine's load. The stand-in's answers are all held back alike. | A lone session waits 40 ms and twice the reference's time, not 8 ms and 1.5 times. With 2% of canaries and two threads, 50 sessions at once go a third as fast as that, and a busy machine up to an eighth as fast again. The stand-in's answer waits 1 ms and twice the reference's time. |
| [460](bugs/bug-460-the-pace-tells-the-coin.md) | Probes at fixed times tell the pace how busy the machine is, and displaced answers never move it. | Probes take up to 7% of a core on two threads, even when idle. A first token comes about 40 ms later, and beside any other session a chunk's time later. |
| [531](bugs/bug-531-stand-in-held-too-briefly.md) | The stand-in's answers are held back for three times what the reference needs, not twice. | About 6 ms more for 256 rows. |
| [461](bugs/bug-461-no-limit-on-the-paces-wait.md) | In an overload, a request leaves within 25 s, or is refused. One user's sessions share half of the reference's threads. | In an overload, a long prompt is refused where it was only slow. Two sessions of one user go half as fast as one. |
| [620](bugs/bug-620-refused-with-room.md) | The pace refuses nothing outside an overload. | On a busy gateway, a long prompt can wait over 30 s for its first token. |
| [351](bugs/bug-351-audited-after-a-pause.md) | An auditor counts as ready for 1.9 s from the last ping that it answered. | A gateway that has stalled for so long says `unverified` until its next ping is answered. |
| [352](bugs/bug-352-late-labels-under-overload.md) | Whether sampling is live is asked again as an answer is handed over. | One that settled before an outage, and is handed over in it, is `unverified`. |
| [370](bugs/bug-370-a-volunteer-cut-others-off-the-relay.md), [371](bugs/bug-371-strangers-filled-the-relay.md) | The relay is our own, with a share for each party. | A volunteer sends at most 20,000 packets a second through it, some 200 Mbit/s. |
| [379](bugs/bug-379-templates-and-memory.md) | A chat template runs in a limited process. | One more process for each gateway. Chats are rendered one at a time, and the template is compiled for each. |
| [440](bugs/bug-440-many-senders-at-the-relay.md), [441](bugs/bug-441-fresh-keys-at-the-relay.md) | The relay limits what a volunteer is sent, and how often an invitation changes its key. | Under a flood that a fast receiver could have read, its honest traffic is up to 15 times slower. A new key may wait a second. |
| [373](bugs/bug-373-quic-handshakes-at-a-volunteer.md) | An address or key gets 32 QUIC handshakes a second at a volunteer. | More wait a second or longer. |
| [375](bugs/bug-375-a-stage-that-is-never-readable.md) | A gateway gives up on a stage's file after ten failures. | It then stops. |
| [376](bugs/bug-376-audits-and-memory.md) | Audits book an auditor's memory. | Where that is short, long audits take turns. |
| [400](bugs/bug-400-an-outage-excused-a-pair.md), [480](bugs/bug-480-a-pair-outlasted-the-second-audit.md) | A hop that goes unshown when an outage has come since its audit began ends its volunteer's try. | Honest neighbours that fail just then have every hop drawn for 2,150 requests. |
| [333](bugs/bug-333-claimed-caches.md) | A volunteer's claim to caches counts only as far as it is borne out. | Users' shares grow only with load where caches differ in size, and shrink while a volunteer fails. |
| [410](bugs/bug-410-a-hung-auditor-refused-long-requests.md), [470](bugs/bug-470-long-audits-piled-up-again.md) | One user has at most 64 long audits under way. | Beyond that its requests wait, and if nothing settles its long answers are `unverified`. |
| [386](bugs/bug-386-a-machine-that-goes-back-whole.md) | A start hears somebody of every quorum of keepers. | Until then, earlier `audited` answers that are looked up turn `unverified`. |
| [9](bugs/bug-09-names-after-a-restore.md) | Names are counted only in a pool's first hour, and only beside the original of the issuer's key. | All other names have up to nine digits, which adds some 5 characters a stage to a receipt's id. `names.json` has changed. |
| [490](bugs/bug-490-long-integers-in-a-prompt.md) | The model is shown the JSON that was sent, or the request is refused. | A 400 for an integer of more than 64 bits in `tools`, `chat_template_kwargs` or an earlier call. |
| [430](bugs/bug-430-a-leaver-and-a-withdrawn-key.md), [431](bugs/bug-431-a-leaver-stopped-early.md) | A leaver outlasts a withdrawn key and a leap of the date. | It dials once more after a broken link. An idle pool keeps absent members longer. |
| [374](bugs/bug-374-probes-to-any-address.md) | A volunteer reads the frames of each QUIC packet, and takes out addresses that are too private. | Two volunteers in one home meet through their router or the relay, unless they are given `--private-network`. A new kind of frame in iroh has to be added by hand. |
| [376](bugs/bug-376-audits-and-memory.md) | A gateway limits the tensors that it keeps for audits. | Where its memory is short, a user's long requests wait for its earlier ones to settle, or are `unverified`. |
| [37](bugs/bug-37-smaller-promises.md), [400](bugs/bug-400-an-outage-excused-a-pair.md) | The leader hears of a draw before any volunteer does, and nothing settles behind it until it is decided. | An audit begins up to 15 ms and one round trip later, and a busy gateway reports 66 times a second. After a gateway's loss, settlement may wait 1 s longer, or 10 s if no request waits. Honest volunteers whose audits went down with both a gateway and an auditor, or outlast that wait, have every hop drawn for 2,150 requests, and a few more for good. Reports and their answers have changed, and auditors have a new call. |
| [331](bugs/bug-331-overtaken-step.md) | Volunteers are asked to keep the hops that are still needed. | At most one call for every 100 attempts, and the files that hold those hops. A new call, and a new kind of record in those files. |
| [130](bugs/bug-130-unpublished-stops.md) | A first term in `exact` is published too. | An honest volunteer that serves one, by chance or by another's doing, is published as `stopped`, which is no blame. |
| [333](bugs/bug-333-claimed-caches.md) | A user may have 64 short sessions beside others' long ones, and four fifths of the pool's sessions in all. | Alone in a pool, a user has up to eight sessions fewer. Beside a few users who flood it with short requests, another's short ones go fewer at a time. |
| [420](bugs/bug-420-understated-lag.md) | Being behind is no excuse from probes while other attempts are quick. | Honest volunteers that are behind get probes and route penalties too. |
| [421](bugs/bug-421-memory-under-attack.md) | Trusted nodes give back free pages, and their heaps are not on huge pages. | Huge pages had saved about 4% of a gateway's processor time and 7 to 16% of an auditor's, on the stand-in. Blocks over 2 MiB are mapped anew each time. |
| [50](bugs/bug-50-long-prompts.md) | A session that is long only beside other users' is always audited, however quick earlier audits were. | Five times the audits of those whose audits take under a second, too. |
| [590](bugs/bug-590-fields-that-were-passed-over.md), [591](bugs/bug-591-a-key-that-fooled-the-validator.md) | No field of a message or a `response_format` is passed over, and an answer is validated as it is written. | A 400 for such a field, and for an answer with `serde_json`'s reserved key. |
| [593](bugs/bug-593-a-leap-ended-separations.md) | A leap of the date ends no separation. | An idle pool keeps pairs apart for longer. |
| [661](bugs/bug-661-scopes-and-attributes-in-a-template.md), [770](bugs/bug-770-a-second-try-with-other-variables.md) | A template may use only what is known to agree with Jinja. | Other filters, tests and methods get a 400. A model whose template has other statements does not load. None of `trl`'s 220 is affected, but Jamba's [refuses `documents` and `knobs`](bugs/bug-940-a-real-template-no-longer-loaded.md). |
| [771](bugs/bug-771-a-parked-row-held-its-whole-prompt.md) | The first rows of a tensor are copied when they are cut from it. | One more copy of a prompt's first chunk, and of the rows that a turn reuses in part. Not measured. |
| [594](bugs/bug-594-pythons-types-in-a-template.md), [660](bugs/bug-660-more-of-minijinjas-ways.md) | More of a template runs as in Jinja, or is refused. | A chat may have about 10,000 short messages, down from 15,000 or more. A template with `attr`, `groupby`, `pprint` or `autoescape` fails. |
| [563](bugs/bug-563-a-machine-that-goes-back-forgets-revocations.md) | A gateway starts only on a majority's or a serving gateway's word. | If all gateways restart in an outage, nothing is served until it ends. |
| [16](bugs/bug-16-pins-outvoted.md) | Leaders stop once one verifier's disk and pin both hold a verdict that they have lost. | The operator has to choose a chain, and restart them. A disk from before verdicts were given up without a restore can stop the ledger again. |
| [562](bugs/bug-562-no-leader-on-slow-disks.md) | A verifier that has just voted waits for three of its own writes. | On slow disks, an election that does fail is repeated later. |
| [630](bugs/bug-630-quarantine-got-round-the-memory-limit.md), [631](bugs/bug-631-the-rest-of-the-audits-memory.md) | The limit on what is kept for audits follows the auditors' memory too, and covers quarantine, full checks and look-backs. | Where memory is short, those take turns, and a user that has its share gets no quarantined volunteer. An auditor's answer to a ping has changed. |
| [632](bugs/bug-632-one-invitation-many-entries.md) | An unused invitation waits ever longer for each new key at the relay. | One that has been through dozens of keys has to be replaced. |
| [37](bugs/bug-37-smaller-promises.md), [641](bugs/bug-641-a-late-report-took-back-a-draw.md) | Settlement waits for a gateway that has no auditor too, and reports are numbered. | The others wait up to 1 s for it, or 10 s if no request waits. Then the honest volunteers of its open draws have every hop drawn for 2,150 requests. Reports and their answers have changed. |
| [650](bugs/bug-650-streams-stay-on-slow-volunteers.md) | A retry avoids volunteers through which tokens are slower, and a stream leaves them sooner. | Where tokens take over 0.4 s, an honest volunteer that is clearly slower than another of its stage loses more streams, each with a replay and a route penalty. |
| [651](bugs/bug-651-parked-bytes.md) | Parked turns' tensors get a sixteenth of a gateway's spare memory, and one user's a quarter of that. | A conversation that outgrows this is computed anew with each turn: beyond 8,192 rows of 4,096 `f32` values, with 8 GiB spare. |
| [681](bugs/bug-681-a-disk-was-thought-slow-for-too-long.md) | A verifier that waits after a vote times its disk again. | On slow disks, some elections take longer. |
| [682](bugs/bug-682-a-disk-from-before-a-restore.md) | A disk from before a restore counts as old. | One that has a verdict which the restore lost mostly stops only its own verifier. |
| [712](bugs/bug-712-pushed-out-before-the-leader-had-heard.md) | Whether a drawn hop is still kept is asked again once the leader has its draw. | If it is not, the gateway's unsettled answers become unverified, as when an audit begins too late. |
| [570](bugs/bug-570-one-users-wait-held-up-all.md) | A user that waits for its own audits holds up nobody else. | The requests of a user that is over its share start in no particular order. |
| [640](bugs/bug-640-a-call-to-keep-told-of-a-draw.md) | `Keep` tells a volunteer of no draw before the leader has it. | A few more hops are named, and a late audit has its hops kept one report later. |
| [680](bugs/bug-680-one-pin-stopped-the-leaders.md) | A leader stops only if a peer's database has the lost verdict too. | One more round trip before a stop. |
| [691](bugs/bug-691-an-absent-auditor-limited-users.md) | Only auditors that are ready limit the memory for audits. | A small auditor that has just come back may take audits in turn. |
| [700](bugs/bug-700-later-turns-choose-displaced-answers.md) | Users who go on with a displaced conversation rank with those who hang up. | An honest one who does so is open to bug 532. |
| [643](bugs/bug-643-written-off-requests-shorten-a-case.md) | Only settled requests count toward the end of a case. | A case, or the time for which every hop is drawn, lasts some 3 s longer, and more with each outage. Batches and the judge's snapshot have changed. |
| [711](bugs/bug-711-a-lapsing-lease-prolonged-a-hold.md) | A gateway with neither a lease nor an auditor gives up its open draws at once, if another has an auditor. | Their honest volunteers have every hop drawn for 2,150 requests, and a few more for good. |
| [720](bugs/bug-720-a-welcome-from-an-old-roster.md) | A gateway answers a hello only once it has caught up. | After a start in an outage, volunteers are welcomed 0.3 to 1.8 s later. One that is behind welcomes nobody. |
| [740, 741](bugs/bug-740-a-peers-forged-revocations.md) | A peer's revocations are checked on a thread of their own, for 5 s at most. | A stolen peer can hold up a start in an outage for those 5 s. Tens of thousands of new revocations take several rounds. |
| [800](bugs/bug-800-a-lease-taken-for-a-majority.md) | A gateway has caught up from the ledger only once a read has succeeded too. | One more read of the ledger at each start. |
| [582](bugs/bug-582-a-replaced-key-spoke-through-a-keeper.md) | A gateway recomputes each hit in a copy that its replaced key has sealed. | One recomputation for each such hit and keeper, for which it loads that stage. |
| [600](bugs/bug-600-a-keeper-that-lost-its-disk-too.md) | A keeper that has restarted counts only once a gateway has caught it up, or if all are heard. | After a restart of the whole pool with one trusted node away, earlier `audited` answers turn `unverified` if looked up before it is back. A new message, twice a second to each keeper, and an exchange of copies after each keeper's start. |
| [5](bugs/bug-05-a-taint-lived-on-one-disk.md) | A pin that cannot hold all news still holds the taints that nobody else has. | The pin has one more field. |
| [16](bugs/bug-16-pins-outvoted.md) | A snapshot lists the last entry of each past leader. | About 10 bytes for each election, up to 65,536 of them. Earlier snapshots and backups are refused. |
| [682](bugs/bug-682-a-disk-from-before-a-restore.md) | A restore counts starts and terms on from the date. A verifier stops if its leader's log differs from what it has applied. | After a restore terms have 13 digits, and verifiers' messages are some 40 bytes longer. Restoring one verifier of a running pool costs an election. One that has stopped waits for the operator. |
| [683](bugs/bug-683-writes-of-nearly-three-seconds.md) | A leader waits for entries and proposals as long as four of its own writes take. | If those take over 0.25 s, a call that was lost is repeated later: after 12 s at most. |
| [811](bugs/bug-811-exact-caches-outgrew-their-memory.md) | A cache of `exact` grows by 64 rows at most, and counts for all its room. | It is copied more often, which was not timed. |
| [810](bugs/bug-810-a-proxy-that-ignores-range.md) | A download ends behind a proxy that ignores `Range`. | There each try carries the file from its first byte. |
| [840](bugs/bug-840-an-exact-answer-was-compared-loosely.md), [842](bugs/bug-842-a-first-log-probability-counted-twice.md) | A comparison takes an answer's `exact`, and a stream opens its choices with empty chunks. | One more optional field, and at most one more chunk. |
| [841](bugs/bug-841-the-chat-page-kept-a-stale-mark.md) | The chat page vouches for no answer that it cannot look up. | Its marks change while the gateway is away. It goes on looking up expired answers, at least twice a minute. |
| [860](bugs/bug-860-an-old-pool-file-brought-a-key-back.md) | A pool file lists every key that was replaced, and must list those of the one before. | It grows by a key each time, and older programs then refuse it. `rotate` and `publish` wait up to 6 s longer for a hung verifier. |
| [910](bugs/bug-910-an-unsaved-pool-file-stayed.md), [972](bugs/bug-972-volunteers-kept-a-stray-pool-file.md) | The ledger's pool file beats one that it never saved. | Volunteers have one more kind of message, and may be sent an edition twice. |
| [865](bugs/bug-865-revoke-stopped-at-the-first-token.md) | `revoke` tells the gateways of all of a name's tokens first. | A hung gateway costs 6 s for each token before the ledger hears of any. |
| [824](bugs/bug-824-the-stand-in-handed-over-tainted-answers.md) | The stand-in's answers are made again too, if they are tainted before they are handed over. | Such an answer takes twice as long. |
| [844](bugs/bug-844-a-leaver-on-a-busy-stage.md), [845](bugs/bug-845-the-last-of-a-stage-left.md) | A leaver keeps a session until another route has room. The last of a stage stays for answers whose choices take turns. | Leaving can take as long as those answers. Meanwhile new requests with `n` over 1 get a 503. A retry that has waited 3 s may stream slowly through `exact`. |
| [890](bugs/bug-890-a-leaver-and-a-gateway-that-hangs.md) | A gateway replies to a leaver at once, and is asked again. | Leaving takes up to 0.8 s longer. A gateway that is silent for 30 s is not waited for. |
| [930](bugs/bug-930-an-old-disk-won-every-election.md) | A leader whose machine has failed stays away until another is elected. | It starts again after 5 s, up from 0.5 s. An election that it wins has to be held again. |
| [821](bugs/bug-821-one-auditors-word-on-a-silence.md) | Other auditors fetch what a recheck or a full check lacks. | With two auditors or more, a silent pair's taint and stop come about 1.5 s later. Such tensors pass through the gateway. A new message, and a new field in each audit's job. |
| [823](bugs/bug-823-complete-without-a-new-gateway.md) | A gateway that cannot ask a new one calls no list complete. | Until it restarts. |
| [990](bugs/bug-990-a-crowd-at-slow-volunteers.md) | A prompt goes on while its chunks come back, and hedges that cannot overtake it are closed. | In an overload at slow volunteers, a first token can take minutes. |
| [701](bugs/bug-701-a-sudden-crowd.md) | In an overload, a session that is unlikely to leave in time gives way. | It is refused early, even if the crowd would have gone a moment later. |
| [731](bugs/bug-731-a-drill-loses-requests-with-a-gateway.md) | A request waits for one of the gateway's sessions, as for any other room. | In a lasting overload its 503 comes after 6 s, or 25 s on a language model, where it came at once. |
| [902](bugs/bug-902-nodes-raced-on-one-pool-file.md) | Processes take turns at replacing a file. | One that is frozen in its turn holds up the others' writes of that file. |
| [970](bugs/bug-970-an-election-cut-off-a-leavers-streams.md) | A leaver finishes its answers through an outage, and then waits 10 s for its audits. | Leaving in an outage takes as long as those answers. |
| [971](bugs/bug-971-no-retry-through-a-leaver.md) | A slow route with a leaver is given up only once another has room. | Until then its answer is as slow as that route. |
| [864, 1001, 1051, 1070](naming-by-key.md) | A batch carries the keys and signed bindings behind its ids, and a volunteer its own binding. A restored ledger leaves out 4,096 ids. | 33 bytes for each batch in the log, some 160 for each volunteer of a batch that waits on disk, and 15 kB in each snapshot for each restore. Later newcomers have the smaller share of the error budget that goes with their ids. |
| [1060](bugs/bug-1060-a-late-date-takes-an-expired-invitation.md) | Invitations expire by the verifiers' median date. | A hung verifier holds a newcomer up for 0.3 s. |
| [5, 500, 560, 603](committed-labels.md) | A look-up shows only what a majority has committed. | No label without a majority. Two reads of the ledger for each round of look-ups, and a commit before news is first shown. |

## All together

`scenarios/benchmark-llm.toml` (SmolLM2, 48 coarse volunteers), cut to 30 s at 6 requests a second, on 32 quiet cores. Old and new ran in turn, three times each, and every drill passed.

| | before the fixes (2d87b90) | after (069e037) |
| --- | --- | --- |
| trusted CPU for each audited request, ms | 184 to 239 | 524 to 638 |
| volunteers' CPU, s | 131 to 140 | 413 to 439 |
| a whole answer, median, s | 0.9 to 1.0 | 4.3 to 4.4 |
| first token, p99, s | 0.6 to 0.7 | 4.7 to 5.7 |
| gap between tokens, p99, ms | 184 to 249 | 865 to 1,168 |

The same drill with no cheaters, for the fixes since 9d2a8b1. Only the first token's p99 moved beyond the earlier range.

| | 9d2a8b1 | eaa631d |
| --- | --- | --- |
| trusted CPU for each audited request, ms | 395 to 577 | 528 to 560 |
| volunteers' CPU, s | 398 to 433 | 395 to 411 |
| first token, p99, s | 3.9 to 5.5 | 6.8 to 6.9 |
| gap between tokens, p99, ms | 816 to 1,046 | 807 to 922 |

And for the last fixes. The ranges overlap in every row.

| | 21d2f65 | 64fa60e |
| --- | --- | --- |
| trusted CPU for each audited request, ms | 500 to 622 | 494 to 547 |
| volunteers' CPU, s | 404 to 436 | 397 to 425 |
| first token, p99, s | 6.7 to 9.7 | 6.5 to 7.8 |
| gap between tokens, p99, ms | 845 to 1,041 | 823 to 1,049 |

## Since 20ced15e

`tests/manual/pool_speed.py` with SmolLM2-135M in W8, on 32 idle cores of an AMD EPYC. The two commits ran in turn, three times each: the median, and the range. cd471994 has every fix on this path.

| | 20ced15e | cd471994 |
| --- | --- | --- |
| one stream, tokens a second | 83 (82 to 92) | 91 (88 to 95) |
| 32 streams | 767 (762 to 828) | 803 (767 to 810) |
| first token after 2,000, in seconds | 4.2 (3.8 to 4.3) | 4.3 (3.7 to 4.5) |
| a whole run's CPU, in seconds | 106 (102 to 107) | 111 (103 to 111) |

The ranges overlap in every row. Each bug's file has its own cost, and these are the largest. Only those with counts were measured.

| fix | cost |
| --- | --- |
| [Bad news is kept for good](bad-news-for-good.md) | The format is version 3. Each gateway calls each trusted node once a second. Taints stay on every trusted disk. After an outage, look-ups can be refused for longer. |
| [Blame follows keys](blame-follows-keys.md) | A receipt is about 10 characters longer for each stage. Each outbox holds some 200 bytes for each volunteer. |
| [Caches are booked at each volunteer](booking-caches.md) | A stream can pause, and new requests wait or are refused. |
| [2025](bugs/bug-2025-a-damaged-vocabulary.md), [K20](bugs/bug-k20-an-auditors-gpu-had-no-guard.md) | A prompt is tokenised twice. An auditor's GPU has half its speed. |
| K18, K35 | A verdict on a language model often takes one more hit. Hops in integers take twice the room. |
| [K53](bugs/bug-k53-short-prompts-wait-over-30-s.md) | In an overload busy users get many more 429s. [Side by side](bugs/bug-2278-slower-links-pass-for-an-overload.md#what-k53s-limit-costs), 50% of requests were served against 83%, and as many in each second. |
| K79, K80, K82 | A turn that adds up to 16 tokens leaves 20 ms later. With more gateways than auditors, bursts wait longer. |
| [A model's own spelling of JSON](json-spellings.md) | A stream pauses while a value is on trial, and taking one back is a further session. On SmolLM2, 36 of 256 answers run to `max_tokens`, where 42 did, and one ends with `invalid_schema`, where none did. |
| [2643](bugs/bug-2643-the-built-in-engine-could-not-repeat-a-batched-hop.md), [2648](bugs/bug-2648-a-later-turn-could-not-be-computed-again.md) | On one thread of a CPU, a lone row in a float class takes 1.6 to 1.7 times as long, and a prompt on K-quants 1.3 to 1.8. The furthest of 202 answers in `q8` is 0.06 nats off, where it was 0.02. |
| [2275](bugs/bug-2275-a-call-went-to-another-tool.md) | With strict tools and a history of calls, 6 of 96 answers of SmolLM2 fail by name, where they were led to a tool on offer. |
| [K9](bugs/bug-k09-a-list-lacked-a-lost-disks-taints.md), K2, [2621](bugs/bug-2621-tainted-read-unverified-after-a-restore.md) | A gateway's index is twice as large. After a start or a restore, look-ups of earlier answers wait for an auditor. If all auditors have new disks, they wait for every trusted node. |
| [2820](bugs/bug-2820-an-auditor-was-no-witness.md) | Each auditor reads the ledger once a second. Its stolen key, with a verifier's, can stop the ledger. |
| [2701](bugs/bug-2701-a-far-volunteer-never-gets-its-share-back.md), [2842](bugs/bug-2842-lost-hops-ran-out-of-time-in-their-queue.md) | A lost step on a far route is tried again after up to 0.5 s, and not 0.25. A pair can drag a recheck out for two hours. |
| [2803](bugs/bug-2803-a-led-model-got-any-key.md), 2801, 2805, 2806 | Small models that have to be led do worse than at 20ced15e: 89 of 108 values were right, against 94, on a set that favours the schema's order, and 75 of 96 against 70 on another. They may call `its name`, or make up optional keys. |
| [2483](bugs/bug-2483-no-answers-after-the-relays-rotation.md), K89 | Volunteers stay on a thief's relay for 25 s after `rotate`. In a converted pool, an upload cap overrides `--class`. |
