//! What each bearer token has used, over all gateways and all time. No I/O.
//!
//! Each gateway process, or *run*, counts only its own work, and the rest are copies of other runs' counts.
//!
//! Invariants:
//! - A count only grows, and copies merge by their maximum. So rows may come in any order, any number
//!   of times, and an old disk takes nothing back.
//! - Whoever reads pages until the last has every row as it was then, or later.

use std::{collections::BTreeMap, ops::Bound};

use hearthmesh_host::operator::{Grant, UserId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Some 100 kB, which a slow link carries in time.
const ROWS_PER_PAGE: usize = 1_024;
/// Beyond this no new row is copied, so a thief of a gateway's key cannot fill the others' memory.
const ROWS_MAX: usize = 1 << 20;

/// Tells tokens apart: a user and a serial.
pub type TokenId = (UserId, u64);

/// What a token says of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub user: String,
    pub serial: u64,
    pub budget: Option<u64>,
    pub expires_s: Option<u64>,
}

impl Token {
    pub fn id(&self) -> TokenId {
        (UserId::of(&self.user), self.serial)
    }
}

impl From<&Grant<'_>> for Token {
    fn from(&Grant { user, serial, budget, expires_s, .. }: &Grant<'_>) -> Self {
        Self { user: user.into(), serial, budget, expires_s }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    pub requests: u64,
    pub tokens: u64,
    pub last_used_ms: u64,
}

impl Count {
    pub fn plus(self, other: Self) -> Self {
        Self {
            requests: self.requests.saturating_add(other.requests),
            tokens: self.tokens.saturating_add(other.tokens),
            last_used_ms: self.last_used_ms.max(other.last_used_ms),
        }
    }

    fn or_later(self, other: Self) -> Self {
        Self {
            requests: self.requests.max(other.requests),
            tokens: self.tokens.max(other.tokens),
            last_used_ms: self.last_used_ms.max(other.last_used_ms),
        }
    }
}

/// What one token has used at one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub token: Token,
    pub run: u64,
    pub count: Count,
}

/// How far a reader has come in one run's changes. In any other run it is the beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    run: u64,
    change: u64,
}

/// Rows that have changed since a cursor.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub(super) rows: Vec<Row>,
    pub(super) next: Cursor,
}

impl Page {
    pub(super) fn is_last(&self) -> bool {
        self.rows.len() < ROWS_PER_PAGE
    }
}

struct Account {
    token: Token,
    /// Each with the number of its last change.
    by_run: BTreeMap<u64, (Count, u64)>,
}

impl Account {
    fn total(&self) -> Count {
        self.by_run.values().fold(Count::default(), |sum, (count, _)| sum.plus(*count))
    }
}

pub struct Table {
    run: u64,
    accounts: FxHashMap<TokenId, Account>,
    /// Every row, by the number of its last change.
    changes: BTreeMap<u64, (TokenId, u64)>,
}

impl Table {
    pub fn new(run: u64) -> Self {
        Self { run, accounts: FxHashMap::default(), changes: BTreeMap::new() }
    }

    /// Counts `more` as this run's own.
    pub fn add(&mut self, token: &Token, more: Count) {
        self.change(token, self.run, |count| count.plus(more));
    }

    /// Takes a copy, from a disk or a peer.
    pub fn merge(&mut self, Row { token, run, count }: &Row) {
        let is_known =
            || self.accounts.get(&token.id()).is_some_and(|it| it.by_run.contains_key(run));
        if Grant::is_name(&token.user) && (self.changes.len() < ROWS_MAX || is_known()) {
            self.change(token, *run, |own| own.or_later(*count));
        }
    }

    fn change(&mut self, token: &Token, run: u64, change: impl FnOnce(Count) -> Count) {
        let (id, blank) =
            (token.id(), || Account { token: token.clone(), by_run: BTreeMap::new() });
        let account = self.accounts.entry(id).or_insert_with(blank);
        let (count, number) = account.by_run.entry(run).or_default();
        let changed = change(*count);
        if changed != *count || *number == 0 {
            let next = self.changes.last_key_value().map_or(1, |(last, _)| last + 1);
            self.changes.remove(number);
            self.changes.insert(next, (id, run));
            (*count, *number) = (changed, next);
        }
    }

    pub fn total(&self, id: TokenId) -> Count {
        self.accounts.get(&id).map(Account::total).unwrap_or_default()
    }

    pub fn totals(&self) -> Vec<(Token, Count)> {
        self.accounts.values().map(|it| (it.token.clone(), it.total())).collect()
    }

    pub fn page(&self, after: Cursor) -> Page {
        let mut change = if after.run == self.run { after.change } else { 0 };
        let mut rows = Vec::new();
        let later = self.changes.range((Bound::Excluded(change), Bound::Unbounded));
        for (number, (id, run)) in later.take(ROWS_PER_PAGE) {
            let Account { token, by_run } = &self.accounts[id];
            rows.push(Row { token: token.clone(), run: *run, count: by_run[run].0 });
            change = *number;
        }
        Page { rows, next: Cursor { run: self.run, change } }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn token(serial: u64) -> Token {
        Token::from(&Grant::unlimited("ada", serial))
    }

    fn tokens(tokens: u64) -> Count {
        Count { requests: 1, tokens, last_used_ms: 1 }
    }

    fn copy(from: &Table, to: &mut Table, cursor: &mut Cursor) {
        loop {
            let page = from.page(*cursor);
            page.rows.iter().for_each(|row| to.merge(row));
            *cursor = page.next;
            if page.is_last() {
                return;
            }
        }
    }

    #[test]
    fn each_charge_counts_once_through_copies_in_any_order_and_restarts_on_empty_disks() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut gateways = [1, 2, 3].map(Table::new);
            let (mut cursors, mut charged) = ([[Cursor::default(); 3]; 3], [0; 4]);
            for step in 0..200 {
                let (at, serial) = (rng.random_range(0..3), rng.random_range(0..4));
                let other = (at + rng.random_range(1..3)) % 3;
                let [here, there] = gateways.get_disjoint_mut([at, other]).unwrap();
                let (more, fate) = (rng.random_range(0..50), rng.random_range(0..10));
                here.add(&token(serial as u64), tokens(more));
                charged[serial] += more;
                if fate < 4 {
                    copy(here, there, &mut cursors[other][at]);
                }
                if fate == 0 {
                    (*here, cursors[at]) = (Table::new(10 + step), Default::default());
                }
            }
            for (from, to) in [(1, 0), (2, 0), (0, 1), (0, 2)] {
                let [source, sink] = gateways.get_disjoint_mut([from, to]).unwrap();
                copy(source, sink, &mut cursors[to][from]);
            }
            for gateway in &gateways {
                let counted = [0, 1, 2, 3].map(|it| gateway.total(token(it).id()).tokens);
                assert_eq!(counted, charged, "seed {seed}");
            }
        }
    }

    #[test]
    fn many_rows_come_in_pages_and_copies_stop_once_nothing_changes() {
        let ([mut first, mut second], [mut there, mut back]) =
            ([1, 2].map(Table::new), [Cursor::default(); 2]);
        (0..3 * ROWS_PER_PAGE as u64).for_each(|it| first.add(&token(it), tokens(it)));
        copy(&first, &mut second, &mut there);
        copy(&second, &mut first, &mut back);
        assert_eq!(second.totals().len(), 3 * ROWS_PER_PAGE);
        assert!(first.page(there).rows.is_empty() && second.page(back).rows.is_empty());
    }
}
