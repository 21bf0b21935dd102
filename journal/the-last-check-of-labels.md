# The last check of labels and lost data

The fixes of wrong labels, lost data and leaks had their own tests, but the long runs had never been made. All ran on one machine of 32 cores with a load of 70 to 150, so no time here means much.

## The simulation: 100,000 schedules

Seeds 0 to 99,999 ran at 7847f772, at 0.13 s of a core each. A fifth of that is Ed25519 and the rest is flat, so nothing was made faster.

**None broke `warnings_stand`,** the invariant that an answer which was warned of is never called good. 52,846 schedules reopened a settled answer, and 65,637 had a look-up that was refused with a warning.
The rarest state, two keys of one invitation put out, was reached by only 83; it had been 1,688 of 85,800.

**Fifteen broke `everything_resumes`, by a fault of the check.** Once the pool has drained, a schedule with a short retention waits 5.5 s for answers to expire, and then demanded that no node has any work at that very instant.

| seeds | the work |
| --- | --- |
| 11997, 15555 and twelve more with the same message | A tainted answer had just expired, and so left the list of reopened ones. That takes a record, which waits 250 ms for company. Only the first two were read. |
| 43437 | A slow stream had outlasted the draining, which does not count open answers. Its user's check was running, and passed. |

Now a pool that had drained, and has work at that instant, gets one second in which to be idle for 300 ms. A first version asked only for one idle moment. An independent check found that weaker than the old test, since a pool that makes records for ever would pass.
All fifteen hold with it. No other schedule reaches the new line, so they were not run again; seeds 0 to 99 have the same hashes of their histories. A check like that of 43437 could still outlast the second, and would be a false alarm.

**Seeds 100,000 to 199,999 then ran whole at a9d20d2b, with that check, and all held.** 52,962 of them reopened an answer.

## Every attack

`scripts/every-attack` has 24 cases, of 4,460 requests each. One takes about 1,200 s of a core on SmolLM2-135M, so all ran on `tiny` at `--rate 45`, and only some on the real model. The programs were those of 7847f772.

| model | cases that passed | the slowest verdict, and quarantine of a wary cheater | failed |
| --- | --- | --- | --- |
| `tiny` | 23 of 24 | 507 and 121 requests | `wary-only-replays` |
| SmolLM2-135M | 8 of the 9 that ran: `second-behind`, `hang-up`, `behave-when-exact`, `frame-next`, `choose-words`, `steady`, `wary-split` and `wary-declare-exact` | 327 and 69 requests | the same, at `--rate 7.5` |

**So the script does not pass:** see [bug 3700](bugs/bug-3700-a-push-on-a-third-of-the-requests.md). Nobody honest was flagged in any run, and no answer was wrong or `unverified`.
On SmolLM2 other work starved three runs, and requests failed, which the scorer excuses in a pool without room: 2,557 in `behave-when-exact`, 725 in `second-behind` and 89 in `frame-next`. A first run of `noise` was starved too, and was stopped halfway, with its three cheaters flagged.

## The cases that had shown the bugs

The six scripts that showed 3001 to 3003 and 3007 to 3009 from outside hold, at 7847f772 and at a9d20d2b. The 64 tests of upgrades and formats pass at a9d20d2b.

The fifteen tests with which a review had shown the other bugs were run unchanged at 7847f772. Twelve pass, among them one that waits ten minutes for a neighbour that stays off. Three wait for something that the fixes have removed:

| it waits for | why that never comes | ours |
| --- | --- | --- |
| a warning from a check that was asked for in a partition | The check [waits for the ledger](reopening-settled-answers.md). | `test_one_partition_gives_no_audited_after_a_warning`, which also begins the check before the cut |
| a published stop, or the end of the term, of a pair that cannot repeat its bits | The term is served, [unpublished](silence-is-no-proof.md). | `test_a_pair_that_cannot_repeat_its_bits_…` |
| public evidence, to search it for users' rows | It takes a token. | `test_public_evidence_has_no_users_row` |

One had no counterpart among ours: a power cut behind a cheater that is switched off too. It is now a case of `test_a_power_cut_behind_a_cheater_…`. The ten minutes are tested in virtual time, in `crates/dispatch/tests/gateway/power_cuts.rs`.
Each bug has a test. That those fail without their fixes was not shown again.

## Codex CLI

[Its drill](calls-under-a-check.md#codex-cli-through-a-cheater) ran again, with 0.183.0. Without `check` Codex ran all 3 swapped commands. With it, it ran neither of the 2, and all 24 right ones.

**The stops of honest volunteers there are now traced.** They come with no cheater at all, within 32 requests, from the sign that two neighbours' errors are alike. The drill repeats a few prompts in `fp32`, so the same rounding counts as new evidence each time.
That is K27, and needs coarse classes. Such a term is published as `stopped`, which the known issues had not said.

## An independent trial of the later fixes

[The second batch of fixes](wrong-values-labels-and-leaks.md) and 2843 had been tried only by their own tests. Each of these ran once on real processes at 7847f772, and held.

| bug | tried |
| --- | --- |
| 3102 | After a known answer, a right and a wrong guess reused as much at either gateway: in a raw prompt, in token ids, after two known answers, before a made-up answer, in a continued message and in a tool's result. |
| 3141 | The keeper, and not the owner, came back on an old disk while the other was down. The deleted response and its item got a 503, then a 400, also after the owner lost its disk. Another response stayed. |
| 3104 | Another user could neither use nor delete a response that had found no room, and could still store. All that had said `store: true` outlived a kill of both gateways. |
| 3105 | After `rotate`, a scraper took the auditor with the new certificates and refused it with the old. A user's token got no metrics. |
| 2843 | A machine that cheated in its second stage was shown as flagged under both names. |

Not tried independently: 2824, 3120, 3121 and 3140. Of the earlier trials' finds, 3103 and 3180 are still open.
