# Bug 2702: machines with several stages filled no gap after a power cut

**Found by** an independent test of 2073's fix. It is the rest of [2246](bug-2246-returning-runs-pile-up.md).

**How it showed.** Of three machines with `--stages 2`, the two that had stages 1 and 2 came back from `kill -9`. Stages 3 and 4 stayed empty. So they did if the gateway restarted within 10 s of a clean return.

**Cause.** Such a machine was looked at only if its names had left, and only the gateway's memory held that it was due. A rescue moved only machines with one stage.

**Fix.** Where no such machine is to spare, a rescue moves a whole run whose stages all have others online. That rests on nothing but who is online now. One move counts as help for each stage that it fills, so a gap of two stages does not draw two machines.

A run that is alone in some of its stages can still shift, if it keeps those. It has to fetch them again, and the pool stays down for that long even if the gap's own machine returns. So that waits until nobody is on the way, and then about as long as the download will take: from some 10 s on the tiny model to at most 10 minutes.

At first it always waited 10 minutes. An independent test had a reboot move a spare machine, and two others leave later: the tiny pool was down for all that time, where the machine's old place would have served. With large stages that can still happen, as can the reverse, which used to last for good. Moving it back after each reboot would cost a second download each time.

**What is left.** A gap that only a chain of moves would fill stays open: stages 1, 1 and 2, and 3 and 4 are served, and 5 is empty. No move evens runs out after a rescue.

**Tests.** In `crates/dispatch/tests/placer.rs`, `moves_fill_every_gap_…` plays seeded pools of mixed machines that crash or leave, with a gateway's restart and downloads of up to 15 minutes. No move may stop a working pool or empty a stage early, the moves must end, and no gap may be left that one move would fill.
It keeps 120 seeds. Four plain cases are beside it, and `test_machines_with_several_stages_…` in `tests/test_joining.py` now also kills its machines.

**Cost.** A machine with several stages is now moved when another one reboots for over 10 s and leaves a stage empty, as single ones are. A shift can make an outage longer: on SmolLM2 and a line of 10 Mbit/s, a machine was off for 90 s, and the pool gave 503s for 30 s after it was back, where it had given none. Half of that download was a stage that the shifted machine already had in another folder.

**Expected to fail.** `known_issue_2702_…`, in the same file, shows the chain.
