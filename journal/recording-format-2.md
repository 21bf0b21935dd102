# Recording format 2 before changing it

**Problem.** 20ced15e counts as released, and `formats/2` had only a verifier's disk.

The two pools of [format 1](recording-format-1.md) were recorded again with its programs. Three things in the recorder had to follow that release: a look-up in an outage gives a warning and no label, a gateway has no file `roster`, and a rotation that is not `--routine` counts as a theft.
The language pool keeps its original weights, since on converted ones a cheater's backend is never called beside volunteers in `exact`.

| for what is new in format 2 | |
| --- | --- |
| Add it to that history | Not chosen. Its checks count hits one by one, at two gateways that see the same volunteers, which two cells do not. |
| **A third pool, `cells`** | Two cells; an open link, a closed one and a revoked member; a machine with two stages; answers on several routes; a flag; a changed model; a backup; and an outage that leaves later routes in the outboxes. Every volunteer's folder is kept. It takes 3.6 MB. |

As before, what is expected is what the release itself shows when it is started on the same folders.

**Not covered:** a compacted log, an open recheck, a relay, and a pool that stops under load.
