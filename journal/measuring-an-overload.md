# Measuring an overload

Admission was judged by hand, from a script that starved roles of the stand-in. `hearthmesh-lab overload` replaces it;
[drills.md](../crates/lab/docs/drills.md#overloads) says what it runs. Every figure here is one run, on three cores of a machine whose
other 29 were busy, where a step cost about three times what it does on an idle one.

## Choices

- **One try for each request.** A drill's users go on to the next gateway, which triples the load of a full pool and hides refusals.
- **Another build founds its own pool.** Its `hearthmesh-lab up` is run, since an older one cannot read a newer pool file.
- **Four stages and small uplinks,** where processors are not to be the limit. With eight stages and 20 to 140 Mbit/s, two cores were full first.
- **"The heaviest first"** needed a number. The lightest users, who send a quarter of all requests, may fail three quarters as often as the heaviest quarter.
- **"Behind one's own"** too: a request is excused from the 2 s only if an earlier one of its user still waited at that gateway then. Both figures are printed.

## Finding the best work

Loads are multiples of it, so an error there spoils everything. A crowd of users who each ask again at once grows by half at each step. On uplinks that carry 1,063 rows a second:

| what a step counted | it gave | why |
| --- | --- | --- |
| answers' tokens, with whole prompts from newcomers | half as much again in the hold as in any step, on quicker lines | prompts starved the streams, which then drained |
| prompts too, with a part of a prompt from newcomers | 441 and 541 | newcomers' prompts inflated the first step, so the second showed no gain |
| answers' tokens times a weight, with no prompt from newcomers | 1,335, above the roofline | steps are shorter than answers, so streams that had paid for no prompt counted as if they had |
| prompts too, none from newcomers, and two steps without gain to end it | kept | |

The best size is then held for longer, and only that counts. It is still weak in two ways. A pool that admits too few lowers its own best, so rooflines are
printed and `--best` takes a figure from elsewhere. And a squeezed auditor gains so much from batches that its capacity is no one number: the search
gave 833 where the overload that followed averaged 1,245.

## What it showed

| twice the capacity, on uplinks | before the scheduler, short form, and 3 times | the scheduler's first version, full form |
| --- | --- | --- |
| work, of 900 tokens a second | 58% | 101% |
| requests that hung | 213 | 0 |
| errors inside a stream | 84 | 0 |
| failures within 2 s | 0% | 100% |
| median first token, beyond idle | 13.9 s | 1.2 s |
| median gap, times idle | 1.82 | 1.51, where 1.25 is allowed |

That version also passed `greedy` on uplinks and `bursts` on auditors, and missed `fivefold` on auditors by a gap of 1.27.
As merged, it passed `twice` and `cold` on caches, with `--best 330` where the roofline is 469.

## The lab's own bugs

- **3015, the red team's panic.** A prompt that breaks off has come further at early stages, which then know its attempt by another input. The history listed an attempt under only the first.
  Users who give up in an overload break prompts off too, which would explain the aborts without a power cut.
- **3017, users who stalled while nodes restarted.** Asking the kernel to kill a node with its owner needed `pre_exec`, and so a fork of the whole drill. The lab's program now does that
  for itself and becomes the node, so it can be spawned without one. Answers were also collected on the thread that restarts nodes, and no longer are. This was not run again with 4,096 volunteers.
- **3019, a share of 47%.** The scorer was wrong. In a stage whose four lines were all full, at 6.2, 8.9, 10.3 and 18 Mbit/s, shares were 0.68, 0.81, 0.87 and 1.64. A line of 20 Mbit/s among
  others of 80 cannot carry half an even share, whatever the processors have to spare. The due is now capped by what the scenario's line could carry, and half of that is still demanded.
  Counting a full line as "no room" was the other way. It would have allowed a quarter, on the volunteer's own count of its bytes. The run that gave 47% was not repeated.
