//! The pieces of proof that have come ahead of their records.

use std::collections::VecDeque;

use bytes::Bytes;
use hearthmesh_protocol::{Parcel, Record};

/// Beyond either the oldest are dropped, and asked for again if their record still comes.
const BYTES_MAX: usize = 128 << 20;
const PIECES_MAX: usize = 1_024;

/// Each behind its hash, oldest first.
#[derive(Debug, Default)]
pub(super) struct Pieces(VecDeque<([u8; 32], Bytes)>);

impl Pieces {
    pub(super) fn add(&mut self, piece: Bytes) {
        self.0.push_back((blake3::hash(&piece).into(), piece));
        while self.0.len() > PIECES_MAX || self.bytes() > BYTES_MAX {
            self.0.pop_front();
        }
    }

    /// Gives all `records` with their pieces, or else the hashes of those that have yet to come.
    pub(super) fn assemble(&mut self, records: Vec<Record>) -> Result<Vec<Parcel>, Vec<[u8; 32]>> {
        let named = Vec::from_iter(records.iter().flat_map(Record::attachments).map(|it| it.hash));
        let lacking = Vec::from_iter(named.iter().copied().filter(|it| self.get(it).is_none()));
        if !lacking.is_empty() {
            return Err(lacking);
        }
        let with_pieces = |record: Record| {
            let pieces = record.attachments().filter_map(|it| self.get(&it.hash)).collect();
            Parcel { record, pieces }
        };
        let parcels = records.into_iter().map(with_pieces).collect();
        self.0.retain(|(hash, _)| !named.contains(hash));
        Ok(parcels)
    }

    /// Whether pieces of so many `bytes` can all be here at once.
    pub(super) fn can_hold(bytes: usize) -> bool {
        bytes <= BYTES_MAX
    }

    fn get(&self, hash: &[u8; 32]) -> Option<Bytes> {
        self.0.iter().find(|(own, _)| own == hash).map(|(_, piece)| piece.clone())
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(_, piece)| piece.len()).sum()
    }
}
