//! How long the audit of an unusually long session would take, going by earlier audits.
//!
//! Invariants:
//! - A volunteer that is slow to open, or an auditor that is paused, lengthens no forecast once one
//!   audit of that size has been quick.
//! - No user's own sessions, however many, make a length usual beside other users'.
//! - Sessions that are still open count too, since the first to end are the shortest.

use std::collections::VecDeque;

use hearthmesh_protocol::STEP_ROWS_MAX;
use rustc_hash::FxHashMap;

/// A session is unusual if it is longer than one step, and than so many times the median.
const UNUSUAL: f32 = 4.0;
/// The median begins as that of so many sessions, and of those that are open when the last of them ends.
const FIRST_SESSIONS: usize = 32;
/// Each later one moves it by this factor.
const MEDIAN_STEP: f32 = 1.02;
/// So many users are remembered.
const USERS_MAX: usize = 32;

/// A session's user, and the rows that it has so far.
pub(crate) type Length = (Option<u64>, u32);

#[derive(Debug, Default)]
pub(crate) struct Durations {
    median_rows: Option<f32>,
    /// The rows of the first sessions, sorted.
    first_rows: Vec<u32>,
    /// The latest users, each with the rows of its latest session. A first turn would say too little.
    users: VecDeque<(u64, f32)>,
    /// For each power of two of rows, the quickest audit of a whole route, in milliseconds for each row.
    quickest: [Option<f32>; u32::BITS as usize],
}

impl Durations {
    /// One has ended, while others are `open`.
    pub(crate) fn handle_session(
        &mut self,
        (user, rows): Length,
        open: impl Iterator<Item = Length>,
    ) {
        self.median_rows = Some(self.median_with(rows, open));
        let Some(user) = user else { return };
        self.users.retain(|it| it.0 != user);
        self.users.push_front((user, rows as f32));
        self.users.truncate(USERS_MAX);
    }

    fn median_with(&mut self, rows: u32, open: impl Iterator<Item = Length>) -> f32 {
        match self.median_rows.filter(|_| self.first_rows.len() == FIRST_SESSIONS) {
            Some(median) if rows as f32 > median => median * MEDIAN_STEP,
            Some(median) => median / MEDIAN_STEP,
            None => {
                self.first_rows.push(rows);
                let mut all = Vec::from_iter(open.map(|it| it.1).chain(self.first_rows.clone()));
                all.sort_unstable();
                all[(all.len() - 1) / 2] as f32
            }
        }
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

    /// Whether it is unusual for at least half of the other users, with and without the sessions that are `open`.
    /// If there are none here, that may be since they are at another gateway, or have yet to come.
    pub(crate) fn is_unusual_for_others(
        &self,
        rows: u32,
        user: u64,
        open: impl Iterator<Item = Length>,
    ) -> bool {
        is_beyond(rows, 0.0)
            && is_beyond_others(rows, user, self.users.iter().copied())
            && is_beyond_others(rows, user, self.longest_of_each_user(open).into_iter())
    }

    fn longest_of_each_user(&self, open: impl Iterator<Item = Length>) -> FxHashMap<u64, f32> {
        let mut users = FxHashMap::from_iter(self.users.iter().copied());
        for (user, rows) in open.filter_map(|(user, rows)| Some((user?, rows as f32))) {
            users.entry(user).and_modify(|it| *it = rows.max(*it)).or_insert(rows);
        }
        users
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

fn is_beyond_others(rows: u32, user: u64, users: impl Iterator<Item = (u64, f32)>) -> bool {
    let others = users.filter(|it| it.0 != user);
    others.map(|it| if is_beyond(rows, it.1) { 1 } else { -1 }).sum::<i32>() >= 0
}

fn size(rows: u32) -> usize {
    rows.max(1).ilog2() as usize
}
