# Old against new

Three versions served SmolLM2 with their default settings: 78f843c, the first on a real model; ca79087a, the release; and 41d967c6, version 2, in W8. The old ones served llama.cpp's `Q8_0` file.

**Method.** `scripts/against-llama-cpp`, with seeds 83001 to 83003, gave each side eight cores of an AMD EPYC **without AVX-512 VNNI**. Four sides ran at once on its 32 cores, and nothing else did. They shared its memory's bandwidth.
Old and new took turns three times. A pool's eleven processes share its cores. Every run is shown in order, and ratios are of medians. Bold ones miss their goals.

| tokens a second | 78f843c | ca79087a | 41d967c6 | times ca79087a | llama-server, 8 threads | times that |
| --- | --- | --- | --- | --- | --- | --- |
| 135M, one stream | 19.1, 22.7, 17.5 | 10.8, 14.4, 14.1 | 80.5, 80.9, 67.6 | 5.7 | 212, 207, 164 | **0.39** |
| 135M, 32 users | 226, 202, 251 | 180, 155, 170 | 679, 662, 563 | 3.9 | 466, 490, 451 | **1.42** |
| 1.7B, one stream, answers of 8 tokens | 2.19, 2.01, 2.29 | 0.57, 0.57, 0.58 | 6.32, 6.43, 5.73 | 11.0 | 21.5, 15.2, 18.8 | 0.34 |
| 1.7B, one stream | | | 12.7, 12.6, 12.9 | | 25.6, 26.7, 25.2 | **0.495** |
| 1.7B, 32 users | | | 77.2, 84.2, 78.2 | | 60.5, 60.5, 75.3 | **1.29** |

The old versions are too slow for the 1.7B's whole answers, and their first tokens were not timed.

| seconds to the first token | 41d967c6 | llama-server, 8 threads | times that |
| --- | --- | --- | --- |
| 135M, a later turn | 0.205, 0.205, 0.233 | 0.128, 0.155, 0.149 | 1.37 |
| 135M, after 2,000 | 5.17, 6.39, 6.40 | 3.33, 2.59, 2.97 | **2.2** |
| 1.7B, a later turn | 1.37, 0.93, 1.48 | 0.69, 0.58, 0.66 | **2.1** |
| 1.7B, after 2,000 | 42.7, 36.6, 38.8 | 18.4, 18.1, 18.0 | **2.1** |

So on this processor every goal against one llama-server is missed, but for the 135M's later turn. That is not safely within 1.5 either: round by round it gave 1.60, 1.32 and 1.56.

## Against eight RPC servers

| tokens a second | 41d967c6 | RPC, 2 threads each | 4 threads | times the better |
| --- | --- | --- | --- | --- |
| 135M, one stream | as above | 23.2, 21.0, 24.1 | 18.5, 16.2, 14.7 | 3.5 |
| 1.7B, one stream | as above | | 8.34, 7.12, 8.02 | **1.6** |
| 1.7B, `prose` over home lines | 4.56, 4.43, 4.51 | 2.10, 2.01, 2.09 | 2.25, 2.11, 2.19 | 2.06 |
| the same, with the 135M's drafts | 7.70, 7.38, 7.80 | | | 3.5 |

- **With drafts, `prose` meets its goal of twice RPC. Without them it is on the edge.** Three earlier runs at c619f662 gave 7.21, 8.19 and 7.43 with drafts, and 4.42, 4.40 and 4.32 without.
  RPC then gave 2.26, 2.24 and 2.25 on four threads, and 2.12, 2.12 and 2.14 on eight. Those ratios are 3.3 and **1.95.**
- llama.cpp's own drafting was off, and one thread was not tried. On another processor the 135M has made 37 to 45 over RPC, so its 3.5 may flatter us.
- [We had blamed](drafts.md) a busy machine for RPC's 2.3 on these lines, but a quiet one gives no more. One round trip for each server would allow 3.5 [calculated], which drafts also double. We did not find where the rest goes.

## Right answers

Every answer of the three rounds was checked. All 492 of 41d967c6 were the reference's, token for token.
The check found no fault in the 222 of ca79087a, and refused 1 of the 222 of 78f843c and 11 of llama.cpp's 537. It holds those against W8, which they did not serve, and it has to cut llama.cpp's text into tokens again.

## What failed first

A first try lost two of its three rounds to a traceback. The closing check sent eight long prompts at once as one user, and got a 429. The script now prints its figures first, and checks as four users, one request each at a time.
These single runs are what was left of it, and of a rehearsal. A cell has one stream, 32 users, a later turn and the long prompt.

| | pool | llama-server, 8 threads |
| --- | --- | --- |
| c4c09f32, 135M | 78.8, 558, 0.26, 6.9 | 179, 408, 0.11, 2.9 |
| c4c09f32, 1.7B | 11.8, 71.9, 1.49, 46.7 | 27.8, 56.4, 0.66, 24.7 |
| c619f662, 135M | 89.4, 571, 0.21, 6.1 | 204, 375, 0.17, 2.9 |
| c619f662, 1.7B | the two waits: 1.08, 36.5 | |

In that first try 78f843c's one stream of the 135M was faster than above, at 27.7 to 31.8, and we do not know why. ca79087a's was 12.2 to 15.1.
llama-server's other settings were slower, so they were not run again. For the 135M, four threads gave 104, 295, 0.21 and 4.5, and eight without flash attention 167, 335, 0.20 and 3.6. The latter gave the 1.7B's 32 users 51.1.

## Earlier runs on four cores

**With AVX2 alone, every goal that was timed is missed.** The floor was higher in these runs than it is now. These are medians and ranges of three runs, on a machine that ran only six such sides at once. One stream and the later turn have each rival's best of several settings.

| | pool | no canaries | one llama-server | 8 RPC servers |
| --- | --- | --- | --- | --- |
| 135M, one stream | 50 (44–54) | 78 (73–83) | 142 (130–144) | 27 (24–28) |
| 32 users | 286 (228–316) | 344 (301–347) | 251 (201–260) | |
| a later turn | 0.55 (0.35–0.77) | 0.12 (0.11–0.12) | 0.13 (0.12–0.23) | 0.43 (0.40–0.44) |
| after 2,000 | 14 (14–24) | 2.4 (2.3–2.5) | 4.2 (4.2–5.4) | |
| 1.7B, one stream | 5.3 (5.2–5.3) | 12.7 (12.3–13.4) | 16.3 (14.9–16.6) | 9.5 (9.1–9.8) |

In two of those runs the 135M's answers were checked, and all 144 of the pool's were the reference's. Most of the gap is the floor that hides canaries. [The profile, and what each change gained](one-engine.md).
