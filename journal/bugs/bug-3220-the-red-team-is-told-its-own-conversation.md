# 3220: in a quiet pool, the red team is told a later turn's label

**How it shows.** With conversations of six turns, eight requests a second and three gateways, one drill ruled promise 5 broken, at 0.594. Three more scored 0.54 to 0.55.

**Cause.** To show up a timetable, the classifier is given the true labels of earlier attempts (`Case::rhythm`). No volunteer has those. A conversation keeps its coin, and in a quiet pool the last canary at a volunteer is often its own last turn.

`hearthmesh-lab red-team` shows it in virtual time, which runs no floor. These have about 1,500 scored canaries, and the highest deciding score.

| | score |
| --- | --- |
| six turns, also at f0800d93 | 0.609 |
| one turn | 0.504 |
| six turns, without those two features, on four seeds | 0.524, 0.517, 0.512, 0.508 |

The intervals are also too narrow, since they count each turn. On real processes at 30 requests a second the score was 0.510, and 0.513 with the old floor.

**Fix.** Those features leave out the hop's own conversation, and still have every other's labels. In virtual time a canary's later turn now has its first turn's name, as it does in a tap.
The intervals are as they were, and a turn that is sent whole under another name can still be told an earlier one's label.

**Tests.** `long_conversations_in_a_quiet_pool_fake_no_leak` in `crates/lab/tests/redteam.rs` was ruled broken until both changes were in. `the_classifier_is_told_the_labels_of_other_conversations_…` shows that the others' labels still count, and every planted leak is still found.
