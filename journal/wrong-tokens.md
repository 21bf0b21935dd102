# Which tokens a drill calls wrong

**Problem.** A client sees tokens, not activations. An honest `q8` route does not always pick the reference's likeliest token, and after one different pick the rest of
the answer differs too. So answers cannot be compared with the reference's own.

**Chosen.** Users ask for greedy answers, and the reference reads each in one pass, with the route's own tokens as its input. Each token is then judged by itself:
how far below its own choice does the reference rate it? Up to 0.05 nats is always allowed. If a token is further off, the session is computed again in the route's
classes, with dither, and 8 times their effect on the 16 likeliest logits is allowed as well. That effect is the row's own or the session's usual, whichever is larger, as a root mean square over up to 16 such runs.

**Considered, and not built.**

| option | why not |
| --- | --- |
| a fixed tolerance for each class | one row's sensitivity is many times another's, so it would be loose on most rows or wrong on some; and it would not carry over to another model |
| a second copy that errs by a whole noise bound at each hop, as for the stand-in | a loose bound would then hide wrong answers |
| checking at low priority during the traffic, as for the stand-in | a pass over SmolLM2 costs about as much CPU as serving the answer did, and would take memory bandwidth from the pool |

**Can it fail?** `crates/lab/tests/sessions.rs` drops a token, repeats one, and swaps one for the 31st likeliest. Each is wrong in all four classes.

**The first figures,** on a virtual machine of 8 cores, one run each, with the first version of the check (below).

| scenario on SmolLM2 | answered | checked | what it showed |
| --- | --- | --- | --- |
| `benchmark-llm` | 784 of 784 | 661 | 184 ms of trusted CPU for each audited request; 207 tokens a second; p99 of 3.4 s to the first token and 2.1 s between tokens |
| `language/kills` | 215 of 215 | 215 | 102 streams had a volunteer replaced; the longest pause was 4.0 s, and the first token's p99 2.5 s |
| `language/hang-up` | 4,464 of 4,464 | 4,403 | flagged after 49 sessions; a stream that the cheater broke off paused for 3.1 s |
| `language/cheaper` | 4,464 of 4,464 | 4,308 | flagged after 124 sessions; one answer was called wrong |

The first two used all 8 cores, so their waits are those of a machine that is too small.

**The first version blamed honest routes.** It ran the classes once, and without the dither that every volunteer adds. It called 1 answer of about 9,600 on SmolLM2 wrong,
and 1 of 17,975 in a drill on the tiny model, at 1.16 and 1.09 of the allowance. The SmolLM2 token was 3.0 nats below the reference's choice. With no pool at all, the built-in engine
in that route's classes, behind its dither, preferred the same token in 62 of 150 runs: on that row the difference between the two logits has a standard deviation of 2.0.
The multiple stayed at 8. That answer is now at 0.33 of its allowance, and the worst of 18,000
fresh answers of the engine on the tiny model is at 0.79. `language/cheaper` was run again at `2122dd1`, with no wrong answer among 4,356; the drill on the tiny model was not.
A review then noted that stopping at the first draw that passes is a rerun until it does. So draws now end early only within half of the allowance.

**What the first drills found.** With a cheater in quarantine, 3 to 5 streams of about 2,000 never ended. A gateway forgot who was waiting for an attempt's audit as soon
as it linked that attempt to its answer. For the stand-in that comes after the audit; for a stream, which has released tokens already, it comes before.
