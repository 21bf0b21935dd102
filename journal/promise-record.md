# The record of the promises

## At 83aca7f, when the list was made

The first 67 promises were listed then. Seven runs saw 37,550 requests and 468 faults. With the cases of `bug-NN-*.md`, which go further than the record, 37 of the 67 were broken.
More were added at 69a3b90, 9d2a8b1 and 21d2f65. The list's tables for 21d2f65 and 64fa60e are in docs/promise-list.md as of ca79087a.

| promise | what the record said, and the bugs that broke it |
| --- | --- |
| F1 | broken. Broken then by bug 6. |
| F2 | broken. Broken then by bugs 4, 6. |
| F3 | broken. Broken then by bugs 5, 7, 13, 18, 20, 26. |
| F4 | held. |
| F5 | held. |
| F6 | held. |
| F7 | held for faulty and cheating volunteers; floods not tested. Broken then by bugs 46 to 58. |
| F8 | not tested. Broken then by bugs 23, 24, with a hung disk. |
| F9 | held. Broken then by bug 26. |
| H1 | held on ordinary prompts. Broken then by bugs 28, 31, 32. |
| H2 | held. |
| H3 | held after the faults; quarantine not tested. Broken then by bug 57. |
| H4 | not tested. Broken then by bugs 33, 36. |
| H5 | not tested. |
| H6 | not tested. |
| H7 | not tested. Broken then by bug 27. Bugs 430 and 431 broke it at 1baed25, and have since been fixed. |
| C1 | held, without dilution. Broken then by bugs 29, 30, 33, 35. |
| C2 | held. |
| C3 | not tested. Broken then by bug 37. |
| C4 | not tested. |
| C5 | not tested. Broken then by bug 8. |
| C6 | held. |
| C7 | not tested. Broken then by bug 2. |
| C8 | not tested. Broken then by bug 62. |
| L1 | held. |
| L2 | held. |
| L3 | held. |
| L4 | held; power loss and corruption not tested. |
| L5 | not tested. Broken then by bugs 16, 17. |
| L6 | held. |
| L7 | not tested. |
| L8 | not tested. Broken then by bugs 9, 16, 20. |
| O1 | held. |
| O2 | held. |
| O3 | held. |
| O4 | held. Broken then by bugs 18, 19, 21, 23. |
| O5 | held. Broken then by bugs 22, 25, 50, 55. |
| O6 | held. Broken then by bug 23. Broken at fcef6c8 by bug 351, which is fixed. |
| O7 | held. Broken then by bug 22. |
| A1 | held. Broken then by bugs 38, 39, 41. |
| A2 | held, on one machine. Broken then by bug 11. |
| A3 | held. |
| A4 | held on tiny and SmolLM2. Broken then by bug 34. |
| A5 | not tested. |
| A6 | held. |
| A7 | held for the OpenAI parameters sent; refusals not tested. Broken then by bugs 42, 44. |
| A8 | not tested. Broken then by bug 40. |
| A9 | not tested. Broken then by bug 43. |
| R1 | held. |
| R2 | held. |
| R3 | broken. Broken then by bugs 1, 3, 9, 10. |
| R4 | broken. Broken then by bugs 1, 4, 5. |
| R5 | held. Broken then by bugs 9, 15, 34. |
| R6 | held. Broken then by bug 12. |
| R7 | not tested. |
| R8 | held; the half minute not timed. Broken then by bug 51. |
| R9 | held as worded; after a lost disk it still says `complete`, see F3. |
| R10 | held inside the window. |
| R11 | held. |
| S1 | broken. Broken then by bugs 6, 20, 55. |
| S2 | not tested. Broken then by bugs 37, 53. |
| S3 | broken. Broken then by bugs 6, 20. |
| S4 | not tested. |
| S5 | not tested. |
| S6 | not tested. |
| S7 | not tested. Broken then by bug 24. |
| S8 | not tested. Broken then by bug 66. |

## At 69a3b90, before the fixes

Five runs of `tests/promises/record.py` saw 10,496 requests and 113 faults, on four cores that other work kept busy. SmolLM2 was not run. Each of the 47 checks found the error that `--plant` put into a real record.

| what broke | bug |
| --- | --- |
| Answers ended `audited` after a verdict on their route. | 1 |
| After an old disk, `tainted` went back to `audited`; revoked tokens worked again. | 4, 6 |
| `checked` was lost in a kill, also after a hung or full disk. | 13 |
| A check was not served in `exact`. | 14 |
| Accepted schemas were broken. | 40 |
| Floods left answers `unverified`, and made receipts give 503. The floods overlapped; most of it came with padded bodies. | probably 46 and 50 |
| One request got a 503 for overload with no fault about. That alone is what F1, F5 and O2 show. | none: the cores were 92% busy |
| Steps of a gateway's date. | [171](bugs/bug-171-a-date-that-is-ahead.md), [172](bugs/bug-172-a-date-that-is-behind.md) |

**Left out.** In a sixth run (`--seed 6 --duration 150 --faults nodes --rate 8 --pace 2`) the machine's own disk was full for 20 s. Five right answers of honest routes were tainted
just then, probably because neighbours could keep no hops. Taints were also lost with a gateway's disk (bug 5). The recorder now says that such a run proves nothing.

**Changed after a first failure,** all in checks of the new faults:

- A gateway may fail requests while its key is withdrawn, or while all its links share 100 kB/s.
- A gateway with a full or hung disk is compared with its peer, since on busy cores both were slow.
- The stand-in's allowance gained a term for `fp16` underflow ([bug 170](bugs/bug-170-the-answer-that-was-3-percent-off.md)), after one answer was 1.75 times over it. That answer was not judged again.

**Not met then:** an answer that the gateway computed, a receipt that is refused as unsure, and a stopped cheater's wrong answer.

## After the fixes

These runs were made independently, on four cores each that other work kept busy. Fixes went on landing meanwhile, so they span several commits.
No run showed a wrong answer from an honest route, a lost verdict or revocation, a taint that was taken back, or a flag on anybody honest.

| run | commit | `python tests/promises/record.py` | requests | faults |
| --- | --- | --- | --- | --- |
| 1 | d8116b2 | `--seed 201 --duration 300` | 8,990 | 50 |
| 2 | d8116b2 | `--seed 202 --duration 300 --model stand-in --rarer 20.0` | 19,643 | 46 |
| 3 | a7927b9 | `--seed 203 --duration 300 --rate 8.0 --pace 4.0` | 3,756 | 240 |
| 4 | a7927b9 | `--seed 204 --duration 200 --model smol --rate 1.0` | 316 | 31 |
| 5 | a7927b9 | `--seed 205 --duration 300 --model stand-in --rate 40.0 --rarer 5.0 --pace 4.0` | 13,068 | 240 |
| 6 | ddb384e | `--seed 206 --duration 300 --rate 10.0 --rarer 20.0` | 4,796 | 47 |
| 7 | 20482a7 with 368dd2f | `--seed 207 --duration 0 --model stand-in --faults disks,keys,floods --rate 40.0 --rarer 5.0` | 10,939 | 45 |
| 8 | 20482a7 with 368dd2f | `--seed 208 --duration 300 --rate 8.0 --rarer 5.0 --pace 4.0` | 3,595 | 220 |
| 9 | 93f0432 | `--seed 205 --duration 300 --model stand-in --rate 40.0 --rarer 5.0 --pace 4.0` | 13,071 | 241 |
| 10 | 93f0432 | `--seed 209 --duration 130 --rate 8.0 --rarer 20.0 --pace 4.0` | 1,691 | 103 |

| what broke | runs | cause |
| --- | --- | --- |
| An answer counted its own prompt as cached. | 1, 3, 6 | [240](bugs/bug-240-own-prompt-counted-as-cached.md), since fixed |
| A gateway that was paused for 30 s reset three connections. | 2 | [241](bugs/bug-241-pause-reset-connections.md), since fixed |
| A gateway started with its date two days behind, and 16 fresh receipts later said `expired`. | 5 | [213](bugs/bug-213-wrong-date-at-a-start.md), since fixed |
| 32 answers took over 120 s, streams were silent for up to 75 s, and a gateway with a hung disk fell behind its peer. | 1 | Probably overload: 20 requests a second on cores that were 92% busy. The silences followed the loss of a whole stage, and a replay's steps give no token. Nothing was changed for it, and the later runs of that model had 8 or 10 requests a second. |

**The three allowances above were reviewed.**

- A withdrawn key must shut its gateway out (K1), and 100 kB/s for all links is close to a cut. Both excuse only that gateway's requests, which still have to end in a clear error. Kept.
- Comparing a gateway with its peer would pass if one disk held up both. A new check also compares them with calm times.
- The term for underflow adds under 0.7% to the allowance of any row with a value over 0.01, and a tenth or more only where all are under 0.001. Of 1,445 rows none was allowed over 2.8% in all. Kept.

The restore now follows the runbook's step 4: a reader's pin has to pass before the gateways start. Each of the 49 checks found its planted error in run 6.

Of six more runs at 021441d, five held, and one showed [bug 270](bugs/bug-270-late-receipts-after-a-damaged-disk.md).

## The wider record

`--more` and `--cheaters` added users' and the operator's errands, stock volunteers that come and go, hostile ones, guesses, many displaced answers, and pairs that withhold or split a push.
The runs, of seeds 401 to 411, were made independently on four cores, which builds shared for some of them.
None showed a wrong answer from an honest route, a lost verdict or revocation, a taint that was taken back, or a flag on anybody honest. Each of the new checks found the error that `--plant` put into the record of seed 407.

| what broke | seed | cause |
| --- | --- | --- |
| A verifier was ready without a majority. | 403 | [350](bugs/bug-350-ready-without-a-majority.md), since fixed |
| A gateway that was started on a hung disk kept its port closed. | 406 | [270](bugs/bug-270-late-receipts-after-a-damaged-disk.md), since fixed. The same command then held. |
| A gateway that woke from a pause said `audited` with no auditor. | 409 | [351](bugs/bug-351-audited-after-a-pause.md), since fixed |
| A withholding pair's stop was not published. | 409 | 130, since fixed. It was published in seed 410. |
| A stopped pair's wrong answer ended `unverified`, and not `tainted`. It was only 71 hops old, but its gateway had come back with an old disk since. | 410 | Known issue 8 |

**Overload.** Seed 201 was run again at 20 requests a second. The cores were 5% idle, up to 1,000 requests were open, and six checks failed. They are unchanged.

- 58 answers took over 120 s. The 27 streams among them were still getting tokens. No promise sets a time for a whole answer.
- 19 streams were silent for 26 to 61 s. All fell silent when a whole stage was killed, and hundreds of sessions replayed at once. F6 counts steps, and a replay's steps give no token, so a client cannot tell whether it held. By reading, it does, and 12 attempts bound the silence.
- 31 requests got a 429 after 25 s. The pool had no room, so F7 does not cover them. A gateway with a hung disk ended 1 of 32 requests in time, and its peer 2 of 29.
- 8 answers said `audited` 2.5 to 3.2 s after an outage began. Two had ended before it and waited for a check, and their receipts stayed `audited`. Six were read after the recorder itself had stalled for 1.7 s.
  The first two were a fault, since fixed ([bug 352](bugs/bug-352-late-labels-under-overload.md)).

**Changed after a first failure,** both in the new parts, after seed 403:

- Three hostile volunteers knew of no rewinds, so with guesses they spoiled steps. In such runs they were counted as cheaters.
- A volunteer cannot say that its work is done if a gateway dies while it leaves.

**Checked independently.** Both checks had been wrong, and both allowances were wider than need be.

- The three did compute at the wrong positions, and one was flagged for it in seed 411. But the allowance also excused their answers at the gateway that sends no guesses, and those with no rewind.
  **It is undone:** they now follow rewinds, and count as honest. The tables judge every record by the present checks, so they show those three's wrong answers in seeds 403 and 411 as breaks.
- In all seven visits that ended "with work unfinished" beside a gateway's restart, the gateway died after the Ctrl-C. The allowance also covered one that had died up to 2 s before, or was still down. It no longer does, and the volunteer has to say that its work is unfinished.
- One planted error had been missed in seed 407, in the older check of H3. Starving a volunteer took its stage's mean from 56 answers to 43, under the 50 from which a stage is judged. A stage is now judged too if the others' mean is 50, and the plant is found.
- The recorder looked for its own stalls only half of the time. It now looks all the time.

One run, of seed 405, was lost to an error of the recorder's own.

## After the last fixes

Seeds 501 and 502 ran while fixes were still landing, and held. Seeds 511 to 517 ran at 1baed25, independently, side by side on four cores each, for 300 s and once each, with no check changed.
Three were of the tiny model, three of the stand-in and one of SmolLM2. They saw 44,542 requests and 985 faults. The cores were 3 to 15% idle, and the clients up to 3.8 s late; some checks excuse the time of such a stall.
None showed a wrong answer from an honest route, a lost verdict or revocation, a taint that was taken back, or a flag on anybody honest. Six held throughout.

| what broke | seed | cause |
| --- | --- | --- |
| A volunteer stopped with work unfinished, as a gateway's key was withdrawn while it left. | 513 | [430](bugs/bug-430-a-leaver-and-a-withdrawn-key.md), fixed since |
| Another did so with no gateway down. | 513 | [431](bugs/bug-431-a-leaver-stopped-early.md), fixed since |

## At 9d2a8b1, with narrower excuses and whole machines

Nine runs, made independently on four cores that other work shared, saw 40,644 requests and 895 faults. None showed a wrong answer from an honest route, a lost verdict, a taint that was taken back, or a flag on anybody honest.

| `python tests/promises/record.py` | what broke |
| --- | --- |
| `--seed 600 --duration 240 --model stand-in --rate 30 --rarer 5 --pace 3 --cheaters hiding --more errands,guests,hostile,guesses,canaries` | [562](bugs/bug-562-no-leader-on-slow-disks.md) in a first run, which is not counted; 430 and 560 in the second |
| `--seed 601 --duration 240 --rate 5 --rarer 3 --pace 3 --more errands,guests,hostile,guesses,canaries,oddities` | [430](bugs/bug-430-a-leaver-and-a-withdrawn-key.md), [560](bugs/bug-560-checked-is-lost-with-key-and-disk.md) |
| `--seed 602 --duration 200 --model smol --rate 0.7 --pace 2 --more errands,guesses` | 560 |
| `--seed 603 --duration 200 --model stand-in --rate 30 --rarer 20 --faults machines --more errands,oddities` | 560, [561](bugs/bug-561-the-stand-ins-download-did-not-resume.md) |
| `--seed 604 --duration 240 --model stand-in --rate 30 --rarer 5 --pace 3 --cheaters hiding --more errands,guests,hostile,canaries` | 560 |
| `--seed 605 --duration 200 --rate 5 --rarer 20 --pace 2 --faults machines,nodes,disks --more errands,guesses` | 560, [563](bugs/bug-563-a-machine-that-goes-back-forgets-revocations.md): a revoked token |
| `--seed 606 --duration 0 --model stand-in --rate 30 --rarer 5 --faults machines --more errands,oddities` | 560, 561, 563: work for a flagged volunteer |
| `--seed 607 --duration 200 --rate 5 --pace 2 --cheaters none --more errands,guests,guesses,canaries,oddities` | 430; and 461, it seems: prompts of 2,737 and 3,501 tokens had no reply for 63 and 54 s |
| `--seed 608 --duration 180 --model stand-in --rate 40 --rarer 20 --pace 4 --faults nodes,disks,keys,machines` | 560 |

The deck `machines` gained one episode after seed 605, so seeds 603 and 605 now draw other faults. Each new check found the error that `--plant` put into the record of seed 601.

**The excuses were reviewed,** the last three changes among them. That of H3 was stricter than before, and so was the end of the allowance for rewinds. These were too wide, and are narrowed:

| excuse | now | what it had hidden |
| --- | --- | --- |
| A stall of the clients excused the pool, and the meter that looks all the time excused twice as much. | Only a stall of the whole machine does, as seen by a process that only sleeps. | Nothing here, nor in seed 410. Seeds 511 to 517 were not judged again. |
| A leaver might stop with work unfinished if a gateway died. | It may not. | 430 |
| `checked` might be lost with its gateway's disk. | It may not. | 560 |
| A ledger that was stuck for two minutes "proved nothing", and the logs were deleted. | It is a break. | 562 |
| Any pause of two neighbours excused a taint, and a flag on a guest that only stalls was not looked for. | Only pauses of 15 s do, and it is. | Nothing |
| The campaign excused a lost hit that an auditor should have kept. | It does not. | Nothing, in 120 faults with 10 hits to count |

**Changed after a first failure,** both in new checks. That of `--upload-kbit` took an average over 30 s, which one long prompt broke, as the documented bursts may; it now looks for sessions that a volunteer takes while it is ahead of its cap.
That of `checked` was split in two, so that bug 560 hides no other loss. The older plant for H3 was missed in seed 601, where it starved a stage that was too quiet to judge; it now picks the busiest, and was found in seed 604.
These three were checked independently, and hide no break. Judged again, seeds 601 to 603 lose `checked` only where key and disk were both lost, and that is still reported as broken. H3's check itself is unchanged.
The new check of the cap is the weaker one: in seed 607, volunteers sent up to 1.6 times their cap over 30 s, and were up to 35 s ahead. They took no session meanwhile, and `tests/test_volunteer_limits.py` holds the average.

## At eaa631d, the last programs

Eight runs, made independently, four at a time on four cores each, once each and with no check changed, saw 42,017 requests and 1,228 faults. The cores were 28 to 49% idle.
None showed a wrong answer from an honest route, a lost verdict, a taint that was taken back, a revoked token that worked, or a flag on anybody honest. **Every one showed [560](bugs/bug-560-checked-is-lost-with-key-and-disk.md),** and none 563.

| `python tests/promises/record.py --duration 300` | requests | faults | what else broke |
| --- | --- | --- | --- |
| `--seed 620 --rate 5 --rarer 3 --pace 3 --more errands,guests,hostile,guesses,canaries,oddities` | 2,279 | 202 | [720](bugs/bug-720-a-welcome-from-an-old-roster.md), and one refusal |
| `--seed 621 --model smol --rate 0.7 --pace 2 --more errands,guesses` | 324 | 114 | |
| `--seed 622 --model stand-in --rate 30 --rarer 5 --pace 3 --cheaters hiding --more errands,guests,hostile,guesses,canaries` | 9,849 | 192 | |
| `--seed 623 --model stand-in --rate 30 --rarer 20 --faults machines --more errands,oddities` | 9,736 | 52 | |
| `--seed 624 --model stand-in --rate 40 --rarer 20 --pace 4 --faults nodes,disks,keys,machines` | 12,961 | 234 | A bare gateway served with no majority |
| `--seed 625 --rate 5 --pace 2 --cheaters none --more errands,guests,guesses,canaries,oddities` | 2,325 | 137 | [461](bugs/bug-461-no-limit-on-the-paces-wait.md), it seems: a long prompt had no reply for 32 s |
| `--seed 626 --rate 5 --rarer 20 --pace 4` | 2,242 | 203 | The same, for 34 s, with 2,999 tokens |
| `--seed 627 --rate 5 --rarer 20 --pace 2 --faults machines,nodes,disks --more errands,guesses` | 2,301 | 94 | |

- **Bug 720** led to [721](bugs/bug-721-a-revoked-volunteer-works-on-in-an-outage.md) and [722](bugs/bug-722-a-revocation-is-confirmed-before-it-is-pinned.md), which no run showed.
- **The refusal.** A prompt of 3,685 tokens got a 503 after 25 s, at the gateway that displaces a fifth of its answers. Up to ten users had some 30 choices open there, and another flooded it for 2 s.
  By reading, the pace took that for an overload, so this is the cost of the fix of bug 461. It alone is what F1, F5, F7 and O2 show.
- **The bare gateway** started just after its peer was killed and the ledger lost its majority. Its log shows that it heard from the ledger 0.3 s after that loss, while the leader could still renew leases.
  Its 30 answers rested on that leader's roster. The check allows no time for a lease, and nor does F10: this is [bug 800](bugs/bug-800-a-lease-taken-for-a-majority.md).

## At 124b343, after the fixes of bugs 721 and 722

Recorded independently, once each, with `--duration 200`. These runs are not in the tables of the list.

| `python tests/promises/record.py` | requests | faults | what broke |
| --- | --- | --- | --- |
| `--seed 640 --model stand-in --rate 30 --rarer 20 --pace 4 --faults nodes,disks,keys,machines --more errands` | 6,745 | 154 | 560 |
| `--seed 641 --model stand-in --rate 30 --rarer 5 --pace 3 --cheaters hiding --more errands,guests,hostile,guesses,canaries` | 6,552 | 130 | 560 |
| `--seed 642 --rate 5 --rarer 3 --pace 3 --more errands,guests,guesses` | 1,484 | 116 | 560 |
| `--seed 643 --model smol --rate 0.7 --pace 2 --more errands,guesses` | 214 | 82 | nothing; 560's check was not tested |

## At 21d2f65, with mishaps and partial cuts

Six runs, made independently on four cores that other tests shared, once each, saw 21,762 requests and 651 faults. The cores were 38 to 68% idle.
None showed a wrong answer from an honest route, a lost verdict, a taint that was taken back, a revoked token that worked, or a flag on anybody honest.

| `python tests/promises/record.py` | what broke |
| --- | --- |
| `--seed 721 --duration 200 --model stand-in --rate 30 --rarer 20 --pace 4 --faults nodes,disks,keys,machines --more errands,mishaps` | 560 |
| `--seed 722 --duration 160 --model smol --rate 0.7 --pace 2 --more errands,guesses,mishaps` | 560 |
| `--seed 723 --duration 240 --model stand-in --rate 30 --rarer 5 --pace 3 --cheaters hiding --more errands,guests,hostile,guesses,canaries,mishaps,threads` | 560; 824, in 2 of 7,135 answers |
| `--seed 724 --duration 180 --rate 5 --rarer 20 --pace 4 --faults machines,nodes,disks,links,keys,floods --more errands,guests,hostile,guesses,canaries,oddities,mishaps` | 560 |
| `--seed 725 --duration 180 --rate 5 --pace 2 --cheaters none --more errands,guests,guesses,canaries,oddities,threads` | 560 |
| `--seed 726 --duration 120 --model stand-in --faults partial --rate 30 --cheaters none --more errands` | 821: six right answers were tainted, and two honest volunteers stopped |

Reading the code beside these runs led to five bugs, each then shown on real processes. The deck `partial` was added for 821. The recorder adds no node and asks for no late check, so it cannot show 820, 822 or 823.

| bug | what happened | promises |
| --- | --- | --- |
| 820 | A full check tainted a right answer, once the gateway had dropped its own tensors and the first or last volunteer had gone. So it did after two neighbours had left on Ctrl-C. | F12, R5, H7 |
| 821 | One auditor's word on a silence was final, though the other auditor could reach both volunteers. | R5, H4 |
| 822 | The same followed when an auditor was added, since only volunteers that had restarted dialled it. | R5, H4, U6 |
| 823 | A gateway that had not restarted called its list complete, without the answers of a gateway that was added. | R9 |
| 824 | The stand-in's answers were handed over `tainted`, and not made again. | A21 |

**Not in the tables.** Seed 720 ran with `--duration 180 --rate 5 --rarer 3 --pace 3 --more errands,guests,hostile,guesses,canaries,oddities,mishaps`, and a first try was lost to an error of the recorder's own.
The second had 1,461 requests and 134 faults, on cores that were 18% idle. It showed 560, and one 503 after 25 s for a prompt of 3,233 tokens, at the gateway that displaces a fifth of its answers: the cost of the fix of bug 461 again, it seems.

**Changed after a first failure,** in seed 720, and not yet checked by anybody else. A node whose weights the recorder has damaged stops by a panic, as F15 asks. The check of F9 took all 12 such panics for breaks, and that of F15 looked for their words
in the end of a backtrace. The recorder now notes the panics that follow its own damage and say that the weights are damaged, and F9 excuses only those. A first run of seed 722 was ended early for this change.

Each of the eight new checks found the error that `--plant` put into the records of seeds 722 and 724. The older plant for H3 was missed in seed 724, and found in seed 723.

One more run, at b9ecbc0, is not in the tables: `--seed 727 --duration 200 --model stand-in --rate 30 --rarer 20 --pace 4 --faults nodes,disks,keys,machines --more errands,guests,mishaps`. Its 6,718 requests and 197 faults showed only 560.

## At 64fa60e, after those fixes

Seven runs, made independently, up to four at a time on four cores each, once each and with no check changed, saw 42,417 requests and 1,128 faults.
None showed a wrong answer from an honest route, a lost verdict, a taint that was taken back, a revoked token that worked, or a flag on anybody honest. Only seed 741 held throughout. The list's tables have the commands.

| seed | what broke | cause |
| --- | --- | --- |
| 740, 746 | 626 and 228 `checked` answers turned `unverified`. All had been checked before a new key started on a bare machine, and none was seen lost before the first such start. | Known issue 560 |
| 742 | A stopped pair's wrong answer ended `unverified`. Its gateway had started twice between the answer and the stop. | Known issue 8 |
| 742 | An invitation let a volunteer in some seconds after it had expired, at a gateway whose date was 90 s behind. By reading, the ledger judges it by that gateway's date too. | **New: bug 1060** |
| 743 | 9 of 1,679 requests got a 503, all of about 2,000 tokens or more, at the gateway that displaces a fifth of its answers. | Known issue 461. Seeds 620 and 720 had one each; whether the fix of bug 990, which has since been undone, added to it was not measured. |
| 744 | 1.5% of hops were in quarantine, though nobody cheated: three volunteers, while one auditor was cut off from their stages. Seed 726 had 7.8%. Nobody was stopped, and nothing tainted. | **Bug 1061,** what is left of [821](bugs/bug-821-one-auditors-word-on-a-silence.md) |
| 745, 746 | 17 streams of over 1,400 tokens had no reply for 31 to 54 s, and 34 such prompts got a 503. | Known issue 461 |
| 745, 746 | So did 13 shorter prompts, four of them within 3 s. | An overload, it seems. The cause of those four was not found. |

Seeds 745 and 746 ran at the default rate, which overloads four cores: they were 13 and 15% idle, with up to 313 requests open at a gateway. F8's three breaks are among those refusals. In the other runs the cores were 28 to 76% idle.
`--plant` found all 84 errors that it had a place for in seed 740. Of the tests in `named.py`, the 22 in Python were run, and passed. Those in Rust keep their earlier results.

## At 5f717f6, the last fix

Four runs, made independently, together on four cores each, once each and with no check changed, saw 15,235 requests and 514 faults. The cores were 40 to 71% idle. They are not in the list's tables, and `--plant` was not run.
None showed a wrong answer from an honest route, a lost verdict, a taint that was taken back, a revoked token that worked, or a flag on anybody honest.

| `python tests/promises/record.py` | requests | faults | what broke |
| --- | --- | --- | --- |
| `--seed 750 --duration 200 --model stand-in --rate 30 --rarer 20 --pace 4 --faults nodes,disks,keys,machines --more errands,guests,mishaps` | 6,768 | 186 | 560; **A21**, twice |
| `--seed 751 --duration 160 --model smol --rate 0.7 --pace 2 --more errands,guesses,mishaps` | 203 | 79 | nothing |
| `--seed 752 --duration 200 --model stand-in --rate 30 --rarer 5 --pace 3 --cheaters hiding --more errands,guests,hostile,guesses,canaries,mishaps,threads` | 6,719 | 144 | 8 |
| `--seed 753 --duration 180 --rate 5 --pace 2 --more errands,guests,hostile,guesses,canaries,oddities,mishaps` | 1,545 | 105 | **A21**, once; 461, it seems |

- **New: A21 breaks while a gateway's disk hangs.** Three answers that were not streamed were handed over `tainted`, and not made again. Each time the gateway's disk hung, a volunteer on the route was flagged meanwhile, and the answer came within 0.2 s of the disk's return.
  The label was true, and no answer was wrong. By reading, the gateway asks whether an answer is fit, then waits for its disk, and only then takes the label. The fix of [824](bugs/bug-824-the-stand-in-handed-over-tainted-answers.md) does not cover that wait. That is [bug 1080](bugs/bug-1080-a-verdict-while-the-label-waits.md).
- **Known issue 560** (F3, F14). In 183 of 307 looks, a `checked` answer had lost that label. All had been checked before a new key started on a bare machine, and none was seen lost before that start.
- **Known issue 8** (C5). A stopped pair's wrong answer ended `unverified`. Its gateway had started four times between the answer and the stop.
- **Known issue 461, it seems** (F1, F5, F7, O2). A prompt of 3,758 tokens got a 503 for an overload after 14 s, at the gateway that displaces a fifth of its answers. That gateway's disk hung for 5 s of them, which was not ruled out as a cause.

## At 6a47e41c and after, with format version 2

The look-ups' and starts' new rules, power cuts, and the new APIs were recorded independently. Two runs at a time shared four to six cores of a busy machine. A seed was repeated only after a fix.

**The checker first.** The edits that came with the new rules were nearly all as strict as before. One was less strict than promise 4: a gateway that was cut off was excused from warning of a taint. Its own answers' taints now count until it restarts.
These excuses went too: a gateway with no roster, a 503 long after a lost disk, a taint beside neighbours that lost no hop, and a `checked` that only its own gateway shows. Any start that hears nobody must now refuse, and not only one with an empty disk.
New are the deck `power`, and `--more customers`: streams of taints, signed receipts, expiry, budgets, and the three APIs side by side. `--plant` found all 106 errors that it had a place for in seed 4502, and four more in 4505.

| seed | commit | requests | faults | what broke |
| --- | --- | --- | --- | --- |
| 4501, stand-in | 6a47e41c | 8,022 | 182 | **1**, in 23 of 656 answers |
| 4502, tiny | 6a47e41c | 1,732 | 156 | **1**, 20 times; **2**, twice |
| 4503, stand-in, nobody cheats | 6a47e41c | 6,827 | 54 | Known issue 1061: 1.06% of hops in quarantine |
| 4504, stand-in, hiding cheaters | 6a47e41c | 7,925 | 160 | **1**, 52 times; **3**, in 87 answers |
| 4501 | 64720b43, with 1 fixed | 8,021 | 178 | nothing |
| 4505, tiny, power cuts, nobody cheats | 64720b43 | 563 | 7 | Known issue 461, for two prompts of about 3,000 tokens; a mistake of the checker |
| 4502 | a311c46c, with all three fixed | 1,804 | 156 | What is left of **2**, once |
| 4504 | a311c46c | 7,925 | 162 | nothing |
| 4511, tiny, at the default rate | a311c46c | 4,218 | 16 | **An overload**, see below |
| 4506, stand-in | a311c46c | 2,958 | 42 | nothing |
| 4507, tiny | a311c46c | 262 | 13 | nothing |

The list's tables have the options of most. The others are `--seed 4505 --duration 0 --faults power --rate 5 --cheaters none --more errands,customers,mishaps` and `--seed 4507 --duration 40 --faults links --rate 3 --pace 3 --more errands,customers,mishaps`.

None showed a wrong answer from an honest route, a flag on anybody honest, a lost verdict, a taint that was taken back, or a label without a majority.

1. **An answer that had passed its audit was handed over `unverified`** (O5). That was every unstreamed answer through quarantine. Its passed check was not yet committed, and the response took that for a doubt. It came in with [committed labels](committed-labels.md), and is fixed.
2. **A token expired by its gateway's date** (S13), so a good one got a 401 while that was two days ahead. It is bug 1060 again, for tokens, which now go by the verifiers' date. A gateway that starts in an outage with a wrong date still goes by its own, as docs/limits.md says. The check does not excuse that.
3. **Answers read `expired` when seconds old** (R10, F14), some after `checked`. Their gateway had started with no disk, no pin and its date two days behind, and disbelieved the step to the right date. It is [fixed](a-start-with-the-date-behind.md). The repeat had the same start, within 0.4 s.

**The overload is open.** Seed 4511 left its cores 12% idle, partly beside another run. There 75 of 3,569 requests failed, and 10 streams and one refusal came late, which looks like known issue 461. Also 14 of 797 answers in calm were `unverified`,
and a gateway refused four reads of verdicts at about 145 s, with no fault about. The cause of those two was not found; the whole machine had a load of about 50 on 32 cores.
In an earlier run of that seed three paused verifiers had ended together, with no word in their logs. Under `setsid` none did, so that was probably the [shell's SIGHUP](fault-campaign.md).

**Mistakes of the checker.**

- On the stand-in, revoked tokens were tried on `/v1/models`, which gives 404 there to any token. So no stand-in run before seed 4506 tested a revocation or an expiry, though each said "held". The tiny model's did. They are now tried on `/v1/tainted`, and a run that sees no 401 proves nothing.
- Seed 4505 wanted a 400 for a huge integer in a tool that is not strict, which is now served on purpose. The request now says `strict`.
- One planted error needed a flagged cheater, and was "missed" in a run that had none.

**The three cases.**

| case | result |
| --- | --- |
| a file from the present converter | Holds. |
| a power cut | Holds: of 264 earlier answers none turned `tainted` and 104 `unverified`, and none of 325 streams came in a lump. All eight volunteers are still published as `stopped`. With nothing lost, nobody is, and no label changes. |
| a slow cheater in an overload, one run on two cores | No promise broke, but `detection` is `null`, where the case wants `true`. The cheater altered 518 of 7,730 hops and 11 answers, and was never flagged. It never carried 2,000 requests, since [most of its hops had been given up](given-up-attempts.md). |

**Not recorded:** SmolLM2, a power cut of a trusted node that drops unsynced writes, `campaign.py`, `labels.py`, and the tests in `named.py`.

## At c80b8726, after the last fixes

Four runs on new seeds, made independently, two at a time on four cores each, once each and with no check changed, saw 25,427 requests and 572 faults. The list's tables have the commands.
None showed a wrong answer from an honest route, a flag on anybody honest, a lost verdict, a taint that was taken back, or a label without a majority.

| seed | requests | faults | its cores idle | the machine's load, on 32 cores | what broke |
| --- | --- | --- | --- | --- | --- |
| 4601, stand-in | 7,855 | 192 | 47% | 32 to 111 | **2**, for 7 answers |
| 4602, tiny | 1,750 | 153 | 37% | 20 to 111 | **1**, once in 213 checks |
| 4603, stand-in, nobody cheats | 8,017 | 67 | 75% | 5 to 20 | nothing |
| 4604, stand-in, hiding cheaters | 7,805 | 160 | 70% | 6 to 38 | nothing |

1. **New: a passed check was handed over `unverified`, with no reason** (R8). The ledger's leader had a full disk, and the gateway lost its lease for 0.4 s. The response left 5 ms before the lease came back, and look-ups said `checked` 70 ms later. The response now gives the reason (`explain_check`). That came after this record, and has only a unit test.
   By reading, `await_check` had already read `checked` from the new leader, so it left `check` null. Then `label` lowered the answer for want of a lease. The label errs to the safe side. Whatever lowers it should give the reason too.
2. **A mistake of the checker** (F3, F14), which is left as it is. Seven answers went from `checked` to `unverified`. They were given just before or during an outage, in which their gateway's key was replaced as a routine.
   By reading, the new key signed their checks when they were first looked up, and that key was replaced as stolen about 10 s later. So nothing vouches for them, as F14 says. No answer that had been seen `checked` in the 12 s before that outage turned `unverified`.
   `was_stolen` asks only about the key that gave the answer. It should also ask about the key under which `checked` was first shown.

**What the checks allow, and was seen.**

- In seeds 4602 and 4603 two honest neighbours lost power together, and were published as `stopped`, without blame. In 4603 one right answer, which they had served at that moment, was tainted.
- In seed 4604 two wrong answers of a stopped pair ended `unverified`, which C5 grants.
- In seed 4601 one wrong answer stayed `audited`. On its route was a cheater that alters 1% of its hops, had begun 7 s before, and was not flagged by the end. Promise 2 covers 5%.

**The two cases,** once each, on two cores each, beside the first two runs.

| case | result |
| --- | --- |
| a slow cheater in an overload | Holds: `detection` is `true`. It was flagged after 229 requests, and had altered 14 answers. Of 95,444 requests 52,857 were answered, with a median of 18.6 s. |
| a power cut | Holds: of 254 earlier answers none turned `tainted` and 96 `unverified`, and none of 329 streams came in a lump. Eight volunteers were published as `stopped`. |

**Changes to checkers and tests,** read independently of their authors.

| commit | is it as strict? |
| --- | --- |
| 9837975b, 66a33d3e | Stricter. |
| 9933a3ae | It changes no checker. |
| 336bca7e | Yes. One test follows a log line that moved. The other takes the warning in a 503, which is all that promise 4 allows without a majority. |
| e3a98e0d | Yes. It counts as real only a user's own prompt with tokens that this user was sent. No limit moved. |
| 6a382e75 | Mostly stricter, but three excuses are wider than they need be, as follows. |

- `may_refuse` now follows any restart, and goes on excusing a gateway that has caught up from its peer, if that peer then fails. Promise 4 does not. The four records were judged again with no excuse once a gateway had answered since its start, and nothing more broke.
- An honest answer may be tainted if two neighbours failed in any way, now a pause too, and lost their hops at any later time. That excused only the one taint above, of 16,703 honest answers, and those two had really lost power.
- A budget may be spent once more for each fault of a gateway, even a pause. The most that a budget of 12 requests was seen to serve was 17.

`--plant` found 348 of the 349 errors that it had a place for in the four records. It missed that for H3 in seed 4602, as it once did in seed 724, so that run says little of H3's share of work. The cause was not looked for.

**Not recorded:** an overload such as that of seed 4511, which so stays open; SmolLM2; pools in integers or on a GPU; a power cut of a trusted node that drops unsynced writes; `campaign.py`, `labels.py`, and the tests in `named.py`.
No run put A5, A20 or G1 to the test.

## Pools in integers, with prefixes, moving turns and drafts

These runs were made independently, each on a new seed and on about four cores. The whole machine had a load of 30 to 120 on 32 cores. The list's tables have the commands; the first two commits there are inferred from when the programs were built.
None showed a wrong answer from an honest route, a wrong answer called `checked`, a flag on anybody honest, a lost verdict, a taint that was taken back, or a label without a majority.

| seed | pool | its cores idle | what broke when it was first judged |
| --- | --- | --- | --- |
| 4701 | mixed | 17% | T5, an outdated check |
| 4702 | `exact` | 2% | the same, and T2, a mistake of the checker |
| 4703 | mixed, hiding cheaters | 18% | C5, a mistake of the checker |
| 4704 | stand-in | 10% | nothing |
| 4705 | `exact`, nobody cheats | 35% | nothing |
| 4706 | `exact`, hiding cheaters | 0% | **4** |
| 4707 | `exact`, drafts | 16% | **2** |
| 4708 | `exact`, SmolLM2 135M | 35% | nothing |
| 4709 | mixed, hiding cheaters, drafts | 30% | nothing |
| 4710 | `exact`, hiding cheaters | 11% | nothing |
| 4741, after the fixes | `exact`, drafts | 17% | nothing |
| 4742, after the fixes | mixed, hiding cheaters | 31% | **3** |
| 4745, after more fixes | `exact` | 51% | nothing |

Seed 4750 then ran on 09bbdd6f for 150 s, in `exact` with prefixes, roaming, canaries and every kind of fault. All 78 checks that it reached held. That run used the same checker, but was not made independently.

The recorder's answers are short, and auditors write ahead, so only one run caught any that volunteers had to finish. `interruptions.py` was written for that, and for changes of model and of stage.

| run | whole answers | result |
| --- | --- | --- |
| `nodes 4711` | 305 | Held. It first seemed to show 64 resumed answers, but 62 had several choices, of which only some need be displaced. |
| `resumed 4712` | 420 | Held, with only 7 resumed, so its answers were made four times as long. |
| `resumed 4713` | 198 | Held. Of 33 resumed, 4 were wrong, through the cheater, and ended `tainted`. |
| `model 4721` | | Proved nothing: the tiny model is rightly refused in W4. |
| `model 4722` | none judged, then 302 | **1**. It held after the fix, with a longer schema. |
| `model 4723`, to another model in W8 | 152 | Held. |
| `placed 4731` | 386 | Held. Two machines moved, and 4 requests got a 503 while a stage was empty. |
| `resumed 4743`, after the fixes | 290 | Held, with 31 resumed. |
| `model 4744`, after the fixes | 434 | Held. |

1. **A change to an unconverted model ended every gateway that had `--shared-prefix`** (U8). Each started afresh, and refused the option. It is fixed.
2. **A volunteer with an invitation for another stage exited on a missing file** (V6). Its gateway was catching up, so it fell back on its earlier files, which lacked that stage. It now waits. No later run is known to have met that moment again.
3. **A term for silence was neither published nor undone** (C5, and by the same cause F12). It began at 93 s, just after an auditor had been cut off, and both gateways were restarted at 99 s. At 245 s the pair was still in quarantine, with no stop.
   By reading, a waiting recheck lives only in its gateway's memory, as it did before. The pair's past turned `unverified`, so no user was misled, but an honest pair would serve its whole term. The check was left as it is, and [rechecks now go into the log](one-outbox.md#rechecks).
4. **Two prompts of about 2,800 tokens were refused as an overload** (F7), of 818 requests. Their gateway displaced a fifth of its answers, and requests with 16 choices were under way. The pool had no room, but the check does not excuse that.

**Changes to the checker.** The tables judge every record with them.

- `was_stolen` now also asks about the key under which `checked` was first shown. The record that showed the mistake was not judged again.
- T2 and T3 span gateways, and allow whole pages of the operator's prefix. A first version forgot the template's head before that prefix. T2 is stricter in one way: it keeps cache keys apart.
- T5 wanted a user's first of 48 prompts to be gone, and that limit was lifted on purpose. It now wants another user's earlier prompt to be kept. So few prompts do not fill the room, so only a Rust test shows who gives way.
- C5 took any quarantine of a withholding pair for withholding. In seed 4703 an auditor was cut off from them, as from an honest pair beside them, and their term was undone after 5 s. Only a term that outlasts such a cut now counts, which still found 3.
- `--plant` found all 101 errors that it had a place for in seed 4707, once that for T2 was moved off the operator's prefix.

**Not recorded:** a GPU, mixtures of experts, a measured or slow uplink, a draft model that disagrees, a cheater on a shared link, unconverted pools under faults, a heavy overload, `campaign.py`, `labels.py`, and the tests in `named.py`.

## Where the older figures of the limits come from

The 21% of honest hops in quarantine in a small pool, and the shares of gentle choosers that were flagged, are of 2d87b90. The mass failure of 4,000 volunteers is of 640df15; two likely causes were mended afterwards, with no new run. There one gateway thread carried about 6,500 tokens a second, before it checked every signature.

## The tables up to 63796f91

The ids are those of [the list](../tests/promises/README.md). "Held" means only that these runs saw no break, in the part of the promise that a client can see. A check that serves several promises counts for each.
The known issues mostly lie beyond these runs. The sections above explain each break.

- **C5 is broken.** A withholding pair's gateways restarted just after its term began, and no stop was published. The pair stayed in quarantine, and none of its wrong answers stayed vouched for.
- That of F9, V5 and V6 was real, and is fixed: a volunteer with an invitation for another stage exited when its gateway was catching up.
- That of F1, F5, F7 and O2 is two long prompts that were refused as an overload, on cores that were never idle. A heavier overload once broke O2, O5, O7 and A13, among others, and has not been repeated.

A27 and U8, and parts of V7 and V9, held in runs of `interruptions.py`, which the journal lists.
The recorder's slow links lose packets but add no delay, it cuts only volunteers' power, and it hurts no guest's links.

| run | commit | `python tests/promises/record.py` | requests | faults |
| --- | --- | --- | --- | --- |
| 1 | 6dda7c7f | `--seed 4701 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --more errands,customers,guests,canaries` | 1,665 | 112 |
| 2 | 6dda7c7f | `--seed 4702 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --more errands,customers,canaries,exact,prefixes,roaming` | 1,444 | 120 |
| 3 | 6dda7c7f | `--seed 4703 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --rarer 3.0 --pace 3.0 --cheaters hiding --more errands,customers,hostile,prefixes,roaming,guesses` | 1,586 | 118 |
| 4 | 6dda7c7f | `--seed 4704 --duration 200 --model stand-in --faults nodes,disks,keys,machines,power --rate 30.0 --rarer 20.0 --pace 4.0 --more errands,customers,mishaps` | 6,672 | 159 |
| 5 | 6dda7c7f | `--seed 4705 --duration 200 --faults power,partial,nodes --rate 5.0 --pace 1.5 --cheaters none --more errands,customers,exact,prefixes,roaming,mishaps,oddities` | 1,745 | 75 |
| 6 | 6dda7c7f | `--seed 4706 --duration 200 --faults nodes,disks,machines --rate 5.0 --pace 1.5 --cheaters hiding --more errands,exact,prefixes,roaming,guesses,canaries` | 1,422 | 53 |
| 7 | 446a71d9 | `--seed 4707 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --more errands,customers,guests,exact,prefixes,roaming,guesses,drafts,canaries` | 1,605 | 135 |
| 8 | 446a71d9 | `--seed 4708 --duration 200 --model smol --faults nodes,power,partial --rate 1.0 --pace 2.0 --more errands,exact,roaming` | 372 | 73 |
| 9 | 446a71d9 | `--seed 4709 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --cheaters hiding --more errands,customers,hostile,prefixes,roaming,guesses,drafts` | 1,723 | 105 |
| 10 | 446a71d9 | `--seed 4710 --duration 200 --faults nodes,machines,power --rate 4.0 --rarer 4.0 --pace 3.0 --cheaters hiding --more errands,exact,prefixes,roaming` | 1,316 | 124 |
| 11 | 5defddc1 | `--seed 4741 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --more errands,customers,guests,exact,prefixes,roaming,guesses,drafts,canaries` | 1,672 | 118 |
| 12 | 5defddc1 | `--seed 4742 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --cheaters hiding --more errands,customers,guests,hostile,prefixes,roaming` | 1,535 | 150 |
| 13 | 63796f91 | `--seed 4745 --duration 120 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --more errands,customers,exact,prefixes,roaming,canaries` | 980 | 66 |

| promise | latest result | commit | tested in runs | broke in runs |
| --- | --- | --- | --- | --- |
| F1 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 | `requests_fail_only_with_their_gateway_or_a_whole_stage` in 6 |
| F2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F3 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F4 | held, but for known issue 461 | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F5 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 | `requests_fail_only_with_their_gateway_or_a_whole_stage` in 6 |
| F6 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F7 | held, but for known issues 52, 61, 461, 773 | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 | `requests_fail_only_with_their_gateway_or_a_whole_stage` in 6 |
| F8 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 9, 11, 12, 13 |  |
| F9 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 | `an_invitation_keeps_its_name_and_a_new_one_gets_a_new_one` in 7 |
| F10 | held | 5defddc1 | 1, 2, 3, 4, 11, 12 |  |
| F11 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F12 | held, but for known issue 1061 | 6dda7c7f | 5 |  |
| F13 | held, but for known issue 461 | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F14 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F15 | held | 6dda7c7f | 5 |  |
| F16 | see below |  |  |  |
| F17 | see below |  |  |  |
| F18 | see below |  |  |  |
| F19 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| F20 | held | 63796f91 | 1, 2, 3, 4, 5, 7, 8, 10, 11, 12, 13 |  |
| H1 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| H2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| H3 | held, but for known issue 61 | 63796f91 | 1, 2, 3, 4, 6, 10, 11, 12, 13 |  |
| H4 | held, but for known issues 36, 1061 | 6dda7c7f | 5 |  |
| H5 | held | 5defddc1 | 1, 7, 11, 12 |  |
| H6 | held | 5defddc1 | 1, 7, 11, 12 |  |
| H7 | held, but for known issue 971 | 5defddc1 | 1, 7, 11, 12 |  |
| H8 | held | 5defddc1 | 1, 7, 11, 12 |  |
| H9 | see below |  |  |  |
| H10 | held | 5defddc1 | 3, 9, 12 |  |
| H11 | held | 6dda7c7f | 4 |  |
| H12 | held | 6dda7c7f | 4, 5 |  |
| H13 | see below |  |  |  |
| H14 | see below |  |  |  |
| H15 | see below |  |  |  |
| C1 | held, but for known issues 30, 37 | 63796f91 | 1, 2, 4, 7, 8, 9, 10, 11, 12, 13 |  |
| C2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| C3 | see below |  |  |  |
| C4 | held, but for known issue 37 | 5defddc1 | 3, 4, 6, 8, 9, 10, 11, 12 |  |
| C5 | **broken** | 5defddc1 | 6, 9, 12 | `the_stop_of_a_withholding_pair_is_published` in 12 |
| C6 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| C7 | held | 5defddc1 | 1, 2, 3, 4, 6, 7, 9, 10, 11, 12 |  |
| C8 | see below |  |  |  |
| C9 | held | 5defddc1 | 1, 3, 6, 8, 9, 10, 11, 12 |  |
| C10 | see below |  |  |  |
| C11 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| C12 | see below |  |  |  |
| C13 | see below |  |  |  |
| C14 | see below |  |  |  |
| C15 | see below |  |  |  |
| C16 | not tested |  |  |  |
| C17 | not tested |  |  |  |
| L1 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L3 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L4 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L5 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L6 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L7 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L8 | held | 5defddc1 | 1, 2, 3, 4, 6, 7, 11, 12 |  |
| L9 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L10 | held | 6dda7c7f | 4, 5 |  |
| L11 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| L12 | see below |  |  |  |
| L13 | see below |  |  |  |
| L14 | see below |  |  |  |
| L15 | see below |  |  |  |
| L16 | see below |  |  |  |
| O1 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| O2 | held, but for known issue 731 | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 | `requests_fail_only_with_their_gateway_or_a_whole_stage` in 6 |
| O3 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| O4 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| O5 | held, but for known issue 711 | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| O6 | held | 63796f91 | 1, 2, 3, 5, 6, 8, 10, 11, 13 |  |
| O7 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| O8 | held | 63796f91 | 1, 2, 3, 5, 6, 8, 10, 11, 13 |  |
| A1 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A3 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A4 | held | 446a71d9 | 1, 3, 9 |  |
| A5 | held | 63796f91 | 1, 2, 7, 8, 10, 11, 12, 13 |  |
| A6 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A7 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A8 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A9 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A10 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A11 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A12 | held | 5defddc1 | 1, 2, 3, 6, 7, 8, 10, 11, 12 |  |
| A13 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 11, 12, 13 |  |
| A14 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A15 | see below |  |  |  |
| A16 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A17 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A18 | held, but for known issue 594 | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A19 | see below |  |  |  |
| A20 | held | 6dda7c7f | 5 |  |
| A21 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| A22 | see below |  |  |  |
| A23 | see below |  |  |  |
| A24 | held | 63796f91 | 1, 2, 3, 5, 7, 9, 11, 12, 13 |  |
| A25 | see below |  |  |  |
| A26 | see below |  |  |  |
| A27 | held | 6dda7c7f | 2 |  |
| A28 | not tested |  |  |  |
| R1 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R3 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R4 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R5 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R6 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R7 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R8 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R9 | held | 446a71d9 | 1, 2, 3, 8, 10 |  |
| R10 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R11 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R12 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R13 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R14 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| R15 | see below |  |  |  |
| R16 | held | 63796f91 | 1, 2, 3, 4, 5, 7, 9, 11, 12, 13 |  |
| R17 | held | 63796f91 | 1, 2, 3, 4, 7, 9, 11, 12, 13 |  |
| R18 | see below |  |  |  |
| R19 | see below |  |  |  |
| S1 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| S2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| S3 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| S4 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| S5 | held | 6dda7c7f | 5 |  |
| S6 | held | 5defddc1 | 1, 4, 5, 7, 11, 12 |  |
| S7 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| S8 | see below |  |  |  |
| S9 | see below |  |  |  |
| S10 | held | 63796f91 | 1, 2, 3, 6, 7, 10, 13 |  |
| S11 | see below |  |  |  |
| S12 | not tested |  |  |  |
| S13 | held | 63796f91 | 1, 2, 3, 4, 5, 7, 9, 11, 12, 13 |  |
| S14 | held | 63796f91 | 1, 2, 3, 4, 5, 7, 9, 11, 12, 13 |  |
| T1 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| T2 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| T3 | held | 63796f91 | 1, 2, 3, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| T4 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| T5 | held | 63796f91 | 3, 5, 6, 7, 9, 10, 11, 12, 13 |  |
| T6 | held | 63796f91 | 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| T7 | held | 63796f91 | 2, 3, 5, 6, 7, 9, 10, 11, 12, 13 |  |
| T8 | not tested |  |  |  |
| G1 | held | 5defddc1 | 3, 6, 7, 9, 11 |  |
| G2 | held | 446a71d9 | 6, 7 |  |
| K1 | held | 5defddc1 | 2, 9, 11 |  |
| K2 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| K3 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| K4 | held | 5defddc1 | 1, 7, 11, 12 |  |
| K5 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| K6 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| K7 | see below |  |  |  |
| K8 | see below |  |  |  |
| K9 | see below |  |  |  |
| K10 | see below |  |  |  |
| K11 | see below |  |  |  |
| K12 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| K13 | see below |  |  |  |
| K14 | see below |  |  |  |
| K15 | see below |  |  |  |
| U1 | see below |  |  |  |
| U2 | see below |  |  |  |
| U3 | held | 63796f91 | 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| U4 | see below |  |  |  |
| U5 | see below |  |  |  |
| U6 | not tested |  |  |  |
| U7 | see below |  |  |  |
| U8 | see below |  |  |  |
| U9 | not tested |  |  |  |
| V1 | held | 5defddc1 | 1, 7, 11, 12 |  |
| V2 | held | 6dda7c7f | 5 |  |
| V3 | held | 5defddc1 | 1, 7, 11, 12 |  |
| V4 | see below |  |  |  |
| V5 | held | 5defddc1 | 1, 7, 11, 12 | `an_invitation_keeps_its_name_and_a_new_one_gets_a_new_one` in 7 |
| V6 | held | 5defddc1 | 1, 7, 11, 12 | `an_invitation_keeps_its_name_and_a_new_one_gets_a_new_one` in 7 |
| V7 | not tested |  |  |  |
| V8 | not tested |  |  |  |
| V9 | not tested |  |  |  |
| E1 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| E2 | held | 63796f91 | 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13 |  |
| E3 | held | 5defddc1 | 1, 7, 11, 12 |  |

## Labels from the ledger, outboxes, cells and draining

All gateways had their default settings, but in 5002 and 5004, where the first displaced a fifth of its answers, and where an option such as `prefixes` or `guesses` names another. Runs shared a busy machine, two to four at a time.
The last commit's runs are at this section's end. These came before:

| commit | seed | requests | faults | result |
| --- | --- | --- | --- | --- |
| 1b497973 | 5000 | 1,546 | 121 | held |
| 1b497973 | 5001 | 1,278 | 79 | **1** |
| 1b497973 | 5002, with spies | 44,917 | 1 | a false alarm, below |
| 9ac1342e | 5001 and 5003 | 2,841 | 204 | held |
| 9ac1342e | 5004 and 5005 | | | **2** |
| 3e8c5734 | 5005 | 1,815 | 81 | **3** |
| 3e8c5734 | 5006 | 1,540 | 123 | **4**, **9** |
| 3e8c5734 | 5007, with drains | 1,185 | 15 | held |
| 3e8c5734 | 5008 | 1,627 | 98 | **4**, **5**, **6** |
| 3e8c5734 | 5009, the stand-in | 6,746 | 153 | **4** |
| fde3204e | 5004, 5005, 5006 and 5010 | 40,556 | 286 | held |

**Fixed.** Seeds 5001, 5004, 5005 and 5006 were recorded again after their fixes, and none showed its break again. A seed fixes the faults but not the pool's secrets, so that is no proof.

1. **A withholding pair's stop was not published** (C5), since its recheck died with its gateway. Rechecks are now in the log.
2. **A gateway stopped for good,** in both runs. Two locks were taken in both orders. The recorder never ended, and the threads' stacks showed why.
3. **A stream had no token for 51 s** (F6). For 2 s the only volunteer of its stage had a cap of 50 kbit/s, and its replay seems to have stayed there. A prompt now leaves a slow uplink.
4. **A refusal in an outage had no warning,** though the same gateway had just shown the answer as `tainted` (R11): 50 of 1,117 such refusals in 5006. A look-up did not remember what it had read.

**Now stated limits.** In each, the label was `unverified`, and nothing was vouched for.

5. **A pair's stop was not published after a restore** (C5). By reading, the restore lost its recheck. That seed was not recorded again.
6. **A verdict on a later volunteer does not taint an answer** whose gateway lost its disk or key before the ledger had its whole route (R3). That met one answer in each of 5008 and 5017, and one in the last run of 5006.
7. **Another gateway said `unverified`** just after an answer's own had told of an uncommitted taint (R4). That met two answers in the last run of 5006.

The checks of 5 to 7 were left as they are.

**Open.**

8. **A stream that begins in a gateway's first second can crawl for as long as it lasts.** In 5015, on cores that were 3% idle, nine such took a median of 0.44 s for each token, against 0.037 s for the rest. One had not ended when its client gave up after 120 s (F4).
   By reading, a session keeps the costs that its floor had when it began, and the first ones rest on a single slow probe. Nothing has confirmed that.
9. **A gateway that starts on an empty disk that hangs refused a connection** 2 s later, once. It was not looked into.

**Mistakes of the checker.**

- Spies took a tenth of users' inputs for replayed canaries. The first guess, that dither changes signs, was wrong: a long request reaches a backend in pieces. With that mended 5004 held, with too few canaries to decide the AUC.
- T5's break in 5006 is false. A volunteer on the route had just left, which the check does not count as a fault. It is not mended.
- R9's in 5017 is of a stream that was still open when the list was made. The next list had it. It is not mended either.
- Two checks changed with the design. A look-up must now succeed while the answer's own gateway is down, and a restore may end `checked`.

**Tests that others changed** were read for strictness. Two changes are weaker. Three tests of a gateway that goes back whole went with the promise that they held, which [the list](../tests/promises/README.md#narrowed) has as narrowed.
And the simulation replaces twelve orders of faults, but in 300 schedules it catches two of their bugs only once. Each of those two still has another test on real processes.

**Not recorded:** more than one cell, a rolling upgrade, a GPU, `campaign.py`, `labels.py`, `interruptions.py` and `named.py`.

The last commit's runs broke the checks of 6 and 7 in run 2, of 6 and R9 in run 9, of 8 in run 7, and of T5 in run 2:

| run | commit | `python tests/promises/record.py` | requests | faults |
| --- | --- | --- | --- | --- |
| 1 | 66739e28 | `--seed 5005 --duration 200 --faults power,partial,nodes --rate 5.0 --pace 1.5 --cheaters none --more errands,customers,exact,prefixes,roaming,mishaps,oddities` | 1,810 | 80 |
| 2 | 66739e28 | `--seed 5006 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial,drains --rate 5.0 --pace 3.0 --more errands,customers,guests,exact,prefixes,roaming` | 1,568 | 125 |
| 3 | 66739e28 | `--seed 5011 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 5.0 --pace 3.0 --cheaters hiding --more errands,customers,hostile,prefixes,roaming` | 1,495 | 106 |
| 4 | 66739e28 | `--seed 5012 --duration 200 --model stand-in --faults nodes,disks,keys,machines,power --rate 30.0 --rarer 20.0 --pace 4.0 --more errands,customers,mishaps` | 6,853 | 162 |
| 5 | 66739e28 | `--seed 5013 --duration 200 --faults nodes,disks,keys,machines,power,links,floods,partial --rate 15.0 --rarer 4.0 --pace 2.0 --more errands,customers,exact` | 4,768 | 63 |
| 6 | 66739e28 | `--seed 5014 --duration 200 --model smol --faults nodes,power,partial --rate 1.0 --pace 2.0 --more errands,exact,roaming` | 307 | 80 |
| 7 | 66739e28 | `--seed 5015 --duration 200 --faults drains --rate 15.0 --cheaters none --more exact` | 4,034 | 24 |
| 8 | 66739e28 | `--seed 5016 --duration 170 --model stand-in --faults overloads --rate 150.0 --more backends` | 28,735 | 13 |
| 9 | 66739e28 | `--seed 5017 --duration 200 --faults nodes,disks,machines --rate 5.0 --pace 2.0 --more errands,exact,parts,guesses,drafts` | 1,578 | 68 |

## At b3dfe6a0 and 3d5f314d, before the new scheduler and floor

Runs 1, 4 and 5 are of a pool that takes only `exact`, run 2 of a mixed one with a withholding pair, and run 3 of two cells. Each had three cores, and its load was chosen beforehand. From run 3 on, other tests shared those cores.

**Only run 2 held whole.** None lost data, gave a wrong answer, or called a warned-of answer good. These checks broke:

1. **Run 3: one look-up in 24,368 got a 503 during an election** (R11), after 0.13 s, while those beside it waited and were answered. A gateway's key had been replaced as stolen a second before, and the receipt was made with the new secret, which the asked gateway had yet to get.
   An id that cannot be read is refused at once when there is no lease. That rests on the logs' times, on reading, and on a test that gets the same 503 for a mistyped id. That test failed once on b3dfe6a0, on a very busy machine, and passed twice on 3d5f314d, so it shows the bug only now and then. It is known issue 3140.
2. **Runs 1 and 4: a gateway refused calls in the first seconds** (3 and 23 findings, in one check and five). The recorder's own setup was the cause: it publishes `exact = true`, and gateways then start afresh, one after another, which it did not wait for.
   The first mending, a wait of 5 s, was a wrong guess, since the second gateway took its turn after 6.5 s. It now waits for each. Run 5 is run 4 again with that setup.
3. **Run 1, as first judged: nine calls seemed to leave unchecked** (R8). Each had passed in an outage of the ledger, where its response says `"state": "failed"` with the reason that the result cannot be saved yet. The new check took that for a failure, and was mended. The table has the mended check.
4. **Run 5: a deleted response could be referred to once more** (A26, F2). Its gateway came back with a disk from before the deletion, while the other gateway was down. It was gone again once that one was back. It is known issue 3141.
5. **Run 5: two streams had only keep-alives for over 30 s** (F13). One had a prompt of 3,262 tokens, and began after 30.9 s, which is a known issue. The other had `check` and tools, and so is held until its check ends.
   It waited for 46 s, until its gateway was killed. The auditors hung for 12 s of those; the rest was not traced. The check still counts such a stream.
6. **Run 5: another gateway said `unverified`** of an answer whose response had just said `tainted`, in an outage (R4). That is limit 7 of the section above.

**New checks,** each with a planted error, are in `agent_checks.py`: no good label after a warning, no taint for silence, no call before its check, no `audited` 5 s after auditors hang, `store: true` and deletion, recent lists that say `complete`, values under a schema, pasted marks, guesses at a message, and routine rotations.
The check of calls found one that left unchecked in the checker's own sample, which is older than the fix. That request now asks for no check. The check of schemas saw nothing in run 1, since it favoured the wrong tokens.

**Newly allowed:** a request with `check` and tools may end with `check_failed` and its receipt, if every auditor of its cell may have been away, or if a cheater served it. Auditors whose threads hang are a new fault, which excuses what a hung disk does.

**Seen too seldom to say much:** answers during a hang of all auditors in runs 1 and 3, and recent complete lists with a taint in the same two. **Not recorded:** the stand-in, overloads, machines with two stages, a real model, and `named.py`.
The workload's `hard` schemas favour tokens by their characters' codes, which are not the small model's ids, so they lead astray less than was meant. That is not mended.

| run | commit | `python tests/promises/record.py` | requests | faults |
| --- | --- | --- | --- | --- |
| 1 | b3dfe6a0 | `--seed 7801 --duration 170 --faults nodes,disks,keys,machines,power,stalls --rate 5.0 --pace 2.0 --more errands,customers,agents,exact,strict,prefixes,roaming` | 1,374 | 71 |
| 2 | b3dfe6a0 | `--seed 7802 --duration 170 --faults nodes,power,partial,stalls,machines --rate 5.0 --pace 1.5 --cheaters hiding --more errands,customers,agents,roaming` | 1,481 | 42 |
| 3 | b3dfe6a0 | `--seed 7803 --duration 170 --faults cells,regions,stalls,machines,keys --rate 4.0 --pace 1.5 --more errands,customers,agents,exact,cells,roaming` | 1,314 | 35 |
| 4 | 3d5f314d | `--seed 7804 --duration 140 --faults nodes,disks,keys,machines,stalls --rate 4.0 --pace 1.5 --more errands,customers,agents,exact,strict,roaming` | 964 | 30 |
| 5 | 3d5f314d | `--seed 7804 --duration 140 --faults nodes,disks,keys,machines,stalls --rate 4.0 --pace 1.5 --more errands,customers,agents,exact,strict,roaming` | 971 | 32 |

## From 303525fb to 8c604f72, with the new scheduler and floor

Runs 1, 4, 7 and 8 are of a pool that takes only `exact`, runs 2, 5 and 9 of a mixed one, and runs 3, 6 and 10 of two cells. Each seed was run once, on three cores that builds and other tests shared, which were 2 to 19% idle.
Runs 1 to 3 are from before the new scheduler; the programs of 2 and 3 also had the fix of bug 3380. Runs 8 to 10, on 8c604f72, had only 70 s of faults each.

**Runs 6, 8 and 10 held whole. No mixed pool did.** None lost data, gave a wrong answer from an honest route, flagged anybody honest, or called a warned-of answer good.
Under `hearthmesh:checked` or `token --check`, 501 answers left, and none differed from the quiet pool's. These checks broke:

1. **Runs 2, 3, 4 and 7: `evidence check` aborted** on a fetched verdict about a machine with two stages (E1), since only one stage's weights had been fetched. That was bug 3381, and 8c604f72 mends it.
2. **Run 4: four answers said `audited` 5.7 to 7.6 s after all auditors had hung** (O6). The gateways were down at first, and an auditor notices a hang only once it has work. None was wrong. It is known issue 3382. That the new floor had caused it was a wrong guess: the old probes also needed sessions.
3. **Run 9: a short prompt waited 38 s for its first token,** 30 s after an overload of the auditors had ended (F13). Its user had sent 3,098 tokens 9 s before, which took as long. By reading, the floor was still high, and a prompt waits behind its user's open ones. It is known issue 3383.
4. **Runs 1 and 9: nine streams had only keep-alives for over 30 s** (F13). Those that were looked at were held for their check, as the manual says, beside faults or an overload, for up to 55 s. The check still counts them.
5. **Run 1: a stream was silent for 16 s** (F19). It was sent while its gateway was starting. Not traced, and it has no test.
6. **Run 5: a bystander's parked turn was replayed** (T5), just as most volunteers came back. Not traced, and it has no test.
7. **Run 2: a stop was not published** (C5). By their diaries that pair had altered nothing: one was in a case because the other was off. The check takes a case for a term, so this is a false alarm, and it is unchanged.

By hand, `receipt check` was found to [accept a forged response](proof-of-an-exchange.md). That was bug 3380, and is mended.

**New in the record:** `--more wary`, `far` and `pairs`, and three checks in `wary_checks.py`, each with a planted error. Each entry of a look-up in bulk is held to the checks of a single one.

**Newly allowed,** and checked by nobody else: a request under the checked name or token may end with `check_failed`, on the same terms as a checked call. A machine's stages count as one node, so a flag on either needs a bad hop at either, and has to taint the answers of both.
The first version of that called one flag in run 1 unfounded, and was mended.

**Not recorded:** the stand-in, a real model, `named.py`, a machine that cheats at only one of its stages, regions together with cells, and an overload by the number of requests: overloads here are busy loops and floods. In run 1 a machine's second stage kept its hops through a power cut, by a slip in the rig.

| run | commit | `python tests/promises/record.py` | requests | faults |
| --- | --- | --- | --- | --- |
| 1 | 303525fb | `--seed 7901 --duration 100 --faults nodes,power,stalls,regions --rate 4.0 --pace 1.5 --more errands,customers,agents,exact,strict,roaming,wary,far,pairs,canaries,prefixes` | 778 | 20 |
| 2 | 303525fb | `--seed 7902 --duration 110 --faults nodes,power,partial,overloads --rate 3.0 --cheaters hiding --more customers,errands,roaming,wary,far,pairs` | 616 | 11 |
| 3 | 303525fb | `--seed 7903 --duration 110 --faults cells,regions,keys,machines,drains --rate 3.0 --pace 1.5 --more errands,agents,exact,cells,roaming,wary,pairs,threads` | 734 | 26 |
| 4 | 09df25d1 | `--seed 7904 --duration 130 --faults nodes,floods,overloads,disks,stalls --rate 3.0 --pace 1.5 --more errands,agents,exact,strict,roaming,wary,far,pairs,canaries,prefixes,threads` | 885 | 39 |
| 5 | 09df25d1 | `--seed 7905 --duration 130 --faults nodes,power,partial,overloads,links --rate 3.0 --pace 1.5 --cheaters hiding --more customers,errands,roaming,wary,far,pairs,guesses` | 631 | 19 |
| 6 | 09df25d1 | `--seed 7906 --duration 130 --faults cells,regions,keys,machines,overloads --rate 3.0 --pace 1.5 --more errands,agents,exact,cells,roaming,wary,pairs,prefixes` | 735 | 35 |
| 7 | 633c42cc | `--seed 7907 --duration 110 --faults nodes,power,disks,floods,regions --rate 3.0 --pace 1.5 --more errands,agents,exact,strict,roaming,wary,far,pairs,canaries,prefixes,guesses` | 680 | 24 |
| 8 | 8c604f72 | `--seed 7908 --duration 70 --faults nodes,power,floods,stalls --rate 3.0 --pace 1.5 --more errands,agents,exact,strict,roaming,wary,far,pairs,canaries,prefixes` | 486 | 18 |
| 9 | 8c604f72 | `--seed 7909 --duration 70 --faults nodes,overloads,disks --rate 3.0 --pace 1.5 --more errands,customers,roaming,wary,far,pairs,canaries` | 409 | 9 |
| 10 | 8c604f72 | `--seed 7910 --duration 70 --faults cells,regions,keys --rate 3.0 --pace 1.5 --more errands,exact,cells,roaming,wary,pairs,canaries` | 402 | 11 |

## At b741435b

Run 1 is of a mixed pool with hiding cheaters and overloads, run 2 of a pool that takes only `exact`, and run 3 of two cells. They were made independently, with 300 s of faults each. Each seed was new and was run once, its load was chosen beforehand, and no check was changed.
They had four cores, which other tests shared. Those were 36%, 12% and 37% idle, and the whole machine's load was 9 to 75, 26 to 64 and 50 to 215, on 32 cores.

**Runs 1 and 3 held whole, with 95 and 96 checks. Run 2 held 103 and broke one.** None lost data, gave a wrong answer from an honest route, flagged anybody honest, or called a warned-of answer good. All 24 cheating stages were flagged.

**Run 2: one stream in 983 had only keep-alives for 79 s** (F13; the check counts for F4 too, but the answer came whole and right). It asked for `hearthmesh:checked`, so its 313 tokens were held until the last had been checked, as the manual says.
Its gateway was paused for 21 s of that time, and its disk hung for 9 s. It changed routes while half of the volunteers were cut off, killed or without power. Other streams then got 12 tokens a second, at which its own take 27 s.
It is the known issue of first tokens that take over 30 s. The client cannot see a held stream's first step, which is what F13 times, and the check still counts such a stream.

**Not recorded:** the stand-in, a real model, `named.py`, `--plant`, guests, hostile volunteers, regions' delays together with cells, and an overload by the number of requests. No pair was stopped, since all were flagged, so C5 was not tested.

| run | commit | `python tests/promises/record.py` | requests | faults |
| --- | --- | --- | --- | --- |
| 1 | b741435b | `--seed 8001 --duration 300 --faults nodes,power,partial,overloads,links,disks --rate 3.0 --pace 1.5 --cheaters hiding --more customers,errands,roaming,wary,far,pairs,guesses` | 1,324 | 64 |
| 2 | b741435b | `--seed 8002 --duration 300 --faults nodes,disks,keys,power,stalls,floods,regions --rate 3.0 --pace 1.5 --more errands,customers,agents,exact,strict,roaming,wary,far,pairs,canaries,prefixes` | 1,529 | 83 |
| 3 | b741435b | `--seed 8003 --duration 300 --faults cells,regions,keys,machines,drains,stalls --rate 3.0 --pace 1.5 --more errands,agents,exact,cells,roaming,wary,pairs,prefixes,threads` | 1,465 | 76 |

### The held stream, traced

Seed 8002 was played twice more at 7847f772, on four cores that builds kept 0 to 2% idle. The whole run broke the same check and no other, with a checked stream of 393 tokens that took 30.4 s.
The second run had only the faults from 140 to 230 s, three more such streams of 313 tokens, and a gateway that logged each step of a checked answer. That logging was not kept. One of the three waited 51.4 s:

| what | seconds |
| --- | --- |
| until its first step came back | 0.2 |
| its first 66 tokens | 5.7 |
| its gateway paused | 21.1 |
| the other 247 tokens, with half of the volunteers dead and then another half without power | 23.0 |
| its check | 1.3 |

It was made once, and apart from the pause no token took over 2 s. So nothing was stuck, and F13 held as worded. A held stream takes as long as its whole answer, and the check gives that 30 s.
The check is unchanged all the same: a client cannot see that first step, and to pass over held streams would hide one that is stuck.

## Private answers, rushes, and the stand-in again

`--more private` puts a marker into a sixth of the prompts and into some later turns of open conversations, and asks for those as `hearthmesh:private`. Every volunteer of the first stage writes down a hash of each row that it computes.
At the end the marker is sent in the open. The taps have to show it then, and never before. A tap loses its last quarter of a second in a kill, and sees only rows, not other messages.

**Newly allowed:** a private request may fail, with its own error, if all auditors of its cell may be away. That was added after run 1, where three did so, and it was read independently. A lost stage of volunteers no longer excuses such a request.

All runs were of the programs of 575cf027 or just before, on four shared cores, once each.

| run | `python tests/promises/record.py` | requests | faults | result |
| --- | --- | --- | --- | --- |
| 1 | `--seed 8101 --duration 130 --faults nodes,stalls,partial,drains --rate 3.0 --pace 1.5 --more errands,customers,agents,exact,strict,roaming,wary,private,pairs,canaries,prefixes,guesses` | 797 | 27 | held, with that allowance |
| 2 | `--seed 8102 --duration 130 --faults cells,regions,keys,machines,drains,stalls --rate 3.0 --pace 1.5 --more errands,agents,exact,cells,roaming,wary,private,pairs,prefixes,threads` | 718 | 30 | held |
| 3 | `--seed 8103 --duration 110 --faults rushes,overloads,power,links --rate 3.0 --pace 1.2 --cheaters hiding --more customers,errands,roaming,wary,private,far,pairs,guesses` | 533 | 9 | held; it drew no rush |
| 4 | `--seed 8104 --duration 70 --faults rushes --rate 3.0 --more errands,customers,exact,strict,roaming,wary,private,pairs` | 4,101 | 4 | **four checks broke** |
| 5 | `--seed 8105 --duration 120 --model stand-in --faults nodes,disks,keys --rate 20.0 --rarer 5.0 --pace 1.5 --more errands,guests,hostile,canaries` | 2,934 | 39 | held |

No tap showed the marker early, and every private answer was the quiet pool's, bit for bit.

**Run 4 is the first overload by the number of requests.** For a minute users sent 16 to 31 times their usual rate, and 1,684 requests were refused. No answer or label was wrong. These broke, and the checks are unchanged:

- Nine streams that were held for their check waited 32 to 55 s (F13), as above.
- Three requests with bad parameters got a 429 and not a 400 (A7), one request of a volley was refused for its user's share and not its rate (S4), and one that compares the APIs got a 503 (A24). Those three checks know of no overload. That is bug 3840.

**By hand,** with a draft model, a shared prefix and 20% canaries, the taps did not grow by a byte for any private request: lists of prompts, `echo`, several choices, declared prefixes, checks, comparisons, Messages and Responses.
A stored private response was refused under every open name, at both gateways and after a kill. Seven near misses of the name got a 404.
Then 26 users kept 120 private requests open for 30 s. All 161 requests of four other users were answered and `audited`, in 0.45 s at the median against 0.26 s before, and displaced answers took no longer than the others.
In a first try those four users flooded too, and their open requests waited up to 26 s behind their own private ones.

## The cases of bugs that were fixed before

There are 98 scripts, kept outside the repository, and three drills. Sixteen scripts need an option that `init` has gained since: `--coarse` or `--plain-http`.
With that, 92 held at 7847f772, and so did the drills at 575cf027. The other six cannot reach their triggers as written:

| bug | why it proves nothing | its port |
| --- | --- | --- |
| K2 | A settled answer's check [waits for the ledger](reopening-settled-answers.md), so one that is ordered in an outage gives no warning. | The check is ordered just before the outage. Held. |
| K4, K8 | The same. | The answer is made in the outage. Both held. |
| K11 | A volunteer with a cap on its upload now serves in `exact`. | It has no cap. Held, after 606 s. |
| K16 | A request that names no user no longer reuses another's prompt. | The token is made with `--one-person`. Held. |
| K36 | The twin is refused before it can begin. | `tests/test_admission.py` |

Nobody else has read those five ports.

At ca99e36e those ran again, but for K11, six or seven at a time on four busy cores. 95 held, and **one broke:** in an overload 348 of 11,440 short prompts waited over 31 s for their first token, and 33.3 s at most.
That script asks for six cores. With no other script on the four it held, at 17.3 s. So the bound of 30 s is lost on a starved machine, which is a known issue.

**At 4ae1bf21 none broke.** Of the 97 scripts and ports, 96 held. That of the overload proved nothing, since four idle cores carried its load; on three it held, at 28.2 s.
The three drills kept what they test. A limit of 290 s ended the slow cheater's after it had printed that, so it has no exit code.

## Latest results

The ids are those of [the list](../tests/promises/README.md). "Held" means only that these runs saw no break, in the part of the promise that a client can see. A check that serves several promises counts for each, and each break is explained here.
The last table names the tests that hold what no client can see.

Run 1 is of a mixed pool with hiding cheaters, run 2 of a pool that takes only `exact`, run 3 of two cells, and run 4 of an `exact` pool under a rush, busy cores and lost regions.
All had private and checked names and machines with two stages. They were made independently and side by side, each on four cores that were 50 to 64% idle. Each seed was new and was run once, its load was chosen beforehand, and no check was changed.

**Runs 2 and 4 held whole, with 104 and 82 checks. Runs 1 and 3 each broke two.** None lost data, gave a wrong answer from an honest route, flagged anybody honest, or called a warned-of answer good.
Cheaters spoilt 31 answers, and all of those ended `tainted`. All 1,820 private answers and all 527 under the checked name or token were right, and no tap showed a private row. These broke:

1. **Run 1: a withholding pair's stop was not published** (C5). It altered one answer, which read `tainted` a second after its end. Both were in quarantine within 3 s, and still were when the run ended 120 s later.
   For 6 s of that time they were only due there. It is bug 3841, and no delay: the recheck ended within 3 s of the answer, before any later fault on its route, and **stopped only the first of the two.**
   The labels show that. None of that one's earlier answers stayed `audited`, at either gateway, while 37 of its partner's did to the end. Neither had altered any of those.
   **The cause is very likely an audit of the first one's hop alone.** The recheck asks only for the same hop, so it stops only that volunteer. Nobody has then passed the earlier hops, so a first stop is [not published](silence-is-no-proof.md), though the answer is wrong.
   That is inferred from the labels and the code, and was not reproduced: the record holds neither an audit's scope nor why a hop was drawn. The test `nor_has_it_if_nobody_has_looked_at_the_earlier_hops` expects just this outcome.
   Not publishing is [the auditor's documented rule](../crates/auditor/docs/audits.md#when-a-tensor-is-not-shown), for which C5 and its check make no exception. Sparing the partner's past falls short of that page and of promise 2, which doubt the past of both.
   It misled nobody here. It could if the partner had also altered answers on routes without the first, since those would stay `audited`.
2. **Run 1: 17 of 207 reads got a 503 beside one ailing verifier** (F8, O7). The three that were looked at went to a verifier that had come back with an old disk, and took 9 s to catch up from a leader with slow links. It is the known issue of slow verifiers.
3. **Run 3: four responses said `audited` over 5 s after both auditors of their cell had hung** (O6). The three that were looked at came at 5.8 to 6.0 s and were right. Two later read `unverified`, and one `checked`. It is known issue 3382.
4. **Run 3: another user's look-up got a 503 and not a 404** (R1). That gateway's key had just been withdrawn, and it refused the owners' look-ups too. Nothing was shown. The check does not allow for that, and is unchanged.

Run 4's one rush was carried with no refusal, so it does not mend [the earlier one](#private-answers-rushes-and-the-stand-in-again). Nor did any held stream take 30 s, on these less busy cores.

**Not recorded at this commit:** the stand-in, a real model, `named.py`, guests, hostile volunteers, and regions' delays together with cells.

<!-- table.py writes what follows -->

| run | commit | `python tests/promises/record.py` | requests | faults |
| --- | --- | --- | --- | --- |
| 1 | 4ae1bf21 | `--seed 8201 --duration 300 --faults nodes,power,partial,overloads,links,disks --rate 3.0 --pace 1.5 --cheaters hiding --more customers,errands,roaming,wary,private,far,pairs,guesses` | 1,420 | 83 |
| 2 | 4ae1bf21 | `--seed 8202 --duration 300 --faults nodes,disks,keys,power,stalls,floods,regions --rate 3.0 --pace 1.5 --more errands,customers,agents,exact,strict,roaming,wary,private,far,pairs,canaries,prefixes` | 1,622 | 67 |
| 3 | 4ae1bf21 | `--seed 8203 --duration 300 --faults cells,regions,keys,machines,drains,stalls --rate 3.0 --pace 1.5 --more errands,agents,exact,cells,roaming,wary,private,pairs,prefixes,threads` | 1,629 | 63 |
| 4 | 4ae1bf21 | `--seed 8204 --duration 200 --faults rushes,overloads,regions --rate 3.0 --more errands,customers,exact,strict,roaming,wary,private,far,pairs` | 2,215 | 10 |

| promise | latest result | commit | tested in runs | broke in runs |
| --- | --- | --- | --- | --- |
| F1 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| F2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| F3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| F4 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| F5 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| F6 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| F7 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| F8 | **broken** | 4ae1bf21 | 1, 2 | `reads_succeed_beside_one_ailing_verifier` in 1 |
| F9 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| F10 | held | 4ae1bf21 | 1, 2 |  |
| F11 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| F12 | see below |  |  |  |
| F13 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| F14 | held | 4ae1bf21 | 1, 2, 3 |  |
| F15 | see below |  |  |  |
| F16 | see below |  |  |  |
| F17 | see below |  |  |  |
| F18 | see below |  |  |  |
| F19 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| F20 | held | 4ae1bf21 | 1, 2 |  |
| F21 | held | 4ae1bf21 | 2, 3, 4 |  |
| F22 | held | 4ae1bf21 | 3 |  |
| H1 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| H2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| H3 | not tested |  |  |  |
| H4 | see below |  |  |  |
| H5 | not tested |  |  |  |
| H6 | not tested |  |  |  |
| H7 | not tested |  |  |  |
| H8 | see below |  |  |  |
| H9 | see below |  |  |  |
| H10 | not tested |  |  |  |
| H11 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| H12 | see below |  |  |  |
| H13 | see below |  |  |  |
| H14 | see below |  |  |  |
| H15 | see below |  |  |  |
| C1 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| C2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| C3 | see below |  |  |  |
| C4 | held, but for a known issue | 4ae1bf21 | 1, 2, 4 |  |
| C5 | **broken** | 4ae1bf21 | 1 | `the_stop_of_a_withholding_pair_is_published` in 1 |
| C6 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| C7 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| C8 | see below |  |  |  |
| C9 | held | 4ae1bf21 | 1, 2 |  |
| C10 | see below |  |  |  |
| C11 | held | 4ae1bf21 | 1, 2, 3 |  |
| C12 | see below |  |  |  |
| C13 | see below |  |  |  |
| C14 | see below |  |  |  |
| C15 | see below |  |  |  |
| C16 | not tested |  |  |  |
| C17 | see below |  |  |  |
| L1 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L4 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L5 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L6 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L7 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L8 | held | 4ae1bf21 | 1 |  |
| L9 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L10 | see below |  |  |  |
| L11 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| L12 | see below |  |  |  |
| L13 | see below |  |  |  |
| L14 | see below |  |  |  |
| L15 | see below |  |  |  |
| L16 | see below |  |  |  |
| L17 | not tested |  |  |  |
| O1 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| O2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| O3 | held | 4ae1bf21 | 1, 2, 3 |  |
| O4 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| O5 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| O6 | **broken** | 4ae1bf21 | 1, 2, 3 | `nothing_is_audited_5_s_after_all_auditors_hang` in 3 |
| O7 | **broken** | 4ae1bf21 | 1, 2, 3, 4 | `reads_succeed_beside_one_ailing_verifier` in 1 |
| O8 | held | 4ae1bf21 | 1, 2, 3 |  |
| A1 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A4 | held | 4ae1bf21 | 1 |  |
| A5 | held | 4ae1bf21 | 1, 2, 3 |  |
| A6 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A7 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A8 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A9 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A10 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A11 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A12 | held | 4ae1bf21 | 1, 4 |  |
| A13 | held | 4ae1bf21 | 1, 2, 3 |  |
| A14 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A15 | see below |  |  |  |
| A16 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A17 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A18 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| A19 | see below |  |  |  |
| A20 | not tested |  |  |  |
| A21 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| A22 | see below |  |  |  |
| A23 | see below |  |  |  |
| A24 | held | 4ae1bf21 | 1, 2, 4 |  |
| A25 | see below |  |  |  |
| A26 | held | 4ae1bf21 | 2, 3 |  |
| A27 | see below |  |  |  |
| A28 | see below |  |  |  |
| A29 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R1 | **broken** | 4ae1bf21 | 1, 2, 3, 4 | `any_gateway_looks_up_a_receipt_for_its_user_alone` in 3 |
| R2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R4 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R5 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R6 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R7 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R8 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R9 | held | 4ae1bf21 | 2, 4 |  |
| R10 | **broken** | 4ae1bf21 | 1, 2, 3, 4 | `any_gateway_looks_up_a_receipt_for_its_user_alone` in 3 |
| R11 | **broken** | 4ae1bf21 | 1, 2, 3, 4 | `any_gateway_looks_up_a_receipt_for_its_user_alone` in 3 |
| R12 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R13 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R14 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R15 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| R16 | held, but for a known issue | 4ae1bf21 | 1, 2, 3, 4 |  |
| R17 | held | 4ae1bf21 | 1, 2, 4 |  |
| R18 | see below |  |  |  |
| R19 | see below |  |  |  |
| S1 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| S2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| S3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| S4 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| S5 | see below |  |  |  |
| S6 | see below |  |  |  |
| S7 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| S8 | see below |  |  |  |
| S9 | see below |  |  |  |
| S10 | held | 4ae1bf21 | 1, 2, 3 |  |
| S11 | see below |  |  |  |
| S12 | not tested |  |  |  |
| S13 | held | 4ae1bf21 | 1, 2, 4 |  |
| S14 | held | 4ae1bf21 | 1, 2, 4 |  |
| T1 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| T2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| T3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| T4 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| T5 | held | 4ae1bf21 | 2, 3, 4 |  |
| T6 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| T7 | held | 4ae1bf21 | 2, 3 |  |
| T8 | not tested |  |  |  |
| G1 | held | 4ae1bf21 | 1 |  |
| G2 | held | 4ae1bf21 | 1 |  |
| K1 | held | 4ae1bf21 | 2, 3 |  |
| K2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| K3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| K4 | not tested |  |  |  |
| K5 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| K6 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| K7 | see below |  |  |  |
| K8 | see below |  |  |  |
| K9 | see below |  |  |  |
| K10 | see below |  |  |  |
| K11 | see below |  |  |  |
| K12 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| K13 | see below |  |  |  |
| K14 | see below |  |  |  |
| K15 | see below |  |  |  |
| U1 | see below |  |  |  |
| U2 | see below |  |  |  |
| U3 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| U4 | see below |  |  |  |
| U5 | see below |  |  |  |
| U6 | see below |  |  |  |
| U7 | see below |  |  |  |
| U8 | see below |  |  |  |
| U9 | not tested |  |  |  |
| U10 | not tested |  |  |  |
| U11 | see below |  |  |  |
| V1 | not tested |  |  |  |
| V2 | see below |  |  |  |
| V3 | not tested |  |  |  |
| V4 | see below |  |  |  |
| V5 | see below |  |  |  |
| V6 | not tested |  |  |  |
| V7 | see below |  |  |  |
| V8 | not tested |  |  |  |
| V9 | see below |  |  |  |
| E1 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| E2 | held | 4ae1bf21 | 1, 2, 3, 4 |  |
| E3 | not tested |  |  |  |

| promise | test or command | latest result | commit |
| --- | --- | --- | --- |
| F10 | `starts::it_refuses_beside_a_minority_and_a_peer_that_has_just_started_too` | not run |  |
| F11 | `verifiers_rejoin_from_empty_old_and_corrupt_disks` | not run |  |
| F11 | `full_disks_say_so_lose_nothing_and_recover` | not run |  |
| F12 | `hops_in_memory_survive_a_crash_and_reach_the_disk_only_at_a_clean_stop` | not run |  |
| F12 | `a_pair_is_cleared_before_the_judge_only_if_its_tensors_turn_up_and_pass` | not run |  |
| F14 | `gateway_disks::what_a_check_found_outlives_a_kill_at_that_moment_and_any_disk` | not run |  |
| F14 | `outage::hits_that_were_found_without_a_majority_outlive_the_disk_of_their_gateway` | not run |  |
| F15 | `a_bit_that_flips_in_any_tensor_in_memory_stops_whoever_uses_it` | not run |  |
| F15 | `damaged_weights::a_bit_that_flips_in_memory_stops_that_node_alone` | not run |  |
| F15 | `damaged_weights::an_auditor_whose_file_is_bad_at_its_first_coarse_audit_is_unready_until_that_is_mended` | not run |  |
| F15 | `damaged_weights::a_gateway_that_cannot_read_a_stage_is_unready_sooner_than_call_a_hit_false` | not run |  |
| F16 | `audits_that_do_not_fit_in_memory_together_take_turns` | not run |  |
| F16 | `hostile_template::a_template_cannot_take_all_of_a_gateways_memory` | not run |  |
| F17 | `hangs::a_volunteer_whose_disk_hangs_serves_and_leaves` | not run |  |
| F18 | `a_leader_whose_disk_hangs_is_replaced_says_why_and_comes_back` | not run |  |
| F18 | `outage::a_hit_waits_for_no_second_opinion_from_an_auditor_that_hangs` | not run |  |
| F20 | `power_cuts::those_that_lose_their_hops_taint_no_earlier_answer_and_serve_their_terms_in_exact` | not run |  |
| H4 | `one_user_who_frames_everybody_fills_a_few_places_and_shelters_nobody` | not run |  |
| H8 | `no_backend_whose_hops_are_checked_can_have_a_hit` | not run |  |
| H9 | `an_output_that_is_not_finite_is_declined` | not run |  |
| H9 | `sizes_and_batches_beyond_the_self_test_never_reach_the_backend` | not run |  |
| H11 | `each_term_is_twice_the_last_until_a_long_clean_record` | not run |  |
| H12 | `volunteer_limits::ctrl_c_finishes_or_hands_over_a_stream_and_a_second_one_stops_at_once` | not run |  |
| H13 | `all_shares_together_stay_inside_the_budget` | not run |  |
| H13 | `coverage_keeps_the_promise_and_no_less_would` | not run |  |
| H14 | `on_ordinary_rows_a_volunteer_signs_its_own_noise` | not run |  |
| H15 | `volunteer::a_leaver_is_done_though_a_gateway_dies_meanwhile_and_says_so` | not run |  |
| C3 | `a_lone_rows_bound_is_at_most_eight_times_the_built_in_engines_median_error` | not run |  |
| C3 | `real_kernels_are_inside_the_bound_and_it_is_as_tight_as_the_design_asks` | not run |  |
| C8 | `canaries_hold_up_in_hard_traffic` | not run |  |
| C8 | `prompts_have_the_length_asked_for_and_never_repeat_even_from_a_corpus_of_one_line` | not run |  |
| C10 | `an_audit_finds_a_hit_exactly_when_the_bound_does` | not run |  |
| C10 | `in_exact_any_changed_bit_is_a_hit` | not run |  |
| C11 | `a_stolen_auditor_key_flags_nobody_mints_nothing_and_shields_no_cheater_from_the_other` | not run |  |
| C12 | `a_bad_signature_under_a_good_mac_fails_at_its_own_stage` | not run |  |
| C13 | `nothing_settles_behind_the_draw_of_a_gateway_that_has_gone_until_it_has_passed_or_is_reported` | not run |  |
| C14 | `tickets_that_were_held_back_push_no_later_hop_off_the_disk` | not run |  |
| C14 | `afterwards_sessions_of_that_size_are_unverified_before_any_draw_and_hold_nobody_up` | not run |  |
| C15 | `cheaters_who_are_told_which_requests_are_canaries_are_flagged_within_2000` | not run |  |
| C17 | `audits_from_tokens::an_auditors_cache_is_not_shared_between_cache_keys` | not run |  |
| L5 | `a_wiped_majority_stops_and_founds_no_second_history` | not run |  |
| L5 | `verifiers_that_all_go_back_together_refuse_to_show_fewer_verdicts` | not run |  |
| L9 | `tensors_that_no_verdict_can_need_are_deleted_and_the_others_are_not` | not run |  |
| L10 | `a_backup_replaces_no_file_but_one_whose_verdicts_it_holds_too` | not run |  |
| L12 | `a_batch_that_is_sent_again_counts_once` | not run |  |
| L12 | `a_verdicts_run_holds_all_hops_between_its_hits_whatever_batches_come_late_twice_or_never` | not run |  |
| L13 | `what_a_majority_has_pinned_outlives_any_loss_of_disks` | not run |  |
| L14 | `a_read_does_not_wait_for_a_leader_that_has_been_replaced` | not run |  |
| L15 | `starts::verifiers_that_all_went_back_whole_stop_on_a_gateways_word_until_they_are_restored` | not run |  |
| L16 | `restore::hits_that_waited_count_after_a_second_restore_of_one_backup` | not run |  |
| L16 | `random_schedules_keep_every_invariant` | not run |  |
| O8 | `auditors_that_share_the_stages_flag_a_cheater_and_answers_are_unverified_while_a_stage_has_none` | not run |  |
| A15 | `large_files::any_part_of_a_split_file_gives_the_model_of_the_whole_one` | not run |  |
| A15 | `large_files::a_part_that_is_missing_cut_off_or_foreign_is_named` | not run |  |
| A15 | `a_file_that_cannot_be_served_is_refused_with_the_reason` | not run |  |
| A18 | `right_answers::a_prompt_with_the_date_is_compared_as_of_its_own_time_or_not_at_all` | not run |  |
| A18 | `right_answers::a_chat_has_one_start_token_whether_or_not_its_template_spells_it` | not run |  |
| A19 | `exact::an_exact_pool_turns_a_coarse_volunteer_away` | not run |  |
| A22 | `users_who_hold_all_the_caches_leave_another_several_short_requests_at_once` | not run |  |
| A23 | `a_key_or_tensor_that_is_not_understood_is_refused_by_name` | not run |  |
| A25 | `apis::an_echoed_prompt_has_the_scores_that_its_tokens_had_as_an_answer` | not run |  |
| A26 | `apis::an_earlier_response_can_be_referred_to_by_its_own_user_if_it_was_stored` | not run |  |
| A27 | `displaced::an_answer_is_the_same_if_its_auditor_fails_in_the_middle` | not run |  |
| A28 | `integer_pools::a_backend_serves_only_among_coarse_volunteers_and_one_exact_hop_makes_a_route_exact` | not run |  |
| R15 | `a_gateway_that_holds_another_runs_bad_news_warns_of_it_and_commits_it_before_it_shows_a_label` | not run |  |
| R18 | `power_cuts::the_check_of_an_exact_answer_needs_no_volunteer` | not run |  |
| R19 | `pages::a_chat_and_its_draft_survive_a_reload_until_it_is_cleared` | not run |  |
| S5 | `stage::a_link_that_keeps_breaking_carries_each_byte_once_and_only_of_that_stage` | not run |  |
| S5 | `stage::a_changed_stage_or_calibration_is_refused` | not run |  |
| S6 | `only_an_auditor_gets_an_opening` | not run |  |
| S6 | `the_relay_serves_each_invitation_once_and_must_prove_its_key` | not run |  |
| S7 | `a_script_can_kill_wipe_and_restart_a_node_and_the_pool_resumes_after_sigterm` | not run |  |
| S7 | `a_bad_scenario_exits_with_2_and_names_the_line` | not run |  |
| S8 | `a_promise_that_is_not_put_to_the_test_is_not_reported_as_kept` | not run |  |
| S8 | `two_seeds_repeat_a_run_whatever_the_stock_has_served_before` | not run |  |
| S9 | `the_demo_shows_its_dashboard_and_the_cheater_caught` | not run |  |
| S9 | `a_comeback_a_crash_and_a_leftover_audit_are_caught` | not run |  |
| S11 | `scripts/test` | not run | |
| T5 | `parked_tensors_are_limited_in_bytes_and_whoever_has_most_gives_way` | not run |  |
| T5 | `one_user_may_park_as_many_conversations_as_the_volunteers_have_room_for` | not run |  |
| G2 | `a_rewound_session_signs_for_its_rewinds_and_for_the_rows_that_it_forgot` | not run |  |
| G2 | `guesses::a_volunteer_that_spoils_only_guessed_rows_is_flagged_on_evidence_that_stands_alone` | not run |  |
| K5 | `keys::a_new_issuer_voids_tokens_and_unused_invitations_and_puts_no_volunteer_out` | not run |  |
| K6 | `no_nodes_key_invites_revokes_or_replaces_the_pool_file` | not run |  |
| K6 | `only_the_root_makes_a_later_edition` | not run |  |
| K7 | `a_stolen_gateway_key_flags_nobody_mints_nothing_and_can_be_revoked` | not run |  |
| K8 | `a_stolen_auditor_key_flags_nobody_mints_nothing_and_shields_no_cheater_from_the_other` | not run |  |
| K8 | `a_hit_counts_only_with_the_signatures_of_enough_present_auditors` | not run |  |
| K9 | `an_honest_hop_dressed_up_as_a_hit_is_refused` | not run |  |
| K9 | `true_evidence_holds_and_any_changed_byte_breaks_it` | not run |  |
| K10 | `a_node_cannot_answer_for_another_key` | not run |  |
| K10 | `only_the_root_makes_a_later_edition` | not run |  |
| K11 | `no_batch_stops_the_judge_or_flags_anybody_without_signatures` | not run |  |
| K11 | `no_nodes_key_invites_revokes_or_replaces_the_pool_file` | not run |  |
| K13 | `saved::a_copy_of_the_issuers_key_gives_out_none_of_the_same_names` | not run |  |
| K14 | `a_stolen_gateway_plants_no_flag_and_no_lasting_roster_in_one_that_starts_in_an_outage` | not run |  |
| K15 | `outage::nothing_but_recomputed_hits_is_reported_of_what_a_replaced_key_has_signed` | not run |  |
| U1 | `both_ends_of_a_link_use_the_highest_version_that_they_share` | not run |  |
| U1 | `a_dialler_that_shares_none_learns_who_is_behind_and_only_from_the_right_key` | not run |  |
| U1 | `scripts/roll-upgrade` | not run | |
| U2 | `scripts/roll-upgrade` | not run | |
| U3 | `a_folder_is_refused_untouched_if_it_is_in_use_or_of_an_unknown_version` | not run |  |
| U3 | `nothing_of_a_later_version_is_applied_even_if_it_would_parse` | not run |  |
| U4 | `formats::the_log_of_each_known_version_gives_the_same_verdicts_and_state_and_its_evidence_holds` | not run |  |
| U4 | `scripts/roll-upgrade` | not run | |
| U5 | `scripts/try-release` | not run | |
| U6 | `added_nodes::running_volunteers_open_their_hops_to_a_new_auditor` | not run |  |
| U7 | `upgrade::every_receipt_reads_the_same` | not run |  |
| U7 | `upgrade::saved_verdicts_stay_and_the_hits_that_waited_give_the_same_one` | not run |  |
| U8 | `change_model::a_running_pool_takes_a_new_model_and_volunteers_fetch_it` | not run |  |
| U8 | `change_model::a_pool_of_format_1_is_converted_and_loses_nothing` | not run |  |
| U11 | `cells::a_cell_is_added_with_no_restart_and_its_receipts_are_known_in_the_others` | not run |  |
| V2 | `volunteer_limits::upload_is_capped_without_failing_a_request_and_the_status_says_so` | not run |  |
| V4 | `this_machine_is_dialled_under_no_name_unless_the_pool_is_on_it` | not run |  |
| V4 | `nat::a_volunteer_dials_no_address_that_is_more_private_than_its_pool` | not run |  |
| V5 | `hops_in_memory_survive_a_crash_and_reach_the_disk_only_at_a_clean_stop` | not run |  |
| V7 | `joining::unequal_machines_fill_the_stages_evenly` | not run |  |
| V9 | `joining::an_owner_pauses_a_machine_and_sees_what_it_gave_over_its_life` | not run |  |
| E1 | `evidence::an_empty_folder_is_enough_to_fetch_and_recheck_a_verdict` | not run |  |
