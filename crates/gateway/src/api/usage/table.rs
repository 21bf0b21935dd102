//! What each bearer token has used, over all gateways and all time. No I/O.
//!
//! Each gateway process, or *run*, counts only its own work, and the rest are copies of other runs' counts.
//!
//! Invariant: a count only grows, and copies merge by their maximum. So rows may come in any order, any number
//! of times, and an old disk takes nothing back.

use std::collections::BTreeMap;

use hearthmesh_host::operator::{Grant, UserId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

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

struct Account {
    token: Token,
    by_run: BTreeMap<u64, Count>,
}

impl Account {
    fn total(&self) -> Count {
        self.by_run.values().fold(Count::default(), |sum, count| sum.plus(*count))
    }
}

pub struct Table {
    run: u64,
    accounts: FxHashMap<TokenId, Account>,
    row_count: usize,
}

impl Table {
    pub fn new(run: u64) -> Self {
        Self { run, accounts: FxHashMap::default(), row_count: 0 }
    }

    /// Counts `more` as this run's own. Gives the row, if that has changed it.
    pub fn add(&mut self, token: &Token, more: Count) -> Option<Row> {
        self.change(token, self.run, |count| count.plus(more))
    }

    /// The same for a copy, from a disk or a peer.
    pub fn merge(&mut self, Row { token, run, count }: &Row) -> Option<Row> {
        let is_known =
            || self.accounts.get(&token.id()).is_some_and(|it| it.by_run.contains_key(run));
        (Grant::is_name(&token.user) && (self.row_count < ROWS_MAX || is_known())).then_some(())?;
        self.change(token, *run, |own| own.or_later(*count))
    }

    fn change(
        &mut self,
        token: &Token,
        run: u64,
        change: impl FnOnce(Count) -> Count,
    ) -> Option<Row> {
        let blank = || Account { token: token.clone(), by_run: BTreeMap::new() };
        let Account { token, by_run } = self.accounts.entry(token.id()).or_insert_with(blank);
        let count = change(by_run.get(&run).copied().unwrap_or_default());
        let before = by_run.insert(run, count);
        self.row_count += usize::from(before.is_none());
        (before != Some(count)).then(|| Row { token: token.clone(), run, count })
    }

    pub fn total(&self, id: TokenId) -> Count {
        self.accounts.get(&id).map(Account::total).unwrap_or_default()
    }

    pub fn totals(&self, only: Option<UserId>) -> Vec<(Token, Count)> {
        let accounts =
            self.accounts.iter().filter(|((user, _), _)| only.is_none_or(|it| it == *user));
        accounts.map(|(_, it)| (it.token.clone(), it.total())).collect()
    }

    pub fn rows(&self) -> Vec<Row> {
        let rows = self.accounts.values().flat_map(|Account { token, by_run }| {
            by_run.iter().map(|(run, count)| Row { token: token.clone(), run: *run, count: *count })
        });
        rows.collect()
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

    /// Gives how many rows were news.
    fn copy(from: &Table, to: &mut Table) -> usize {
        from.rows().iter().filter_map(|row| to.merge(row)).count()
    }

    #[test]
    fn each_charge_counts_once_through_copies_in_any_order_and_restarts_on_empty_disks() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut gateways = [1, 2, 3].map(Table::new);
            let mut charged = [0; 4];
            for step in 0..200 {
                let (at, serial) = (rng.random_range(0..3), rng.random_range(0..4));
                let other = (at + rng.random_range(1..3)) % 3;
                let [here, there] = gateways.get_disjoint_mut([at, other]).unwrap();
                let (more, fate) = (rng.random_range(0..50), rng.random_range(0..10));
                here.add(&token(serial as u64), tokens(more));
                charged[serial] += more;
                if fate < 4 {
                    copy(here, there);
                }
                if fate == 0 {
                    *here = Table::new(10 + step);
                }
            }
            for (from, to) in [(1, 0), (2, 0), (0, 1), (0, 2)] {
                let [source, sink] = gateways.get_disjoint_mut([from, to]).unwrap();
                copy(source, sink);
            }
            for gateway in &gateways {
                let counted = [0, 1, 2, 3].map(|it| gateway.total(token(it).id()).tokens);
                assert_eq!(counted, charged, "seed {seed}");
            }
        }
    }

    #[test]
    fn copies_stop_once_nothing_changes() {
        let [mut first, mut second] = [1, 2].map(Table::new);
        (0..3_000).for_each(|it| _ = first.add(&token(it), tokens(it)));
        assert_eq!((copy(&first, &mut second), second.totals(None).len()), (3_000, 3_000));
        assert_eq!([copy(&second, &mut first), copy(&first, &mut second)], [0, 0]);
    }
}
