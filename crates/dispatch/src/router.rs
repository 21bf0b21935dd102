//! Picks a route for each trip.
//!
//! A trip takes a random pipeline as it was dealt. A seat whose holder cannot serve is filled from
//! the nearest pipelines, so that each volunteer has few neighbours.
//!
//! Invariants:
//! - Only serving, reachable volunteers are given work.
//! - A volunteer that loses a turn through no fault of its own, to a separation for one, is
//!   given one in a nearby pipeline, or failing that in any. A neighbour's word cannot
//!   starve it.
//! - Nor can that starve the holder there, who gives way only to one that has waited longer.
//! - Pipelines are drawn evenly. A slow volunteer gives up its own turns, and never its neighbours'.

use std::collections::VecDeque;

use hearthmesh_protocol::{Member, Route, Stage, VolunteerId};
use rand::{Rng, seq::IteratorRandom};

use crate::{
    quarrels::Quarrels,
    settlement::Settlement,
    volunteers::{Volunteer, Volunteers},
    waivers::Waivers,
};

/// An empty seat's work is spread over this many others.
const STAND_INS: usize = 4;
/// Pipelines tried before giving up on what is only preferred.
const STRICT_TRIES: usize = 4;
/// Lost turns remembered for each stage.
const OWED_MAX: usize = 64;
/// A turn that no nearby pipeline has repaid in this many trips for each may be repaid by any.
const OWED_NEARBY_ROUNDS: usize = 2;
/// Routes that lately worked, kept for requests that have failed twice.
const PROVEN_MAX: usize = 32;

/// Why a trip cannot start now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoute {
    /// Nobody serves this stage.
    #[error("no volunteer can serve stage {0}")]
    Unserved(Stage),
    /// Audits have to catch up first.
    #[error("too much work awaits its audit")]
    Congested,
}

/// What a route is wanted for.
pub(crate) struct Wish<'a> {
    pub(crate) now_ms: u64,
    /// For a stream in coarse classes: how many attempts the gateway has started.
    pub(crate) stream: Option<u64>,
    /// The routes that have failed this request, end to end: to do without, if there is any other way.
    pub(crate) avoid: &'a [VolunteerId],
    /// The most unsettled trips for each volunteer; none for a trip that will be unverified.
    pub(crate) quota: Option<usize>,
    pub(crate) settlement: &'a Settlement,
}

#[derive(Debug, Default)]
pub(crate) struct Router {
    stages: usize,
    pub(crate) quarrels: Quarrels,
    waivers: Waivers,
    /// Routes drawn so far.
    turns: usize,
    lost_turns: Vec<VecDeque<LostTurn>>,
    proven: VecDeque<Route>,
}

#[derive(Debug)]
struct LostTurn {
    owed: VolunteerId,
    pipeline: usize,
    turn: usize,
}

impl Router {
    pub(crate) fn new(stages: usize) -> Self {
        Self {
            stages,
            lost_turns: (0..stages).map(|_| VecDeque::new()).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn handle_success(&mut self, route: Route) {
        self.quarrels.handle_success(&route);
        if self.proven.len() == PROVEN_MAX {
            self.proven.pop_front();
        }
        self.proven.push_back(route);
    }

    pub(crate) fn handle_failure(&mut self, route: Route) {
        self.proven.retain(|proven| *proven != route);
    }

    /// Avoiding whole routes avoids their honest volunteers too, and soon leaves only those that
    /// fail. So after two failures a request follows one that got through.
    fn proven_route(&self, all: &Volunteers, wish: &Wish<'_>, rng: &mut impl Rng) -> Option<Route> {
        if wish.avoid.len() < 2 * self.stages {
            return None;
        }
        let anyone = Wish { avoid: &[], ..*wish };
        let search = Search { router: self, volunteers: all, wish: &anyone, strict: true };
        let usable = self.proven.iter().filter(|route| {
            !wish.avoid.chunks(self.stages).any(|failed| failed == route.as_slice())
                && search.fits(route[0], None)
                && route.windows(2).all(|pair| search.fits(pair[1], Some(pair[0])))
        });
        usable.choose(rng).copied()
    }

    pub(crate) fn choose(
        &mut self,
        volunteers: &mut Volunteers,
        wish: &Wish<'_>,
        rng: &mut impl Rng,
    ) -> Result<Route, NoRoute> {
        if volunteers.roster.pipelines() == 0 {
            return Err(NoRoute::Unserved(Stage::FIRST));
        }
        self.waivers.review(wish.now_ms, volunteers, &self.quarrels);
        if let Some(route) = self.proven_route(volunteers, wish, rng) {
            return Ok(route);
        }
        let mut tries = 0;
        let (pipeline, route) = loop {
            let pipeline = rng.random_range(0..volunteers.roster.pipelines());
            let search = Search { router: self, volunteers, wish, strict: tries < STRICT_TRIES };
            match search.fill(pipeline) {
                Ok(route) => break (pipeline, route),
                Err(_) if search.strict => tries += 1,
                Err(stage) => return Err(search.why_not(stage)),
            }
        };
        self.account_for_turns(volunteers, wish, pipeline, &route);
        Ok(route)
    }

    fn account_for_turns(
        &mut self,
        all: &Volunteers,
        wish: &Wish<'_>,
        pipeline: usize,
        route: &Route,
    ) {
        self.turns += 1;
        for (position, chosen) in route.iter().enumerate() {
            let holder = all.roster.seats[position].get(pipeline).copied().flatten();
            if holder == Some(*chosen) {
                continue;
            }
            let lost_turns = &mut self.lost_turns[position];
            if let Some(repaid) = lost_turns.iter().position(|lost| lost.owed == *chosen) {
                // The holder gives way for once; owing it a turn as well would never end.
                lost_turns.remove(repaid);
            } else if let Some(holder) = holder
                && all.each.get(&holder).is_some_and(|v| v.can_work() && has_room(holder, v, wish))
                && !wish.avoid.contains(&holder)
                && !self.quarrels.rests(wish.now_ms, holder)
                && !is_paced(all, holder, wish)
            {
                push_bounded(lost_turns, LostTurn { owed: holder, pipeline, turn: self.turns });
            }
        }
    }
}

/// Whether, by its own word, it is too slow to be given this attempt.
fn is_paced(all: &Volunteers, id: VolunteerId, wish: &Wish<'_>) -> bool {
    let volunteer = &all.each[&id];
    volunteer.pace.is_early(wish.now_ms)
        || wish.stream.is_some_and(|it| volunteer.is_too_slow_to_stream(it, all.roster.pipelines()))
}

fn has_room(id: VolunteerId, volunteer: &Volunteer, wish: &Wish<'_>) -> bool {
    volunteer.has_room(id, wish.quota.map(|quota| (quota, wish.settlement)), !wish.avoid.is_empty())
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == OWED_MAX {
        queue.pop_front();
    }
    queue.push_back(item);
}

/// One try at a route. A strict one honours separations and the wish's `avoid`.
struct Search<'a> {
    router: &'a Router,
    volunteers: &'a Volunteers,
    wish: &'a Wish<'a>,
    strict: bool,
}

impl Search<'_> {
    fn fill(&self, pipeline: usize) -> Result<Route, Stage> {
        let mut route = Route::default();
        let strict = Search { strict: true, ..*self };
        for stage in Stage::all(self.router.stages) {
            let upstream = stage.previous().map(|before| route[before.position()]);
            let preferred = strict.pick(stage, pipeline, upstream);
            let preferred = preferred.or_else(|| strict.sidestep(stage, pipeline, &mut route));
            let last_resort = || (!self.strict).then(|| self.make_do(stage, pipeline, upstream))?;
            route.push(preferred.or_else(last_resort).ok_or(stage)?);
        }
        Ok(route)
    }

    /// Takes one from a failed route before one that is kept apart, or failing a trip would be a way
    /// to meet again.
    fn make_do(
        &self,
        stage: Stage,
        pipeline: usize,
        upstream: Option<VolunteerId>,
    ) -> Option<VolunteerId> {
        let apart = Search { wish: &Wish { avoid: &[], ..*self.wish }, strict: true, ..*self };
        apart.pick(stage, pipeline, upstream).or_else(|| self.pick(stage, pipeline, upstream))
    }

    /// Nobody of `stage` may follow the volunteer before it. Replaces that one, since giving up the
    /// pipeline would starve all its other members.
    fn sidestep(&self, stage: Stage, pipeline: usize, route: &mut Route) -> Option<VolunteerId> {
        let before = stage.previous()?;
        let avoid = &[self.wish.avoid, &[route[before.position()]]].concat();
        let without = Search { wish: &Wish { avoid, ..*self.wish }, ..*self };
        let upstream = before.previous().map(|earlier| route[earlier.position()]);
        let other = without.pick(before, pipeline, upstream)?;
        let chosen = self.pick(stage, pipeline, Some(other))?;
        route[before.position()] = other;
        Some(chosen)
    }

    fn pick(
        &self,
        stage: Stage,
        pipeline: usize,
        upstream: Option<VolunteerId>,
    ) -> Option<VolunteerId> {
        let seats = self.volunteers.roster.seats_of(stage);
        let holder = seats.get(pipeline).copied().flatten();
        let owed = self.router.lost_turns[stage.position()].iter().filter(|lost| {
            self.may_repay(lost, pipeline)
                && holder.is_none_or(|holder| self.gives_way(holder, lost.owed))
        });
        let mut first_choices = owed.map(|lost| lost.owed).chain(holder);
        let fits = |id: &VolunteerId| self.fits(*id, upstream);
        first_choices.find(fits).or_else(|| {
            let nearest = (1..=seats.len()).map(|step| {
                let offset = if step % 2 == 1 { step / 2 } else { seats.len() - step / 2 };
                seats[(pipeline + offset) % seats.len()]
            });
            let stand_ins = nearest.flatten().filter(fits).take(STAND_INS);
            stand_ins.min_by_key(|id| self.volunteers.each[id].last_trip)
        })
    }

    /// All those nearby may be kept from the one that is owed.
    fn may_repay(&self, lost: &LostTurn, pipeline: usize) -> bool {
        (1..=STAND_INS).contains(&lost.pipeline.abs_diff(pipeline))
            || self.router.turns - lost.turn
                > OWED_NEARBY_ROUNDS * self.volunteers.roster.pipelines()
    }

    fn gives_way(&self, holder: VolunteerId, owed: VolunteerId) -> bool {
        let all = self.volunteers;
        let last_trip = |id| all.each.get(&id).map_or(0, |volunteer| volunteer.last_trip);
        last_trip(owed) <= last_trip(holder)
    }

    fn fits(&self, id: VolunteerId, upstream: Option<VolunteerId>) -> bool {
        let Some(volunteer) = self.volunteers.each.get(&id) else { return false };
        let kept_apart = |upstream| {
            let pair = (upstream, id);
            self.volunteers.roster.separated.contains(&pair) && !self.router.waivers.contains(&pair)
                || self.router.quarrels.keeps_apart(self.wish.now_ms, pair)
        };
        volunteer.can_work()
            && has_room(id, volunteer, self.wish)
            && !self.is_held_back(id)
            && !(self.strict && (self.wish.avoid.contains(&id) || upstream.is_some_and(kept_apart)))
    }

    /// Waiting for another to have room is better than a trip that is bound to fail, or to be late.
    /// After its rest a volunteer has one trip at a time, since it may take a while to fail.
    fn is_held_back(&self, id: VolunteerId) -> bool {
        let (quarrels, each, now_ms) =
            (&self.router.quarrels, &self.volunteers.each, self.wish.now_ms);
        let rests = |id| {
            quarrels.is_on_trial(id) && (quarrels.rests(now_ms, id) || each[&id].in_flight > 0)
        };
        let is_busy = |id| rests(id) || is_paced(self.volunteers, id, self.wish);
        let has_cover =
            |member: &Member| self.volunteers.workers(member.name.stage).any(|id| !is_busy(id));
        is_busy(id) && self.volunteers.roster.members.get(&id).is_some_and(has_cover)
    }

    fn why_not(&self, stage: Stage) -> NoRoute {
        if self.volunteers.workers(stage).next().is_some() {
            NoRoute::Congested
        } else {
            NoRoute::Unserved(stage)
        }
    }
}
