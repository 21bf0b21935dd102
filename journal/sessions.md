# One path for every request

**The problem.** A request was one message through eight stages. A language model needs hundreds of round trips for one answer, with state
at every stage, and the logic of retries stood twice: in the gateway, and again, differently, in the simulator.

## What was chosen

One state machine without I/O, which sees only counts of rows. The stand-in is a session of one step. The simulator lost its own retries
and its fixed timeout of 1 s, and now has the gateway's.

**A ticket for each step.** We thought of a ticket for each session, with bare rows after it. That saves about 600 bytes a step, beside
2,304 for one row of SmolLM2. But a stage could then invent steps for the stages after it, and every check would have had a second form. BLAKE3
can be finalised and then fed more, and the result is the hash of all the bytes, so row proofs and audits did not change at all.

**Attempts are numbered as they end.** Before, trips were numbered twice, as sent and as landed, and a volunteer could have 150 unsettled
in either order. With 180 streams open at each volunteer, the order of sending cannot be kept. It had also been the cause of a collapse: a
trip that was stuck at one slow volunteer held the marks of the seven others on its route, stand-ins spread that to everybody, and all hit
their quotas. In the scenario of two slow cheaters, 44% of 41,998 requests failed; with only that quota taken out, none did. So the order of
sending is gone (last in 327c5f6). The price is that an attempt may have to wait to end. Half of the quota is kept for those in flight, so
the stand-in's seldom do.

**A replay takes a whole new route.** Replacing only the lost stage would spare the other stages their prefill. But the replacement's input
would have to come from its neighbour's disk, and an attempt's signed hops would no longer be of one route. A lost volunteer is rare, and the
stages prefill at the same time, so this was not built.

## Quarantine on a stream

| option | why not, or why |
| --- | --- |
| only unstreamed sessions for a volunteer in quarantine | where all traffic is streamed it gets no work, so a cheater is never convicted and an honest one is starved |
| hold the whole answer until its audit | a volunteer that lost its disk would delay the first token of 2,150 streams by their whole length |
| an auditor with a KV cache checks each step | auditors would keep state, and a crash of one would break streams |
| **checks after 1, 4, 16, 64 tokens, then every 64** | chosen: the ordinary audit, asked early. It recomputes one hop four times for an answer of 24 tokens |
| the same, and also after 0.8 s of silence | added: at ten tokens a second, counting alone left streams silent for 4 to 6 s. An outside check met that on nearly all streams of a small pool, after two honest volunteers had crashed |

Only the last was built. The others were weighed on paper.

## Gaps that were found on the way

- **A false claim of NaN.** A stage may send back an input that is not finite, and the answer then becomes unverified. The gateway has no running
  hash of a middle stage's tensors, so at first it could not check such a claim in mid-session. A cheater could have altered tokens, made the claim,
  and escaped the draw. Now the stage sends back all its rows so far, which must match what the stage before signed.
- **A MAC that covered only the signature before it.** Stage 6 could flip a bit in stage 2's MAC, and the gateway parted stages 2 and 3. Now each MAC
  covers all that came before, and they are checked from the last back.
- **A close that overtakes the first step.** The gateway tells each stage directly, while the step is still upstream. The stage would have opened a cache
  that nobody closes, so a close now also refuses a first step that has yet to come.
- **A crash would have meant quarantine.** A killed volunteer breaks all its sessions, a sixth of them are drawn, and it cannot open any. On a broken
  attempt that no longer counts, as long as its neighbours show the tensors.
