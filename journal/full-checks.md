# A full check always ends

A last stage returned zeros and then blanked its store. The user asked for a full check three times, got a 202 each time, and the receipt stayed
`audited`. The gateway had dropped its own copy of the output, and a tensor that nobody showed for a settled trip counted for nothing, since
honest volunteers drop old hops too.

| option | why, or why not |
| --- | --- |
| The gateway keeps both end tensors for as long as it takes checks | Not alone. A session of 1,000 tokens has over 4 MB of them, and two neighbours could still veto a check. |
| Any missing tensor taints | It would taint honest answers for being asked about late. |
| **A missing tensor taints if the trip is recent; otherwise the receipt says that the check failed** | Chosen. |
| **And the gateway keeps 32 MiB of end tensors** | Chosen too. Then the cheater is hit and not only doubted, and an honest dead disk still gives `checked`. |

A trip is recent if this gateway's later trips through any of its volunteers, times the number of gateways, are at most 256: half of what a
volunteer keeps. A gateway cannot see another's traffic, so if no hop at all can be recomputed, the answer counts as old.
A check waits as long as a [recheck](slow-or-withheld.md), and puts nobody in quarantine.

## What is left

Two faults of this design were mended as [bug 15](bugs/bug-15-late-checks.md).
