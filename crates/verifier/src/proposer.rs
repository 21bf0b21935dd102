//! How batches, and what the operator signs, get into the ledger.
//!
//! Notices come straight to verifiers, since a gateway is the very node that may have been stolen.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use hearthmesh_host::{Keyring, date_ms};
use hearthmesh_ledger::{Ledger, Refusal, Seat};
use hearthmesh_protocol::{Batch, BatchId, Notice, Report, SignedAnswers, SignedPool, decode};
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
            if !self.ledger.is_in_touch() {
                let seats = 0..self.keyring.pool().verifiers.len();
                join_all(seats.filter(|seat| *seat != self.seat).map(ask)).await;
            }
        }
    }

    /// Gives the ledger the revocations that it has lost, for ever. A verifier keeps only those that the
    /// ledger once took, so they need not be the present issuer's.
    pub async fn report_revocations(&self) -> ! {
        loop {
            let missing = self.keyring.revocations_to_report().await;
            match self.ledger.leader().filter(|_| self.ledger.is_in_touch()) {
                Some(leader) if leader == self.seat => _ = self.submit(missing, Vec::new()).await,
                Some(leader) => _ = self.peers.relay(leader, ToPeer::Notices(missing)).await,
                None => {}
            }
        }
    }

    /// On the leader: saves `notices` and `batches`. Gives the version of a roster that shows all that came of
    /// them, unless some [must wait](hearthmesh_judge::must_wait).
    /// A pool file that is later than the ledger's goes first, and so does the first.
    pub async fn submit(
        &self,
        mut notices: Vec<Notice>,
        mut batches: Vec<Batch>,
    ) -> Result<Option<u64>, Refusal> {
        if self.date_enrolments(&mut batches).await.is_none() {
            return Ok(None);
        }
        let own = self.keyring.pool();
        if self.keyring.register().pool.as_ref().is_none_or(|saved| own.succeeds(saved)) {
            notices.splice(..0, SignedPool::try_from(own.text.clone()).map(Notice::Pool));
        }
        if !notices.is_empty() {
            let id =
                BatchId { gateway: BatchId::VERIFIER, incarnation: rand::random(), sequence: 1 };
            let time_ms = batches.first().map_or_else(date_ms, |batch| batch.time_ms);
            let reports = notices.into_iter().map(Report::Notice).collect();
            batches.insert(0, Batch { id, time_ms, entropy: rand::random(), reports });
        }
        let ids = Vec::from_iter(batches.iter().map(|it| it.id));
        let outcome = |StateMachine { judge, .. }: &StateMachine| {
            ids.iter().all(|id| judge.has_applied(*id)).then(|| judge.roster().version)
        };
        self.propose(Entry { batches, ..Entry::default() }, outcome).await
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
        let attachments = proofs.flat_map(|it| &it.attachments).map(|it| it.hash).collect();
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
