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
3. **Open: a term for silence was neither published nor undone** (C5, and by the same cause F12). It began at 93 s, just after an auditor had been cut off, and both gateways were restarted at 99 s. At 245 s the pair was still in quarantine, with no stop.
   By reading, a waiting recheck lives only in its gateway's memory, as it did before. The pair's past turned `unverified`, so no user was misled, but an honest pair would serve its whole term. The check was left as it is.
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
