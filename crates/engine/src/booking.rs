//! What a session counts for in a volunteer's KV caches. Volunteers and gateways must count alike.

use hearthmesh_exact::PAGE_ROWS;
use hearthmesh_model::Model;

use crate::room::{PLANNED_ROWS, Room};

/// Beside its pages a session takes a share of each batch, so a very short one counts for this many rows.
const PAGED_ROWS_MIN: usize = 4 * PAGE_ROWS;

/// How a pool's KV caches grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Booking {
    /// Each session has a cache of its own, which doubles.
    Doubling,
    /// Sessions share small pages, as those of a converted model do.
    Paged,
}

impl Booking {
    /// That of the pool which serves `model`.
    pub fn of(model: &Model) -> Self {
        if model.is_converted() { Self::Paged } else { Self::Doubling }
    }

    /// A volunteer says how many sessions of this length fit at once. Longer ones use what others leave.
    pub fn planned_rows(self) -> usize {
        match self {
            Self::Doubling => PLANNED_ROWS,
            Self::Paged => PAGED_ROWS_MIN,
        }
    }

    /// Beyond that length, a cache grows by so many rows at a time.
    pub fn growth_rows(self) -> usize {
        self.cache_rows(self.planned_rows() + 1) - self.planned_rows()
    }

    /// The rows that a session takes if it grows to `rows`. A volunteer takes on no more sessions than fit
    /// at the planned length, so a shorter one counts for that.
    pub fn cache_rows(self, rows: usize) -> usize {
        let needed = match self {
            Self::Doubling => Room::needed(rows),
            Self::Paged => rows.next_multiple_of(PAGE_ROWS),
        };
        needed.max(self.planned_rows())
    }
}
