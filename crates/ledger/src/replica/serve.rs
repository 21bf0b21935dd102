//! Answering the other replicas.
//!
//! Invariants:
//! - No vote is given to, and nothing is taken from, a replica that lacks this one's pin.
//! - Nothing is taken from a leader whose log differs from what the machine has applied.

use bytes::Bytes;
use openraft::Snapshot;

use super::Replica;
use crate::{
    Fault, Head, Machine, Pin, Record,
    raft::{LogId, Vote},
    rejoin::Incarnations,
    storage::{Image, Lineage},
    wire::{Piece, Reply, Request, Stamped, Testimony},
};

/// Far above the judge's state for ten times the planned pool.
const SNAPSHOT_BYTES_MAX: usize = 1 << 30;

/// The part of a snapshot that has come so far.
#[derive(Default)]
pub struct Arriving {
    /// Who sends it, and where in the log it was taken.
    snapshot: (Option<Vote>, Option<LogId>),
    state: Vec<u8>,
}

impl<M: Machine> Replica<M> {
    /// Answers a peer's call.
    pub async fn handle(&self, request: &[u8]) -> Bytes {
        let reply = match Stamped::decode(request) {
            Some(Stamped { known, holds, message })
                if self.peers.learn(&known).is_ok() && !self.peers.store.hangs() =>
            {
                match self.pin_to_show(&message, &known, holds) {
                    Some(pin) => Some(Reply::Pinned(pin)),
                    None => self.answer(message).await,
                }
            }
            _ => None,
        };
        self.peers.stamp(reply.unwrap_or(Reply::Refused)).encode()
    }

    /// The pin, if `request` is from a candidate or a leader that has yet to say that it holds that.
    /// A leader says so once: whatever is pinned under it is its own doing.
    fn pin_to_show(&self, request: &Request, known: &Incarnations, holds: Head) -> Option<Pin> {
        let ballot = match request {
            Request::PreVote(_) | Request::Vote(_) => None,
            Request::Append(entries) => Some(entries.vote.leader_id),
            Request::Snapshot(piece) => Some(piece.vote.leader_id),
            _ => return None,
        };
        let leader = ballot.map(|it| (it, known.of(it.node_id as usize)));
        let pin = self.peers.store.contents().pin;
        let mut holder = self.holder_of_pin.lock();
        if pin.head.count == 0 || pin.head == holds {
            *holder = leader.or(*holder);
            return None;
        }
        (leader.is_none() || leader != *holder).then_some(pin)
    }

    async fn answer(&self, request: Request) -> Option<Reply> {
        let raft = self.raft.get();
        Some(match request {
            Request::Testify => Reply::Testimony(self.testify().await?),
            Request::PreVote(ask) | Request::Vote(ask) if !self.peers.may_elect(&ask) => {
                Reply::Refused
            }
            Request::PreVote(ask) => {
                let response = raft?.pre_vote(ask).await.ok()?;
                // Only now, since Raft answers after the vote that it may have been saving.
                (!self.peers.store.has_just_voted()).then_some(Reply::Vote(response))?
            }
            Request::Vote(ask) => Reply::Vote(raft?.vote(ask).await.ok()?),
            Request::Append(mut entries) => {
                // Raft believes even a deposed leader about what is committed, but a restore may have lost that.
                let own_vote = self.peers.store.contents().vote;
                if own_vote.is_some_and(|own| entries.vote.leader_id < own.leader_id) {
                    entries.leader_commit = None;
                }
                let mut ids = entries.entries.iter().map(|it| it.log_id).chain(entries.prev_log_id);
                self.may_follow(entries.vote, |own| ids.any(|id| own.contradicts(id)))?;
                let named = entries.entries.iter().flat_map(crate::raft::attachments_of);
                let lacking = self.peers.store.contents().lacks(named);
                if !lacking.is_empty() {
                    return Some(Reply::Lacks(lacking));
                }
                Reply::Append(raft?.append_entries(entries).await.ok()?.map_err(Into::into))
            }
            Request::Verdicts(verdicts) => Reply::Stored(self.receive_verdicts(verdicts).await?),
            Request::Attach(bytes) => {
                self.peers.store.save_attachment(bytes).await.ok()?;
                Reply::More
            }
            Request::Snapshot(piece) => self.receive_piece(piece).await?,
            Request::HandOver(to) => Reply::HandOver(raft?.handle_transfer_leader(to).await.ok()?),
            Request::ReadPoint => {
                let (entries, head) = self.read_point().await?;
                Reply::ReadPoint(entries, head)
            }
        })
    }

    /// Stops the replica if a leader that Raft would follow `differs` from what has been applied. Raft
    /// takes it for granted that none does, and would go on from this machine with that one's entries.
    fn may_follow(&self, leader: Vote, differs: impl FnOnce(&Lineage) -> bool) -> Option<()> {
        self.raft.get()?;
        let contents = self.peers.store.contents();
        let is_current = contents.vote.is_some_and(|own| own.leader_id <= leader.leader_id);
        if is_current && differs(&contents.lineage) {
            self.peers.store.fail(Fault::Parted);
            return None;
        }
        Some(())
    }

    /// The asker's incarnation has been learned by now. So a promise of this replica either shows
    /// in the testimony, or is stamped with that incarnation, even after a restart.
    async fn testify(&self) -> Option<Testimony> {
        let testimony = self.testimony();
        if *self.saved.lock() != testimony.known {
            self.peers.store.save_standing(|_| {}).await.ok()?;
            *self.saved.lock() = testimony.known.clone();
        }
        Some(testimony)
    }

    /// Only committed verdicts are ever sent, so they can be kept whoever leads.
    async fn receive_verdicts(&self, verdicts: Vec<(Record, Bytes)>) -> Option<u64> {
        self.raft.get()?;
        let store = &self.peers.store;
        let stored = || store.contents().verdicts.len() as u64;
        // After a gap, they were meant for an earlier life of this replica.
        let follows_on = verdicts.first().is_some_and(|(first, _)| first.index <= stored() + 1);
        if follows_on {
            verdicts.iter().all(|(record, evidence)| record.covers(evidence)).then_some(())?;
            store.save_verdicts(verdicts).await.ok()?;
        }
        Some(stored())
    }

    async fn receive_piece(&self, piece: Piece) -> Option<Reply> {
        let raft = self.raft.get()?;
        let Piece { vote, meta, head, offset, bytes, is_last, attachments, lineage } = piece;
        self.may_follow(vote, |own| own.parts_from(&lineage))?;
        let lacking = self.peers.store.contents().lacks(&attachments);
        if !lacking.is_empty() {
            return Some(Reply::Lacks(lacking));
        }
        let state = {
            let Arriving { snapshot, state } = &mut *self.arriving.lock();
            let this = (Some(vote), meta.last_log_id);
            if offset == 0 {
                (*snapshot, *state) = (this, Vec::new());
            }
            if *snapshot != this || offset != state.len() || offset > SNAPSHOT_BYTES_MAX {
                return None;
            }
            state.extend_from_slice(&bytes);
            if !is_last {
                return Some(Reply::More);
            }
            Bytes::from(std::mem::take(state))
        };
        // The verdicts may have gone to an earlier life of this replica.
        self.peers.store.contents().head_at(head.count)?;
        let snapshot = Snapshot { meta, snapshot: Image { head, state, attachments, lineage } };
        Some(Reply::Installed(raft.install_full_snapshot(vote, snapshot).await.ok()?.vote))
    }
}
