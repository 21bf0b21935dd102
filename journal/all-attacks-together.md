# All attacks of one party, together

`cd tests && python -m manual.all_attacks FOLDER` runs the attacks of bugs 46 to 52, 54 to 58 and 61's strangers for ten minutes, on the tiny model with 16 honest volunteers.
Eight users, eight volunteers and two strangers attack at once. Another user sends 10 requests a second, each on a new TLS connection.

Each run had four cores, which a compiler also used, so none had processors to spare. No process ended in any of them, and no answer was `unverified`.

| programs | for | volunteers' caches | lost | memory |
| --- | --- | --- | --- | --- |
| `32fa79f` | 600 s | 1,024 MiB, the default | 1 of 6,000 | The gateway's medians by thirds were 394, 550 and 580 MiB. Some volunteers still grew, up to 332 MiB. |
| with [probes](bugs/bug-61-volunteers.md) | 120 s | the default | 0 of 1,200 | too short to tell |
| with probes | 600 s | 64 MiB | **3,944 of 6,000** | The gateway's were 251, 452 and 496 MiB. Volunteers levelled off under 83 MiB. |
| with the fix of [bug 333](bugs/bug-333-claimed-caches.md), but for a later small change | 600 s | 64 MiB | 0 of 6,000 | The gateway's were 237, 287 and 314 MiB. Auditors levelled off at 124. **Two of 16 volunteers failed the check:** 55 to 74 MiB, and 53 to 70. |
| `9d2a8b1`, with the gateway's allocations sampled | 600 s | 64 MiB | **115 of 6,000** | The gateway's were 282, 384 and 419 MiB. **Both auditors and three volunteers failed the check.** |
| with more slack for bug 333, and the gateway's part of bug 421 | 600 s | 64 MiB | 0 of 6,000 | The gateway's were 176, 186 and 185 MiB. **One volunteer failed the check:** 38 to 55 MiB. |
| with all of the fix of bug 421 | 600 s | 64 MiB | 0 of 6,000 | The gateway's were 163, 179 and 180 MiB, and auditors' 21 to 25. **One volunteer failed the check:** 36 to 52 MiB. No volunteer went over 60. |

The third and the fifth run are bug 333.

**The memory check** had been relaxed after the first run: volunteers could grow to 1 GiB, which none came near, and the last third was compared with the earlier peak. That could not show that memory levels off.
It compares medians again, for every node, and caches of 64 MiB are the script's default, so that parked ones can fill in time. Runs that fail it are [bug 421](bugs/bug-421-memory-under-attack.md).
