# Who took over, after a gateway has lost its disk

A receipt's id names an answer's first route, so any gateway can taint it for a verdict on those. Who took over in mid-stream was on one disk alone. When that was lost, up to 26 answers in a run of
the outside check went from `tainted` back to `unverified`. Taints with no verdict had the same gap, and the test of the answer makes more of those.

| option | why not |
| --- | --- |
| A longer id after each replacement | It needs no storage, and we wanted it. But a stream's id would change in mid-stream. Our interface has one id, equal to the receipt, and clients that gather chunks by id would lose text. |
| An id that names the stand-bys too | A verdict on one that never served would taint an honest answer. |
| Tell the other gateways | A pool with one gateway keeps the gap, and each needs a store for the others' answers. |
| **Tell the ledger** | |

Only the last was built. A gateway reports each replacement and each taint with its batches, which already wait on disk through an outage. Verifiers keep the last 16,384 of each gateway, beside the
judge, which never reads them. A gateway reads its own back once, before the first receipt that it calls current.

What is left: older ones, and those that could not be told because the disk was lost during an outage, fall back to `unverified` as before. At the target's size, with each volunteer leaving once
an hour, we estimate that 16,384 is some tens of minutes. The list of a user's tainted answers still misses a lost disk.
