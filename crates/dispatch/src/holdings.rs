//! The rows whose input and output are kept for audits, at the gateway and, once drawn, at an auditor.
//!
//! Invariant: they exceed their limit by no more than one session for each user. That one is why nobody
//! can leave another without room.

use rustc_hash::FxHashMap;

type User = Option<u64>;

#[derive(Debug, Default)]
pub(crate) struct Holdings {
    /// None for no limit.
    pub(crate) rows_max: Option<u64>,
    /// Each attempt's serial, user and rows.
    attempts: Vec<(u64, User, u64)>,
    by_user: FxHashMap<User, u64>,
    rows: u64,
}

impl Holdings {
    /// A user may hold as much as is left free, so one alone gets half.
    pub(crate) fn has_room(&self, user: User, rows: u32) -> bool {
        let own = self.by_user.get(&user).zip(self.rows_max);
        own.is_none_or(|(own, max)| own + self.rows + 2 * u64::from(rows) <= max)
    }

    pub(crate) fn add(&mut self, serial: u64, user: User, rows: u32) {
        self.attempts.push((serial, user, rows.into()));
        *self.by_user.entry(user).or_default() += u64::from(rows);
        self.rows += u64::from(rows);
    }

    pub(crate) fn retain(&mut self, is_needed: impl Fn(u64) -> bool) {
        for (_, user, rows) in self.attempts.extract_if(.., |it| !is_needed(it.0)) {
            self.by_user.entry(user).and_modify(|own| *own -= rows);
            self.rows -= rows;
        }
        self.by_user.retain(|_, own| *own > 0);
    }
}
