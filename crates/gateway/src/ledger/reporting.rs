//! The shell around this run's [`Reporter`](hearthmesh_trust::reporter::Reporter): it gathers the dispatcher's
//! reports, submits the numbered batches, and has refused hits repaired.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use hearthmesh_host::date_ms;
use hearthmesh_protocol::{Outcome, Pool, Record, encode, message::ToVerifier};
use hearthmesh_trust::Answers;
use hearthmesh_trust::{outbox::Repair, reporter::Submission};
use tokio::time::{Instant, sleep, timeout_at};

use super::client::{Ledger, SUBMIT_TIMEOUT};
use crate::audits::confirm;

const RETRY_AFTER: Duration = Duration::from_millis(25);
/// A leader that saves nothing for this long is as good as none: the gateway lets its lease go.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// A crowd that joins at once is enrolled in few batches.
const BATCH_GAP: Duration = Duration::from_millis(5);
const REPAIR_EVERY: Duration = Duration::from_millis(250);

impl Ledger {
    /// Reports to the ledger, for ever.
    pub(super) async fn keep_reporting(&self) {
        tokio::join!(
            self.courier.keep(|call| self
                .leader
                .pass_on(encode(&ToVerifier::Leader(call)), SUBMIT_TIMEOUT)),
            self.keep_gathering(),
            self.keep_submitting(),
            self.follow_outbox(),
            self.keep_repairing()
        );
    }

    /// The dispatcher's batches that are not saved yet, and the findings of other runs that wait here.
    pub(crate) fn batches_waiting(&self) -> usize {
        let reporter = self.reporter.lock();
        self.courier.look(|outbox| reporter.backlog(outbox))
    }

    /// Writes what has been found and is not saved yet, for a gateway that is about to stop. Blocks.
    pub(crate) fn flush(&self) {
        self.gather();
        self.book.with(|book, _| book.poll_record(u64::MAX)).inspect(|it| self.keep_in_outbox(it));
        let mut reporter = self.reporter.lock();
        self.courier.change(|outbox, _| reporter.keep_counts(date_ms(), outbox));
        self.courier.flush();
    }

    /// Sees a `record` of answers into the ledger, whatever becomes of this run.
    pub(crate) fn keep_in_outbox(&self, record: &Answers) {
        self.courier.add(Record::Answers(self.book.sign(record)));
    }

    /// Takes the answer book's bad news, and the dispatcher's batch if that is due, so that taints and findings go to
    /// the disk, the leader and other nodes.
    pub(crate) fn gather(&self) {
        self.gather_due_by(self.members.now_ms());
    }

    /// Reads all that waits by the present roster, which is about to be replaced by one whose ids may be others'.
    pub(super) fn part_with_roster(&self) {
        self.gather_due_by(u64::MAX);
        let roster = self.members.lock().dispatcher.roster().clone();
        self.reporter.lock().remember_members(&roster);
    }

    fn gather_due_by(&self, due_ms: u64) {
        let mut reporter = self.reporter.lock();
        let mut state = self.members.lock();
        let batch = state.dispatcher.poll_batch(due_ms, date_ms());
        let roster = state.dispatcher.roster().clone();
        drop(state);
        // A taint goes first: once its hit is saved, nobody takes the draw over.
        while let Some(record) = self.book.with(|book, _| book.poll_bad_news()) {
            self.keep_in_outbox(&record);
        }
        let Some(batch) = batch else { return };
        let known = (&*roster, self.node.keyring.pool().edition);
        if !self.courier.change(|outbox, _| reporter.handle_batch(batch, known, outbox)) {
            tracing::error!("the outbox is full; findings are lost until a majority is back");
        }
        self.signals.submit_due.notify_one();
    }

    async fn keep_gathering(&self) {
        loop {
            self.gather();
            let due_ms = self.members.lock().dispatcher.next_batch_ms();
            self.wait(due_ms, self.signals.batch_due.notified()).await;
        }
    }

    async fn keep_submitting(&self) {
        let mut failing_since = None;
        loop {
            let Some(submission) = self.next_submission() else {
                let due_ms = self.members.lock().dispatcher.next_draws_ms();
                self.wait(due_ms, self.signals.submit_due.notified()).await;
                continue;
            };
            let version = tokio::select! {
                biased;
                version = self.send(submission) => version,
                () = self.leader.replaced() => None,
            };
            failing_since = version.is_none().then(|| failing_since.unwrap_or_else(Instant::now));
            self.is_stuck
                .store(failing_since.is_some_and(|it| it.elapsed() > STUCK_AFTER), Relaxed);
            let Some(version) = version else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            let had_draws = self.reporter.lock().handle_committed(version);
            if had_draws {
                self.members.decide(|state, _| state.dispatcher.handle_draws_committed());
                self.signals.reported.notify_waiters();
            }
            if self.note_saved() {
                sleep(BATCH_GAP).await;
            }
        }
    }

    fn next_submission(&self) -> Option<Submission> {
        // Counts that are due go no later than a draw, so that an heir's hit has its hops.
        self.gather();
        let (mut reporter, now_ms) = (self.reporter.lock(), self.members.now_ms());
        let mut state = self.members.lock();
        if state.dispatcher.next_draws_ms().is_some_and(|due_ms| due_ms <= now_ms)
            && let Some(news) = state.dispatcher.poll_draws(now_ms)
        {
            reporter.handle_draws(news);
        }
        drop(state);
        reporter.poll_batch(date_ms(), rand::random())
    }

    /// Gives the roster's version once the batch is committed. If only its reply was lost, it does not go again:
    /// a link that is too slow for it would be so every time.
    async fn send(&self, Submission { batch, is_repeat }: Submission) -> Option<u64> {
        let (leader, has_saved) = (&self.leader, ToVerifier::HasSaved(vec![batch.id]));
        if is_repeat
            && let saved @ Some(_) = leader.call(encode(&has_saved), SUBMIT_TIMEOUT).await?
        {
            return saved;
        }
        leader.upload(encode(&ToVerifier::Submit(vec![batch])), SUBMIT_TIMEOUT).await
    }

    async fn follow_outbox(&self) {
        let mut changes = self.courier.changes();
        while changes.changed().await.is_ok() {
            self.note_saved();
        }
    }

    /// Tells the dispatcher of the batches that have become saved. Gives whether they have changed the roster.
    fn note_saved(&self) -> bool {
        let mut reporter = self.reporter.lock();
        let Some((id, version)) = self.courier.look(|it| reporter.poll_saved(it)) else {
            return false;
        };
        self.members.lock().dispatcher.handle_saved(id, version);
        self.saved.send_replace((id.sequence, version));
        let is_behind = version > *self.roster_version.borrow();
        if is_behind {
            self.roster_due.notify_one();
        }
        is_behind
    }

    async fn keep_repairing(&self) {
        let (keyring, mut first_refusal) = (&self.node.keyring, None);
        loop {
            let (pool, now_ms) = (keyring.pool(), self.courier.now_ms());
            let repair = self.courier.look(|it| it.poll_repair(now_ms, self.index, &pool));
            let repaired = match repair {
                Some(repair) => self.repair(&repair, &pool, &mut first_refusal).await,
                None => None,
            };
            if repaired.is_none() {
                sleep(REPAIR_EVERY).await;
            }
        }
    }

    /// None if it has to wait for an auditor.
    async fn repair(
        &self,
        repair: &Repair,
        pool: &Pool,
        first_refusal: &mut Option<(u64, Instant)>,
    ) -> Option<()> {
        let mut attestations = Vec::new();
        for (hit, signed) in repair.hits(pool) {
            if !repair.is_own
                && confirm::recheck(&self.node, hit.outcome.clone()).await? == Outcome::Unseen
            {
                tracing::warn!("a hit that another key has signed is false, and is left out");
                break;
            }
            let signing = confirm::sign_again(&self.auditors, pool, (hit, signed), first_refusal);
            attestations.extend(signing.await?);
        }
        // Under a later edition, a good signature may have looked like a refusal.
        (self.node.keyring.pool().edition == pool.edition).then_some(())?;
        let mut reporter = self.reporter.lock();
        self.courier.change(|outbox, _| {
            reporter.handle_repair(date_ms(), (repair, &attestations), pool, outbox);
        });
        Some(())
    }

    /// Returns at `due_ms` on the dispatcher's clock, or once it is `woken`.
    async fn wait(&self, due_ms: Option<u64>, woken: impl Future<Output = ()>) {
        match due_ms {
            Some(due_ms) => _ = timeout_at(self.members.instant(due_ms), woken).await,
            None => woken.await,
        }
    }
}
