//! Which of a cheater's hops belong to attempts that were given up. Promise 2 counts requests, and a
//! request that another route answered, or that failed, has none of such a hop's rows.
//!
//! Invariant: a hop counts as given up only if the clients' record shows that no user had any of it. Any
//! input that no user sent may be a canary's, so its hop never does.

use rustc_hash::{FxHashMap, FxHashSet};

use super::history::History;
use crate::{
    record::{Exchange, LoggedHop},
    scenario::{Attack, CheaterPlan},
};

/// How long a session may go on after its user has hung up.
pub const HANG_UP_S: f64 = 1.0;
/// How far the date on a ticket may be behind the clients' clock.
const SKEW_S: f64 = 1.0;

/// The users' requests, by the input that a volunteer sees of them.
pub struct Requests<'a> {
    history: &'a History<'a>,
    senders: FxHashMap<u64, FxHashSet<u32>>,
    by_user: FxHashMap<u32, Vec<&'a Exchange>>,
}

impl<'a> Requests<'a> {
    pub fn new(history: &'a History<'a>) -> Self {
        let mut requests =
            Self { history, senders: Default::default(), by_user: Default::default() };
        for exchange in &history.record.exchanges {
            requests.senders.entry(exchange.input).or_default().insert(exchange.user);
            requests.by_user.entry(exchange.user).or_default().push(exchange);
        }
        requests
    }

    pub fn have_given_up(&self, plan: &CheaterPlan, hop: &LoggedHop) -> bool {
        let Some(senders) = self.senders.get(&hop.input) else { return false };
        // The pool keeps these from users, and has to convict on them all the same.
        let may_be_held_back = plan.attack == Attack::NonFinite
            || self.history.may_be_quarantined(plan.volunteer, hop.at_s);
        let theirs = senders.iter().flat_map(|user| &self.by_user[user]);
        let mut awaited = theirs.filter(|exchange| self.awaited(exchange, hop));
        !awaited.any(|exchange| may_be_held_back || self.may_have_used(exchange, plan, hop))
    }

    /// Whether `hop` may have been made for `exchange`, and came before that was over.
    fn awaited(&self, exchange: &Exchange, hop: &LoggedHop) -> bool {
        // A volunteer knows a later turn by the first input of its conversation.
        (self.streams() || exchange.input == hop.input)
            && exchange.due_s <= hop.issued_s + SKEW_S
            && hop.began_s <= exchange.done_s + if self.streams() { HANG_UP_S } else { 0.0 }
    }

    fn may_have_used(&self, exchange: &Exchange, plan: &CheaterPlan, hop: &LoggedHop) -> bool {
        let route = exchange.outcome.as_ref().map_or(&[][..], |answer| &answer.route);
        let is_same_gateway = exchange.gateway == hop.gateway;
        let is_named = is_same_gateway && route.contains(&plan.volunteer);
        // A stream that failed or was asked for again has shown tokens whose route is not on record.
        let is_whole_story = is_same_gateway && !route.is_empty() && exchange.refusals.is_empty();
        is_named || self.streams() && !is_whole_story
    }

    fn streams(&self) -> bool {
        self.history.scenario.pool.model.is_some()
    }
}
