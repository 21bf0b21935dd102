//! Which volunteers have KV caches for an attempt, and the line of sessions that wait for some.
//!
//! Invariant: a session that waits has rows reserved at one volunteer of each stage, which nobody behind it
//! may book. So the first in line waits only for attempts that are under way.

mod claims;

use hearthmesh_protocol::{Route, Stage, StageSet, VolunteerId};

use self::claims::Claims;
use super::Dispatcher;
use crate::{
    cache::{CacheRows, CacheSizes, Need, Place},
    routing::Party,
    volunteers::{Volunteer, Volunteers},
};

/// The sessions that wait for caches.
#[derive(Debug, Default)]
pub(super) struct CacheLine {
    numbers_given: u64,
    reservations: usize,
    claims: Claims,
}

/// Rows that are kept for a session. It has to come to [`Dispatcher::cancel`].
#[derive(Debug)]
pub(crate) struct Reservation {
    place: Place,
    volunteers: Route,
}

impl Dispatcher {
    /// Has it count volunteers' KV caches by these `sizes`.
    pub fn count_caches_by(&mut self, sizes: CacheSizes) {
        self.volunteers.cache_sizes = sizes;
    }

    /// An attempt that had booked so many rows on `route` `before` has so many `now`.
    pub(crate) fn rebook_caches(&mut self, route: &Route, before: CacheRows, now: CacheRows) {
        self.volunteers.update(route, |_, it| it.cache.rebook(before, now));
    }

    /// Whether an attempt that has booked `own_rows` on `route` may have `wanted_rows`.
    pub(crate) fn may_grow(&self, route: &Route, own_rows: u64, wanted_rows: u64) -> bool {
        let all = &self.volunteers;
        let is_full = |id, it: &Volunteer| {
            let usable_rows = it
                .sessions_in(all.share_of(id), id)
                .map_or(u64::MAX, |count| all.cache_sizes.rows_of(count));
            !it.cache.lets_grow(own_rows, wanted_rows, all.cache_rows(it), usable_rows)
        };
        all.on(route, is_full).is_empty()
    }

    /// A volunteer says that its caches are full. It is taken at its word for `hold_ms`. That may be a way to
    /// decline work, so it has a route penalty too, but its neighbours have none.
    pub(crate) fn handle_overflow(&mut self, now_ms: u64, volunteer: VolunteerId, hold_ms: u64) {
        self.router.penalties.fail_alone(now_ms, volunteer);
        let sizes = self.volunteers.cache_sizes;
        self.volunteers.update(&[volunteer], |_, it| {
            it.cache.handle_overflow(now_ms + hold_ms);
            it.sessions_borne = it.sessions_borne.min(it.load(sizes));
        });
    }

    /// A session that kept the volunteers of one route `before` from leaving keeps those of another `now`.
    pub(crate) fn keep_for_paused(&mut self, before: &Route, now: &Route) {
        self.volunteers.update(before, |_, it| it.paused = it.paused.saturating_sub(1));
        self.volunteers.update(now, |_, it| it.paused += 1);
    }

    /// For a session that begins to wait.
    pub(crate) fn next_number_in_line(&mut self) -> u64 {
        self.cache_line.numbers_given += 1;
        self.cache_line.numbers_given
    }

    /// How many sessions have reservations.
    pub(crate) fn reservations(&self) -> usize {
        self.cache_line.reservations
    }

    /// Reserves rows at the volunteer of each stage that has most to spare. None if no stage lacks caches for
    /// this `need`, so that it waits for something else.
    pub(crate) fn reserve(&mut self, now_ms: u64, need: &Need) -> Option<Reservation> {
        let all = &self.volunteers;
        let has_room = |id: &VolunteerId| all.has_cache(now_ms, *id, need, !need.place.is_newcomer);
        let merit = |id: &VolunteerId| {
            let cache = &all[*id].cache;
            let taken = cache.booked_rows() + cache.reserved_before(need.place);
            let spare = i128::from(all.cache_rows(&all[*id])) - i128::from(taken);
            let is_sound = !self.router.penalties.is_on(now_ms, Party::One(*id));
            (all.may_hold(*id, need.sure_rows), is_sound, has_room(id), spare)
        };
        let best = Stage::all(all.stages).filter_map(|stage| all.workers(stage).max_by_key(merit));
        let volunteers: Route = best.collect();
        if volunteers.iter().all(has_room) {
            return None;
        }
        self.volunteers.update(&volunteers, |_, it| it.cache.reserve(need.place, need.rows.all()));
        self.cache_line.reservations += 1;
        Some(Reservation { place: need.place, volunteers })
    }

    pub(crate) fn cancel(&mut self, Reservation { place, volunteers }: Reservation) {
        self.volunteers.update(&volunteers, |_, it| it.cache.cancel(place));
        self.cache_line.reservations -= 1;
    }
}

impl Volunteers {
    /// The rows that a `volunteer` says it has, for all gateways together.
    pub(crate) fn cache_rows(&self, volunteer: &Volunteer) -> u64 {
        volunteer.sessions_max.map_or(u64::MAX, |count| self.cache_sizes.rows_of(count.max(1)))
    }

    /// Whether the volunteer with this `id` can meet a `need` now.
    pub(super) fn has_cache(
        &self,
        now_ms: u64,
        id: VolunteerId,
        need: &Need,
        is_retry: bool,
    ) -> bool {
        let (volunteer, sizes) = (&self[id], self.cache_sizes);
        let usable_rows = match volunteer.sessions_in(self.share_of(id), id) {
            Some(sessions) if is_retry => sizes.rows_of(sessions),
            Some(sessions) => sizes.rows_for_newcomers(sessions),
            None => u64::MAX,
        };
        let stage = || self.roster.members[&id].name.stage;
        let is_in_leavers_place = !need.tied_to_leavers.is_empty()
            && need.tied_to_leavers.contains(stage())
            && !self.can_finish(id);
        now_ms >= need.rests_until_ms
            && !is_in_leavers_place
            && volunteer.cache.has_room(now_ms, need, self.cache_rows(volunteer), usable_rows)
            && self.may_hold(id, need.sure_rows)
    }

    /// The stages of `route` whose volunteers are leaving, and hold more of so many `rows` than any other could.
    pub(crate) fn irreplaceable_leavers(&self, route: &Route, rows: u64) -> StageSet {
        self.on(route, |id, leaver| {
            let held_rows = rows.min(self.cache_rows(leaver));
            let mut others = self.workers(self.roster.members[&id].name.stage);
            self.can_finish(id) && others.all(|other| self.cache_rows(&self[other]) < held_rows)
        })
    }

    /// Whether it is worth giving so many `rows`, once it is empty. Claims are rounded down, so where none
    /// suffices, the largest is tried.
    fn may_hold(&self, id: VolunteerId, rows: u64) -> bool {
        let own_rows = self.cache_rows(&self[id]);
        let is_largest = || {
            let mut all = self.workers(self.roster.members[&id].name.stage);
            all.all(|other| self.cache_rows(&self[other]) <= own_rows)
        };
        rows <= own_rows || is_largest()
    }
}
