//! How batches, and what the operator signs, get into the ledger.
//!
//! Notices come straight to verifiers, since a gateway is the very node that may have been stolen.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use hearthmesh_host::{Keyring, date_ms};
use hearthmesh_ledger::{Ledger, Refusal, Seat};
use hearthmesh_protocol::{
    Batch, BatchId, Notice, Record, Report, SignedAnswers, SignedPool, decode,
};
use hearthmesh_trust::{Commit, Entry};
use tokio::time::sleep;

use super::{
    StateMachine,
    appender::Appender,
    network::{ToPeer, Verifiers},
};

const ASK_FOR_POOL_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Proposer {
    pub ledger: Ledger<StateMachine>,
    pub appender: Arc<Appender>,
    pub keyring: Arc<Keyring>,
    pub seat: Seat,
    pub peers: Arc<Verifiers>,
}

impl Proposer {
    /// Asks the others for a later pool file whenever it is out of touch, for ever. The ledger has that
    /// file too, but a verifier that has missed some new keys may know too few peers to rejoin.
    /// The leader asks too: the operator cannot hand it a file that moves it.
    pub async fn follow_pool_file(&self) -> ! {
        let ask = async |seat| {
            let call = ToPeer::PoolAfter(self.keyring.pool().edition);
            let reply = self.peers.relay(seat, call).await.unwrap_or_default();
            if let Ok(Some(next)) = decode(&reply) {
                self.keyring.adopt(&next);
            }
        };
        loop {
            sleep(ASK_FOR_POOL_EVERY).await;
            if !self.ledger.is_in_touch() || self.ledger.leading(Duration::MAX).is_some() {
                let seats = 0..self.keyring.pool().verifiers.len();
                join_all(seats.filter(|seat| *seat != self.seat).map(ask)).await;
            }
            self.settle_pool_file().await;
        }
    }

    /// Has a new ledger save its first pool file, by which a backup is known to be this pool's, and any later one.
    /// Gives up one that the ledger will never take.
    async fn settle_pool_file(&self) {
        let own = self.keyring.pool();
        match &self.keyring.register().pool {
            None => _ = self.submit(Vec::new(), Vec::new()).await,
            Some(saved) if saved.text == own.text => {}
            Some(saved) if own.succeeds(saved) => _ = self.submit(Vec::new(), Vec::new()).await,
            Some(_) => _ = self.ledger.read(|_, _| self.keyring.yield_to_ledger()).await,
        }
    }

    /// On the leader: saves `notices` and `batches`. Gives the version of a roster that shows all that came of
    /// them.
    pub async fn submit(
        &self,
        notices: Vec<Notice>,
        mut batches: Vec<Batch>,
    ) -> Result<Option<u64>, Refusal> {
        if self.date_enrolments(&mut batches).await.is_none() {
            return Ok(None);
        }
        let first = self.batch_of(notices, batches.first().map(|batch| batch.time_ms));
        batches.splice(..0, first);
        let ids = Vec::from_iter(batches.iter().map(|it| it.id));
        let outcome = |StateMachine { judge, .. }: &StateMachine| {
            ids.iter().all(|id| judge.has_applied(*id)).then(|| judge.roster().version)
        };
        self.propose(Entry { batches, ..Entry::default() }, outcome).await
    }

    /// The batch of these `notices`, if any is needed, dated `time_ms` or else now. A pool file that is later than the
    /// ledger's goes first in it, and so does the first.
    pub fn batch_of(&self, mut notices: Vec<Notice>, time_ms: Option<u64>) -> Option<Batch> {
        let own = self.keyring.pool();
        if self.keyring.register().pool.as_ref().is_none_or(|saved| own.succeeds(saved)) {
            notices.splice(..0, SignedPool::try_from(own.text.clone()).map(Notice::Pool));
        }
        let id = BatchId { gateway: BatchId::VERIFIER, incarnation: rand::random(), sequence: 1 };
        let (time_ms, entropy) = (time_ms.unwrap_or_else(date_ms), rand::random());
        let reports = Vec::from_iter(notices.into_iter().map(Report::Notice));
        (!reports.is_empty()).then_some(Batch { id, time_ms, entropy, reports })
    }

    /// On the leader: saves a gateway's `record`. None if that fails, or the record is refused.
    pub async fn commit(&self, record: SignedAnswers) -> Option<Commit> {
        if self.keyring.register().pool.as_ref().is_none_or(|it| self.keyring.pool().succeeds(it)) {
            // The ledger's pool file may not list the record's key yet.
            self.submit(Vec::new(), Vec::new()).await.ok()?;
        }
        let entry = Entry { answers: vec![record.clone()], ..Entry::default() };
        let outcome = |StateMachine { judge, answers, .. }: &StateMachine| {
            answers.commit_of(&record, judge.roster().register.pool.as_ref()?)
        };
        self.propose(entry, outcome).await.ok()?
    }

    /// On the leader: once `entry` is committed and applied here, shows the state.
    pub async fn propose<T>(
        &self,
        mut entry: Entry,
        look: impl FnOnce(&StateMachine) -> T,
    ) -> Result<T, Refusal> {
        let proofs = entry.batches.iter_mut().flat_map(Batch::row_proofs_mut);
        let of_records = entry.records.iter().flat_map(Record::attachments);
        let attachments =
            proofs.flat_map(|it| &it.attachments).chain(of_records).map(|it| it.hash).collect();
        self.appender.append(entry, attachments).await?;
        self.ledger.peek(|state, _| look(state))
    }

    /// Gives the verifiers' date to each batch in which an invitation is first used, so that no gateway's
    /// decides whether that has expired. None if too few verifiers have told theirs.
    async fn date_enrolments(&self, batches: &mut [Batch]) -> Option<()> {
        let register = self.keyring.register();
        let is_first_use = |report: &Report| match report {
            Report::Enrol(it) => !register.bound.contains_key(&it.invitation.terms.serial),
            _ => false,
        };
        for batch in batches {
            batch.reports.retain(|it| !matches!(it, Report::Dated(_)));
            if batch.reports.iter().any(is_first_use) {
                batch.reports.push(Report::Dated(self.peers.date_ms(self.seat).await?));
            }
        }
        Some(())
    }
}
