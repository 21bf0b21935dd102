# Bugs K21 and 2252: answers were `unverified` in an overload, with no fault about (open)

**Found by** the record of promises (K21, seed 4511), and by a run at scale of [code that was left out](../the-second-refusal.md) (2252).

**How they showed.** In K21, 14 of 797 answers in calm were `unverified`, and four reads of verdicts were refused. In 2252 it was 707 of 69,183 answers.

**Cause.** Not found. A lease that lapses while the leader waits for a processor would give both symptoms, and [K22's fix](bug-k22-a-change-of-leader-cost-labels.md) spares earlier answers in a short lapse.

**The attempt.** `record.py --seed 4511 --model tiny --duration 40 --faults nodes,disks,keys,machines --rarer 5` ran on four cores that were 4% idle, on a machine with a load of 200 on 32. K21 did not show: none of 567 answers in calm was `unverified`, and none of 868 reads was refused. The overload itself did, as in 2251: 14 of 1,475 requests got no end within 120 s, 175 were refused, and 20 streams began late. A run of 120 s beside other work did not end within its nine minutes. One run is no proof of a fix.

2252 was not run again, since its scenario needs separate machines.

**Test.** None fails for these every time. The record's check O5 would show K21.
