//! Cells: the parts of a pool that share nothing but the ledger.
//!
//! The pool file gives each gateway and auditor a cell, and an invitation gives its volunteer one.
//!
//! Invariant: nobody's cell ever changes. So only the gateways of one cell ever give a volunteer work, and
//! that cell's settlement clock alone keeps promise 2 for it.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// As many as an invitation can tell apart.
pub const CELLS_MAX: usize = 64;

/// A cell's number, from 0. A pool that names none is all in cell 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
#[serde(try_from = "usize", into = "usize")]
pub struct Cell(u8);

/// No cell has that number.
#[derive(Debug, thiserror::Error)]
#[error("a cell is a number from 0 to {}", CELLS_MAX - 1)]
pub struct NoSuchCell;

impl Cell {
    /// The one that every pool has.
    pub const FIRST: Self = Self(0);

    /// Those of a pool that has so many.
    pub fn all(cells: usize) -> impl Iterator<Item = Self> + Clone {
        (0..cells.min(CELLS_MAX) as u8).map(Self)
    }

    /// That of the node with this `index`, if nodes are dealt over so many `cells` in turn.
    pub fn in_turn(index: usize, cells: usize) -> Self {
        Self((index % cells.clamp(1, CELLS_MAX)) as u8)
    }

    /// Its number.
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// Whether it goes without saying.
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl TryFrom<usize> for Cell {
    type Error = NoSuchCell;

    fn try_from(index: usize) -> Result<Self, NoSuchCell> {
        if index < CELLS_MAX { Ok(Self(index as u8)) } else { Err(NoSuchCell) }
    }
}

impl From<Cell> for usize {
    fn from(cell: Cell) -> Self {
        cell.index()
    }
}

impl FromStr for Cell {
    type Err = NoSuchCell;

    fn from_str(text: &str) -> Result<Self, NoSuchCell> {
        text.parse::<usize>().map_err(|_| NoSuchCell)?.try_into()
    }
}

/// A pipeline of some cell. It is one number, which in the first cell is its index, as in format 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pipeline(u32);

impl Pipeline {
    /// More than a cell has.
    pub const PER_CELL: usize = 1 << 24;

    /// The one with this `index` in `cell`.
    pub fn new(cell: Cell, index: usize) -> Self {
        Self((cell.index() * Self::PER_CELL + index) as u32)
    }

    /// The cell that it is in.
    pub fn cell(self) -> Cell {
        Cell::in_turn(self.0 as usize / Self::PER_CELL, CELLS_MAX)
    }

    /// Its index there.
    pub fn index(self) -> usize {
        self.0 as usize % Self::PER_CELL
    }
}
