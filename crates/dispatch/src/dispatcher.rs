//! Everything that one gateway decides. `handle_*` takes events, `poll_*` gives work, and time is
//! an argument: milliseconds on any clock that does not jump.
//!
//! Invariants:
//! - Through each volunteer, at most this gateway's share of [`UNSETTLED_MAX`] audited attempts are
//!   unsettled. An attempt that would be one more waits to end, or if settlement is stuck behind one
//!   long audit, ends unverified.
//! - The same holds for one whose user has no room for its tensors among those that are kept for audits.
//! - A session whose audit may take that long is always drawn, and gives way to those that lack room: it
//!   becomes unverified itself. With no draw to lose, that lets no undrawn answer of a cheater stand.
//!   A length that most other users' sessions have is exempt, but no user can make its own length that.
//! - Whether any other attempt is audited is decided before its draw, and so tells nothing of it.
//! - An attempt stays audited only while the gateway has had a lease and an auditor ever since it
//!   ended, or until it is settled.
//! - An audit that promise 2 relies on is never dropped without writing off all unsettled attempts.
//!   It is then made when an auditor is back, from whatever the volunteers still hold.
//! - Volunteers are asked to keep the hops of each attempt that is out, or whose audit is to be answered.
//! - Once a volunteer is stopped, each remembered hop of its past passes an audit, is a hit, or has its
//!   attempt written off.

mod turns;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use hearthmesh_judge::{Budget, UNSETTLED_MAX};
use hearthmesh_protocol::{
    Audit, Batch, BatchId, Cause, Findings, GATEWAYS_MAX, OpenDraw, Outcome, Progress, PublicKey,
    Report, RequestId, Roster, RosterUpdate, Route, Settled, Stage, StageSet, VolunteerId, Waiting,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustc_hash::{FxHashMap, FxHashSet};

use self::turns::Turns;
pub use self::turns::{HAND_ON_WITHIN_MS, MovedTurn, Unmoved};
use crate::{
    attempts::{
        Audits, CheckError, Departure, Ended, Ending, FullCheck, History, Payload, Retention, Sent,
    },
    audits::{
        AuditOrder, Conclusion, Durations, Kind, Missing, OpenDraws, Postponed, Queue,
        draw::{self, Draw},
        unseen,
    },
    holdings::Holdings,
    log::Log,
    outbox::Outbox,
    probes::Probes,
    routing::{NoRoute, Router, Wish},
    settlement::{Asked, Pressure, STUCK_AFTER_MS, Settlement},
    timeouts::TimeoutEstimator,
    volunteers::{HOPS_COUNTED_ON, KEEP_EVERY, Keep, Volunteer, Volunteers},
};

/// Attempts are remembered for look-back: this many for each pipeline, over all gateways.
const ATTEMPTS_KEPT_PER_PIPELINE: usize = 256;
/// A smaller pool remembers as many attempts as one with this many pipelines.
const PIPELINES_KEPT_FOR_MIN: usize = 8;
/// Sessions that are too long to be audited in time are still drawn, but only so many at once.
const TOO_LONG_UNDER_WAY_MAX: usize = 2;
/// A user's next request waits while so many of its long sessions are being audited, so that those never
/// fill the queue of audits. If none of them ends, it goes on unverified.
const LONG_AUDITS_FOR_ONE_USER_MAX: usize = 64;
/// A forecast is linear, and goes by the quickest audit seen. An audit may take so many times longer.
const FORECAST_SLACK: u64 = 4;
/// A long audit gives way only once it is this old: a short wait for room harms nobody.
const GIVE_WAY_AFTER_MS: u64 = 2_000;
/// Volunteers keep a hop for so long at least. What they must keep beyond that is worked out so often.
const NEEDED_FOR_MS: u64 = 60_000;
const NEEDED_EVERY_MS: u64 = 5_000;
/// Half of the time that a request may wait for a route.
const URGENT_MS: u64 = 3_000;
/// A volunteer that claims less is still given work, or its term would never end.
const EXACT_SPEED_MIN: f32 = 0.01;

const _: () = assert!(GATEWAYS_MAX <= UNSETTLED_MAX as usize, "every gateway needs a share");

/// Which gateway a [`Dispatcher`] decides for.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Its index in the pool file.
    pub gateway: u16,
    /// How many gateways the pool has.
    pub gateways: usize,
    /// How many stages it has.
    pub stages: usize,
    /// Random for each start.
    pub incarnation: u64,
    /// When false nothing is audited.
    pub verification: bool,
    /// The judge's, from which the odds of the draw follow.
    pub budget: Budget,
    /// See `Model::slow_row_time`.
    pub slow_row_time: Duration,
    /// The secret behind draws, routes and ids.
    pub seed: [u8; 32],
}

/// What may be done with the output of an attempt that came back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// Give it to the user.
    Now,
    /// Wait for the [`Conclusion`] of its audit.
    AfterAudit,
    /// It is no answer; try another route.
    Never,
}

/// One gateway's decisions.
#[derive(Debug)]
pub struct Dispatcher {
    config: Config,
    rng: StdRng,
    volunteers: Volunteers,
    router: Router,
    /// That of routes in `exact` comes second: their speed may be far from the others'.
    pub(crate) timeouts: [TimeoutEstimator; 2],
    pub(crate) probes: Probes,
    attempts: Log<Ended>,
    draw: Draw,
    queue: Queue,
    durations: Durations,
    holdings: Holdings,
    /// When a request last found no room among those.
    lacked_memory_ms: Option<u64>,
    /// The attempts that are long only beside other users', and whose due audits have yet to end.
    long_for_others: Vec<u64>,
    /// Each attempt that is out, as of its last step that has come back.
    out: FxHashMap<RequestId, Departure>,
    /// The volunteers that may be due a [`Keep`].
    keeps_due: BTreeSet<VolunteerId>,
    draws: OpenDraws,
    settlement: Settlement,
    outbox: Outbox,
    has_auditor: bool,
    /// What `is_auditing` last gave, so that the loss of it is noticed once.
    was_auditing: bool,
    written_off: Vec<u64>,
    /// The hops that a stop has cast doubt on, and that have yet to pass, by attempt.
    doubted: BTreeMap<u64, StageSet>,
    postponed: Postponed,
    turns: Turns,
}

// Attempts, from their start to their draw.
impl Dispatcher {
    /// Starts with no lease, and with the last `roster` that the gateway knew.
    pub fn new(config: Config, roster: Roster) -> Self {
        Self {
            config,
            rng: StdRng::from_seed(config.seed),
            volunteers: Volunteers::new(config.stages, roster),
            router: Router::default(),
            timeouts: [config.slow_row_time; 2].map(TimeoutEstimator::new),
            probes: Probes::default(),
            attempts: Log::default(),
            draw: Draw::new(config.budget),
            queue: Queue::default(),
            durations: Durations::default(),
            holdings: Holdings::default(),
            lacked_memory_ms: None,
            long_for_others: Vec::new(),
            out: FxHashMap::default(),
            keeps_due: BTreeSet::new(),
            draws: OpenDraws::default(),
            settlement: Settlement::default(),
            outbox: Outbox::new(config.gateway, config.incarnation),
            has_auditor: false,
            was_auditing: false,
            written_off: Vec::new(),
            doubted: BTreeMap::new(),
            postponed: Postponed::default(),
            turns: Turns::default(),
        }
    }

    /// Has one hop in `exact` make its whole route so. A converted model needs that: its `exact` and its
    /// coarse classes have different references, and an answer that mixed them would be near neither.
    pub fn keep_classes_apart(&mut self) {
        self.volunteers.keeps_classes_apart = true;
    }

    /// There is memory to keep the input and output of so many `rows` for audits.
    pub fn handle_memory(&mut self, rows: u64) {
        self.holdings.rows_max = Some(rows);
    }

    /// Starts an attempt for a request that these routes, end to end, have `failed`. Each has to come
    /// to [`end`](Self::end) or [`abandon`](Self::abandon).
    ///
    /// From then on the `payload` is a repeat.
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
        let quota = self.is_auditing(now_ms).then(|| self.quota());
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
        let (request, exact) =
            (RequestId(self.rng.random()), asked.union(self.volunteers.exact(&route)));
        // Only the first attempt tries the caches. If they are gone, the next replays on the same route.
        let earlier = earlier.filter(|it| {
            !payload.repeat && !is_too_early && (it.route, it.exact) == (route, exact)
        });
        earlier.and(follows).into_iter().for_each(|serial| self.hand_on(serial));
        let reused = match earlier.and(payload.follows) {
            Some((_, rows)) => rows,
            None if history.is_retry() || exact != StageSet::first(route.len()) => 0,
            None => payload.take_prefix(route),
        };
        let departure = Departure {
            request,
            route,
            exact,
            reused,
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
        payload.repeat = true;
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
        let (attempts, pipelines) = (self.volunteers.attempts, self.roster().pipelines());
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
        let has_room = &|id, it: &Volunteer| {
            it.has_room(quota, || self.settlement.below(id), history.is_retry())
                && (history.is_retry() || !it.uplink.is_full())
                && !(is_audit_too_many && it.is_quarantined(self.outbox.acted_on()))
        };
        let reused = payload.follows.map_or(0, |(_, rows)| rows);
        let rows = reused..payload.rows;
        let trip = self.timeouts.iter().map(|it| it.usual(1)).min().unwrap_or_default();
        let wish = Wish { now_ms, rows, trip, failed, earlier, is_urgent, is_paced, has_room };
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
        self.volunteers
            .update(route, |_, it| it.sessions_borne = it.sessions_borne.max(it.in_flight));
    }

    /// It has given a later one, which `took` so long.
    pub(crate) fn handle_token(&mut self, route: &Route, took: Duration) {
        self.volunteers.update(route, |_, it| it.handle_token(took.as_millis() as f32));
    }

    /// Gives up an attempt. Nothing that comes of it may reach a user.
    pub fn abandon(&mut self, Departure { request, route, .. }: &Departure) {
        self.out.remove(request);
        self.router.penalties.handle_end(route);
        self.volunteers.update(route, |_, it| it.in_flight = it.in_flight.saturating_sub(1));
    }

    /// Ends an attempt and draws it. Gives its serial, one more than the last, which volunteers never
    /// see. None while a volunteer of its route has its fill of unsettled attempts.
    pub fn end(
        &mut self,
        now_ms: u64,
        departure: &Departure,
        ending: Ending,
    ) -> Option<(u64, Release)> {
        let (route, serial) = (departure.route, self.attempts.serials().end);
        let (rows, user) = (departure.rows, departure.payload.user);
        let is_usual_here = !self.durations.is_unusual(rows);
        let is_unusual = !is_usual_here
            || user.is_some_and(|user| self.durations.is_unusual_for_others(rows, user));
        let is_still_ahead = departure.is_ahead && self.is_ahead(user);
        let is_too_long = match is_usual_here {
            true => is_unusual && (self.has_given_way(user) || is_still_ahead),
            false => self.is_too_long(now_ms, rows),
        };
        let is_auditable = self.is_auditing(now_ms) && departure.is_held(&self.volunteers);
        let audited = match is_auditable && !is_too_long {
            true if !self.lacks_room(now_ms, departure) => true,
            true if !self.settlement.handle_lack(now_ms, user) => return None,
            _ => false,
        };
        self.abandon(departure);
        self.durations.handle_session(rows, user);
        self.volunteers.update(&route, |id, it| {
            it.handle_end(serial, audited, self.settlement.below(id));
        });
        let (ended_ms, ended_after, audits) = (now_ms, self.settlement.latest, Audits::default());
        // A user that has made its length usual here has had its pick of forecasts, too.
        let is_long = is_too_long || is_unusual && (is_usual_here || self.is_long(now_ms, rows));
        let departure = *departure;
        let attempt = Ended {
            departure,
            ending,
            ended_ms,
            ended_after,
            ended_after_ms: self.settlement.judge_ms,
            audited,
            is_long,
            is_usual_here,
            audits,
        };
        let order = self.draw(serial, &attempt, is_too_long);
        self.attempts.push(attempt);
        if audited || order.is_some() {
            self.holdings.add(serial, user, rows);
        }
        self.long_for_others.extend(order.filter(|_| is_long && is_usual_here).map(|_| serial));
        match order {
            Some(order) => _ = self.queue.push(order, &mut self.attempts),
            None => self.penalise_if_not_finite(now_ms, route, ending),
        }
        let release = match order {
            Some(order) if !order.gate.is_empty() => Release::AfterAudit,
            _ if self.is_usable(&route, ending) => Release::Now,
            _ => Release::Never,
        };
        if release == Release::Now {
            self.router.handle_success(&mut self.volunteers, route);
        }
        Some((serial, release))
    }

    /// Whether an attempt could be audited, if only there were room for one more unsettled.
    pub(crate) fn lacks_room(&mut self, now_ms: u64, departure: &Departure) -> bool {
        self.is_auditing(now_ms)
            && departure.is_held(&self.volunteers)
            && (self.is_at_quota(&departure.route)
                || self.lacks_memory(now_ms, departure.payload.user, departure.rows))
    }

    /// Whether so many more `rows` of `user` cannot be kept. Then reports to the leader are sped up.
    fn lacks_memory(&mut self, now_ms: u64, user: Option<u64>, rows: u32) -> bool {
        let lacks = !self.holdings.has_room(user, rows);
        if lacks {
            self.settlement.press(Pressure::Busy);
            self.lacked_memory_ms = Some(now_ms);
        }
        lacks
    }

    /// An unverified attempt is drawn too, if there is room for its audit.
    fn draw(&mut self, serial: u64, attempt: &Ended, is_too_long: bool) -> Option<AuditOrder> {
        let Departure { route, has_released, payload, rows, .. } = attempt.departure;
        let quarantined = self.quarantined(&route);
        let has_no_room = self.queue.is_full(Kind::Due)
            || quarantined.is_empty() && !self.holdings.has_room(payload.user, rows)
            || is_too_long && self.long_audits().count() >= TOO_LONG_UNDER_WAY_MAX;
        if !self.config.verification || !self.has_auditor || !attempt.audited && has_no_room {
            return None;
        }
        let (scope, cause) =
            self.draw.draw(attempt, quarantined, &self.volunteers, &mut self.rng)?;
        let can_wait = !has_released && self.is_usable(&route, attempt.ending);
        let gate = if can_wait { quarantined } else { StageSet::NONE };
        Some(AuditOrder { gate, ..AuditOrder::new(serial, scope, cause) })
    }

    /// A verdict that came while an attempt was out would only taint its answer.
    fn is_usable(&self, route: &Route, ending: Ending) -> bool {
        ending == Ending::Complete && self.volunteers.flagged(route).is_empty()
    }

    /// This gateway's share of the attempts through one volunteer that may be unsettled.
    fn quota(&self) -> usize {
        UNSETTLED_MAX as usize / self.config.gateways
    }

    /// Whether anybody on `route` has used it up. Well before that, reports to the leader are sped up.
    fn is_at_quota(&mut self, route: &Route) -> bool {
        let (quota, settlement) = (self.quota(), &self.settlement);
        let has_used = |count| {
            let test = |id, it: &Volunteer| it.has_unsettled(count, || settlement.below(id));
            !self.volunteers.on(route, test).is_empty()
        };
        if !has_used(quota / 4) {
            return false;
        }
        // Half, since a gateway that still has room holds the marks of one that has none.
        let (is_congested, is_full) = (has_used(quota / 2), has_used(quota));
        self.settlement.press(if is_congested { Pressure::Congested } else { Pressure::Busy });
        is_full
    }

    /// Whether the audit of a session of so many `rows` would last until other requests had used up
    /// the quota. Then it is this one that is unverified, and not those.
    fn is_too_long(&self, now_ms: u64, rows: u32) -> bool {
        let forecast_ms = self.durations.forecast_ms(rows);
        let alike = self.long_audits().filter(|it| it.departure.rows < 2 * rows);
        let takes_ms = alike.map(|it| now_ms - it.ended_ms).fold(forecast_ms, u64::max);
        self.fill_ms(now_ms).is_some_and(|fill_ms| takes_ms > STUCK_AFTER_MS.max(fill_ms))
    }

    /// Whether it might, if the forecast is wrong or a quiet pool gets busy.
    fn is_long(&self, now_ms: u64, rows: u32) -> bool {
        let forecast_ms = self.durations.forecast_ms(rows);
        let busy_ms = STUCK_AFTER_MS * self.roster().pipelines() as u64;
        let fill_ms = self.fill_ms(now_ms).unwrap_or(busy_ms).min(busy_ms);
        !self.durations.has_measured(rows)
            || FORECAST_SLACK * forecast_ms > STUCK_AFTER_MS.max(fill_ms)
    }

    /// Whether audits of `user` that have given way are still going on. More would only pile up.
    fn has_given_way(&self, user: Option<u64>) -> bool {
        self.long_audits_of(user).filter(|it| !it.audited).count() >= TOO_LONG_UNDER_WAY_MAX
    }

    /// Whether `user` has all the long audits under way that one user may have.
    fn is_ahead(&self, user: Option<u64>) -> bool {
        self.long_audits_of(user).count() >= LONG_AUDITS_FOR_ONE_USER_MAX
    }

    /// How long recent traffic took to fill every pipeline's quota.
    fn fill_ms(&self, now_ms: u64) -> Option<u64> {
        let fill = (self.quota() * self.roster().pipelines()) as u64;
        Some(now_ms - self.attempts.get(self.attempts.serials().end.checked_sub(fill)?)?.ended_ms)
    }

    /// The unusually long sessions whose audits are due.
    fn long_audits(&self) -> impl Iterator<Item = &Ended> {
        let open = self.queue.serials(Kind::Due).filter_map(|serial| self.attempts.get(serial));
        open.filter(|it| it.is_long || self.durations.is_unusual(it.departure.rows))
    }

    /// Those of `user` that are long only beside other users'.
    fn long_audits_of(&self, user: Option<u64>) -> impl Iterator<Item = &Ended> {
        let open = self.long_for_others.iter().filter_map(|serial| self.attempts.get(*serial));
        open.filter(move |it| it.departure.payload.user == user)
    }

    /// The hops of `route` that have to be recomputed before what comes of them is released. None
    /// without an auditor: inference goes on.
    pub(crate) fn quarantined(&self, route: &Route) -> StageSet {
        self.volunteers
            .on(route, |_, it| self.has_auditor && it.is_quarantined(self.outbox.acted_on()))
    }
}

// What volunteers say and do.
impl Dispatcher {
    /// What is known of them.
    pub fn volunteers(&self) -> &Volunteers {
        &self.volunteers
    }

    /// The roster that this gateway follows.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.volunteers.roster
    }

    /// Whether any attempt through `volunteer` may still need it.
    pub fn is_needed(&self, volunteer: VolunteerId) -> bool {
        self.volunteers.is_needed(volunteer, self.finished_below())
    }

    /// Whether this gateway can get work to a member of its roster.
    pub fn handle_reachable(&mut self, volunteer: VolunteerId, reachable: bool) {
        self.volunteers.update(&[volunteer], |_, it| {
            if std::mem::replace(&mut it.reachable, reachable) != reachable {
                it.changed_ms = self.settlement.asked_at_ms();
                it.pace.handle_reachable(self.settlement.asked_at_ms(), reachable, it.begun);
            }
        });
    }

    /// The next volunteer to ask to keep hops that others are about to push off its disk. It is told of
    /// no draw before the leader is: until then all attempts are named alike.
    pub fn poll_keep(&mut self) -> Option<Keep> {
        while let Some(volunteer) = self.keeps_due.pop_first() {
            let begun = self.volunteers.get(volunteer).map_or(0, |it| it.begun);
            let is_audited = |it: &u64| self.attempts.get(*it).is_some_and(|it| it.audited);
            let asked = self.queue.under_way(Kind::Due).filter(is_audited).chain(self.awaited());
            let asked = asked.filter(|it| !self.draws.is_unlisted(*it) || !is_audited(it));
            let unlisted = self.draws.listed_below.max(self.finished_below());
            let asked = asked.chain((unlisted..self.attempts.serials().end).filter(is_audited));
            let asked = asked.filter_map(|serial| Some(&self.attempts.get(serial)?.departure));
            let old = self.out.values().chain(asked).filter_map(|it| {
                let since = it.kept_since(&self.volunteers, volunteer)?;
                (since + KEEP_EVERY <= begun).then_some((it.request, since))
            });
            let hops = Vec::from_iter(BTreeMap::from_iter(old));
            if !hops.is_empty() {
                return Some(Keep { volunteer, begun, hops });
            }
        }
        None
    }

    /// Its volunteer has answered.
    pub fn handle_kept(&mut self, keep: &Keep) {
        self.volunteers.update(&[keep.volunteer], |_, it| it.handle_kept(keep));
    }

    /// The ledger has shown a verdict that blames `volunteer`. The majority may go before any roster does.
    pub fn handle_flag(&mut self, volunteer: PublicKey) {
        self.volunteers.bar(volunteer);
    }

    /// A volunteer has KV caches for so many sessions, of all gateways together.
    pub fn handle_sessions_max(&mut self, volunteer: VolunteerId, sessions_max: Option<u32>) {
        let share = sessions_max.map(|all| (all / self.config.gateways as u32).max(1));
        self.volunteers.update(&[volunteer], |_, it| it.sessions_max = share);
    }

    /// A volunteer says that its `speed` in `exact` is this share of that in its declared class.
    pub fn handle_exact_speed(&mut self, volunteer: VolunteerId, speed: f32) {
        let lag = speed.clamp(EXACT_SPEED_MIN, 1.0).recip() - 1.0;
        self.volunteers.update(&[volunteer], |_, it| it.exact_lag = lag);
    }

    /// A volunteer says that its upload takes so long for each row.
    pub fn handle_uplink(&mut self, volunteer: VolunteerId, row_time: Duration) {
        let gateways = self.config.gateways;
        self.volunteers.update(&[volunteer], |_, it| it.uplink.handle_word(row_time, gateways));
    }

    /// An attempt that had so many rows to bring back through `route` `before` has so many `now`.
    pub(crate) fn rebook(&mut self, route: &Route, before: u32, now: u32) {
        self.volunteers.update(route, |_, it| it.uplink.rebook(before, now));
    }

    /// A volunteer says that it is behind, and that each attempt keeps it busy for so long.
    pub fn handle_behind(&mut self, now_ms: u64, volunteer: VolunteerId, cost_us: u32) {
        let gateways = self.config.gateways;
        self.volunteers
            .update(&[volunteer], |_, it| it.pace.handle_word(now_ms, cost_us, gateways));
    }

    /// A step has come all the way back, waited for or not. It was sent at `sent_ms`.
    pub fn handle_passage(&mut self, now_ms: u64, sent_ms: u64) {
        let took = Duration::from_millis(now_ms - sent_ms);
        self.timeouts.iter_mut().for_each(|timeouts| timeouts.note_return(sent_ms, took));
    }

    /// What `stage` of `route` passed on was not taken. That is a route penalty, and no blame.
    pub fn handle_falling_out(&mut self, now_ms: u64, route: Route, stage: Stage) {
        self.router.handle_failure(now_ms, &mut self.volunteers, route, stage);
    }

    /// A volunteer fell silent or hung up while attempts through it were out.
    pub fn handle_desertion(&mut self, now_ms: u64, volunteer: VolunteerId) {
        self.router.penalties.fail_alone(now_ms, volunteer);
        self.volunteers.update(&[volunteer], |_, it| it.sessions_borne = 0);
    }

    /// A step is still late, and these stages say that they `passed_on` their part. Any of them may
    /// lie, but wherever a yes is followed by a no, one of those two has failed, unless the second has
    /// owned to being behind.
    pub fn handle_trace(&mut self, now_ms: u64, route: Route, passed_on: StageSet) {
        let behind = self.volunteers.on(&route, |_, it| it.pace.holds(now_ms));
        let stopped = StageSet::first(route.len()).without(passed_on);
        if let Some(holder) = stopped.iter().next().filter(|stage| behind.contains(*stage)) {
            return self.handle_desertion(now_ms, route[holder.position()]);
        }
        let senders = passed_on
            .iter()
            .filter(|it| it.next(route.len()).is_none_or(|next| stopped.contains(next)));
        for stage in senders.chain(stopped.contains(Stage::FIRST).then_some(Stage::FIRST)) {
            self.handle_falling_out(now_ms, route, stage);
        }
    }

    /// A step has taken far longer than the pool has been seen to need, though it is not late. Gives
    /// whether to trace it, and to try another route. It costs nothing to own to being a little behind,
    /// so that is no excuse once another attempt has been quick since this step was sent.
    pub(crate) fn may_probe(&mut self, now_ms: u64, route: &Route, sent_ms: u64) -> bool {
        let is_explained = self.probes.quick_ms <= sent_ms
            && !self.volunteers.on(route, |_, it| it.pace.holds(now_ms)).is_empty();
        !is_explained && self.volunteers.have_choice() && self.probes.take()
    }

    /// An overflow may be nobody's fault, but it costs what declining the step would have.
    fn penalise_if_not_finite(&mut self, now_ms: u64, route: Route, ending: Ending) {
        if let Ending::NotFinite { ran } = ending {
            let sender = Stage::at(ran.saturating_sub(2)).unwrap_or(Stage::FIRST);
            self.handle_falling_out(now_ms, route, sender);
        }
    }
}

// Audits.
impl Dispatcher {
    /// Whether any auditor is ready.
    pub fn handle_auditors(&mut self, now_ms: u64, any_ready: bool) {
        self.has_auditor = any_ready;
        self.draws.cut_off_ms.take_if(|_| any_ready);
        self.is_auditing(now_ms);
    }

    /// The next audit to start.
    pub fn poll_audit(&mut self) -> Option<AuditOrder> {
        let mut order = self.queue.start(
            &mut self.attempts,
            &self.volunteers,
            (self.has_auditor, &self.holdings),
            if self.was_auditing { self.outbox.acted_on() } else { u64::MAX },
        )?;
        let &Ended { ref departure, ended_after, audited, is_long, .. } =
            self.attempts.get(order.serial)?;
        let Departure { request, route, .. } = *departure;
        if order.kind() != Kind::Due || !audited || order.draw.is_some() {
            return Some(order);
        }
        if !departure.is_held(&self.volunteers) {
            // Its volunteers are excused, so the undrawn attempts around it cannot be vouched for either.
            self.write_off();
            return Some(order);
        }
        // A long session is always drawn, so it has no draw to lose; and its user can make it give way.
        if !is_long && order.cause != Cause::LookBack {
            let draw = OpenDraw { request, ended_after, route, hops: order.scope.hops };
            order.draw = Some(self.draws.open(order.serial, draw));
        } else {
            self.keep_if_old(order.serial);
        }
        Some(order)
    }

    /// Those of its hops that cannot wait for the next regular [`Keep`] get one at once.
    fn keep_if_old(&mut self, serial: u64) {
        let Some(Ended { departure, .. }) = self.attempts.get(serial) else { return };
        let cannot_wait = self.volunteers.on(&departure.route, |id, it| {
            let since = departure.kept_since(&self.volunteers, id);
            since.is_some_and(|since| it.begun + KEEP_EVERY > since + HOPS_COUNTED_ON)
        });
        self.keeps_due.extend(cannot_wait.iter().map(|stage| departure.route[stage.position()]));
    }

    /// Whether an audit that was started may go to an auditor. No volunteer must learn of a draw that
    /// counts before the leader has, in a [`progress`](Self::progress) report.
    pub fn may_ask(&mut self, now_ms: u64, order: &AuditOrder) -> bool {
        order.draw.is_none_or(|number| number <= self.draws.listed)
            || !self.is_audited(now_ms, order.serial)
    }

    /// The draws of gateways that have gone, about which the auditors are to be asked.
    pub fn unvouched(&self) -> Vec<RequestId> {
        self.draws.unvouched().collect()
    }

    /// An auditor says that these hops of those have passed.
    pub fn handle_passed(&mut self, passed: &[(RequestId, StageSet)]) {
        passed.iter().for_each(|(request, hops)| self.draws.handle_passed(*request, *hops));
    }

    /// An auditor has kept the job of one of those. Gives the hops to audit, unless that is needless or
    /// has begun. It then has to come to [`end_takeover`](Self::end_takeover).
    pub fn begin_takeover(&mut self, request: RequestId) -> Option<StageSet> {
        self.draws.begin_takeover(request)
    }

    /// That audit has ended. The hops that have not `passed` are reported as erased.
    pub fn end_takeover(&mut self, request: RequestId, passed: StageSet) {
        self.draws.end_takeover(request, passed);
    }

    /// The attempts that an audit may yet ask for, however old they are.
    fn awaited(&self) -> impl Iterator<Item = u64> {
        self.rechecks().chain(self.postponed.serials()).chain(self.draws.serials())
    }

    /// Audits that wait or are under way.
    pub fn audit_backlog(&self) -> usize {
        self.queue.len()
    }

    /// The attempts whose tensors are being asked for again. They hold nobody up, but may yet be tainted.
    pub fn rechecks(&self) -> impl Iterator<Item = u64> {
        self.queue.serials(Kind::Recheck)
    }

    /// What may be done by now with the tokens of an attempt that has ended, if nobody has seen them.
    /// A quarantine or a verdict may have begun since they were released to their answer.
    pub fn release_of(&self, serial: u64) -> Release {
        let Some(attempt) = self.attempts.get(serial) else { return Release::Now };
        let route = &attempt.departure.route;
        let doubted = self.quarantined(route).intersection(attempt.ran());
        if attempt.audits.is_tainted || !self.volunteers.flagged(route).is_empty() {
            Release::Never
        } else if doubted.without(attempt.audits.cleared).is_empty() {
            Release::Now
        } else if self.queue.has(serial) {
            Release::AfterAudit
        } else {
            Release::Never
        }
    }

    /// Who served an attempt, if it is remembered.
    pub fn route_of(&self, serial: u64) -> Option<Route> {
        Some(self.attempts.get(serial)?.departure.route)
    }

    /// Queues the check of whatever no other audit of an attempt has cleared.
    pub fn check_in_full(&mut self, serial: u64) -> Result<(), CheckError> {
        let state = self.attempts.get(serial).ok_or(CheckError::TooOld)?.audits.full_check;
        let order = AuditOrder::patient(serial, StageSet::NONE, true, Cause::Asked);
        let is_running = matches!(state, FullCheck::Waiting | FullCheck::UnderWay { .. });
        let is_accepted = is_running || self.queue.push(order, &mut self.attempts);
        if is_accepted { Ok(()) } else { Err(CheckError::Unable) }
    }

    /// How the check of an attempt has ended, if it has. A taint ends it well.
    pub fn full_check(&self, serial: u64) -> Option<Result<(), CheckError>> {
        let Some(attempt) = self.attempts.get(serial) else { return Some(Err(CheckError::TooOld)) };
        match attempt.audits.full_check {
            _ if attempt.is_decided(&self.volunteers) => Some(Ok(())),
            FullCheck::Ended(why) => Some(Err(why)),
            _ => None,
        }
    }

    /// Ends an audit, with no `findings` if no auditor could make it.
    pub fn handle_findings(
        &mut self,
        now_ms: u64,
        order: &AuditOrder,
        mut findings: Option<Findings>,
    ) -> Conclusion {
        self.queue.end(order);
        self.long_for_others.retain(|serial| *serial != order.serial || !order.scope.due);
        self.is_auditing(now_ms);
        let Some(attempt) = self.attempts.get_mut(order.serial) else {
            return Conclusion::default();
        };
        let Ended { departure: Departure { route, rows, .. }, ending, ended_ms, audited, .. } =
            *attempt;
        // Its volunteers may have been asked at any time until now.
        if let FullCheck::UnderWay { was_held, .. } = &mut attempt.audits.full_check {
            *was_held &= attempt.departure.is_held(&self.volunteers);
        }
        findings.iter_mut().for_each(|findings| order.weigh_silence(attempt, findings));
        let erased = order.erased(attempt, findings.as_ref());
        let sequel = findings.as_ref().and_then(|it| order.sequel(it));
        let had_hit = !attempt.audits.hits.is_empty();
        let decided = attempt.audits.cleared.union(attempt.audits.hits);
        if order.draw.is_some() && sequel.is_none() && (findings.is_some() || !erased.is_empty()) {
            let doubted =
                findings.iter().fold(erased, |all, it| all.union(it.hits()).union(it.unopened));
            let batch = if doubted.is_empty() { 0 } else { self.outbox.next_sequence() };
            self.draws.close(order.serial, batch.max(attempt.audits.reported_in));
        }
        for stage in erased.iter() {
            let id = route[stage.position()];
            let batch = self.outbox.push(now_ms, Report::Erased(id));
            self.volunteers.update(&[id], |_, it| it.reported_in = batch);
        }
        let (ran, mut conclusion) = (attempt.ran(), order.conclude(attempt, findings.as_ref()));
        if order.kind() == Kind::FullCheck
            && self.full_check(order.serial) == Some(Err(CheckError::NotShown))
        {
            self.write_off_one(order.serial);
        }
        if let Some(sequel) = sequel {
            self.queue.push(sequel, &mut self.attempts);
        }
        if let Some(recheck) = findings.as_ref().and_then(|it| order.next_recheck(it)) {
            self.queue_recheck(now_ms, recheck);
        }
        let withheld = self.end_recheck(now_ms, order, findings.as_ref(), &mut conclusion);

        // A hit is price enough, and a route penalty would only delay the verdict.
        let is_first = order.scope.due && order.cause != Cause::LookBack && !had_hit;
        if is_first && findings.as_ref().is_none_or(|findings| findings.hits().is_empty()) {
            self.penalise_if_not_finite(now_ms, route, ending);
        }
        if !order.gate.is_empty() && !conclusion.tainted {
            self.router.handle_success(&mut self.volunteers, route);
        }
        match findings {
            Some(mut findings) => {
                let is_whole = order.scope.answer && order.scope.hops == ran && sequel.is_none();
                if is_first && is_whole && findings.late.is_empty() && !findings.was_cached {
                    self.durations.handle_audit(rows, now_ms - ended_ms);
                }
                // A run through a route in `exact` may pass hops that were reported before.
                if order.kind() != Kind::Recheck {
                    findings.hops.retain(|hop| !decided.contains(hop.stage));
                }
                self.report_findings(now_ms, order, findings);
            }
            None if order.scope.due => {
                if audited {
                    self.write_off();
                }
                self.queue.push(order.again(), &mut self.attempts);
            }
            None => {}
        }
        for stage in withheld.iter() {
            self.outbox.push(now_ms, Report::Withheld(route[stage.position()]));
        }
        self.review_doubt(order.serial);
        conclusion
    }

    /// With no room for it yet, its answer is unverified meanwhile.
    fn queue_recheck(&mut self, now_ms: u64, order: AuditOrder) {
        if let Some(recheck) = order.recheck
            && !self.queue.push(order, &mut self.attempts)
        {
            self.postponed.push(now_ms, &order, recheck, recheck.reported);
            self.write_off_one(order.serial);
        }
    }

    /// Acts on the hops that `order` has ended without, if it is a recheck. Gives whom that stops.
    fn end_recheck(
        &mut self,
        now_ms: u64,
        order: &AuditOrder,
        findings: Option<&Findings>,
        conclusion: &mut Conclusion,
    ) -> StageSet {
        let (Some(recheck), Some(attempt)) = (order.recheck, self.attempts.get_mut(order.serial))
        else {
            return StageSet::NONE;
        };
        let unseen = findings.map_or(order.scope.hops, unseen).without(attempt.audits.cleared);
        let Missing { withheld, away } = recheck.missing(unseen, attempt, &self.volunteers);
        // With no auditor, nobody was asked.
        let withheld = findings.map_or(StageSet::NONE, |_| withheld);
        conclusion.tainted |= recheck.taints() && !withheld.is_empty();
        attempt.audits.is_tainted |= conclusion.tainted;
        if !unseen.is_empty() && !attempt.audits.is_tainted {
            self.write_off_one(order.serial);
        }
        if !away.is_empty() {
            self.postponed.push(now_ms, order, recheck, away);
        }
        if recheck.stops() { withheld.intersection(recheck.reported) } else { StageSet::NONE }
    }

    /// Repeats the postponed rechecks for which somebody is back, and reports those that stay away.
    fn review_postponed(&mut self, now_ms: u64) {
        if self.has_auditor {
            self.postponed.repeat(now_ms, &mut self.queue, &mut self.attempts, &self.volunteers);
        }
        for id in self.postponed.take_overdue(now_ms, &self.attempts) {
            self.outbox.push(now_ms, Report::Absent(id));
        }
    }

    /// Queues `findings` for the ledger, and acts on them at once. So an outage of the ledger neither
    /// lets corrupt answers through nor lets a volunteer's older hops slip out of reach.
    fn report_findings(&mut self, now_ms: u64, order: &AuditOrder, mut findings: Findings) {
        let Some(attempt) = self.attempts.get_mut(order.serial) else { return };
        let Departure { request, first, route, exact, payload, begun_after_ms, retention, .. } =
            attempt.departure;
        let (hits, late) = (findings.hits(), findings.late);
        let doubted = hits.union(findings.unopened);
        let (acted_on, batch) = (self.outbox.acted_on(), self.outbox.next_sequence());
        let shown = match order.scope.hops.without(findings.cleared()).is_empty() {
            true => order.reported(),
            false => order.reported().intersection(attempt.audits.cleared).without(doubted),
        };
        for stage in shown.iter() {
            self.outbox.push(now_ms, Report::Shown(route[stage.position()], request));
        }
        for (stage, id) in Stage::all(route.len()).zip(route) {
            let Some(volunteer) = self.volunteers.get_mut(id) else { continue };
            if let (true, Retention::Since(begun)) = (late.contains(stage), retention) {
                volunteer.pace.handle_late_opening(now_ms, begun[stage.position()]);
            }
            if doubted.contains(stage) {
                (volunteer.reported_in, volunteer.streak) = (batch, volunteer.streak.min(0));
            }
            if hits.contains(stage) && !volunteer.admit_hit(acted_on, batch, &self.config.budget) {
                let own = findings.hops.iter_mut().filter(|hop| hop.stage == stage);
                own.for_each(|hop| hop.outcome = Outcome::Unseen);
                // Until the ledger is back, it would go on failing attempts in quarantine. A first
                // failure is only noted, so it is given two.
                (0..2).for_each(|_| self.router.penalties.fail_alone(now_ms, id));
            }
        }
        if !doubted.is_empty() {
            attempt.audits.reported_in = batch;
        }
        let (Payload { user, repeat, .. }, cause, is_whole) =
            (payload, order.cause, attempt.is_whole());
        let audit = Audit {
            request,
            first,
            route,
            exact,
            user,
            cause,
            repeat,
            is_whole,
            begun_after_ms,
            findings,
        };
        self.outbox.push(now_ms, Report::Audit(audit));

        for stage in hits.without(self.volunteers.flagged(&route)).iter() {
            self.look_back(route[stage.position()]);
        }
    }

    fn look_back(&mut self, volunteer: VolunteerId) {
        let Some(member) = self.roster().members.get(&volunteer) else { return };
        let (seat, settled_below) =
            ((volunteer, member.name.stage), self.settlement.below(volunteer));
        let stopped_ms = self.roster().stops.get(&member.holder()).copied().unwrap_or(0);
        for order in draw::look_back(&self.attempts, seat, settled_below) {
            self.queue.push(order, &mut self.attempts);
        }
        let known = self.volunteers.get_mut(volunteer);
        if known.is_some_and(|it| std::mem::replace(&mut it.stopped_ms, stopped_ms) != stopped_ms) {
            self.doubt_past(seat);
        }
    }

    /// Asks for every hop of a stopped volunteer that has not passed, and that must still be held.
    fn doubt_past(&mut self, (volunteer, stage): (VolunteerId, Stage)) {
        for serial in self.attempts.serials().rev() {
            let is_own = |it: &&Ended| it.departure.route[stage.position()] == volunteer;
            let Some(attempt) = self.attempts.get(serial).filter(is_own) else { continue };
            if attempt.ran().without(attempt.audits.claimed).contains(stage)
                && attempt.departure.is_held(&self.volunteers)
            {
                self.queue.push(draw::one_hop(serial, attempt, stage, false), &mut self.attempts);
            }
            self.doubted.entry(serial).or_default().insert(stage);
            self.review_doubt(serial);
        }
    }

    /// Ends the doubt on an attempt, if it is decided or no audit is left to decide it.
    fn review_doubt(&mut self, serial: u64) -> Option<()> {
        let (doubted, attempt) = (self.doubted.get(&serial)?, self.attempts.get(serial)?);
        let is_decided = attempt.audits.is_tainted
            || doubted.intersection(attempt.ran()).without(attempt.audits.cleared).is_empty();
        if is_decided || !self.has_auditor || !self.queue.has(serial) {
            self.doubted.remove(&serial);
            if !is_decided {
                self.write_off_one(serial);
            }
        }
        Some(())
    }

    fn write_off_one(&mut self, serial: u64) {
        self.attempts.get_mut(serial).into_iter().for_each(|it| it.audited = false);
        self.written_off.push(serial);
    }
}

// Settlement, and reports to the ledger.
impl Dispatcher {
    /// Whether an attempt that ends now is audited. Notices a lease that has run out.
    pub fn is_auditing(&mut self, now_ms: u64) -> bool {
        let is_auditing = self.config.verification && self.has_auditor && self.has_lease(now_ms);
        if std::mem::replace(&mut self.was_auditing, is_auditing) && !is_auditing {
            self.write_off();
        }
        is_auditing
    }

    /// Whether the gateway has lately heard from a leader with a majority.
    pub fn has_lease(&self, now_ms: u64) -> bool {
        self.settlement.has_lease(now_ms)
    }

    /// Whether the answer of this attempt may be marked audited.
    pub fn is_audited(&mut self, now_ms: u64, serial: u64) -> bool {
        self.is_auditing(now_ms);
        self.attempts.get(serial).is_some_and(|attempt| attempt.audited)
    }

    /// Promise 2 can no longer be kept for the attempts that are unsettled. All of them become
    /// unverified, drawn or not: dropping only the drawn ones would let a cheater's other answers stand.
    fn write_off(&mut self) {
        let end = self.attempts.serials().end;
        for serial in self.finished_below()..end {
            let Some(attempt) = self.attempts.get_mut(serial).filter(|it| it.audited) else {
                continue;
            };
            if attempt.departure.route.iter().any(|id| serial >= self.settlement.below(*id)) {
                attempt.audited = false;
                self.written_off.push(serial);
            }
        }
        self.written_off.extend(self.queue.serials(Kind::Recheck));
        std::mem::take(&mut self.doubted).into_keys().for_each(|it| self.write_off_one(it));
        self.settlement.write_off(end);
    }

    /// Writes off the long sessions whose audits keep other requests waiting. Those audits go on.
    fn give_way(&mut self, now_ms: u64) {
        for serial in self.queue.serials(Kind::Due) {
            let Some(attempt) = self.attempts.get_mut(serial) else { continue };
            let is_due = attempt.is_long && now_ms >= attempt.ended_ms + GIVE_WAY_AFTER_MS;
            let own = attempt.departure.payload.user.filter(|_| attempt.is_usual_here);
            let is_due = is_due && own.map(Waiting::Only) != Some(self.settlement.pool_waiting);
            if is_due && std::mem::take(&mut attempt.audited) {
                self.written_off.push(serial);
            }
        }
    }

    /// Whether requests wait for settlement, and not only for KV caches.
    fn is_short_of_room(&self, now_ms: u64) -> bool {
        let (half, settlement) = (self.quota() / 2, &self.settlement);
        let is_crowded = |id: &VolunteerId| {
            self.volunteers
                .get(*id)
                .is_some_and(|it| it.has_unsettled(half, || settlement.below(*id)))
        };
        settlement.lacks_room_since(now_ms).is_some_and(|since_ms| {
            self.lacked_memory_ms >= Some(since_ms) || self.roster().members.keys().any(is_crowded)
        })
    }

    /// Whether answers go out unverified since nothing settles, though there is a lease and an auditor.
    pub fn is_held_up(&self, now_ms: u64) -> bool {
        self.settlement.is_stuck(now_ms) && self.is_short_of_room(now_ms)
    }

    /// Whether an audit that promise 2 relies on may yet ask for the gateway's tensors of an attempt.
    pub fn needs_tensors(&self, serial: u64) -> bool {
        self.attempts.get(serial).is_some_and(|it| {
            let is_unsettled = |id: &VolunteerId| serial >= self.settlement.below(*id);
            it.audits.open > 0 || it.audited && it.departure.route.iter().any(is_unsettled)
        })
    }

    /// The attempts that were audited, and have since become unverified.
    pub fn poll_written_off(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.written_off)
    }

    /// When the next progress report is due.
    pub fn next_progress_ms(&self) -> u64 {
        self.settlement.next_report_ms()
    }

    /// The report to send the leader now. Its answer goes to
    /// [`handle_settled`](Self::handle_settled) before another is made, or not at all.
    pub fn progress(&mut self, now_ms: u64) -> (Asked, Progress) {
        let end = self.attempts.serials().end;
        if !self.is_auditing(now_ms) {
            self.settlement.write_off(end);
        }
        if self.settlement.pool_waiting != Waiting::Nobody {
            self.give_way(now_ms);
        }
        let is_anyone_waiting = self.settlement.pool_waiting != Waiting::Nobody;
        self.draws.review(now_ms, is_anyone_waiting, self.has_lease(now_ms), &mut self.outbox);
        let draws = Vec::from_iter(self.draws.all().copied());
        let unfinished = self.finished_below();
        let marks = self.settlement.marks(&self.attempts, self.outbox.acted_on(), &draws);
        let finished = (unfinished..self.finished_below()).filter_map(|it| self.attempts.get(it));
        let requests = finished.filter(|it| it.is_whole());
        self.outbox.count_ended(now_ms, requests.map(|it| (it.ended_after_ms, it.departure.route)));
        let pipelines = self.roster().pipelines().max(PIPELINES_KEPT_FOR_MIN);
        let kept = (pipelines * ATTEMPTS_KEPT_PER_PIPELINE / self.config.gateways) as u64;
        self.review_postponed(now_ms);
        let (mut holdings, rechecks) = (std::mem::take(&mut self.holdings), self.rechecks());
        let rechecks = FxHashSet::from_iter(rechecks);
        holdings.retain(|serial| self.needs_tensors(serial) || rechecks.contains(&serial));
        self.holdings = holdings;
        let awaited = BTreeSet::from_iter(self.awaited());
        let needed = self.queue.serials(Kind::FullCheck).chain(self.rechecks());
        self.attempts.forget_below(
            needed.fold(self.settlement.finished_below.min(end.saturating_sub(kept)), u64::min),
            |serial| awaited.contains(&serial),
        );
        let remembered = self.doubted.split_off(&self.forgotten_below());
        self.written_off.extend(std::mem::replace(&mut self.doubted, remembered).into_keys());
        // Until some are forgotten there is little to drop, and a large model's step can take minutes.
        let is_due = now_ms / NEEDED_EVERY_MS > self.settlement.asked_at_ms() / NEEDED_EVERY_MS;
        if is_due && self.forgotten_below() > 0 {
            let steps = self.attempts.since(0).map(|(_, it)| it.departure.stepped_ms);
            let steps = steps.chain(self.out.values().map(|it| it.stepped_ms));
            let oldest_ms = steps.fold(now_ms.saturating_sub(NEEDED_FOR_MS), u64::min);
            self.volunteers.needed_ms = self.volunteers.needed_ms.max(oldest_ms);
        }

        // While an attempt waits for an audit, no later one settles for anybody on its route. So when
        // room is short, those that are slow to open give way until the backlog is gone.
        if self.settlement.pressure == Pressure::Congested {
            self.volunteers.all_mut().for_each(|it| it.pace.pause_if_slow_to_open(now_ms));
        }
        let (asked, pace_ms) = self.settlement.ask(now_ms, end, self.draws.count, self.has_auditor);
        let (Config { gateway, incarnation, .. }, roster_version) =
            (self.config, self.roster().version);
        let waiting = Some(self.settlement.waiting).filter(|_| self.is_short_of_room(now_ms));
        let (wants_lease, waiting) = (asked.wants_lease, waiting.unwrap_or_default());
        (
            asked,
            Progress {
                gateway,
                incarnation,
                number: self.settlement.reports,
                has_auditor: self.has_auditor,
                draws,
                roster_version,
                marks,
                pace_ms,
                wants_lease,
                waiting,
                early_turns: self.review_turns(now_ms),
            },
        )
    }

    /// Takes the leader's answer: the lease, the marks and the roster's changes.
    pub fn handle_settled(&mut self, now_ms: u64, asked: Asked, settled: Settled) {
        self.is_auditing(now_ms);
        if self.settlement.handle(asked, &settled) {
            self.handle_roster(settled.roster);
            self.handle_leave(&settled.early_turns);
            self.outbox.handle_everyone_has(settled.everyone_has);
            let is_cut_off = !asked.has_auditor && !self.has_auditor && settled.has_auditor;
            self.draws.cut_off_ms = is_cut_off.then(|| self.draws.cut_off_ms.unwrap_or(now_ms));
            if asked.wants_lease {
                for serial in self.draws.handle_listed(&asked) {
                    // Nobody has been asked to open it yet, and it may have been pushed out meanwhile.
                    let is_gone =
                        |it: &Ended| it.audited && !it.departure.is_held(&self.volunteers);
                    if self.attempts.get(serial).is_some_and(is_gone) {
                        self.write_off();
                    }
                    self.keep_if_old(serial);
                }
            }
            if asked.wants_lease && self.has_auditor {
                self.draws.adopt(now_ms, &settled.orphans);
            }
        }
    }

    /// Follows the roster. The answer to a report from before this is then of no use.
    pub fn handle_roster(&mut self, update: RosterUpdate) {
        self.volunteers.follow(update).into_iter().for_each(|id| self.look_back(id));
    }

    /// The attempts below this are finished, and settled or written off: their status is final but
    /// for look-back, and the gateway need no longer hold their tensors.
    pub fn finished_below(&self) -> u64 {
        self.settlement.finished_below
    }

    /// Whether this attempt is remembered.
    pub fn remembers(&self, serial: u64) -> bool {
        self.attempts.get(serial).is_some()
    }

    /// The attempts below this are forgotten, but for those that an audit may yet ask for.
    pub fn forgotten_below(&self) -> u64 {
        self.attempts.serials().start
    }

    /// The age of the oldest attempt that is not finished.
    pub fn audit_lag_ms(&self, now_ms: u64) -> u64 {
        self.attempts.get(self.finished_below()).map_or(0, |oldest| now_ms - oldest.ended_ms)
    }

    /// Queues a report for the ledger, and gives the number of the batch that will carry it.
    pub fn report(&mut self, now_ms: u64, report: Report) -> u64 {
        self.outbox.push(now_ms, report)
    }

    /// When the next batch is due, if any report waits.
    pub fn next_batch_ms(&self) -> Option<u64> {
        self.outbox.due_ms()
    }

    /// Whether one of them [is urgent](Report::is_urgent).
    pub fn has_urgent_report(&self) -> bool {
        self.outbox.is_urgent
    }

    /// The next batch, if it is due. Batches are to be saved in order; `time_ms` is the date.
    pub fn poll_batch(&mut self, now_ms: u64, time_ms: u64) -> Option<Batch> {
        let due = self.outbox.due_ms().is_some_and(|due_ms| due_ms <= now_ms);
        due.then(|| self.outbox.take_batch(time_ms, self.rng.random()))
    }

    /// The ledger saved a batch, after which the roster had this version. False if an earlier
    /// incarnation made the batch.
    pub fn handle_saved(&mut self, batch: BatchId, roster_version: u64) -> bool {
        self.outbox.handle_saved(batch, roster_version)
    }
}
