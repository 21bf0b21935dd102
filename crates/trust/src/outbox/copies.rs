//! Which records go to which other trusted nodes.
//!
//! - A gateway's findings, taints and later volunteers go to two, if any are in reach, so that they outlive its disk.
//! - One copy of later volunteers is on no verifier, since a restore is what they are kept for.
//! - Taints go to all, so that no gateway shows a better label while one waits. So do later volunteers, once one of
//!   them is flagged.
//! - No copy is taken on trust for long. Nodes that share records ask each other for their starts, and one that has
//!   started anew or fallen silent counts as having none. So its copies are made again.
//! - Only gateways can call every other node. If the one that gave a record goes, a gateway that carries it takes its
//!   place, and any other carrier gives it to a gateway.
//! - A gateway gives its bans to all, so that they outlive a restore of the ledger.
//! - What a node declines is offered again, unless it is a finding: that node may only lack the latest pool file.
//! - A hit that the ledger has refused goes to a gateway, since no other node can repair it. Its carrier keeps it
//!   until the ledger has the hit, since that gateway may lose its disk.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use hearthmesh_protocol::{Carried, Epoch, NodeStart, Parcel, Record, RecordId};

use super::{
    Origin, Outbox,
    held::{Content, Held, Step},
    one_call,
    pieces::Pieces,
};

const COPIES_WANTED: usize = 2;
/// A carrier that has failed is passed over for this long, and is the last choice afterwards.
const REST_MS: u64 = 1_000;
/// So often a peer is given the kept records that it should have, or else asked for its start.
const VISIT_EVERY_MS: u64 = 1_000;
/// A peer that has answered no call for this long may be gone for good.
const GONE_AFTER_MS: u64 = 5_000;
/// A carried finding is passed on only if the ledger is so late. One that it refuses would go round for ever.
const LEDGER_LATE_MS: u64 = 2_000;
/// A gateway gets this long for a repair, and twice as long each further time.
const REPAIR_WAIT_MS: u64 = 2_000;
/// Some nine hours in all. A hit that the ledger still lacks then is taken for a thief's.
const REPAIRS_ASKED_MAX: u32 = 15;
/// Some 50 kB.
const BANS_PER_CALL: usize = 512;

/// What an outbox needs to know of a trusted node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeKind {
    /// It makes findings, and can repair them.
    Gateway,
    /// It only carries them, and a restore begins with the loss of its disk.
    Verifier,
    /// Any other only carries them.
    Other,
}

/// Records to offer another node.
#[derive(Clone, Debug)]
pub struct Consignment {
    /// That node's index among the peers that the outbox was made with.
    pub peer: usize,
    /// What it is to carry. With none, it is only asked for its start.
    pub parcels: Vec<Arc<Parcel>>,
}

/// Another trusted node.
#[derive(Debug)]
pub(super) struct Carrier {
    pub kind: NodeKind,
    /// Its start, and when that was last heard of.
    heard: Option<(NodeStart, u64)>,
    /// So many of the first bans it has been given in that start.
    bans_given: usize,
    /// The bans and the news of answers that it has declined in that start.
    declined: BTreeSet<RecordId>,
    /// Its last on the taints that wait there. None if it has to be asked anew.
    pub word: Option<Word>,
    rests_until_ms: u64,
    visit_ms: u64,
    under_way: Option<Load>,
}

/// What a peer has said of the taints that it holds. See [`Carried`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Word {
    pub said_ms: u64,
    pub is_clear: bool,
    pub delivered_in: Option<Epoch>,
}

/// What one call holds.
#[derive(Debug)]
enum Load {
    /// These records.
    Records(Vec<RecordId>),
    /// The bans at these positions.
    Bans(Range<usize>),
}

impl Carrier {
    pub(super) fn new(kind: NodeKind) -> Self {
        Self {
            kind,
            heard: None,
            word: None,
            bans_given: 0,
            declined: BTreeSet::new(),
            rests_until_ms: 0,
            visit_ms: 0,
            under_way: None,
        }
    }
}

impl Outbox {
    /// The next call to a peer that has none under way. It has to come to [`handle_copied`](Self::handle_copied).
    pub fn poll_copy(&mut self, now_ms: u64) -> Option<Consignment> {
        for peer in 0..self.carriers.len() {
            let carrier = &self.carriers[peer];
            if carrier.under_way.is_some() || now_ms < carrier.rests_until_ms {
                continue;
            }
            let next = self.urgent_load(now_ms, peer).or_else(|| self.visit(now_ms, peer));
            if let Some((load, parcels)) = next {
                self.carriers[peer].under_way = Some(load);
                return Some(Consignment { peer, parcels });
            }
        }
        None
    }

    /// The call to `peer` has ended, with this `reply` if it has not failed.
    pub fn handle_copied(&mut self, now_ms: u64, peer: usize, reply: Option<Carried>) {
        let load = self.carriers[peer].under_way.take();
        let Some((load, reply)) = load.zip(reply) else {
            return self.handle_failure(now_ms, peer);
        };
        let Carried { start, declined, is_clear, delivered_in } = reply;
        self.carriers[peer].word = Some(Word { said_ms: now_ms, is_clear, delivered_in });
        match load {
            Load::Bans(given) => {
                self.note_holder(now_ms, (peer, start), &[]);
                declined.into_iter().for_each(|id| self.note_declined(now_ms, peer, id));
                // Unless it has started anew since it was given the earlier ones.
                if self.carriers[peer].bans_given == given.start {
                    self.carriers[peer].bans_given = given.end;
                }
            }
            Load::Records(ids) => {
                let (left, taken): (Vec<_>, _) =
                    ids.into_iter().partition(|id| declined.contains(id));
                self.note_holder(now_ms, (peer, start), &taken);
                taken.into_iter().for_each(|id| self.note_repair_asked(now_ms, id));
                for id in left {
                    self.note_declined(now_ms, peer, id);
                    self.adopt(id);
                }
            }
        }
    }

    fn note_declined(&mut self, now_ms: u64, peer: usize, id: RecordId) {
        let Some(held) = self.held_mut(id) else { return };
        held.declined_by.insert(peer);
        if held.record().finding().is_none() {
            let carrier = &mut self.carriers[peer];
            if carrier.declined.is_empty() {
                carrier.visit_ms = now_ms + VISIT_EVERY_MS;
            }
            carrier.declined.insert(id);
        }
    }

    fn handle_failure(&mut self, now_ms: u64, peer: usize) {
        self.preferred.retain(|it| *it != peer);
        self.preferred.push(peer);
        let carrier = &mut self.carriers[peer];
        carrier.rests_until_ms = now_ms + REST_MS;
        if carrier.heard.is_some_and(|(_, heard_ms)| now_ms >= heard_ms + GONE_AFTER_MS) {
            self.forget_copies_at(peer);
        }
    }

    /// In this `start`, `peer` has the records with these `ids`.
    pub(super) fn note_holder(
        &mut self,
        now_ms: u64,
        (peer, start): (usize, NodeStart),
        ids: &[RecordId],
    ) {
        let carrier = &mut self.carriers[peer];
        if carrier.heard.replace((start, now_ms)).is_some_and(|(earlier, _)| earlier != start) {
            carrier.bans_given = 0;
            carrier.declined.clear();
            self.forget_copies_at(peer);
        }
        for id in ids {
            self.carriers[peer].declined.remove(id);
            self.held_mut(*id).map(|held| held.holders.insert(peer));
        }
    }

    fn forget_copies_at(&mut self, peer: usize) {
        for held in self.waiting.values_mut().chain(self.kept.values_mut()) {
            held.declined_by.remove(&peer);
            if held.holders.remove(&peer) {
                held.is_spread_by_giver = false;
            }
        }
    }

    /// A peer has taken this record. If that was for its repair, the ledger is asked again after a while.
    fn note_repair_asked(&mut self, now_ms: u64, id: RecordId) {
        if self.kind != NodeKind::Gateway
            && let Some(held) = self.held_mut(id).filter(|it| matches!(it.step, Step::Repair(_)))
        {
            held.step = Step::Delivery(now_ms + (REPAIR_WAIT_MS << held.repairs_asked));
            held.repairs_asked += 1;
            if held.repairs_asked == REPAIRS_ASKED_MAX {
                self.withdraw(id);
            }
        }
    }

    /// The ledger is in reach again. It may have been restored meanwhile, so peers' earlier words no longer count.
    pub fn handle_outage_end(&mut self) {
        for carrier in &mut self.carriers {
            (carrier.word, carrier.visit_ms) = (None, 0);
        }
    }

    /// Whether every peer has all bans, or has just failed to take them.
    pub fn are_bans_given(&self, now_ms: u64) -> bool {
        let is_done = |it: &Carrier| it.bans_given == self.bans.len() || now_ms < it.rests_until_ms;
        self.carriers.iter().all(is_done)
    }

    /// What `peer` has to be given at once: records that the ledger lacks, and bans.
    fn urgent_load(&self, now_ms: u64, peer: usize) -> Option<(Load, Vec<Arc<Parcel>>)> {
        let from = self.carriers[peer].bans_given;
        let next = from..self.bans.len().min(from + BANS_PER_CALL);
        let bans = || {
            let parcels =
                self.bans[next.clone()].iter().map(|ban| Arc::new(Record::Ban(*ban).into()));
            let is_due = self.kind == NodeKind::Gateway && !next.is_empty();
            is_due.then(|| (Load::Bans(next.clone()), parcels.collect()))
        };
        // Later volunteers go last and apart, since their room may be full.
        let due = self.waiting.values().filter(|held| self.is_for(now_ms, held, peer));
        load_of(due.clone().filter(|it| !it.is_of_later_volunteers()))
            .or_else(bans)
            .or_else(|| load_of(due))
    }

    /// The regular call to `peer`, if it is due. The kept records are many, so they are looked through only then.
    fn visit(&mut self, now_ms: u64, peer: usize) -> Option<(Load, Vec<Arc<Parcel>>)> {
        if now_ms < self.carriers[peer].visit_ms {
            return None;
        }
        let due = self.kept.values().filter(|held| self.is_for(now_ms, held, peer));
        let load =
            load_of(due.clone().filter(|it| !it.is_of_later_volunteers())).or_else(|| load_of(due));
        if load.is_some() {
            return load;
        }
        let carrier = &mut self.carriers[peer];
        carrier.visit_ms = now_ms + VISIT_EVERY_MS;
        carrier.declined.retain(|id| self.places.contains_key(id));
        let places = carrier.declined.iter().map(|id| &self.places[id]);
        let declined = load_of(places.filter_map(|it| self.waiting.get(it).or(self.kept.get(it))));
        if declined.is_some() {
            return declined;
        }
        let mut all = self.waiting.values().chain(self.kept.values());
        let is_watched = self.kind == NodeKind::Gateway || all.any(|it| it.holders.contains(&peer));
        // A peer's own call shows its start, but says nothing of its taints, which a gateway has to know.
        let heard_ms = match self.kind {
            NodeKind::Gateway => carrier.word.map(|it| it.said_ms),
            NodeKind::Other | NodeKind::Verifier => carrier.word.and(carrier.heard).map(|it| it.1),
        };
        let was_just_heard = heard_ms.is_some_and(|it| now_ms < it + VISIT_EVERY_MS / 2);
        (is_watched && !was_just_heard).then(|| (Load::Records(Vec::new()), Vec::new()))
    }

    fn is_for(&self, now_ms: u64, held: &Held, peer: usize) -> bool {
        let can_be_called = |it: &usize| {
            self.kind == NodeKind::Gateway || self.carriers[*it].kind == NodeKind::Gateway
        };
        let mut willing =
            self.in_reach(now_ms).filter(can_be_called).filter(|it| !held.declined_by.contains(it));
        let copies_wanted = match self.kind {
            NodeKind::Other | NodeKind::Verifier if matches!(held.step, Step::Repair(_)) => {
                return willing.next() == Some(peer);
            }
            _ if held.is_spread_by_giver || !needs_copies(now_ms, held) => return false,
            NodeKind::Gateway if held.taints() => usize::MAX,
            NodeKind::Gateway => COPIES_WANTED,
            NodeKind::Other | NodeKind::Verifier => 1,
        };
        let outlives_restore = |it: &usize| self.carriers[*it].kind != NodeKind::Verifier;
        if held.content.is_kept()
            && !held.holders.iter().any(outlives_restore)
            && willing.clone().find(outlives_restore) == Some(peer)
        {
            return true;
        }
        let lacking = willing.filter(|it| !held.holders.contains(it));
        lacking.take(copies_wanted.saturating_sub(held.holders.len())).any(|it| it == peer)
    }

    /// The peers that have not just failed, best first.
    fn in_reach(&self, now_ms: u64) -> impl Iterator<Item = usize> + Clone {
        self.preferred.iter().copied().filter(move |it| now_ms >= self.carriers[*it].rests_until_ms)
    }
}

fn needs_copies(now_ms: u64, held: &Held) -> bool {
    match held.content {
        Content::Taints | Content::LaterVolunteers { .. } => true,
        Content::Finding => {
            let is_late =
                matches!(held.step, Step::Delivery(due_ms) if now_ms >= due_ms + LEDGER_LATE_MS);
            Pieces::can_hold(held.bytes()) && (held.stored.origin == Origin::Own || is_late)
        }
        Content::Ban | Content::Other => false,
    }
}

/// As many of the first `records` as go in one call, if there are any.
fn load_of<'a>(records: impl Iterator<Item = &'a Held>) -> Option<(Load, Vec<Arc<Parcel>>)> {
    let (ids, parcels) = one_call(records);
    (!ids.is_empty()).then_some((Load::Records(ids), parcels))
}
