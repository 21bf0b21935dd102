//! How long rows are kept.
//!
//! Invariant: what is forgotten never makes a label better. An expired answer keeps its taint for good, and its route
//! for as long as there is room. Once that is given up, its row no longer says that the route is complete.

use std::collections::BTreeMap;

use hearthmesh_protocol::Flag;
use serde::{Deserialize, Serialize};

use crate::{Fact, Rows, rows::RowsV2};

/// Rows expire in steps of this much of the ledger's time.
const EXPIRY_STEP_MS: u64 = 10_000;
/// So many later volunteers of expired answers are kept, in all runs together. They take some 2 MB.
const EXPIRED_LATER_MAX: usize = 1 << 17;

/// One run's rows, with the times at which they expire.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Window {
    pub rows: Rows,
    /// For each time of expiry, the lowest number that has to be kept until then.
    expiries: BTreeMap<u64, u64>,
}

/// A [`Window`] as format 2 stores it.
#[derive(Serialize, Deserialize)]
pub(crate) struct WindowV2 {
    rows: RowsV2,
    expiries: BTreeMap<u64, u64>,
}

impl From<WindowV2> for Window {
    fn from(WindowV2 { rows, expiries }: WindowV2) -> Self {
        Self { rows: rows.into(), expiries }
    }
}

impl From<Window> for WindowV2 {
    fn from(Window { rows, expiries }: Window) -> Self {
        Self { rows: rows.into(), expiries }
    }
}

impl Window {
    /// Keeps all rows from `number` on whole until the horizon has passed `expires_ms`.
    pub fn keep(&mut self, number: u64, expires_ms: u64) {
        let step_ms = expires_ms.checked_next_multiple_of(EXPIRY_STEP_MS).unwrap_or(u64::MAX);
        let lowest = self.expiries.entry(step_ms).or_insert(number);
        *lowest = number.min(*lowest);
    }

    /// Gives how many taints among `rows` are new.
    pub fn merge(&mut self, rows: &Rows, expires_ms: u64) -> u64 {
        let new_taints = (rows.with(Fact::Tainted) - self.rows.with(Fact::Tainted)).len();
        if let Some(first) = rows.first() {
            self.keep(first, expires_ms);
            self.rows.merge(rows);
        }
        new_taints
    }

    /// None once all rows have expired.
    pub fn last_expiry_ms(&self) -> Option<u64> {
        self.expiries.keys().next_back().copied()
    }

    /// The rows below this number have expired.
    pub fn start(&self) -> u64 {
        self.expiries.values().copied().min().unwrap_or(u64::MAX)
    }

    /// Lets the rows expire that are behind `horizon_ms`, and says whether there were any.
    pub fn expire(&mut self, horizon_ms: u64) -> bool {
        let has_moved = self.move_start(horizon_ms);
        if has_moved {
            self.rows.expire_below(self.start());
        }
        has_moved
    }

    /// Drops those rows whole, as format 2 did.
    pub fn drop_expired(&mut self, horizon_ms: u64) {
        if self.move_start(horizon_ms) {
            self.rows.drop_below(self.start());
        }
    }

    fn move_start(&mut self, horizon_ms: u64) -> bool {
        let steps = self.expiries.len();
        self.expiries = self.expiries.split_off(&horizon_ms);
        self.expiries.len() < steps
    }
}

/// Lets the rows of all `windows` expire that are behind `horizon_ms`. If their routes then take too much room, the run
/// that has the most gives up its oldest, and keeps the taints that come of these `flags`.
pub(crate) fn expire_all<'a>(
    windows: impl IntoIterator<Item = &'a mut Window>,
    horizon_ms: u64,
    flags: &[Flag],
) {
    let (mut windows, mut has_any_moved) = (Vec::from_iter(windows), false);
    for window in &mut windows {
        has_any_moved |= window.expire(horizon_ms);
    }
    let size = |it: &Window| it.rows.route_size_below(it.start());
    while has_any_moved
        && windows.iter().map(|it| size(it)).sum::<usize>() > EXPIRED_LATER_MAX
        && let Some(largest) = windows.iter_mut().max_by_key(|it| size(it))
    {
        largest.rows.forget_older_routes(largest.start(), flags);
    }
}
