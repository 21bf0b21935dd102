//! The rows whose input and output are kept for audits, at the gateway and, once drawn, at an auditor.
//!
//! Invariant: they exceed their limit by no more than one session for each user. That one is why nobody
//! can leave another without room.

use hearthmesh_protocol::Share;
use rustc_hash::FxHashMap;

type User = Option<u64>;

#[derive(Debug, Default)]
pub(crate) struct Holdings {
    /// What the gateway has memory for, and what the auditors have. None for no limit.
    pub(crate) own_rows_max: Option<u64>,
    pub(crate) auditors_rows_max: Option<u64>,
    /// The gateway's share of the auditors'.
    pub(crate) share: Share,
    /// Each attempt's serial, user and rows.
    attempts: Vec<(u64, User, u64)>,
    by_user: FxHashMap<User, u64>,
    rows: u64,
}

impl Holdings {
    fn rows_max(&self) -> Option<u64> {
        let at_auditors = self.auditors_rows_max.map(|rows| self.share.of(rows));
        self.own_rows_max.into_iter().chain(at_auditors).min()
    }

    pub(crate) fn has_room(&self, user: User, rows: u32) -> bool {
        let own = self.by_user.get(&user).copied().unwrap_or(0);
        self.rows_max().is_none_or(|max| fits(own, self.rows, rows.into(), max))
    }

    /// The same for full checks that are under way, and for look-backs. Each have half as much, apart.
    pub(crate) fn has_room_beside(&self, own: u64, all: u64, rows: u64) -> bool {
        self.rows_max().is_none_or(|max| fits(own, all, rows, max / 2))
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

/// A user may hold as much as is left free, so one alone gets half.
fn fits(own: u64, all: u64, more: u64, max: u64) -> bool {
    own == 0 || own + all + 2 * more <= max
}
