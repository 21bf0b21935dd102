//! Which records go to which other trusted nodes.
//!
//! - A node's own findings and taints go to two, if any are in reach, so that they outlive its disk in an outage.
//! - Once the ledger is late, so do answers' later volunteers, without whom a verdict would miss those answers.
//!   Taints then go to every gateway too, so that none shows a better label in the moment when the ledger is back.
//! - A gateway gives its bans to all, so that they outlive a restore of the ledger.
//! - A hit that the ledger has refused goes to a gateway, since no other node can repair it. Its carrier keeps it
//!   until the ledger has the hit, since that gateway may lose its disk.

use std::sync::Arc;

use hearthmesh_protocol::{Parcel, Record};

use super::{Content, Held, Origin, Outbox, Step, one_call, pieces::Pieces};

const COPIES_WANTED: usize = 2;
/// A ledger that answers sooner is as quick as a copy. Each copy costs it a further entry, and a failure in a large
/// pool moves thousands of answers.
const LEDGER_LATE_MS: u64 = 250;
/// A carrier that has failed is passed over for this long, and is the last choice afterwards.
const REST_MS: u64 = 1_000;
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
    /// An auditor or a verifier, which only carries them.
    Other,
}

/// Records to offer another node.
#[derive(Clone, Debug)]
pub struct Consignment {
    /// That node's index among the peers that the outbox was made with.
    pub peer: usize,
    /// What it is to carry.
    pub parcels: Vec<Arc<Parcel>>,
}

/// Another trusted node.
#[derive(Debug)]
pub(super) struct Carrier {
    kind: NodeKind,
    /// So many of the first bans it has been given since this node started.
    bans_given: usize,
    rests_until_ms: u64,
    under_way: Option<Load>,
}

/// What one call holds.
#[derive(Debug)]
enum Load {
    /// The waiting records at these places.
    Records(Vec<u64>),
    /// So many of the next bans.
    Bans(usize),
}

impl Carrier {
    pub(super) fn new(kind: NodeKind) -> Self {
        Self { kind, bans_given: 0, rests_until_ms: 0, under_way: None }
    }
}

impl Outbox {
    /// The next call to a peer that has none under way. It has to come to [`handle_copied`](Self::handle_copied).
    pub fn poll_copy(&mut self, now_ms: u64) -> Option<Consignment> {
        let is_free = |it: &Carrier| it.under_way.is_none() && now_ms >= it.rests_until_ms;
        let mut free = (0..self.carriers.len()).filter(|peer| is_free(&self.carriers[*peer]));
        let (peer, (load, parcels)) =
            free.find_map(|peer| Some((peer, self.load_for(now_ms, peer)?)))?;
        self.carriers[peer].under_way = Some(load);
        Some(Consignment { peer, parcels })
    }

    /// The call to `peer` has ended, and its records are on that node's disk if it `is_taken`.
    pub fn handle_copied(&mut self, now_ms: u64, peer: usize, is_taken: bool) {
        let carrier = &mut self.carriers[peer];
        match carrier.under_way.take().filter(|_| is_taken) {
            None => {
                carrier.rests_until_ms = now_ms + REST_MS;
                self.preferred.retain(|it| *it != peer);
                self.preferred.push(peer);
            }
            Some(Load::Bans(count)) => carrier.bans_given += count,
            Some(Load::Records(places)) => {
                let is_gateway = carrier.kind == NodeKind::Gateway;
                for place in places {
                    let Some(held) = self.waiting.get_mut(&place) else { continue };
                    held.copied_to.insert(peer);
                    let needs_repair = matches!(held.step, Step::Repair(_));
                    if needs_repair && is_gateway && self.kind == NodeKind::Other {
                        held.step = Step::Delivery(now_ms + (REPAIR_WAIT_MS << held.repairs_asked));
                        held.repairs_asked += 1;
                        if held.repairs_asked == REPAIRS_ASKED_MAX {
                            let id = held.id;
                            self.withdraw(id);
                        }
                    }
                }
            }
        }
    }

    /// Whether every peer has all bans, or has just failed to take them.
    pub fn are_bans_given(&self, now_ms: u64) -> bool {
        let is_done = |it: &Carrier| it.bans_given == self.bans.len() || now_ms < it.rests_until_ms;
        self.carriers.iter().all(is_done)
    }

    fn load_for(&self, now_ms: u64, peer: usize) -> Option<(Load, Vec<Arc<Parcel>>)> {
        let due = self.waiting.iter().filter(|(_, held)| self.is_for(now_ms, held, peer));
        let (places, parcels) = one_call(due);
        if !parcels.is_empty() {
            return Some((Load::Records(places), parcels));
        }
        let bans = self.bans[self.carriers[peer].bans_given..].iter().take(BANS_PER_CALL);
        let bans = bans.filter(|_| self.kind == NodeKind::Gateway);
        let parcels = Vec::from_iter(bans.map(|ban| Arc::new(Record::Ban(*ban).into())));
        (!parcels.is_empty()).then_some((Load::Bans(parcels.len()), parcels))
    }

    fn is_for(&self, now_ms: u64, held: &Held, peer: usize) -> bool {
        if self.kind == NodeKind::Other && matches!(held.step, Step::Repair(_)) {
            let is_gateway = |it: &usize| self.carriers[*it].kind == NodeKind::Gateway;
            return self.in_reach(now_ms).find(is_gateway) == Some(peer);
        }
        if held.stored.origin != Origin::Own || held.copied_to.contains(&peer) {
            return false;
        }
        let is_late = self.unanswered_since_ms.is_some_and(|ms| now_ms >= ms + LEDGER_LATE_MS);
        let needs_copies = match held.content {
            Content::Taints { .. } if is_late && self.carriers[peer].kind == NodeKind::Gateway => {
                return true;
            }
            Content::Taints { .. } => true,
            Content::Finding => Pieces::can_hold(held.bytes()),
            Content::LaterVolunteers { .. } => is_late,
            Content::Ban | Content::Other => false,
        };
        let wanted = COPIES_WANTED.saturating_sub(held.copied_to.len());
        let lacking = self.in_reach(now_ms).filter(|it| !held.copied_to.contains(it));
        needs_copies && lacking.take(wanted).any(|it| it == peer)
    }

    /// The peers that have not just failed, best first.
    fn in_reach(&self, now_ms: u64) -> impl Iterator<Item = usize> {
        self.preferred.iter().copied().filter(move |it| now_ms >= self.carriers[*it].rests_until_ms)
    }
}
