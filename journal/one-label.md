# One label, from one read of the ledger

## The problem

A gateway's own disk decided its answers' labels, and `audited` meant "this disk knows of nothing bad". Absence of news
is only as good as the disk, so every start had to prove that it had forgotten nothing. That took a pin, editions, copies
at every trusted node, quorums of those keepers, and runs of keepers that might have lost their own disks. We knew that
the design was at fault from the bugs: [500](bugs/bug-500-checked-again-after-a-verdict.md),
[560](bugs/bug-560-checked-is-lost-with-key-and-disk.md), [600](bugs/bug-600-a-keeper-that-lost-its-disk-too.md) and
[603](bugs/bug-603-a-taint-is-unverified-while-its-keepers-are-away.md) are one bug under four orders of faults. None of
that code ran in a simulation. And while a gateway was down, nobody could look up its `audited` answers.

## The decision

Good news goes to the ledger too. Each answer has seven facts that only ever become true, gateways send them in signed
records, and the ledger merges those by union. `label` in `crates/trust/src/label.rs` is a table of seven lines over a
receipt and one reading. A response uses the same function on the gateway's memory. A gateway's disk now holds an index
for lists, and no label depends on it.

## Choices on the way

Only the first column was built. The others were rejected by working through a case, which is given.

| chosen | rejected, and why |
| --- | --- |
| The horizon is the leader's steady clock, and a receipt holds when it expires. | The median of the verifiers' dates: with one of three down, one clock that is ahead expires the whole window, and a horizon never goes back. A window set at the ledger: `--retention-s` is a gateway's setting, and users have it. The choice also deleted the gateway's two calendars. |
| An answer ends at hand-over. | Ending it with its last token, as before: a slow reader can get `unverified` long after the ledger has `ended` and `settled`. If the gateway then dies, the label rises. |
| Records go by a call of their own, every 250 ms. | In the numbered batch: a look-up would queue behind a large batch, and an outage would pile up a record for each second. The book now keeps one set of changed numbers, and a retry is a fresh record. |
| A look-up reads, commits what that reading lacks, and reads again. | Waiting for the regular record: it needs a note of what is in flight, and does not cover what the gateway holds of other runs. |
| A look-up at another gateway waits up to 750 ms for `ended`. | Asking the answer's own gateway: a paused one would cost every look-up a timeout. Not waiting: behind a balancer, a fresh `audited` would often read `unverified`. |
| How a full check stands is in the ledger. | Asking its gateway, for the same reason. |
| The gateway counts a request as ended only after its `settled` is committed and not overruled. | Having the judge drop such counts, which ties records to batches again. |
| A restarted gateway waits out its last run's lease, at most 1.2 s. | Giving the seat to the newest run at once: a clone and its original would take it in turns. |
| Volunteers are named as receipts already name them, by stage and invitation. | A keyed hash of the key: receipts need the names for showing anyway, and format 1's flags and ids use these. |
| Each fact is a roaring set of numbers. | A row for each answer: 4.3 million rows an hour, in every snapshot. |

## Sizes

`crates/trust/tests/labels/window.rs` runs a book and the table for 67 minutes of virtual time, with one answer in five
checked, one in fifty displaced and one in a thousand moved to eight other volunteers. It then reads a sample back from the
snapshot.

| answers a second | in the window | the table's snapshot |
| --- | --- | --- |
| 1,200 | 4.3 million | 1,023,248 bytes |
| 12,000 | 43 million | 10,225,538 bytes |

That is 1.9 bits for each answer. By arithmetic, `checked` takes one bit, since the draw is random; `by_gateway` a third of
one; and later volunteers the rest. `ended`, `settled` and `exact` are runs, and take next to nothing.

Later volunteers are the only part that users can inflate, by asking for many choices. If each of 1,200 sessions a second
took a further route, an hour would be 300 MB. So further routes have an allowance, which bounds them at 38 MB. Routes that
failures force have none: 15,000 streams that all move add about 1 MB.

## Under load

One drill of the stand-in (two stages, width 32, two gateways, three verifiers) ran at 1,200 requests a second for 40 s, on four
cores of a busy shared machine. It had a cheater, a gateway's lost disk, a killed leader and a paused majority. All 48,449
requests were answered, none wrongly, and the drill's 16 checks held. The three verifiers took 12.7 s of CPU together, for all
their work. There is no timed comparison with the old design.

## Format 1

An old id decrypts under no header and a new one under a header, so neither can pass for the other. An old answer's serial,
a date in microseconds, is simply its number, which is why the sets have 64 bits. Each gateway imports its rows once,
with good news only where its pin shows that the disk was whole. Auditors and verifiers deliver the taints that they kept.

`tests/upgrade/under_load.py` had the released programs run two pools with eight users asking throughout, through a flag,
a restore, a rotation, two outages and 20 random kills and pauses each.

| model | receipts | audited | checked | unverified | tainted | changed by the upgrade |
| --- | --- | --- | --- | --- | --- | --- |
| stand-in | 7,009 | 4,478 | 815 | 1,704 | 12 | 0 |
| language | 2,881 | 1,864 | 564 | 449 | 4 | 0 |

One thing does not carry over. If a gateway's disk is lost during the upgrade, its old `checked` answers read `unverified`:
format 1's ledger has those checks under a MAC, and the new one cannot read that.

## Two gaps closed

- **A machine's other names.** A flag ended all of a machine's stages, but tainted only one's answers. The verifiers now
  sign a flag for each name, found from the bindings, so forgotten names count too. Nothing that reads flags had to change.
- **A turn that is moving.** News of a taint could overtake the turn, and was dropped as unknown. Reading that code showed
  a second case: a gateway that passed a turn straight on stopped watching it. One table of recent turns closes both.

## What we got wrong

- The first wiring never told the table of a restore, so the epoch stayed. The crate's own tests passed, since they call
  the table directly. It was found by reading the state machine for the simulation.
- The leader's first entry turned a ledger of format 1 into format 2 before its pinned state could be compared. It now
  appends nothing until a gateway reports.
- The date from which a list is complete was worked out afresh for each list, and moved by a millisecond. A test that asks
  again from that date failed once, and we take this for the cause: that run's message was not kept.
- The wait for `ended` also applied to old receipts that a crash had lost, for which nothing can come. Reading the loaded
  pool took so long that a volunteer was called away between two readings.
- A look-up kept nothing of what it had read. So a gateway that had shown another run's answer as `tainted`, through a later
  volunteer, refused with no warning in the next outage: 50 of 1,117 refusals in an independent record. It now remembers.
- A request hung for a minute in a test of verdicts. Two locks of the gateway were taken in both orders, which does no
  harm on one thread, and the gateway had just been given several.

## What is weaker

- A taint that no majority has yet can be missed. If its gateway loses its disk in an outage, and both other holders are
  away when the majority returns, the answer reads `audited` until one is back. Format 1 said `unverified` of all that
  gateway's answers. In exchange a lost disk no longer costs any good label.
- A restore costs `checked` too, and a stop costs `audited` even where a recheck passes.
- A list no longer gets a lost disk's tainted answers back from other gateways. It says that it is incomplete, as before.

## Not tried

An hour at 1,200 answers a second on real processes. The index would then be about 0.7 GB on disk by arithmetic, and is
checked in full at each start, during which lists wait but answers and look-ups do not.
