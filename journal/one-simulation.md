# One simulation of the trust layer

## The problem

Labels and waiting hits were the one part that no simulation ran. They were tested by orders of faults that somebody had thought of, on real processes, each with a pool of its own. Bugs 864, 1000, 1050, 1051 and 1070 are one kind of fault, found five times, each time by a new order.

## The design

`crates/sim` runs the product's `trust`, `dispatch` and `judge`, the verifiers' state machine and keyring, and the ledger with openraft and redb, on tokio's paused clock. The ledger's simulated disks, links and faults moved to `crates/testbed`, and its own tests use them from there.

A seed draws a pool (1, 3 or 5 verifiers, 1 to 3 gateways, 1 or 2 auditors), its own odds for each of 16 kinds of fault, and 3 to 8 faults that overlap. Volunteers cheat, flip bits, withhold, join late, and come back with a second key. Then all is calm, and 20 invariants read the history.

| choice | the other way | why |
| --- | --- | --- |
| An observer labels every answer after every entry of the log. | Only users' look-ups count. | The model checks every look-up in every state. A wrong label that lasts one entry would hardly ever be looked up. |
| Each seed has a process of its own, with a fixed `getrandom`. | `--cfg tokio_unstable`, as the ledger's tests need in order to repeat a run | Tokio draws the order in which it wakes the tasks that wait on one `watch`. Its seed can be set only with that flag, which rebuilds everything, so a failure in CI could not be replayed as it ran. |
| It is a test, and no program. | A program in the workspace | That would build tokio's `test-util` into what ships. |
| Bugs are planted in the simulated shells, or by a script that edits the sources. | Switches in the product | None ships. The price is that an edit can go stale, which the script then says. |
| "A majority was together" is read from the replies that replicas really got. | Sampling the links | Sampling would miss a link that heals for a moment, and cry wolf. |

A schedule takes 80 to 110 ms of a core, on a shared and busy machine. The aim was 50. A quarter is Ed25519, and no other function but `memmove` has 2%, so it would take shorter schedules, and that was not tried. CI runs 300 seeds and seven planted bugs in 31 s of one core.

## What it found

These four need a gateway that runs through a restore, or a key that is replaced. All were in code a few minutes old, and are fixed.

| fault | about how often |
| --- | --- |
| Settlement stopped for good, in the whole pool. A saved batch waited for a version of the roster that the restored ledger never reached. A first fix, on hearing the new epoch, missed some orders. | 1 in 250, and then 1 in 2,000 |
| A carrier deleted a refused hit once one gateway had it. Three copies became one just when a key was replaced. | 1 in 700 |
| The roster was replaced between a hop and its report. The hit went without its binding, and never counted. | 1 in 900 |
| After a second restore an id changed hands, and the last second's hops were counted for its new key. | 1 in 15,000 |

**A fifth was in the ledger, and took 39,000 schedules.** A leader's last message from before a restore reached a restored replica. openraft refused its entries, but believed its commit point, which the backup had never reached. That replica was then elected and passed the point on. Its four followers skipped an entry of the new log, and went on in another state than it, with no error. A look-up showed it, as `unverified` and then `audited`. A real link would not carry a dead process's message to the next one, but a leader that was only paused through the restore would send the same. Now a deposed leader's commit point is dropped before Raft sees it. `late_appends.rs` among the ledger's schedules fails without that.

Two more were seen in reading the code in order to drive it: the state machine never told the table of a restore, and an outbox never tried a fifth carrier behind four silent ones.

It also showed that only the leader's own pool file goes into a restored ledger by itself. If that is old, gateways go on refusing a new auditor's key. The simulated operator therefore publishes again after each restore.

## The 100,000: one seed failed

**Of seeds 0 to 99,999, all hold but 85654,** which breaks `saved_taints_are_shown`. It was a real fault, and has [since been fixed](bad-news-for-good.md) in another way than below.

A gateway's key was replaced, and it signed its kept taint anew. The ledger was then restored, with a pool file that did not list the new key yet. The table passes over such a record, but the leader's reply never refuses a record of answers. So each outbox took the taint for delivered, and did not send it again once the key was listed. There the answer ended as `unverified`. From the code, the same can happen without a restore, and the answer could then stay `audited`. No schedule has shown that.

This fix sends kept records again under each new edition. It is not merged.

```diff
--- a/crates/trust/src/outbox/mod.rs
+++ b/crates/trust/src/outbox/mod.rs
@@ -5,3 +5,3 @@
 //! - It is deleted only once the ledger has it, will never take it, or a later one covers it.
-//! - Bans stay for ever and taints until they expire. Those are delivered again in each new epoch. Findings are not:
+//! - Bans stay for ever and taints until they expire. Those are delivered again in each new epoch or edition. Findings are not:
 //!   a restored ledger lacks the other runs' counts, so their volunteer would look worse than it was.
@@ -68,3 +68,4 @@ pub struct Outbox {
     delivering: Vec<u64>,
-    epoch: Option<Epoch>,
+    /// The ledger's epoch and the edition of its pool file, as last heard.
+    ledger: (Option<Epoch>, u64),
     ask_epoch_ms: u64,
@@ -136,3 +137,3 @@ impl Outbox {
             delivering: Vec::new(),
-            epoch: None,
+            ledger: (None, 0),
             ask_epoch_ms: 0,
@@ -325,4 +326,5 @@ impl Outbox {
     pub fn handle_delivered(&mut self, now_ms: u64, answer: &Delivered, edition: u64) {
-        let epoch = answer.ledger.map(|it| it.epoch);
-        if std::mem::replace(&mut self.epoch, epoch) != epoch {
+        // Under an earlier edition, the ledger has passed over any taint that a newer key had signed.
+        let ledger = (answer.ledger.map(|it| it.epoch), answer.edition);
+        if std::mem::replace(&mut self.ledger, ledger) != ledger {
             for held in std::mem::take(&mut self.kept).into_values() {
```

With it, the seeds are dealt anew, and all of the 100,000 hold but 36291. That one looks like a fault of the check. The last copy of a taint was signed by a later key of its gateway, which was then replaced as stolen, so the ledger rightly ignores it. The check excuses only a theft of the key that gave the answer. It should go by the key that signed the saved record, and does not yet.

Of the first 85,800 schedules without the fix, the rarest states were reached by 1,688 (two keys of one invitation put out), 2,095 (a hit that the log never took) and 3,333 (another's hit signed again).

## Checks that were wrong

| the first version demanded | but |
| --- | --- |
| No response is better than the ledger's label. | A response speaks from memory. It is now held to that after promise 4's 2 s. |
| Every draw that a volunteer hears of holds settlement. | Not one whose attempt was unverified before its audit began. |
| Only an answer with a flagged key is tainted by a flag. | A flag reaches the other key of a named invitation. |
| A saved taint is shown in the end. | Not if the answer had expired before a restore put the ledger's time back. |
| Every outbox is empty 30 s after the last request. | A carrier asks ever more seldom about a hit that it gave away for repair. Its copy is excused once the ledger has that hit. |
| Copies count only on disks that will be read again. | The sender cannot know that its carrier has just been cloned. |

One was too weak. With reads at random times, a planted stale read of verdicts went unseen in 6,000 schedules. Now every replica is read just after each verdict.

## Planted bugs

`scripts/plant-bugs` prints the first four columns. Any change to the code deals the seeds anew. A star marks the bugs of the model of labels. One more there, a good label after a mere warning, is a stated limit and no invariant.

| planted bug | first seed | the invariant that it breaks | schedules that fail | test replaced |
| --- | --- | --- | --- | --- |
| `early-taint` * | 0 | `no_label_is_guessed` | 191 of 300 |  |
| `stale-read` | 0 | `starts_catch_up` | 231 of 300 |  |
| `no-leaders-doubt` * | 1 | `audits_are_not_cut_short` | 80 of 300 |  |
| `memory-snapshot` * | 0 | `taints_stay` | 242 of 300 |  |
| `no-epochs` * | 3 | `taints_stay` | 31 of 300 |  |
| `counted-epochs` * | 22 | `unverified_never_rises` | 13 of 300 |  |
| `check-beats-taint` * | 1 | `taints_stay` | 70 of 300 |  |
| `settling-beats-doubt` * | 1 | `unverified_never_rises` | 161 of 300 |  |
| `end-without-route` * | 458 | `flags_taint` | 1 of 600 |  |
| `checked-before-commit` | 0 | `no_label_is_guessed` | 178 of 300 |  |
| `ledger-forgets-answers-at-a-restart` | 1 | `verdicts_stay` | 105 of 300 | `test_gateway_disks.py`: a machine that goes back whole takes back no taint |
| `taints-not-copied` | 11 | `bad_news_is_copied` | 21 of 300 |  |
| `no-dedup` * | 20 | `honest_are_never_flagged` | 32 of 300 | `test_outage.py`: each hit counts once, `damaged` |
| `hits-by-ledgers-id` * | 83 | `hits_count_once` | 6 of 300 | `test_restore.py`: a gateway with no disk enrols somebody first, all three |
| `hit-without-total` * | 0 | `hits_have_their_hops` | 75 of 300 |  |
| `hit-without-binding` * | 0 | `hits_count_once` | 69 of 300 |  |
| `no-bindings-from-a-peers-roster` | 58 | `hits_count_once` | 2 of 300 | `test_restore.py`: hits at a gateway which started in the outage |
| `lost-member-needs-its-old-id` | 286 | `hits_count_once` | 1 of 300 |  |
| `second-key-keeps-the-invitation` | 243 | `invitations_keep_their_hits` | 3 of 300 |  |
| `findings-not-copied` | 43 | `bad_news_is_copied` | 13 of 300 | `test_outage.py`: hits outlive the disk of their gateway, `runs`. `test_restore.py`: their own gateway has no disk and starts first |
| `silent-carrier-not-passed-over` | 1 | `bad_news_is_copied` | 9 of 300 |  |
| `carried-findings-forgotten-at-a-restart` | 105 | `saved_hits_count` | 1 of 300 | `test_outage.py`: hits outlive the disk of their gateway, `has restarted`; and a stop of every node, `stand-in-auditor:0` |
| `own-findings-forgotten-at-a-restart` | 57 | `saved_hits_count` | 1 of 300 |  |
| `one-signature-taken-for-two` | 29 | `hits_count_once` | 5 of 300 | `test_outage.py`: hits with one signature get a second, `before` |
| `hits-of-a-replaced-key-dropped` | 83 | `saved_hits_count` | 3 of 300 | `test_outage.py`: hits outlive the disk and the key of their gateway |
| `replaced-key-believed` | 19 | `replaced_keys_say_nothing` | 13 of 300 |  |
| `draw-not-committed` * | 2198 | `draws_hold_settlement` | 1 of 2400 |  |
| `poll-once` * | 202 | `revocations_hold` | 2 of 300 |  |
| `start-from-disk` | 2 | `starts_catch_up` | 274 of 300 |  |
| `start-from-lease` | 10 | `starts_catch_up` | 99 of 300 |  |
| `lease-too-long` | 2 | `no_label_is_guessed` | 71 of 300 |  |
| `read-does-not-wait-for-its-replica` | 1 | `verdicts_stay` | 15 of 300 |  |

Twelve cases went. The test of a second restore went too, and is back: checked independently, 300 seeds miss its bug a third of the time. They can also miss `carried-findings-forgotten-at-a-restart` and `hits-of-a-replaced-key-dropped`, so `test_outage.py` keeps other cases of both. The simulation gives a hit 35 s to count, where those tests gave 15 or 30 s.

## What stays on real processes

The shells here are copies. So a bug that is planted in one proves an invariant, and says nothing of the real shell. That is why `test_stale_leader.py`, `test_starts.py`, `test_keys.py` and `test_saved.py` stay whole, as does one test for each way in which a real shell saves, carries or repairs a record. So does the test of a cheater with a new key, which alone checks the messages.

Not simulated: locks, the outbox's file, proofs that travel in pieces, canaries, cells, turns, a lost run's rechecks, audits that another gateway takes over, a new issuer's or verifier's key, thieves who forge, wrong dates, and format 1.
