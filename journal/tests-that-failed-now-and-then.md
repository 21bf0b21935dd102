# Tests that failed now and then

CI refused a submission for four tests, in a run that took 2,251 s where 1,000 are usual. Five more had failed elsewhere. They were tried again beside a compiler on the same three or four cores.

| | test | cause | what was done |
| --- | --- | --- | --- |
| K99 | `test_upload_is_capped_…` | The test. It averaged a volunteer's first three lines of status, and on a slow host the first was from before the load: 0, 497 and 569 kbit/s. | It counts only lines from within the load. Its limits are the same, and on such a host the uncapped volunteer is still near its own. |
| K99 | `test_the_only_volunteer_of_a_stage_holds_its_cap_…` | The failure above left two volunteers running, which took this one's work. | A fixture stops them. |
| K100 | `test_a_canary_has_the_steps_guesses_…` | The test, by reading. One step lacked its guesses. A gateway sends none while its audits are 15 s behind, and the test compares two gateways whose audits differ. | Each turn waits until they are under 5 s behind. That is not all: see below. |
| K101 | `test_a_crowd_of_long_prompts_…` | [The product](bugs/bug-k101-a-prompt-fails-while-it-waits-its-turn.md). It failed at the first try. | Fixed, and the test is unchanged. |
| K98 | `both_kinds_of_scores_agree_with_a_drill` | The test. Its yardstick was the mean of two simulated runs, 7.98, and one of them is the highest of 600, whose mean is 5.3. | That mean is corrected by the luck of the same two seeds among twenty. |
| K102 | `streams_are_whole_and_right_…` | Its gaps are the processor time of replays. In five drills the longest was 0.9 to 1.6 s, of 2.5 allowed. | **Nothing.** It can still fail on starved cores. |
| K103 | `test_it_serves_only_in_its_hours_…` | The test. Its hours lasted 4 s, and a self-test can take 10. | They last ten minutes, and the volunteer's date is moved to just before each end. |
| K104 | `test_a_gateway_on_a_slow_line_…` | [The product](bugs/bug-k104-pool-file-saved-over-an-edit.md). | Fixed, and the test is unchanged. |
| K105 | `test_a_leaver_is_done_though_a_gateway_dies_…` | Both, by reading. A gateway runs on for a moment after SIGSTOP, and a leaver said nothing of one that was gone before it looked. | The test waits until it has stopped, and the leaver says so. |
| K106 | the fuzzer's samples | A valid briefing had to be found by chance. | One is written out. |

One more began to fail with the fixes, once in ten runs. In `test_a_clone_of_the_operators_disk_…` a refused volunteer now tries once more before it exits, and so could join after the restore. The test waits for its exit.

## Wrong guesses

An independent check of the changed tests rejected two of the first mends.

- **K104's test was made to edit the pool file in one step.** That hid the product's race, which the check then showed on real processes. The test is as it was.
- **K100's test waited for all audits before each turn.** Then no turn ever met a pending one. Now it waits only on a starved host.

That check also noted that K98's test does not assert that its paired runs share their secrets. Whether the lag of audits tells a volunteer of canaries, by way of missing guesses, has not been drilled.

## Seen once, and open

`a_cheater_is_flagged_and_the_verdict_outlives_the_leader_…` failed at a load of 135 on 32 cores, since under 200 of an outage's 360 requests ended within it. The drill's own checks held. On three cores, 20ced15e and the mended programs both answered each such request within 0.5 s.

## Traced later

| test | cause | what was done |
| --- | --- | --- |
| `test_large_frames_at_the_auditors_…` | [The product](bugs/bug-2880-long-frames-held-up-an-auditor.md). | Fixed, and the test is unchanged. |
| `test_a_taint_reaches_a_later_turn_though_…` | The test's proxy. If its far end was down it left the caller's connection open, so a gateway's first call to its restarted peer ran out of time. Four tries in five were of no use, and there are twenty. | The proxy hangs up. Each of six first turns then moved, where none had. |
| `both_kinds_of_scores_agree_with_a_drill` | The host. Its drill keeps 3.5 cores busy and must answer every request. On two cores it answered 9,669 of 10,876. | It takes three of nextest's places, so fewer pools run beside it. It can still fail on four slow cores. |
| `test_each_request_gets_a_whole_answer_…`, in two runs of its load by hand | The test. It wanted each user to be given a new answer after the loss. In the run that was traced, the busiest user's first streams filled its share until the end. | Only the user who held most at the loss may get none, and only by 429s while a stream of its own is left. An independent check rejected a first mend that excused any user. It still depends on speed. At loads of 165 to 250, with 32 threads in the gateway, it failed in seven of eight runs: 2 to 40 users got no new answer. In the five that were read, those got only 429s, and each had a stream of its own left. The limit of 30 s [can still fail on a shared core](bugs/bug-2661-long-waits-in-an-overload-again.md). |
| `a_list_waits_for_no_crowd_of_followers`, in 3 of 50 runs | The test. Quick scans could end before the list had asked. | No scan begins until all have asked, and the list must be the second. It passed 150 of 150. |
| `test_lists_and_streams_outlive_…`, once | It read the verdicts at a gateway that was ready, but had not yet reached a majority. Why that read was refused is not known: 24 such reads were answered. | It waits for the majority. |
| `a_cheater_is_flagged_and_the_verdict_outlives_the_leader_…`, again at a load of 150 | As above. | It takes two of nextest's places. |

K100's test failed once more, at a load of about 180: one step of the real session lacked its guesses. By reading, there is a second cause. A route gets no guesses while its steps take 25 ms more than their best, and the test compares two sessions that met different loads. Nothing outside a gateway shows that, so the test cannot wait for it, and it is as it was.
A second independent reader holds that the last assertion of `test_overload.py` is still looser than it was, by that one user.
In the run at that load, `test_overload.py` had a first word after 47 s, which is [bug 2661](bugs/bug-2661-long-waits-in-an-overload-again.md).

## A known issue that passed by chance

`test_its_cap_holds_while_it_shows_tensors_to_an_auditor[original]` is expected to fail, and passed in 5 of 11 runs. A coin picks the odd or the even stages to show a draw's tensors, so half of the time the capped volunteer was never asked.
The other one now cannot reach the auditor at all. The mark is strict, and allows only the failure of the cap.

K2's test looked up a receipt once, and a refusal at that moment would have passed. It now looks until it has seen `audited`.

## Loosened by mistake, and restored

e1b396e2 let two tests take a second outcome. An independent reader found that in `test_shelter.py` one counted hit then skipped every check. Both are as they were, and passed 30 of 30 and 10 of 10 runs on busy cores. Why they had failed is not known: the fault that hangs an auditor, and the auditor's own watch, both changed at about that time. The fault now checks that it took hold.

## Not yet brought back

[The table of bugs](bugs/README.md) says which of K107 to K116 are still open.

## The room that came free

`test_once_displaced_answers_fill_a_users_room_…` failed once in CI: 5 of one wave were served, and then 11 of the next. It took the room to stay full for as long as its streams last, which is minutes.
But a displaced answer is written ahead of its stream, and gives its room back when that is done. With eight waves in a row on busy cores, 24, 24, 9, 0, 0, 24, 12 and 0 were served, and the room came free after 75 s. An idle machine writes faster, and gets there within the two refusals of 20 s that the test waits for.
So the gateway was right, and a quick machine failed the test. Its requests now go to a gateway that is 100 ms from the auditor and back, where writing takes 400 s at least. What it demands is unchanged.

## The pair that nobody stopped

The first test of `test_stops.py` failed twice in about 150 runs, and we suspected more than chance. In 174 further runs on busy cores both were stopped every time, after 6.0 wrong answers on average.
That is one in six, as the draw has it, and leaves one run in 800 in which none of 2,000 requests is both altered and drawn. Two in 324 is that bad or worse one time in sixteen. So nothing shows another cause. Promise 2 counts on 93 altered requests, and the test had some 40, so it now goes on to 93 while nobody is stopped.

## The hit that nobody drew

`test_no_outbox_shows_the_rows_…` waited 90 s for hits, at under ten requests a second. Its cheater served a third of those and altered a tenth, of which a fifth are drawn: five on average, and none in one run in 200. In six runs the first came after 10 to 314 requests. We had suspected the copies, but the other gateway had each within a moment. The cheater now alters every hop.

## The cheater that no user met

The test of a spoilt prefix failed now and then for want of a wrong answer. It got its right answer from a check in the cheater's own pool. By reading, a check that meets the spoilt prefix puts the cheater in quarantine, where no wrong answer gets out.
The right answer now comes from an honest pool, and some answers have to match it. That passed 12 of 12 runs on busy cores.

## An overload that was none

`test_overload.py` failed on an idle machine because nobody was refused: since convoys, one core can carry its 100 requests a second. It now sends 200, and demands the same. That passed 14 of 14 runs beside others.
We also tried longer answers, two runs each, eight at once. With 80 or 120 tokens all four failed: the first wave's answers took 26 to 51 s at the median, and several users were refused for all of the last 20 s.
That is the scheduler's fault, which takes in too many before it knows of an overload. It was bug 3201, and [is mended](one-scheduler.md#users-who-starved-after-a-loss).

## A list behind its followers

`a_list_waits_for_no_crowd_of_followers` wanted the list to end first or second, and failed once. By reading, a follower's two reads can both end before their task is next polled, so several can pass while the list is not waiting for them at all.
One follower now holds its turn throughout, and the list has to end first. A follower that waits for the disk has to keep its turn.

## Three in one run

- The demo's chat asked again in `exact`, and a canary took that answer's place, as one in fifty does. The test now asks until volunteers answer, as it did for the first answer, and demands the same.
- **3202:** in `test_the_pair_is_not_stopped[model-True]` the first of two honest volunteers stayed in quarantine. No step waits for a volunteer's disk thread, so a kill can take its last one: in a second failure its file had 223 kB, and its neighbour's 352. Only the log's tokens could then give its input, and the gateway embedded those by the new model. Cutting a byte off that file made the failure certain, and did no harm where only `max_rows` had changed. The gateway now uses the model that the hops were signed for. The test sees to it that both have written their steps, and has a case in which the first has lost its hop.
- **3203:** in `test_the_runbooks_restore_loses_nothing_unseen_…` a flag was not back after the restore. No outbox that was left had it. A gateway looks for new flags every 0.1 s, and the test had killed it first, with the majority's disks. With the gateway stopped 20 ms after the verdict, 4 of 5 runs failed so. No design closes that gap, since a verdict is saved once the verifiers have it. The test now waits for the copies, and passed 5 of 5 such runs.

## Twelve tries in a second

A request of the stand-in got a 503 in `test_outage.py`, at a load of 259. The volunteers' files of hops showed its input twelve times within 0.7 s, and nine of those had passed every stage. By reading, each was stranded by a ping that was 25 ms late. A request that was out of tries waited for late attempts and not for stranded ones, though both may still win. One of a single step now waits for both. Sessions are left as they were: their pings have far longer, so a stranded attempt there seldom comes back. With stages that run in turn for 4 ms and are stopped in between, 5 of 12 requests got that 503 before, and none of 12 after.

## Users on the pool's one core

`an_overloaded_pool_refuses_what_is_too_much_…` failed once in 27 runs on a busy host: no answer ended between 6 and 9 s, where 120 to 190 are usual. That core did a third of its usual work.
The drill's own users shared it with the pool, and took a quarter of it. That and the verifiers' heartbeats do not shrink on a slow core, so answers fall off much faster than its speed does.
With two drills on one core, the worst 3 s had 0 and 10 answers. With their users on other cores they had 97 and 105, and 9add8be7 moved them there.
**That was taken back.** It gave the pool a third more of the processor for the same load, and an independent reader found it weaker. So the test can still fail on a slow core.
Nor did only the users starve. Four pools on one core, with their users elsewhere, ended 8 to 30 answers in each of those 3 s. Each left 8,000 requests with no word for 30 s, and refused under 500 times. That is bug 3542, which has [since been mended](overdue-requests.md).
One of the four also broke `tainted_receipts`. Its reason was not kept, and eight more such runs passed. With five pools on the core all five broke it, each by 34 to 62 look-ups of receipts that got no reply in the drill's 2.5 s. No label that came back was wrong.
Most of that load is never sent: the drill keeps at most 8,192 requests open. On a whole core over 4,000 of those get no word in 30 s, which this test has never judged, since no processor is spare.

## A word in random letters

The test of secrets looked for "canar" in all that an outsider sees, which includes 1,200 ids of 210 random letters. By calculation they spell it in one run of 140. The ids are left out of that search, and each of their places is now tested for a counter.
