# Real homes in the lab

**The problem.** A pool is worth using only if conversations come back on time through home uplinks, and nothing measured that. The lab's lines had a delay and no speed. Its later turns held made-up text
in place of the answer, and left whether or not that had ended. No drill on one machine could cut the power.

## Choices

| | chosen | not chosen, and why |
| --- | --- | --- |
| Uplinks | In the transport's test seam: links take turns of 16 KiB. | The kernel's shaper needs privileges. With one queue for all links, a ping would wait 1.7 s for each chunk of a prompt ahead of it at 20 Mbit/s, which no home line does. |
| A 70B's rows | A frame is held and counted as if it were padded. | Real padding needs larger limits and a place in the protocol, which the shipped program would carry. |
| Power cuts | The lab's program has its own `fsync` and `fdatasync`, which copy the file. | Keeping only each file's synced length misses what a database overwrites. A hook in each store would take the store's word for what it syncs. |
| Later turns | Token ids. | The tiny model answers with bytes that are no text. So the cost of an answer that is tokenised anew is not measured. |
| Regions | Each stage begins one region further on. | By pipeline, a pool would get short routes for nothing. In one round over all volunteers, a region could hold whole stages. |
| "The lines alone" | The route's delays, and the prompt's rows one behind the other. | The pool's own chunks of 128 rows would excuse their own cost. |

Padding has a trap: the pool sizes its waits by the model that it really has. An auditor would allow 2.5 s for tensors that take 26 s at 20 Mbit/s [calculated], so it asks the wire how much is padded.
The gateway's timeouts are learnt, and get no such help, though a real 70B would start with longer ones. So some of the replays below may be the lab's doing.

## The lines against arithmetic

Drills of one pipeline without verification, with prompts of 100 tokens. One run each, medians. With no line, a first token took 11.2 ms and a gap 1.8.

| asked for | stages | what is timed | arithmetic | measured |
| --- | --- | --- | --- | --- |
| 10 ms on each line | 4 | gap | 80 ms | 92.8 |
| 40 ms between two regions | 4 | gap | 160 ms | 173.1 |
| 20 Mbit/s, width 8192 | 2 | first token | 2,720 ms | 2,733 |
| the same | 2 | gap | 27.2 ms | 31.4 |
| 140 Mbit/s, width 8192 | 4 | first token | 777 ms | 792 |
| the same, overloaded | 2 | rows a second | 514.8 | 514.7 |

Speeds are right. Each of a step's delays runs 1.4 ms over, since timers tick in milliseconds. On eight stages that is 22 ms, a third of the slack that a gap has.

## The baseline

`scenarios/home-chat.toml`, at its own rate and at lower ones. One run each, side by side on four cores with a build at low priority. The trace begins quietly, so a short run has fewer requests than `rate` says.
They are due within 300 s, but later turns wait for slow answers, and the last left minutes after that.

**The roofline.** The narrowest stage has 226 Mbit/s. A row takes 34,008 bytes, and a request has some 1,500 rows if no turn reuses any. So the lines carry 0.55 requests a second, and would carry 2.0 at 9 KiB a row.
Dealt evenly, the slowest volunteer's 22 Mbit/s allow only 0.22.

| `rate` | requests | answered | `on_time_share` | gaps on time | first token p50, ms | lines alone | gap p50, ms | lines alone | `wire_bytes_per_row` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.25 | 21 | 21 | 0.05 | 0.33 | 5,405 | 1,563 | 291 | 226 | 34,236 |
| 0.7 | 80 | 79 | 0.01 | 0.04 | 7,700 | 2,242 | 317 | 246 | 34,180 |
| 0.85 | 121 | 87 | 0.01 | 0.02 | 16,474 | 2,885 | 300 | 230 | 34,119 |
| **2, as committed** | 407 | 18 | 0 | 0 | failed | 1,249 | 316 | 234 | 34,028 |
| 0.25, in `q8` | 21 | 21 | 0 | 0.19 | 6,674 | 2,133 | 291 | 192 | 71,260 |

- **Even a nearly idle pool is late.** Its first token takes 3.5 times what the lines do. A stage sends a chunk of 128 rows only when it has all of it, so a short prompt crosses the eight uplinks one after the other.
- **An overload collapses.** In 300 s the lines could have carried 165 of the 407 requests. Gateways replayed 459 times, 443 of them for lateness, and 388 clients heard nothing for 30 s, which breaks `one_answer_or_error`. At 0.7 there were 172 replays for 80 requests.
- **Audits of coarse hops doubled the bytes,** in a run so short that many sessions were drawn for being unusually long. A route that is all `exact` is audited with no tensor shown.

The simulator answers 20 of the 21 and 24 of the 407, with 34,099 and 34,014 bytes a row, and a first token of 5,063 ms in the first. It hands on no cache, so it is harsher in between: 41 of the 121.

## What we got wrong

- The simulated auditor asked for tensors on `exact` routes too, which gave 51,526 bytes a row. Only the drill's figure showed it.
- The red team scored an AUC of 0.965 in a run with no canary. Sessions that began again had inputs that no user was known to have sent. Those are now noted for streams that paused or broke off too.
  Before that fix the committed rate scored 0.894, and 0.85 reported replayed canaries. Neither has been run since, so promise 5 is open here.

## Not modelled

Lost packets, download speeds, and the memory and hashing that wide rows cost. A power cut rolls back no file's name, and a frozen node's kernel still acknowledges packets.
A drill's *room* is that of processors alone, so beside a cheater it may hold full uplinks against the pool. A flipped bit is always in a hop's first step.
