# A scorer that cannot be kind by accident

Drills passed in which a quarter of all requests failed, in which two neighbours spoilt 5,640 answers, and in which the red team had seen too little to
rule out an AUC of 0.63. Each check had been written for the attack that we had in mind, and said nothing, or "kept", about the rest. So we listed every
condition under which a check looks away, and kept only what [../docs/drills.md](../crates/lab/docs/drills.md) now gives a reason for.

| it used to excuse | now |
| --- | --- |
| any failure outside a fault or a stall | `nobody_stops_the_pool`; and one request left hanging breaks `one_answer_or_error` |
| all colluders but declared partners who both `steer`; their answers around an election, or tainted later | any two neighbours, by their strengths together or by wrong answers |
| an AUC up to 4.5 standard errors above 0.52, and leaks across volunteers | true needs the upper end within 0.52 |
| answers that turned unverified later; 500 receipts were read | they count; 20,000 are read |
| gateways and auditors with a full disk | nothing |
| starvation before a volunteer's last fault or its slowing down, in mid-run, or of newcomers; anything above a quarter of its share | every healthy stretch, and its parts; half |
| work and receipts after a verdict, while no auditor was up; `expired` after a gateway's fault; any taint beside a quirk | nothing, but for a lost disk |

## How to know that the pool had room

An overloaded pool may refuse requests; one that a single volunteer has jammed may not. Both say "503, overloaded".

| option | outcome |
| --- | --- |
| believe the gateway | It is the gateway's word that is in doubt. |
| compare with the time before the attack | Attacks begin at 0 s by default, and the rate may change. |
| run again without the attacker | Exact, and used in the simulator. For a drill it doubles the time, and two runs on a busy machine differ by more than 0.1%. |
| **ask the kernel** | Chosen for drills. On a crowded machine it finds no room, and the result is `null`: never a false alarm, and never a pass. |

## Wrong first versions

Two failed a drill of 2,000 requests a second on one core of a shared machine, where answers took up to 24 s.

Shares of work were counted by when a request was due. A volunteer that began to cheat at 4 s seemed to get 97 of its 466 before that, since those requests
were routed much later, after its verdict. They are now counted by when they end.

Requests that hung for 30 s were held against the gateway, but the clients ran on the same starved core. Now that is a breach only with room, and otherwise `null`.

Two more showed in a drill of `scale` partners at 0.95, beside four other drills on 8 cores. The pair was parted after 46 answers, yet `colluders` was `null`:
it met 63 more times under the overload, last in the final second, and the check wanted 2,000 requests since the last meeting. It now asks that under 5% of the
latest 2,000 meet. And an honest volunteer got 47% of its due while the cores were full, which the record cannot tell from its being slow. So half is demanded only with room.

The first version also held repeats and content to the new limit on the AUC. `awkward/paused-neighbours` then failed on repeats alone: 0.584 (0.549 to 0.620) at the
first stage, against 0.513 for traffic. Promise 5 only has that figure published, so those clues went back to the limit that they had before. We have not found the leak's cause.

## With the class `exact`

The promises now define a stop, and limit how often the honest are in quarantine. Four excuses had hidden real faults, and went:

| it used to excuse | now |
| --- | --- |
| a quarter of a share | half, for a due of 1,000 with room; [the router was mended](even-shares.md) |
| colluders who were parted, and went on altering | each alters at most 2,000 of any 100,000 answers, and so does a lone steady pusher |
| `unverified` for a flagged replacement, after any fault of the gateway | only if it [could not tell the ledger](who-took-over.md) |
| a taint, if any one volunteer on the route had a fault | only if two neighbours had |

The check of tokens also stopped after a time, and still said that answers were right. It now reads them all.

One term in a pool of 40 is over 1% of a minute's hops, and e-BH allows such a false alarm. So a run breaks that limit only if it exceeds it by two terms; a smaller excess is `null`.
