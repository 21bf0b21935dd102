//! What a gateway knows of each volunteer: the roster's word, and its own experience.

use std::{collections::VecDeque, sync::Arc};

use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Member, Orders, Roster, RosterUpdate, Route, Stage, StageSet, Standing, VolunteerId,
};
use rustc_hash::FxHashMap;

use crate::{outbox::Outbox, pace::Pace, retention::Retention, settlement::Settlement};

#[derive(Debug, Default)]
pub(crate) struct Volunteer {
    pub(crate) serving: bool,
    pub(crate) reachable: bool,
    pub(crate) orders: Orders,
    declares_exact: bool,
    /// How much longer than in its own class it takes in `exact`, by its own word: 0 for no longer.
    pub(crate) exact_lag: f32,
    /// The batch that tells of its latest hit or failure to open. Until the roster shows what came
    /// of that batch, this gateway keeps it in escrow on its own account.
    pub(crate) reported_in: u64,
    /// How many hits of it were reported and are not yet acted on, and the last one's batch.
    pub(crate) pending_hits: (u32, u64),
    /// Its audited trips.
    pub(crate) unsettled: Unsettled,
    /// Its attempts that have not ended.
    pub(crate) in_flight: u32,
    /// How many of those it has room for, if it keeps KV caches.
    pub(crate) sessions_max: Option<u32>,
    pub(crate) pace: Pace,
    pub(crate) retention: Retention,
    /// How many attempts the gateway had started at its latest.
    pub(crate) last_trip: u64,
    /// The trips through it are all numbered below this.
    pub(crate) ended_below: u64,
}

impl Volunteer {
    pub(crate) fn can_work(&self) -> bool {
        self.serving && self.reachable
    }

    /// Whether a stream should do without it, once so many `attempts` have been started. In quarantine
    /// it is due its share of the work times its speed there. Requests that no slow token can hurt use
    /// that up first, so it gets a stream only if it has gone without for the whole of that interval.
    pub(crate) fn is_too_slow_to_stream(&self, attempts: u64, pipelines: usize) -> bool {
        self.orders.exact
            && ((attempts - self.last_trip) as f32) < pipelines as f32 * self.exact_lag
    }

    /// Whether so many of its trips are unsettled.
    pub(crate) fn has_unsettled(&self, trips: usize, id: VolunteerId, all: &Settlement) -> bool {
        self.unsettled.has(trips, || all.frontier.below(id))
    }

    /// Whether it can begin one more attempt. Up to half of its `quota` is kept for those in flight,
    /// so that they seldom wait to end, and a quarter of its sessions for those that lose a volunteer.
    pub(crate) fn has_room(
        &self,
        id: VolunteerId,
        quota: Option<(usize, &Settlement)>,
        is_retry: bool,
    ) -> bool {
        let in_flight = self.in_flight as usize;
        let in_flight_max = match self.sessions_max {
            Some(most) => Some((if is_retry { most } else { most - most / 4 }) as usize),
            None => quota.map(|(quota, _)| quota),
        };
        in_flight_max.is_none_or(|most| in_flight < most)
            && quota.is_none_or(|(quota, all)| {
                !self.has_unsettled(quota - in_flight.min(quota / 2), id, all)
            })
    }

    /// Whether the ledger has any use for a further hit, which then goes into the next batch. Twice
    /// the `needed` convict with room to spare. During an outage a cheater makes thousands, and every other
    /// report would have to wait behind them.
    pub(crate) fn admit_hit(&mut self, outbox: &Outbox, needed: u32) -> bool {
        let (count, last_batch) = self.pending_hits;
        let pending = if last_batch > outbox.acted_on() { count } else { 0 };
        if pending < 2 * needed {
            self.pending_hits = (pending + 1, outbox.next_sequence());
        }
        pending < 2 * needed
    }
}

/// The numbers of the trips that were unsettled when last looked at, lowest first.
#[derive(Debug, Default)]
pub(crate) struct Unsettled {
    numbers: VecDeque<u64>,
    /// In a large pool the numbers are seldom in the cache, and mostly all settled.
    highest: u64,
}

impl Unsettled {
    pub(crate) fn push(&mut self, number: u64, settled_below: u64) {
        if self.highest < settled_below {
            self.numbers.clear();
        }
        while self.numbers.pop_front_if(|old| *old < settled_below).is_some() {}
        self.numbers.push_back(number);
        self.highest = number;
    }

    /// Whether at least `count` are still unsettled.
    fn has(&self, count: usize, settled_below: impl FnOnce() -> u64) -> bool {
        let Some(place) = self.numbers.len().checked_sub(count) else { return false };
        self.numbers.get(place).is_none_or(|number| *number >= settled_below())
    }
}

#[derive(Debug, Default)]
pub(crate) struct Volunteers {
    pub(crate) roster: Arc<Roster>,
    pub(crate) each: FxHashMap<VolunteerId, Volunteer>,
}

impl Volunteers {
    /// Follows the roster, and gives those whose look-back it newly orders.
    pub(crate) fn update(&mut self, update: RosterUpdate) -> Vec<VolunteerId> {
        let touched = update.members_touched(&self.roster);
        match update {
            RosterUpdate::Changes(changes) if changes.is_empty() => return Vec::new(),
            RosterUpdate::Changes(changes) => {
                let roster = Arc::make_mut(&mut self.roster);
                changes.into_iter().for_each(|change| roster.apply(change));
            }
            RosterUpdate::Whole(roster) => self.roster = roster.into(),
        }
        let roster = self.roster.clone();
        touched.into_iter().filter(|id| self.follow(*id, roster.members.get(id))).collect()
    }

    /// True if the member's look-back is newly ordered.
    fn follow(&mut self, id: VolunteerId, member: Option<&Member>) -> bool {
        let serving = member.filter(|member| member.standing == Standing::Serving);
        let Some(member) = member else {
            self.each.remove(&id);
            return false;
        };
        let volunteer = self.each.entry(id).or_default();
        volunteer.serving = serving.is_some();
        volunteer.declares_exact = member.class == Class::Exact;
        if !volunteer.serving {
            volunteer.unsettled.numbers.shrink_to_fit();
        }
        let before = std::mem::replace(&mut volunteer.orders, member.orders);
        member.orders.look_backs > before.look_backs
    }

    /// The stages of `route` that serve in `exact` even where the user has not asked for it. One that
    /// is only looked into for a coarse hit is not among them, or it would know to lie low.
    pub(crate) fn exact_stages(&self, route: &Route) -> StageSet {
        let is_exact =
            |id| self.each.get(&id).is_some_and(|it| it.declares_exact || it.orders.exact);
        Stage::all(route.len()).filter(|stage| is_exact(route[stage.position()])).collect()
    }

    /// The seated volunteers of `stage` that can be given work.
    pub(crate) fn workers(&self, stage: Stage) -> impl Iterator<Item = VolunteerId> {
        let seated = self.roster.seats_of(stage).iter().flatten().copied();
        seated.filter(|id| self.each.get(id).is_some_and(Volunteer::can_work))
    }
}
