//! Users' usage, and their tokens' total budgets.
//!
//! No request waits for a disk, a peer or the ledger to be charged, so budgets hold in an outage too.
//! The price is that gateways hear of each other's charges a moment late.
//!
//! Invariant: a request is let in only while its token's budget exceeds all charges that this gateway
//! knows of, and all that the token's open requests here have paid ahead.

mod copies;
mod report;
mod table;

use std::sync::{Arc, OnceLock};

use hearthmesh_host::{
    date_ms,
    http::Problem,
    operator::{Grant, UserId},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

pub use self::report::{Report, UserUsage};
use self::table::{Count, Table, Token, TokenId};

/// One gateway's.
pub struct Usage {
    state: Mutex<State>,
    /// Whether the disk and the peers have had their time to tell of earlier charges.
    is_loaded: watch::Sender<bool>,
    copies: OnceLock<Arc<hearthmesh_host::copies::Table>>,
}

struct State {
    table: Table,
    /// What open requests have paid ahead, for tokens that have a budget.
    reserved: FxHashMap<TokenId, u64>,
}

impl Default for Usage {
    fn default() -> Self {
        let state = State { table: Table::new(rand::random()), reserved: FxHashMap::default() };
        Self { state: state.into(), is_loaded: watch::Sender::new(false), copies: OnceLock::new() }
    }
}

impl Usage {
    /// Opens the account of one request.
    pub fn open(self: &Arc<Self>, grant: &Grant<'_>) -> Tab {
        Tab { usage: self.clone(), token: grant.into(), reserved: 0, is_counted: false }
    }

    /// What is left of a token's budget, if it has one.
    pub fn left(&self, grant: &Grant<'_>) -> Option<u64> {
        let id = (grant.user_id(), grant.serial);
        grant.budget.map(|it| it.saturating_sub(self.state.lock().table.total(id).tokens))
    }

    /// Every user's, or `only` one's.
    pub fn report(&self, only: Option<UserId>) -> Report {
        let complete = self.is_loaded()
            && self.copies.get().is_some_and(|it| it.are_peers_level(0) == Some(true));
        let totals = self.state.lock().table.totals(only);
        Report::of(totals, complete)
    }

    pub fn is_loaded(&self) -> bool {
        *self.is_loaded.borrow()
    }

    /// Returns once a budget can be judged after a start.
    pub async fn loaded(&self) {
        _ = self.is_loaded.subscribe().wait_for(|it| *it).await;
    }
}

/// One request's account. What it has paid ahead is given back when this is dropped.
pub struct Tab {
    usage: Arc<Usage>,
    token: Token,
    reserved: u64,
    is_counted: bool,
}

impl Tab {
    /// Sets so many `tokens` of the budget aside. The last request may be larger than what is left.
    pub fn reserve(&mut self, tokens: usize) -> Result<(), Problem> {
        let Some(budget) = self.token.budget else { return Ok(()) };
        let (id, state) = (self.token.id(), &mut *self.usage.state.lock());
        let left = budget.saturating_sub(state.table.total(id).tokens);
        if left == 0 {
            let why =
                format!("this key has used its budget of {budget}; ask the operator for a new one");
            return Err(Problem { code: Some("insufficient_quota"), ..Problem::too_many(why) });
        }
        let reserved = state.reserved.entry(id).or_default();
        if *reserved - self.reserved >= left {
            let why =
                "this key's open requests may use the rest of its budget; try again when they end";
            return Err(Problem::too_many(why));
        }
        *reserved += tokens as u64;
        self.reserved += tokens as u64;
        Ok(())
    }

    /// Charges the `tokens` that were used, in the place of those that were set aside.
    pub fn charge(&mut self, tokens: usize) {
        let state = &mut *self.usage.state.lock();
        if tokens > 0 {
            let requests = u64::from(!std::mem::replace(&mut self.is_counted, true));
            let row = state.table.add(
                &self.token,
                Count { requests, tokens: tokens as u64, last_used_ms: date_ms() },
            );
            self.usage.copy(row.as_slice());
        }
        if self.reserved > 0 {
            let reserved = state.reserved.get_mut(&self.token.id()).expect("it set some aside");
            *reserved -= std::mem::take(&mut self.reserved);
        }
    }
}

impl Drop for Tab {
    fn drop(&mut self) {
        if self.reserved > 0 {
            self.charge(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    const ADA: Grant = Grant { budget: Some(1_000), ..Grant::unlimited("ada", 1) };

    fn ask(usage: &Arc<Usage>, grant: &Grant<'_>, ahead: usize) -> Result<Tab, Problem> {
        let mut tab = usage.open(grant);
        tab.reserve(ahead).map(|()| tab)
    }

    #[test]
    fn a_flood_of_open_requests_overdraws_a_budget_by_less_than_one_of_them() {
        let usage = Arc::<Usage>::default();
        let open = Vec::from_iter(from_fn(|| ask(&usage, &ADA, 300).ok()));
        assert_eq!((open.len(), ask(&usage, &ADA, 1).err().unwrap().code), (4, None));
        open.into_iter().for_each(|mut it| it.charge(300));
        assert_eq!(ask(&usage, &ADA, 0).err().unwrap().code, Some("insufficient_quota"));
        assert_eq!(usage.left(&Grant { serial: 2, ..ADA }), Some(1_000), "a new token has its own");
    }

    #[test]
    #[should_panic(expected = "it is spent twice")]
    fn known_issue_k88_gateways_that_are_cut_off_each_spend_a_whole_budget() {
        let [first, second] = <[Arc<Usage>; 2]>::default();
        ask(&first, &ADA, 1_000).unwrap().charge(1_000);
        assert!(ask(&second, &ADA, 1_000).is_err(), "it is spent twice");
    }

    #[test]
    fn what_a_request_set_aside_and_did_not_use_is_given_back() {
        let usage = Arc::<Usage>::default();
        drop(ask(&usage, &ADA, 5_000).unwrap());
        ask(&usage, &ADA, 5_000).unwrap().charge(10);
        assert_eq!(usage.left(&ADA), Some(990));
        assert!(ask(&usage, &ADA, 5_000).is_ok());
    }
}
