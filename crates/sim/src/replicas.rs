//! What the testbed's replicas run here: the verifiers' own state machine, with the observer looking on.

use std::{cmp::Reverse, collections::BTreeMap, error::Error, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;
use hearthmesh_host::Keyring;
use hearthmesh_judge::Budget;
use hearthmesh_ledger::{Draft, Hash, Machine, Network, Seat};
use hearthmesh_protocol::{Identity, Record, Report, decode, encode};
use hearthmesh_testbed::Program;
use hearthmesh_trust::Entry;
use hearthmesh_verifier::StateMachine;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    history::{Hop, NodeId},
    keys::Keys,
    observer::Observer,
};

pub struct Replicas {
    /// Is told when a replica has started, since faults start them directly.
    pub started: Notify,
    seats: usize,
    evidence: Identity,
    /// That of each trusted node's latest process.
    keyrings: Mutex<Vec<Arc<Keyring>>>,
    observer: &'static Observer,
}

impl Replicas {
    pub fn new(keys: &Keys, observer: &'static Observer) -> Self {
        let seats = keys.pool.verifiers.len();
        if seats == 1 {
            observer.handle_majority(u64::MAX);
        }
        let keyrings = vec![Keyring::new(Arc::clone(&keys.pool), None); keys.nodes.len()].into();
        Self { started: Notify::new(), seats, evidence: keys.evidence.clone(), keyrings, observer }
    }

    pub fn keyring(&self, node: NodeId) -> Arc<Keyring> {
        self.keyrings.lock()[node].clone()
    }

    /// Leaves a `node` that is about to start with nothing but the pool file that it had last.
    pub fn reset_keyring(&self, node: NodeId) {
        let keyring = &mut self.keyrings.lock()[node];
        *keyring = Keyring::new(keyring.pool(), None);
    }
}

impl Program for Replicas {
    type Machine = Observed;

    fn start(&self, seat: Seat) -> Box<dyn Fn() -> Observed + Send + Sync> {
        self.reset_keyring(seat);
        self.started.notify_one();
        let (keyring, evidence, observer) =
            (self.keyring(seat), self.evidence.clone(), self.observer);
        Box::new(move || {
            let state = StateMachine::new(keyring.clone(), evidence.clone(), Budget::default());
            Observed { state, entries: 0, restores: 0, hits: Vec::new(), observer }
        })
    }

    fn network(&self, network: Arc<dyn Network>) -> Arc<dyn Network> {
        let heard_ms = vec![0; self.seats].into();
        Arc::new(Tapped { network, heard_ms, observer: self.observer })
    }
}

/// A state machine, with what the observer has to know of its log.
pub struct Observed {
    pub state: StateMachine,
    pub entries: u64,
    pub restores: u32,
    /// Those in the findings that it has taken, each with whether listed keys vouched for it.
    hits: Vec<(Hop, bool)>,
    observer: &'static Observer,
}

impl Observed {
    /// Notes the new hits in those of an entry's `records` that have been taken.
    fn note_hits(&mut self, records: &[Record]) -> Option<()> {
        let StateMachine { judge, intake, .. } = &self.state;
        let pool = judge.roster().register.pool.as_ref()?;
        let mut new = BTreeMap::new();
        for finding in records.iter().filter(|it| intake.has(judge, it)).filter_map(Record::finding)
        {
            let hops =
                finding.body.hits().map(|(_, it)| Hop::new(it.hop.request, it.hop.volunteer));
            for hop in hops.filter(|hop| self.hits.iter().all(|(known, _)| known != hop)) {
                // A refused finding looks taken if its repaired copy is in the same entry.
                *new.entry(hop).or_default() |=
                    finding.is_from(pool) && finding.body.is_attested(pool);
            }
        }
        self.hits.extend(new);
        Some(())
    }
}

impl Machine for Observed {
    fn apply(&mut self, command: &[u8]) -> Result<Vec<Draft>, Box<dyn Error + Send + Sync>> {
        let drafts = self.state.apply(command)?;
        self.entries += 1;
        let (_, entry) = Entry::decode(command)?;
        self.note_hits(&entry.records);
        let news = entry.batches.iter().flat_map(|it| &it.reports).filter_map(|it| match it {
            Report::Draws(news) => Some(news),
            _ => None,
        });
        let draws = news.flat_map(|it| &it.opened).map(|it| it.request);
        self.observer.handle_entry(self.entries, &self.state, &self.hits, draws);
        Ok(drafts)
    }

    fn handle_loss(&mut self) {
        self.restores += 1;
        self.state.handle_loss();
    }

    fn snapshot(&self) -> Vec<u8> {
        encode(&(self.entries, self.restores, &self.hits, Bytes::from(self.state.snapshot())))
            .into()
    }

    fn attachments(&self) -> Vec<Hash> {
        self.state.attachments()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        let state: Bytes;
        (self.entries, self.restores, self.hits, state) = decode(snapshot)?;
        self.state.restore(&state)
    }
}

/// One replica's network, which tells the observer when a majority has replied.
struct Tapped {
    network: Arc<dyn Network>,
    /// When each seat last did.
    heard_ms: Mutex<Vec<u64>>,
    observer: &'static Observer,
}

impl Network for Tapped {
    fn call(&self, to: Seat, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let reply = self.network.call(to, request).await?;
            let mut heard_ms = self.heard_ms.lock();
            heard_ms[to] = self.observer.now_ms();
            let latest_first = heard_ms.iter().sorted_by_key(|ms| Reverse(**ms));
            self.observer.handle_majority(*latest_first.take(heard_ms.len() / 2).next_back()?);
            Some(reply)
        })
    }
}
