//! What a gateway has booked of one volunteer's KV caches.
//!
//! Invariants:
//! - An attempt begins only where its rows fit beside those that are booked, and those that are reserved for
//!   sessions ahead of it. One that is longer than the gateway's share begins where no other long one is.
//! - A short session waits for no reservation, and new requests leave an eighth of the rows free for such.
//! - A volunteer's word that it is full takes work from nobody but itself.

use hearthmesh_protocol::{StageSet, VolunteerId};
use serde::{Deserialize, Serialize};

/// How often a gateway tells the others of its [claims](CacheClaim).
pub const CLAIMS_EVERY_MS: u64 = 1_000;
/// New requests leave one part in so many free.
const KEPT_PART: u32 = 8;

/// How a pool's KV caches are counted.
#[derive(Clone, Copy, Debug)]
pub struct CacheSizes {
    /// A volunteer says how many sessions of this length it has room for. A shorter one counts as much.
    pub planned_rows: u32,
    /// A longer one grows by so many rows at a time.
    pub page_rows: u32,
}

impl Default for CacheSizes {
    /// Those of a model that is not converted.
    fn default() -> Self {
        Self { planned_rows: 2_048, page_rows: 1_024 }
    }
}

impl CacheSizes {
    /// What a session of so many `rows` takes.
    pub(crate) fn taken_by(self, rows: u32) -> u64 {
        u64::from(rows).next_multiple_of(self.page_rows.into()).max(self.planned_rows.into())
    }

    /// The rows of so many `sessions` of the planned length.
    pub(crate) fn rows_of(self, sessions: u32) -> u64 {
        u64::from(sessions) * u64::from(self.planned_rows)
    }

    /// Those of them that new requests may book.
    pub(crate) fn rows_for_newcomers(self, sessions: u32) -> u64 {
        self.rows_of(sessions - sessions / KEPT_PART)
    }
}

/// A session's place among those that wait for caches. Lesser ones go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    /// None of its answer has gone to its user.
    pub(crate) is_newcomer: bool,
    pub(crate) number: u64,
}

impl Place {
    const FIRST_NEWCOMER: Self = Self { is_newcomer: true, number: 0 };
    pub(crate) const LAST: Self = Self { is_newcomer: true, number: u64::MAX };
}

/// What an attempt needs at each of its volunteers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Need {
    /// What it is to book.
    pub(crate) rows: CacheRows,
    /// Those of its input so far.
    pub(crate) sure_rows: u64,
    pub(crate) place: Place,
    /// The stages at which only a volunteer that is leaving could hold all that it may come to have.
    pub(crate) tied_to_leavers: StageSet,
    /// Many volunteers have been full, so it tries no further one before this time.
    pub(crate) rests_until_ms: u64,
}

/// Rows of one volunteer for which an answer that has begun is waiting, as other gateways hear of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CacheClaim {
    /// That answer's, in its own gateway's line.
    pub(crate) number: u64,
    pub(crate) volunteer: VolunteerId,
    pub(crate) rows: u64,
}

/// The rows of one attempt, or of all at one volunteer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CacheRows {
    /// Of sessions that soon end.
    pub(crate) short: u64,
    pub(crate) long: u64,
}

impl CacheRows {
    pub(crate) fn all(self) -> u64 {
        self.short + self.long
    }
}

/// One volunteer's.
#[derive(Debug, Default)]
pub(crate) struct Cache {
    booked: CacheRows,
    reserved: Vec<(Place, u64)>,
    overflow: Option<Overflow>,
}

/// It has said that it is full. Other gateways' sessions and declared prefixes take rows too.
#[derive(Clone, Copy, Debug)]
struct Overflow {
    booked_rows: u64,
    until_ms: u64,
}

impl Cache {
    pub(crate) fn booked_rows(&self) -> u64 {
        self.booked.all()
    }

    /// An attempt that had booked so many rows `before` has so many `now`.
    pub(crate) fn rebook(&mut self, before: CacheRows, now: CacheRows) {
        self.booked.short = self.booked.short.saturating_sub(before.short) + now.short;
        self.booked.long = self.booked.long.saturating_sub(before.long) + now.long;
    }

    pub(crate) fn reserve(&mut self, place: Place, rows: u64) {
        self.reserved.push((place, rows));
    }

    pub(crate) fn cancel(&mut self, place: Place) {
        self.reserved.retain(|(other, _)| *other != place);
    }

    /// The rows that are reserved for sessions ahead of this `place`.
    pub(crate) fn reserved_before(&self, place: Place) -> u64 {
        self.reserved.iter().filter(|(other, _)| *other < place).map(|(_, rows)| rows).sum()
    }

    /// What is booked now has proved too much. Until that time, less is.
    pub(crate) fn handle_overflow(&mut self, until_ms: u64) {
        self.overflow = Some(Overflow { booked_rows: self.booked.all(), until_ms });
    }

    /// Whether it can meet a `need`, if it has `whole_rows`, of which such an attempt may fill `usable_rows`.
    pub(crate) fn has_room(
        &self,
        now_ms: u64,
        need: &Need,
        whole_rows: u64,
        usable_rows: u64,
    ) -> bool {
        let rows = self.booked.all() + need.rows.all();
        if self.overflow.is_some_and(|it| now_ms < it.until_ms && rows >= it.booked_rows) {
            return false;
        }
        if need.rows.long == 0 {
            return rows <= whole_rows;
        }
        let reserved = self.reserved_before(need.place);
        self.booked.long + reserved == 0 || rows + reserved <= usable_rows
    }

    /// Whether a long attempt that has booked `own_rows` may have `wanted_rows`. While another answer has paused,
    /// it has to leave that one room within the `usable_rows`.
    pub(crate) fn lets_grow(
        &self,
        own_rows: u64,
        wanted_rows: u64,
        whole_rows: u64,
        usable_rows: u64,
    ) -> bool {
        let rows = self.booked.all().saturating_sub(own_rows) + wanted_rows;
        match self.reserved_before(Place::FIRST_NEWCOMER) {
            0 => self.booked.long <= own_rows || rows <= whole_rows,
            paused_rows => rows + paused_rows <= usable_rows,
        }
    }
}
