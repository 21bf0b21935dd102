//! How long the audit of an unusually long session would take, going by earlier audits.
//!
//! Invariants:
//! - A volunteer that is slow to open, or an auditor that is paused, lengthens no forecast once one
//!   audit of that size has been quick.
//! - No user's own sessions, however many, make a length usual beside other users'.

use std::collections::VecDeque;

use hearthmesh_protocol::STEP_ROWS_MAX;

/// A session is unusual if it is longer than one step, and than so many times the median.
const UNUSUAL: f32 = 4.0;
/// Each session moves the median by this factor.
const MEDIAN_STEP: f32 = 1.02;
/// So many users are remembered.
const USERS_MAX: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct Durations {
    median_rows: Option<f32>,
    /// The latest users, each with the rows of its latest session. A first turn would say too little.
    users: VecDeque<(u64, f32)>,
    /// For each power of two of rows, the quickest audit of a whole route, in milliseconds for each row.
    quickest: [Option<f32>; u32::BITS as usize],
}

impl Durations {
    pub(crate) fn handle_session(&mut self, rows: u32, user: Option<u64>) {
        let median = self.median_rows.unwrap_or(rows as f32);
        let step = if rows as f32 > median { MEDIAN_STEP } else { MEDIAN_STEP.recip() };
        self.median_rows = Some(median * step);
        let Some(user) = user else { return };
        self.users.retain(|it| it.0 != user);
        self.users.push_front((user, rows as f32));
        self.users.truncate(USERS_MAX);
    }

    pub(crate) fn handle_audit(&mut self, rows: u32, took_ms: u64) {
        let (quickest, each_ms) = (&mut self.quickest[size(rows)], took_ms as f32 / rows as f32);
        *quickest = Some(quickest.map_or(each_ms, |it| it.min(each_ms)));
    }

    pub(crate) fn has_measured(&self, rows: u32) -> bool {
        self.quickest[size(rows)].is_some()
    }

    /// Too many sessions of a usual length slow the pool down, but keep it moving.
    pub(crate) fn is_unusual(&self, rows: u32) -> bool {
        self.median_rows.is_some_and(|median| is_beyond(rows, median))
    }

    /// Whether it is unusual for at least half of the other users. If there are none here, that may be
    /// since they are at another gateway, or have yet to come.
    pub(crate) fn is_unusual_for_others(&self, rows: u32, user: u64) -> bool {
        let others = self.users.iter().filter(|it| it.0 != user);
        is_beyond(rows, 0.0)
            && 2 * others.clone().filter(|it| is_beyond(rows, it.1)).count() >= others.count()
    }

    /// A size that is new takes as long for each row as the next smaller one.
    pub(crate) fn forecast_ms(&self, rows: u32) -> u64 {
        let each_ms = self.quickest[..=size(rows)].iter().rev().flatten().next().unwrap_or(&0.0);
        (each_ms * rows as f32) as u64
    }
}

fn is_beyond(rows: u32, median: f32) -> bool {
    rows > STEP_ROWS_MAX && rows as f32 > UNUSUAL * median
}

fn size(rows: u32) -> usize {
    rows.max(1).ilog2() as usize
}
