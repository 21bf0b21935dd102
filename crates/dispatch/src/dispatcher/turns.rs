//! Which KV caches an attempt may begin with: an earlier turn's, here or at another gateway.
//!
//! Invariants:
//! - A turn's caches go to one later turn at most, and to none once it is tainted.
//! - Through a volunteer in quarantine, a turn is handed on only once that hop has passed.
//! - Through any other, at most [`ECHOES_MAX`] unsettled turns are handed on before their hops have passed,
//!   over all gateways. Each has an even share of those, and asks the leader for the rest.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_judge::ECHOES_MAX;
use hearthmesh_protocol::{EarlyTurn, RequestId, Route, Stage, StageSet};
use serde::{Deserialize, Serialize};

use super::Dispatcher;
use crate::{
    attempts::{Departure, Ended, Payload, Retention},
    settlement::Pressure,
};

/// A KV cache is handed on until a volunteer has begun so many hops since its first, over all gateways.
/// A hit on it counts from that first hop, so an older one would dilute the test of hits.
const CACHE_AGE_MAX: u64 = 1_024;
/// Rows that are computed again on one cache have the same dither, so a neighbour could search it for
/// a loud rounding. Each turn that goes back over rows ages it by one part in so many.
const CUTS_MAX: u64 = 8;
/// A later turn waits so long for the one before it to settle, and is then replayed.
pub const HAND_ON_WITHIN_MS: u64 = 1_000;
/// Turns that come from other gateways are numbered from here, which no attempt's serial reaches.
const FIRST_ADOPTED: u64 = 1 << 63;
/// The most turns that a report names to the leader.
const ASKED_MAX: usize = 256;

/// What a dispatcher knows of turns, beside its own attempts.
#[derive(Debug, Default)]
pub(super) struct Turns {
    /// Other gateways' turns that no later one has followed yet.
    adopted: BTreeMap<u64, Departure>,
    adoptions: u64,
    /// The unsettled turns for which the leader's leave is wanted, or was used.
    asked: BTreeMap<u64, Leave>,
}

#[derive(Debug)]
struct Leave {
    is_given: bool,
    /// Unless it has been used by then, it is no longer wanted.
    until_ms: u64,
}

/// A turn whose caches go to another gateway.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MovedTurn {
    request: RequestId,
    first: RequestId,
    route: Route,
    exact: StageSet,
    rows: u32,
    age: u64,
    begun_after_ms: u64,
}

/// Why a turn stays with its gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unmoved {
    /// It has to settle or pass first, or to have the leader's leave.
    NotYet,
    /// It is unknown, tainted, taken or too old.
    Never,
}

impl Dispatcher {
    /// Hands the caches of the turn with this `serial` on to another gateway.
    pub fn give_turn(&mut self, now_ms: u64, serial: u64) -> Result<MovedTurn, Unmoved> {
        let turn = self.turn_to_follow(serial).ok_or(Unmoved::Never)?;
        if !self.may_hand_on(now_ms, serial) {
            return Err(Unmoved::NotYet);
        }
        self.hand_on(serial);
        let Departure { request, first, route, exact, rows, begun_after_ms, .. } = turn;
        let age = turn.age_now(&self.volunteers);
        Ok(MovedTurn { request, first, route, exact, rows, age, begun_after_ms })
    }

    /// Takes another gateway's turn, if this one can reach its route. Gives a number to
    /// [follow](Payload::follows) it by.
    pub fn adopt_turn(&mut self, now_ms: u64, turn: MovedTurn) -> Option<(u64, Departure)> {
        let MovedTurn { request, first, route, exact, rows, age, begun_after_ms } = turn;
        let is_served = route.iter().all(|id| self.volunteers.can_work(*id));
        if !is_served || route.len() != self.config.stages || age >= self.cache_age_max() {
            return None;
        }
        let departure = Departure {
            request,
            route,
            exact: exact.intersection(StageSet::first(route.len())),
            reused: 0,
            is_replay: false,
            first,
            age,
            needed_ms: self.volunteers.needed_ms,
            stepped_ms: now_ms,
            has_released: true,
            is_early: false,
            is_ahead: false,
            payload: Payload::default(),
            begun_after_ms,
            rows,
            retention: Retention::Since(self.volunteers.begun(&route)),
        };
        let number = FIRST_ADOPTED + self.turns.adoptions;
        self.turns.adoptions += 1;
        self.turns.adopted.insert(number, departure);
        Some((number, departure))
    }

    /// Whether no later turn may take over an attempt's caches, whatever its audits have found.
    pub fn is_too_old_to_follow(&self, serial: u64) -> bool {
        let own = self.attempts.get(serial).map(|it| &it.departure);
        own.or(self.turns.adopted.get(&serial)).is_none_or(|turn| {
            turn.age_now(&self.volunteers) >= self.cache_age_max()
                || !turn.is_held(&self.volunteers)
        })
    }

    /// The turn with this `serial`, unless it is tainted, taken or too old.
    pub(super) fn turn_to_follow(&self, serial: u64) -> Option<Departure> {
        let is_free = |it: &&Ended| !it.audits.is_tainted && !it.audits.is_handed_on;
        let own = self.attempts.get(serial).filter(is_free).map(|it| &it.departure);
        own.or(self.turns.adopted.get(&serial))
            .filter(|_| !self.is_too_old_to_follow(serial))
            .copied()
    }

    /// The age of the caches of `turn`, for a later one that has `reused` so many of their rows.
    pub(super) fn age_after(&self, turn: &Departure, reused: u32) -> u64 {
        let cut = if reused < turn.rows { self.cache_age_max() / CUTS_MAX } else { 0 };
        turn.age_now(&self.volunteers) + cut
    }

    /// All hits on one cache count as one, so a cheater must not get many bad hops onto few caches. Until
    /// its first hit is known, no turn that ended after it settles, and only a few of those are handed on.
    /// If this one cannot be yet, reports to the leader are sped up, and ask for its leave.
    pub(super) fn may_hand_on(&mut self, now_ms: u64, serial: u64) -> bool {
        let Some((route, in_doubt)) = self.in_doubt(serial) else {
            // The gateway that gave it has counted it.
            return self.turns.adopted.contains_key(&serial);
        };
        let share = ECHOES_MAX as usize / self.config.gateways;
        let spent =
            self.volunteers.on(&route, |id, it| it.early_turns(self.settlement.below(id)) >= share);
        let may = in_doubt.intersection(self.quarantined(&route)).is_empty()
            && (in_doubt.intersection(spent).is_empty() || self.ask_leave(now_ms, serial));
        if !may {
            self.settlement.press(Pressure::Congested);
        }
        may
    }

    /// Whether the leader has given it already.
    fn ask_leave(&mut self, now_ms: u64, serial: u64) -> bool {
        let asked = &mut self.turns.asked;
        if asked.len() < ASKED_MAX {
            let until_ms = now_ms + HAND_ON_WITHIN_MS;
            asked.entry(serial).or_insert(Leave { is_given: false, until_ms });
        }
        asked.get(&serial).is_some_and(|leave| leave.is_given)
    }

    /// Whether a turn has begun to wait for the leader's leave since the last report.
    pub fn wants_leave(&self) -> bool {
        let is_new = |it: &Leave| it.until_ms > self.settlement.asked_at_ms() + HAND_ON_WITHIN_MS;
        self.turns.asked.values().any(is_new)
    }

    pub(super) fn hand_on(&mut self, serial: u64) {
        self.turns.adopted.remove(&serial);
        let Some((route, in_doubt)) = self.in_doubt(serial) else { return };
        if self.turns.asked.get(&serial).is_none_or(|leave| !leave.is_given) {
            self.turns.asked.remove(&serial);
            let early: Vec<_> = in_doubt.iter().map(|stage| route[stage.position()]).collect();
            self.volunteers.update_machines(&early, |id, it| {
                it.hand_on_early(serial, self.settlement.below(id))
            });
        }
        self.attempts.get_mut(serial).into_iter().for_each(|it| it.audits.is_handed_on = true);
    }

    /// Forgets the turns that are of no more use, and gives those that the leader has to know of.
    pub(super) fn review_turns(&mut self, now_ms: u64) -> Vec<EarlyTurn> {
        let adopted = self.turns.adopted.keys().copied();
        for number in Vec::from_iter(adopted.filter(|it| self.is_too_old_to_follow(*it))) {
            self.turns.adopted.remove(&number);
        }
        let (mut asked, mut listed) = (std::mem::take(&mut self.turns.asked), Vec::new());
        asked.retain(|&serial, leave| {
            let Some((route, in_doubt)) = self.in_doubt(serial) else { return false };
            let is_used = self.attempts.get(serial).is_some_and(|it| it.audits.is_handed_on);
            let counts = !in_doubt.is_empty() && (is_used || now_ms < leave.until_ms);
            if counts {
                // The leader counts them by machine, each under its first name.
                let names = |stage: Stage| self.volunteers.machines.names(route[stage.position()]);
                let through = BTreeSet::from_iter(in_doubt.iter().filter_map(|it| names(it).min()));
                let through = through.into_iter().collect();
                listed.push(EarlyTurn { serial, through, has_leave: leave.is_given });
            }
            counts
        });
        self.turns.asked = asked;
        listed
    }

    /// The leader lets the turns with these `serials` be handed on.
    pub(super) fn handle_leave(&mut self, serials: &[u64]) {
        for serial in serials {
            self.turns.asked.entry(*serial).and_modify(|leave| leave.is_given = true);
        }
    }

    /// The stages at which the turn with this `serial` counts for promise 2, and may yet be a hit.
    fn in_doubt(&self, serial: u64) -> Option<(Route, StageSet)> {
        let Ended { departure: Departure { route, .. }, audited, audits, .. } =
            self.attempts.get(serial)?;
        let unsettled =
            self.volunteers.on(route, |id, _| *audited && serial >= self.settlement.below(id));
        Some((*route, unsettled.without(audits.cleared)))
    }

    fn cache_age_max(&self) -> u64 {
        self.by_quota(CACHE_AGE_MAX)
    }
}
