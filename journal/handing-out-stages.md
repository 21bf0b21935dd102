# Handing out stages, and changing the model

## The problem

Every volunteer fetched from the gateway of its link, all at once, and only after the gateways had changed models. With two gateways of 40 Mbit/s and stages of 12 MB, 16 volunteers meant 49 s with no answer, and the gateways sent 219 and 0 MB. For 4,000 volunteers of a 70B model that is 76 hours, by calculation.

## What was built

- **Sources.** A copy, then the pool's mirror, then the cell's gateways in a random order. A file is asked for by its hash, so a gateway with another model sends nothing wrong.
- **Fetching ahead.** A gateway that has the next model hands it out while it serves the old one. Volunteers tell all gateways how far they are. The first gateway that finds half of each stage ready changes, and the others and the auditors follow it. The ledger has no part in this: it has the new pool file from the start, as it did while folders were being copied.
- **Turns.** The first to ask for a stage that has nobody leads it. Others are let in by doubling, for as long as that makes the gateway send a quarter more.

| the same lines and stages | no answer for | the gateways sent |
| --- | --- | --- |
| before, 16 volunteers | 49 s | 219 and 0 MB |
| now, 16 | 7 s | 116 and 93 MB |
| now, 32 | 14 s | 214 and 213 MB |

These are single runs in network namespaces, with all processes on three cores that other tests were using too. The three changes were not measured apart.

## Options that were not built

| option | why not |
| --- | --- |
| Change once one pipeline is ready | 4,000 volunteers would become 8. |
| Change once all are ready | The slowest line, or one liar, would decide. |
| One download at a time for each empty stage | A leader on a slow line would leave a fast gateway idle for hours. |
| Volunteers send stages to each other | Home uplinks are what answers need. A mirror is any web server. |
| A gateway never sends a stage in a pool with a mirror | A dead mirror would then stop every rescue. Only for the next model is the mirror waited for, since the old one serves meanwhile. |

While a change waits, no volunteer can join or start again for the old model. So it stops waiting once a stage has had nobody for 12 s.

## Certificates

`tokio-rustls-acme` answers TLS-ALPN-01, which authorities ask for on port 443 only. Moving gateways to that port would have changed every URL, so a gateway shows the challenge there and keeps its own. The authority is in the pool file and has no default, so no run calls one unasked.

## What `init` estimates

The factors come from two real-sized layers of Llama 3.3 70B: 8.4 GiB and 70 s a layer on four cores for `init`, 4.2 GiB for a gateway, and twice its file for a volunteer that loads. A test holds the disk's figures to a tenth. Those for memory and time were not checked on another model.

## Resuming a conversion

Each stage is rounded by the rows that the stages before it give, so those rows are saved beside its file. Both are hashed under a key made of the whole source and the options. Sizes and dates would be quicker than reading the source, but a wrong guess would mix two models. The noise bound's calibration is repeated, and so is the last copy into the pool's folder.

## With a slow line for each volunteer

`tests/manual/model_change.py` has 32 volunteers on lines of 1 to 8 Mbit/s, and stages of 12.3 MB. Each gateway, and the mirror, sends 40 Mbit/s. These are single runs of 7847f772 on four busy cores, the last two at the same time.

| | no answer for | all had changed after | the gateways sent | the mirror sent |
| --- | --- | --- | --- | --- |
| one gateway, since the drill failed to start the second | 9.0 s | 179 s | 477 MB | |
| two gateways | 9.3 s | 147 s | 397 and 62 MB | |
| two, and a mirror | 10.1 s | 226 s | 10.9 and 3.7 MB | 607 MB |

With the mirror each gateway's whole traffic was less than one stage, and no volunteer said that it asked a gateway. All answers were `audited`, and were the old model's and then the new one's. Why two gateways shared the work so unevenly was not found out.

**The gap grows with the stages.** A change to three layers of a 70B's width, with quick lines, stopped answers for 31 s. Gateways load first, which took 13 s. Volunteers learn of the change only from a gateway that is back, and then load in their turn. A whole 70B would take minutes. Letting both load at once would about halve that, and was not built.

## The rescue, again

With six spares and a download of 60 s, two machines fetched, and the outage was 84 s. Two more tries on that code proved nothing, since [equal machines were placed as unequal](fitting-a-stage.md#a-busy-moment). With that mended, one run had three fetch, and took 82 s.
