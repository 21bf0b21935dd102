//! An attempt's start: its route, the caches that it begins with, and its steps.

use std::time::Duration;

use hearthmesh_protocol::{RequestId, Route, StageSet, VolunteerId};
use rand::Rng;

use super::{Dispatcher, HAND_ON_WITHIN_MS};
use crate::{
    attempts::{Departure, History, Payload, Retention, Sent},
    audits::Kind,
    cache::Need,
    routing::{NoRoute, Wish},
    settlement::Pressure,
    uplink::Booked,
    volunteers::{KEEP_EVERY, Volunteer, Volunteers},
};

/// Half of the time that a request may wait for a route.
const URGENT_MS: u64 = 3_000;

impl Dispatcher {
    /// Starts an attempt for a request that these routes, end to end, have `failed`. Each has to come
    /// to [`end`](Self::end) or [`abandon`](Self::abandon).
    pub fn start(
        &mut self,
        now_ms: u64,
        payload: &mut Payload,
        failed: &[VolunteerId],
    ) -> Result<Departure, NoRoute> {
        self.start_after(now_ms, payload, History { failed, ..History::default() })
    }

    /// The same for a request with any `history`.
    pub(crate) fn start_after(
        &mut self,
        now_ms: u64,
        payload: &mut Payload,
        history: History<'_>,
    ) -> Result<Departure, NoRoute> {
        // Waiting for settlement keeps new requests out. One that has begun will end anyway, and waits then.
        let quota = (self.is_auditing(now_ms) && !history.is_replay).then(|| self.quota());
        let user = payload.user;
        let is_ahead = quota.is_some() && self.is_ahead(user);
        let lacks_memory = quota.is_some() && self.lacks_memory(now_ms, user, payload.rows);
        if quota.is_some() && self.queue.is_full(Kind::Due)
            || (is_ahead || lacks_memory) && !self.settlement.handle_lack(now_ms, user)
        {
            return Err(NoRoute::Congested);
        }
        let follows = payload.follows.map(|(serial, _)| serial).filter(|_| !history.is_retry());
        let earlier = follows.and_then(|serial| self.turn_to_follow(serial));
        let follows = earlier.and(follows);
        let usual = earlier.map(|it| it.route).or(payload.prefix_route);
        let usual = usual.filter(|_| !history.is_retry());
        let is_too_early = follows.is_some_and(|serial| !self.may_hand_on(now_ms, serial));
        if is_too_early && quota.is_some() && history.waited_ms < HAND_ON_WITHIN_MS {
            return Err(NoRoute::Congested);
        }
        let mut route = self.route(now_ms, (payload, usual), history, quota);
        if route == Err(NoRoute::Congested) {
            self.settlement.press(Pressure::Congested);
            if self.settlement.handle_lack(now_ms, user) {
                route = self.route(now_ms, (payload, usual), history, None);
            }
        }
        let route = route?;

        self.volunteers.attempts += 1;
        let number = self.volunteers.attempts;
        self.volunteers.update(&route, |id, it| {
            (it.begun, it.in_flight, it.last_attempt) = (it.begun + 1, it.in_flight + 1, number);
            it.pace.handle_attempt(now_ms);
            self.keeps_due.extend(it.begun.is_multiple_of(KEEP_EVERY).then_some(id));
        });
        let asked = StageSet::first(if payload.exact { route.len() } else { 0 });
        let asked = asked.union(self.router.reunited(&self.volunteers, &route));
        let (request, exact) =
            (RequestId(self.rng.random()), asked.union(self.volunteers.exact(&route, user)));
        // Only the first attempt tries the caches. If they are gone, the next replays on the same route.
        let earlier = earlier.filter(|it| {
            history.latest.is_none() && !is_too_early && (it.route, it.exact) == (route, exact)
        });
        earlier.and(follows).into_iter().for_each(|serial| self.hand_on(serial));
        let reused = match earlier.and(payload.follows) {
            Some((_, rows)) => rows,
            None if exact != StageSet::first(route.len()) => 0,
            None => payload.prefix_rows,
        };
        self.meter.handle_prompt_rows(reused);
        let departure = Departure {
            request,
            route,
            exact,
            reused,
            is_replay: history.is_replay,
            first: earlier.map_or(request, |it| it.first),
            age: earlier.map_or(0, |it| self.age_after(&it, reused)),
            needed_ms: self.volunteers.needed_ms,
            stepped_ms: now_ms,
            has_released: false,
            is_early: false,
            is_ahead,
            payload: *payload,
            begun_after_ms: earlier.map_or(self.settlement.judge_ms, |it| it.begun_after_ms),
            rows: payload.rows,
            retention: Retention::Since(self.volunteers.begun(&route)),
        };
        if self.config.verification {
            self.outbox.count_begun(now_ms, &route);
        }
        self.out.insert(request, departure);
        Ok(departure)
    }

    /// Whether it is its own user's earlier requests that keep `payload` from starting.
    pub(crate) fn is_over_share(&self, Payload { user, rows, .. }: &Payload) -> bool {
        self.is_ahead(*user) || !self.holdings.has_room(*user, *rows)
    }

    /// There is no `quota` for an attempt that will be unverified.
    fn route(
        &mut self,
        now_ms: u64,
        (payload, earlier): (&Payload, Option<Route>),
        history: History<'_>,
        quota: Option<usize>,
    ) -> Result<Route, NoRoute> {
        let (attempts, pipelines) = (self.volunteers.attempts, self.volunteers.seats().pipelines());
        let (failed, is_urgent) = (history.failed, history.waited_ms >= URGENT_MS);
        // A stream that has begun is better slow than broken off.
        let is_coarse_stream =
            payload.streams && !payload.exact && !(is_urgent && history.is_retry());
        let is_paced = &|it: &Volunteer| {
            it.pace.is_early(now_ms)
                || is_coarse_stream && it.is_too_slow_to_stream(attempts, pipelines)
        };
        // A quarantined volunteer's hop is audited even then, so its tensors have to be kept.
        let is_audit_too_many =
            self.has_auditor && !self.holdings.has_room(payload.user, payload.rows);
        let has_room = &|all: &Volunteers, id| {
            let (it, share) = (&all[id], all.share_of(id));
            let sessions_max = it.sessions_in(share, id);
            it.has_room(sessions_max, quota, || self.settlement.below(id), history.is_retry())
                && (history.is_retry() || !it.uplink.is_full(share))
                && (history.is_replay || !it.uplink.is_full_of_replays(share))
                && !(is_audit_too_many && it.is_quarantined(self.outbox.acted_on()))
        };
        let has_cache = &|all: &Volunteers, id| {
            let is_met = |need: Need| {
                all.has_cache(now_ms, id, &need, history.is_retry() || !need.place.is_newcomer)
            };
            history.need.is_none_or(is_met)
        };
        let rows = payload.rows_to_send();
        let trip = self.timeouts.iter().map(|it| it.usual(1)).min().unwrap_or_default();
        let History { latest, is_replay, .. } = history;
        let wish = Wish {
            now_ms,
            rows,
            trip,
            failed,
            earlier,
            latest,
            is_replay,
            is_urgent,
            is_paced,
            has_room,
            has_cache,
        };
        self.router.choose(&mut self.volunteers, &wish, &mut self.rng)
    }

    /// A step of an attempt has come back.
    pub(crate) fn handle_step(&mut self, departure: &mut Departure, sent: Sent) {
        departure.handle_return(&self.volunteers, sent);
        self.out.insert(departure.request, *departure);
    }

    /// An attempt of many steps has given its first token.
    pub(crate) fn handle_first_token(&mut self, route: &Route) {
        self.router.penalties.handle_first_token(route);
        self.meter.handle_prompt_rows(1);
        let sizes = self.volunteers.cache_sizes;
        self.volunteers
            .update(route, |_, it| it.sessions_borne = it.sessions_borne.max(it.load(sizes)));
    }

    /// It has given a later one, which `took` so long.
    pub(crate) fn handle_token(&mut self, _now_ms: u64, route: &Route, took: Duration) {
        self.meter.handle_token(route, took, || {
            let sessions = route.iter().filter_map(|id| Some(self.volunteers.get(*id)?.in_flight));
            (self.volunteers.uplinks(route).allowance(1, true), sessions.max().unwrap_or(1))
        });
        self.volunteers.update(route, |_, it| it.handle_token(took.as_millis() as f32));
    }

    /// An attempt that had so many rows to bring back through `route` `before` has so many `now`.
    pub(crate) fn rebook(&mut self, route: &Route, before: Booked, now: Booked) {
        self.volunteers.update(route, |_, it| it.uplink.rebook(before, now));
        // With none it has been closed. A stream keeps one.
        if now.rows > 0 {
            self.meter.handle_prompt_rows(before.rows.saturating_sub(now.rows));
        }
    }
}
