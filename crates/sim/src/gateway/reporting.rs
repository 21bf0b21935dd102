//! What a gateway tells the ledger from memory: its numbered batches, and its records of answers.

use hearthmesh_protocol::{Batch, Record, Report};
use hearthmesh_trust::{Answers, Commit};
use rand::Rng;

use super::state::{Gateway, State};
use crate::{
    courier,
    history::{Hop, News},
    world::sleep_ms,
};

const TRY_AGAIN_AFTER_MS: u64 = 100;

impl Gateway {
    /// Passes the dispatcher's batches to the reporter, and tells the dispatcher of those that have become saved.
    pub(super) async fn keep_gathering(&'static self) {
        loop {
            self.gather(&mut self.state.borrow_mut(), self.node.now_ms());

            let saved = self.state.borrow_mut().reporter.poll_saved(&self.node.outbox.borrow());
            if let Some((id, roster_version)) = saved {
                self.decide(|state, _| state.dispatcher.handle_saved(id, roster_version));
            }
            let due_ms = self.state.borrow().dispatcher.next_batch_ms();
            self.node.idle_until(due_ms).await;
        }
    }

    /// Takes the dispatcher's next batch, if that is due by `due_ms`.
    pub(super) fn gather(&self, State { dispatcher, reporter, .. }: &mut State, due_ms: u64) {
        let node = self.node;
        let Some(mut batch) = dispatcher.poll_batch(due_ms, self.world.date_ms()) else { return };
        for proof in batch.reports.iter_mut().flat_map(Report::row_proofs_mut) {
            let hit = News::Hit(Hop::new(proof.hop.request, proof.hop.volunteer));
            node.spawn(courier::watch_spreading(self.world, node, hit));
        }
        let known = (&**dispatcher.roster(), node.keyring.pool().edition);
        assert!(
            node.change_outbox(|outbox, _| reporter.handle_batch(batch, known, outbox)),
            "there is room"
        );
    }

    pub(super) async fn keep_submitting(&'static self) {
        loop {
            let Some(batch) = self.next_batch() else {
                let due_ms = self.state.borrow().dispatcher.next_draws_ms();
                self.node.idle_until(due_ms).await;
                continue;
            };
            let submit = self
                .verifiers
                .ask_leader(self.node, async |it| it.submit(Vec::new(), vec![batch]).await);
            match submit.await {
                Some(roster_version) => self.decide(|State { dispatcher, reporter, .. }, _| {
                    if reporter.handle_committed(roster_version) {
                        dispatcher.handle_draws_committed();
                    }
                }),
                None => sleep_ms(TRY_AGAIN_AFTER_MS).await,
            }
        }
    }

    fn next_batch(&self) -> Option<Batch> {
        let (now_ms, State { dispatcher, reporter, .. }) =
            (self.node.now_ms(), &mut *self.state.borrow_mut());
        if dispatcher.next_draws_ms().is_some_and(|due_ms| due_ms <= now_ms) {
            reporter.handle_draws(dispatcher.poll_draws(now_ms)?);
        }
        Some(reporter.poll_batch(self.world.date_ms(), self.world.rng().random())?.batch)
    }

    pub(super) async fn keep_committing_answers(&'static self) {
        loop {
            let made_ms = self.node.now_ms();
            let Some(record) = self.state.borrow_mut().book.poll_record(made_ms) else {
                let due_ms = self.state.borrow().book.next_record_ms();
                self.node.idle_until(due_ms).await;
                continue;
            };
            match self.commit(&record).await {
                Some(commit) => self.decide(|State { dispatcher, book, .. }, _| {
                    let is_overruled = commit == Commit::Overruled;
                    if book.handle_committed(&record) || is_overruled {
                        dispatcher.handle_labels_committed(made_ms, is_overruled);
                        dispatcher.handle_reopened();
                    }
                }),
                None => sleep_ms(TRY_AGAIN_AFTER_MS).await,
            }
        }
    }

    pub(super) async fn commit(&self, record: &Answers) -> Option<Commit> {
        let signed = record.sign(&self.node.identity);
        self.world.overhear(&Record::Answers(signed.clone()));
        self.verifiers.ask_leader(self.node, async |leader| leader.commit(signed).await).await
    }
}
