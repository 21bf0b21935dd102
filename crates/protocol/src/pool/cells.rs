//! What the pool file says of cells.

use super::{Peer, Pool, PoolError};
use crate::{Cell, PublicKey};

impl Pool {
    /// All that it has, in order.
    pub fn cells(&self) -> impl Iterator<Item = Cell> + Clone + use<> {
        let last = self.gateways.iter().chain(&self.auditors).map(|it| it.cell).max();
        Cell::all(last.unwrap_or_default().index() + 1)
    }

    /// The cell of the gateway or auditor with this `key`. For any other it is the first.
    pub fn cell_of(&self, key: PublicKey) -> Cell {
        let mut nodes = self.gateways.iter().chain(&self.auditors);
        nodes.find(|it| it.key == key).map_or(Cell::FIRST, |it| it.cell)
    }

    /// The gateways of `cell`, each with its index among all.
    pub fn gateways_in(&self, cell: Cell) -> impl Iterator<Item = (usize, &Peer)> {
        self.gateways.iter().enumerate().filter(move |(_, it)| it.cell == cell)
    }

    /// The same for its auditors.
    pub fn auditors_in(&self, cell: Cell) -> impl Iterator<Item = (usize, &Peer)> {
        self.auditors.iter().enumerate().filter(move |(_, it)| it.cell == cell)
    }

    /// Each cell has to be able to serve and to audit by itself.
    pub(super) fn check_cells(&self) -> Result<(), PoolError> {
        if self.verifiers.iter().any(|it| !it.cell.is_first()) {
            return Err(PoolError::VerifierInCell);
        }
        let auditors = self.auditors_needed();
        let is_short = |cell: &Cell| {
            self.gateways_in(*cell).count() == 0 || self.auditors_in(*cell).count() < auditors
        };
        self.cells()
            .find(is_short)
            .map_or(Ok(()), |cell| Err(PoolError::ShortCell { cell, auditors }))
    }

    /// Whether each seat that both have is in the same cell as in `other`. One that was freed may have gone to another.
    pub fn keeps_cells_of(&self, other: &Self) -> bool {
        let gateways = self.gateways.iter().zip(&other.gateways);
        let auditors = self.auditors.iter().zip(&other.auditors);
        gateways.chain(auditors).all(|(own, other)| own.cell == other.cell)
    }
}
