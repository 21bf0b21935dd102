# Bug 2278: slower links pass for an overload

**Who found it.** An independent test of the fix of [K53](bug-k53-short-prompts-wait-over-30-s.md), which caused it.

**How it showed.** Once its links were 400 ms slower, an idle pool with 80 users refused their further requests for good.

**Cause.** Tokens were slow beside the quickest ever seen, and that was forgotten only at 64 sessions or fewer. Each user keeps one session whatever the limit, so there were never so few.

**Fix.** A limit is put on trial (`dispatch/src/crowding/trial.rs`). After 3 s, twice the sessions are let in. If over 1.55 times as many come, and two of the next eight seconds are as quick as the best before, the limit goes.
Otherwise it stays, and the next trial is five minutes off, then ten, up to forty. It comes sooner if tokens are no quicker once the further sessions have gone.

**A first version** wanted steady times, so an independent test found that links which vary were never cleared.

| also weighed | why not |
| --- | --- |
| Forget the quickest after a time. | A lasting overload would raise its own limit eightfold each time. |
| Subtract the lines' delays, by pings. | A gateway that is short of CPU delays its pongs as much as its tokens. |
| Set a limit only if a volunteer says that it is behind, or the gateway's timers are late. | Measured in K53's overload: with 1,300 sessions nobody said so, and timers were some 30 ms late. |
| Undo K53's fix. | See below. |

**Tests.** `tests/test_slower_links.py`, which failed before the fix, and `crowding/tests.rs`.

**Cost.** A real overload has twice its sessions for a while, once at its start and then seldom. When links get slower, further requests wait for up to 10 s.

**What is left.** With links that vary, one of eight runs on real processes still had refusals, so that case is marked as expected to fail. Swings of over threefold can fail a trial, which held further requests back for 26 s in virtual time.

## What K53's limit costs

The workload of `tests/test_overload.py`: 4,500 requests in 45 s, with a gateway and 20 volunteers on one core. The first two rows are one build with a switch, side by side.

| | served | until the last answer | answers a second | waited over 30 s | longest wait |
| --- | --- | --- | --- | --- | --- |
| no limit | 83% | 119 s | 31 | 853 | 40 s |
| the limit | 50% | 70 s | 32 | 0 | 24 s |
| with the first version's trials, two runs | 57%, 67% | 74 s, 91 s | 35, 33 | 0, 0 | 23 s, 26 s |

So the limit leaves no capacity unused. The larger share without it is work that is done long after the overload, with a fifth of the requests hearing nothing for over 30 s.

## Not explained

Later, on a far busier machine, 0 to 2,180 requests waited over 30 s in nine runs, and up to 52 s. In two runs of the programs from before this fix, side by side with two of those, none did.
Trials are not the whole cause: with none at all, 648 waited so long, while the limit held the sessions near 500. The two builds were made separately, and other changes lie between them.
