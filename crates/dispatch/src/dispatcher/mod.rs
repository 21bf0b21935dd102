//! Everything that one gateway decides. `handle_*` takes events, `poll_*` gives work, and time is
//! an argument: milliseconds on any clock that does not jump.
//!
//! Invariants:
//! - Through each volunteer, at most this gateway's share of [`UNSETTLED_MAX`] audited trips are
//!   unsettled. An attempt that would be one more waits to end, or if settlement is stuck behind one
//!   long audit, ends unverified.
//! - Whether a trip is audited is decided before its draw, and so tells nothing of it.
//! - A trip stays audited only while the gateway has had a lease and an auditor ever since it
//!   ended, or until it is settled.

mod audits;
mod full_checks;
mod rechecks;

use std::{sync::Arc, time::Duration};

pub use audits::{AuditOrder, Conclusion, Release};
pub use full_checks::CheckError;
pub(crate) use full_checks::FullCheck;
use hearthmesh_judge::{Budget, UNSETTLED_MAX};
use hearthmesh_protocol::{
    Batch, BatchId, GATEWAYS_MAX, Name, Progress, Report, RequestId, Roster, RosterUpdate, Route,
    Settled, Stage, StageSet, VolunteerId,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    outbox::Outbox,
    router::{NoRoute, Router, Wish},
    settlement::{Asked, Settlement},
    timeouts::Timeouts,
    trips::{Cargo, Trip, Trips},
    volunteers::Volunteers,
};

/// Trips are remembered for look-back: this many for each pipeline, over all gateways.
const TRIPS_KEPT_PER_PIPELINE: usize = 256;
/// A smaller pool remembers as many trips as one with this many pipelines.
const PIPELINES_KEPT_FOR_MIN: usize = 8;
/// After an audit has held the pool up, sessions of its size are unverified for so many times as long.
const TOO_LONG_FOR_TIMES: u64 = 100;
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
    /// The secret behind draws, routes and ids.
    pub seed: [u8; 32],
}

/// An attempt that has begun.
#[derive(Clone, Copy, Debug)]
pub struct Departure {
    /// Its name on the wire.
    pub request: RequestId,
    /// Who serves it.
    pub route: Route,
    /// The stages that are asked for `exact`.
    pub exact: StageSet,
    /// Some token of it has gone to its user, so it is too late to hold it for an audit.
    pub(crate) has_released: bool,
    cargo: Cargo,
    begun_after_ms: u64,
    /// As a [`Trip`] has them.
    rows: u32,
    stepped_at: u64,
}

/// How an attempt ends that has something to audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With its answer's last token.
    Complete,
    /// It failed, was replaced or was cancelled. Its steps up to then came back signed.
    BrokenOff,
    /// With values that are not finite.
    NotFinite {
        /// The stages that signed for its last step.
        ran: usize,
    },
}

/// One gateway's decisions.
#[derive(Debug)]
pub struct Dispatcher {
    config: Config,
    rng: StdRng,
    volunteers: Volunteers,
    router: Router,
    /// Those of requests that ask for `exact` come second: they may be far slower than the others.
    pub(crate) timeouts: [Timeouts; 2],
    attempts_started: u64,
    /// The judge's time, as last heard.
    judge_ms: u64,
    /// When it last made a progress report, which it does a few times a second.
    progressed_ms: u64,
    trips: Trips,
    settlement: Settlement,
    outbox: Outbox,
    audits: audits::Queue,
    rechecks: rechecks::Rechecks,
    full_checks: full_checks::FullChecks,
    /// Sessions of more rows than this cannot be audited in time, until then.
    too_long: (u32, u64),
    has_auditor: bool,
    /// What `is_auditing` last gave, so that the loss of it is noticed once.
    auditing: bool,
    /// Whether a volunteer has used a quarter of its quota since the last progress report.
    pressed: bool,
    /// Whether one has used half of it, or an attempt has found no room.
    congested: bool,
    finished_below: u64,
    written_off: Vec<u64>,
}

impl Dispatcher {
    /// Starts with no lease, and with the last `roster` that the gateway knew.
    pub fn new(config: Config, roster: Roster) -> Self {
        let mut volunteers = Volunteers::default();
        volunteers.update(RosterUpdate::Whole(roster.into()));
        Self {
            rng: StdRng::from_seed(config.seed),
            volunteers,
            router: Router::new(config.stages),
            timeouts: Default::default(),
            attempts_started: 0,
            judge_ms: 0,
            progressed_ms: 0,
            trips: Trips::default(),
            settlement: Settlement::new(),
            outbox: Outbox::new(config.gateway, config.incarnation),
            audits: audits::Queue::new(config.budget),
            rechecks: Default::default(),
            full_checks: Default::default(),
            too_long: (u32::MAX, 0),
            has_auditor: false,
            auditing: false,
            pressed: false,
            congested: false,
            finished_below: 0,
            written_off: Vec::new(),
            config,
        }
    }

    /// Starts an attempt, without those in `avoid` if possible. Each has to come to
    /// [`end`](Self::end) or [`abandon`](Self::abandon).
    ///
    /// From then on the `cargo` is a repeat.
    pub fn start(
        &mut self,
        now_ms: u64,
        cargo: &mut Cargo,
        avoid: &[VolunteerId],
    ) -> Result<Departure, NoRoute> {
        let audited = self.is_auditing(now_ms);
        if audited && self.audits.is_full() {
            return Err(NoRoute::Congested);
        }
        let quota = self.quota();
        let settlement = &self.settlement;
        let stream = (cargo.streams && !cargo.exact).then_some(self.attempts_started);
        let wish = Wish { now_ms, stream, avoid, quota: audited.then_some(quota), settlement };
        let mut choice = self.router.choose(&mut self.volunteers, &wish, &mut self.rng);
        self.congested |= matches!(choice, Err(NoRoute::Congested));
        if matches!(choice, Err(NoRoute::Congested)) && settlement.stuck_for_ms(now_ms).is_some() {
            let unverified = Wish { quota: None, ..wish };
            choice = self.router.choose(&mut self.volunteers, &unverified, &mut self.rng);
        }
        let route = choice?;

        self.attempts_started += 1;
        self.router.quarrels.handle_attempt(&route, true);
        if self.config.verification {
            self.outbox.count_begun(now_ms, &route);
        }
        for id in &route {
            let Some(volunteer) = self.volunteers.each.get_mut(id) else { continue };
            (volunteer.in_flight, volunteer.last_trip) =
                (volunteer.in_flight + 1, self.attempts_started);
            volunteer.pace.handle_attempt(now_ms);
            volunteer.retention.handle_attempt(self.attempts_started);
        }
        let asked = StageSet::first(if cargo.exact { route.len() } else { 0 });
        let departure = Departure {
            request: RequestId(self.rng.random()),
            route,
            exact: asked.union(self.volunteers.exact_stages(&route)),
            has_released: false,
            cargo: *cargo,
            begun_after_ms: self.judge_ms,
            rows: cargo.rows,
            stepped_at: self.attempts_started,
        };
        cargo.repeat = true;
        Ok(departure)
    }

    /// An attempt is sent a step that ends at this row, which keeps its hops on their disks for longer.
    pub(crate) fn handle_step(&self, attempt: &mut Departure, rows: u32) {
        let is_held = self.holds(&attempt.route, attempt.stepped_at);
        (attempt.rows, attempt.stepped_at) =
            (rows, if is_held { self.attempts_started } else { 0 });
    }

    /// Whether all its volunteers must still hold it.
    fn is_held(&self, trip: &Trip) -> bool {
        self.holds(&trip.route, trip.stepped_at)
    }

    fn holds(&self, route: &Route, stepped_at: u64) -> bool {
        let volunteers = route.iter().filter_map(|id| self.volunteers.each.get(id));
        volunteers.into_iter().all(|it| it.retention.holds(stepped_at))
    }

    fn is_too_long(&self, now_ms: u64, rows: u32) -> bool {
        rows > self.too_long.0 && now_ms < self.too_long.1
    }

    /// Gives up an attempt. Nothing that comes of it may reach a user.
    pub fn abandon(&mut self, _now_ms: u64, attempt: &Departure) {
        self.land(&attempt.route);
        self.router.handle_failure(attempt.route);
    }

    /// Ends an attempt and draws it. Gives its serial, one more than the last, which volunteers never
    /// see. None while a volunteer of its route has its fill of unsettled trips.
    pub fn end(
        &mut self,
        now_ms: u64,
        attempt: &Departure,
        ending: Ending,
    ) -> Option<(u64, Release)> {
        let Departure { request, route, cargo, rows, stepped_at, .. } = *attempt;
        let mut audited = self.is_auditing(now_ms)
            && self.holds(&route, stepped_at)
            && !self.is_too_long(now_ms, rows);
        let quota = self.quota();
        let has_unsettled = |trips, id: &VolunteerId| {
            self.volunteers
                .each
                .get(id)
                .is_some_and(|it| it.has_unsettled(trips, *id, &self.settlement))
        };
        if audited && route.iter().any(|id| has_unsettled(quota / 4, id)) {
            self.pressed = true;
            // Half, since a gateway that still has room holds the marks of one that has none.
            self.congested |= route.iter().any(|id| has_unsettled(quota / 2, id));
            if route.iter().any(|id| has_unsettled(quota, id)) {
                self.settlement.stuck_for_ms(now_ms)?;
                audited = false;
            }
        }

        self.land(&route);
        let serial = self.trips.next_serial();
        for id in &route {
            let Some(volunteer) = self.volunteers.each.get_mut(id) else { continue };
            volunteer.ended_below = serial + 1;
            if audited {
                volunteer.unsettled.push(serial, self.settlement.frontier.below(*id));
            }
        }
        let ran = if let Ending::NotFinite { ran } = ending { ran } else { route.len() };
        self.trips.push(Trip {
            request,
            route,
            exact: attempt.exact,
            cargo,
            begun_after_ms: attempt.begun_after_ms,
            ended_after: self.settlement.latest(),
            rows,
            stepped_at,
            audited,
            is_complete: ending == Ending::Complete,
            is_spoilt: matches!(ending, Ending::NotFinite { .. }),
            ran: StageSet::first(ran),
            claimed: StageSet::NONE,
            cleared: StageSet::NONE,
            answer_passed: false,
            is_tainted: false,
            full_check: FullCheck::NotAsked,
            open_audits: 0,
            reported_in: 0,
        });
        // A verdict that came while it was out would only taint its answer.
        let usable = ending == Ending::Complete && !self.has_flagged(&route);
        if usable {
            self.router.handle_success(route);
        }
        if !audited {
            self.penalise_if_spoilt(now_ms, serial);
        }
        let is_gated = self.draw(now_ms, serial, attempt, ending, usable && !attempt.has_released);
        let plain = if usable { Release::Now } else { Release::Never };
        Some((serial, if is_gated { Release::AfterAudit } else { plain }))
    }

    /// This gateway's share of the trips through one volunteer that may be unsettled.
    fn quota(&self) -> usize {
        UNSETTLED_MAX as usize / self.config.gateways
    }

    fn land(&mut self, route: &Route) {
        self.router.quarrels.handle_attempt(route, false);
        for id in route {
            if let Some(volunteer) = self.volunteers.each.get_mut(id) {
                volunteer.in_flight = volunteer.in_flight.saturating_sub(1);
            }
        }
    }

    /// A step has come all the way back, waited for or not. It was sent at `sent_ms`.
    pub fn handle_passage(&mut self, now_ms: u64, sent_ms: u64) {
        let took = Duration::from_millis(now_ms - sent_ms);
        self.timeouts.iter_mut().for_each(|timeouts| timeouts.note_return(sent_ms, took));
    }

    /// A volunteer has KV caches for so many sessions, of all gateways together.
    pub fn handle_sessions_max(&mut self, volunteer: VolunteerId, sessions_max: Option<u32>) {
        if let Some(volunteer) = self.volunteers.each.get_mut(&volunteer) {
            volunteer.sessions_max =
                sessions_max.map(|all| (all / self.config.gateways as u32).max(1));
        }
    }

    /// A volunteer says that its `speed` in `exact` is this share of that in its declared class.
    pub fn handle_exact_speed(&mut self, volunteer: VolunteerId, speed: f32) {
        if let Some(volunteer) = self.volunteers.each.get_mut(&volunteer) {
            volunteer.exact_lag = speed.clamp(EXACT_SPEED_MIN, 1.0).recip() - 1.0;
        }
    }

    /// Whether an attempt has to make way for another: somebody on its route is no longer serving, or
    /// has begun a term in `exact`, which a coarse KV cache is of no use for.
    pub(crate) fn is_outdated(&self, Departure { route, exact, .. }: &Departure) -> bool {
        !route.iter().all(|id| self.volunteers.each.get(id).is_some_and(|it| it.serving))
            || !self.volunteers.exact_stages(route).without(*exact).is_empty()
    }

    /// Whether this gateway can get work to a member of its roster.
    pub fn handle_reachable(&mut self, volunteer: VolunteerId, reachable: bool) {
        if let Some(it) =
            self.volunteers.each.get_mut(&volunteer).filter(|it| it.reachable != reachable)
        {
            it.reachable = reachable;
            it.pace.handle_reachable(self.progressed_ms, reachable, self.attempts_started);
        }
    }

    /// What `stage` of `route` passed on was not taken. Keeps it apart from its neighbour for a
    /// while, and blames neither.
    pub fn handle_falling_out(&mut self, now_ms: u64, route: Route, stage: Stage) {
        let first = stage.position().min(route.len() - 2);
        let (quarrels, first, second) = (&mut self.router.quarrels, route[first], route[first + 1]);
        quarrels.handle_failure(now_ms, first, second);
    }

    /// An overflow may be nobody's fault, but it costs what declining the step would have.
    fn penalise_if_spoilt(&mut self, now_ms: u64, serial: u64) {
        let Some(trip) = self.trips.get_mut(serial).filter(|it| it.is_spoilt) else { return };
        trip.is_spoilt = false;
        let (route, source) = (trip.route, trip.ran.iter().last().unwrap_or(Stage::FIRST));
        self.handle_falling_out(now_ms, route, source.previous().unwrap_or(source));
    }

    /// A step is still late, and these stages say that they `passed_on` their part. Any of them may lie, but
    /// wherever a yes is followed by a no, one of those two has failed, unless the second has owned to being behind.
    pub fn handle_trace(&mut self, now_ms: u64, route: Route, passed_on: StageSet) {
        let is_behind =
            |id: &_| self.volunteers.each.get(id).is_some_and(|it| it.pace.holds(now_ms));
        let holder = Stage::all(route.len()).find(|stage| !passed_on.contains(*stage));
        if let Some(holder) = holder.map(|stage| route[stage.position()]).filter(is_behind) {
            return self.router.quarrels.handle_own_failure(now_ms, holder);
        }
        let stops = passed_on
            .iter()
            .filter(|it| !it.next(route.len()).is_some_and(|n| passed_on.contains(n)));
        for stage in stops.chain((!passed_on.contains(Stage::FIRST)).then_some(Stage::FIRST)) {
            self.handle_falling_out(now_ms, route, stage);
        }
    }

    /// A volunteer says that it is behind, and that each attempt keeps it busy for so long.
    pub fn handle_behind(&mut self, now_ms: u64, volunteer: VolunteerId, cost_us: u32) {
        if let Some(volunteer) = self.volunteers.each.get_mut(&volunteer) {
            volunteer.pace.handle_word(now_ms, cost_us, self.config.gateways);
        }
    }

    /// A volunteer fell silent or hung up while trips through it were out.
    pub fn handle_desertion(&mut self, now_ms: u64, volunteer: VolunteerId) {
        self.router.quarrels.handle_own_failure(now_ms, volunteer);
    }

    /// Whether any auditor is ready.
    pub fn handle_auditors(&mut self, now_ms: u64, any_ready: bool) {
        self.has_auditor = any_ready;
        self.is_auditing(now_ms);
    }

    /// Whether an attempt that ends now is audited. Notices a lease that has run out.
    pub fn is_auditing(&mut self, now_ms: u64) -> bool {
        let auditing = self.config.verification && self.has_auditor && self.has_lease(now_ms);
        if self.auditing && !auditing {
            self.write_off();
        }
        self.auditing = auditing;
        auditing
    }

    /// Whether the gateway has lately heard from a leader with a majority.
    pub fn has_lease(&self, now_ms: u64) -> bool {
        self.settlement.has_lease(now_ms)
    }

    /// Whether the answer of this trip may be marked audited.
    pub fn is_audited(&mut self, now_ms: u64, serial: u64) -> bool {
        self.is_auditing(now_ms);
        self.trips.get(serial).is_some_and(|trip| trip.audited)
    }

    /// Promise 2 can no longer be kept for the trips that are unsettled. All
    /// of them become unverified, drawn or not: dropping only the drawn ones would let a cheater's
    /// other answers stand.
    fn write_off(&mut self) {
        for serial in self.finished_below..self.trips.next_serial() {
            let Some(trip) = self.trips.get_mut(serial) else { continue };
            let settled = trip.route.iter().all(|id| serial < self.settlement.frontier.below(*id));
            if trip.audited && !settled {
                trip.audited = false;
                self.written_off.push(serial);
            }
        }
        self.settlement.write_off(self.trips.next_serial());
    }

    /// The trips that were audited, and have since become unverified.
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
        self.progressed_ms = now_ms;
        if !self.is_auditing(now_ms) {
            self.settlement.write_off(self.trips.next_serial());
        }
        let settled = self.settlement.frontier.all_below();
        let acted_on = self.outbox.acted_on();
        self.finished_below = self.trips.first_open(self.finished_below, settled, acted_on);
        let kept = self.roster().pipelines().max(PIPELINES_KEPT_FOR_MIN) * TRIPS_KEPT_PER_PIPELINE
            / self.config.gateways;
        let rechecked =
            self.full_checks.serials().chain(self.rechecks.oldest_trip()).min().unwrap_or(u64::MAX);
        self.trips.forget(self.finished_below.min(rechecked), kept);

        let marks = self.trips.marks(self.finished_below, self.settlement.latest(), acted_on);
        let congested = std::mem::take(&mut self.congested);
        if congested {
            self.pause_slow_to_audit(now_ms);
            self.note_too_long(now_ms);
        }
        let pressed = std::mem::take(&mut self.pressed) || congested;
        let (asked, pace_ms) = self.settlement.ask(now_ms, self.trips.next_serial(), pressed);
        let (gateway, roster_version) = (self.config.gateway, self.roster().version);
        (asked, Progress { gateway, roster_version, marks, pace_ms })
    }

    /// While a trip waits for an audit, no later one settles for anybody on its route. So when room is
    /// short, those that are slow to open give way until the backlog is gone.
    fn pause_slow_to_audit(&mut self, now_ms: u64) {
        let paces = self.volunteers.each.values_mut().map(|volunteer| &mut volunteer.pace);
        paces.filter(|pace| pace.opens_late(now_ms)).for_each(|pace| pace.pause(now_ms));
    }

    /// If one unusually long session's audit is making everybody's answers unverified, it is those of its
    /// size that should be.
    fn note_too_long(&mut self, now_ms: u64) -> Option<()> {
        let stuck_ms = self.settlement.stuck_for_ms(now_ms)?;
        let mut unfinished = self.trips.since(self.finished_below).map(|(_, trip)| trip);
        let culprit = unfinished.find(|it| it.audited && it.open_audits > 0)?.rows;
        let mut sizes: Vec<_> = self.trips.since(0).map(|(_, trip)| trip.rows).collect();
        let middle = sizes.len() / 2;
        let unusual = 4 * *sizes.select_nth_unstable(middle).1;
        (culprit > unusual).then(|| {
            self.too_long = (unusual.max(culprit / 2), now_ms + TOO_LONG_FOR_TIMES * stuck_ms);
        })
    }

    /// Takes the leader's answer: the lease, the marks and the roster's changes.
    pub fn handle_settled(&mut self, now_ms: u64, asked: Asked, settled: Settled) {
        self.is_auditing(now_ms);
        if !self.settlement.handle(asked, &settled) {
            return;
        }
        self.judge_ms = settled.judge_ms;
        for volunteer in self.volunteers.update(settled.roster) {
            self.look_back(volunteer);
        }
        self.outbox.handle_everyone_has(settled.everyone_has);
    }

    /// Queues a report for the ledger, and gives the number of the batch that will carry it.
    pub fn report(&mut self, now_ms: u64, report: Report) -> u64 {
        self.outbox.push(now_ms, report)
    }

    /// When the next batch is due, if any report waits.
    pub fn next_batch_ms(&self) -> Option<u64> {
        self.outbox.due_ms()
    }

    /// The next batch, if it is due. Batches are to be saved in order; `time_ms` is the date.
    pub fn poll_batch(&mut self, now_ms: u64, time_ms: u64) -> Option<Batch> {
        let due = self.outbox.due_ms().is_some_and(|due_ms| due_ms <= now_ms);
        due.then(|| self.outbox.seal(time_ms, self.rng.random()))
    }

    /// The ledger saved a batch, after which the roster had this version. False if an earlier
    /// incarnation made the batch.
    pub fn handle_saved(&mut self, batch: BatchId, roster_version: u64) -> bool {
        self.outbox.handle_saved(batch, roster_version)
    }

    /// How many seated volunteers of each stage can be given work.
    pub fn reachable(&self) -> Vec<usize> {
        Stage::all(self.config.stages).map(|stage| self.volunteers.workers(stage).count()).collect()
    }

    /// How many of this gateway's sessions the tightest stage has KV caches for, retries apart.
    pub fn sessions_max(&self) -> usize {
        let room =
            |id| self.volunteers.each.get(&id).and_then(|it| it.sessions_max).unwrap_or(u32::MAX);
        let of_stage = |stage| {
            self.volunteers.workers(stage).map(room).map(|most| (most - most / 4) as usize).sum()
        };
        Stage::all(self.config.stages).map(of_stage).min().unwrap_or(0)
    }

    /// Those whom the roster has in quarantine, each with its speed there as a share of its usual one.
    pub fn in_quarantine(&self) -> impl Iterator<Item = (Name, f32)> {
        let held = self.volunteers.each.iter().filter(|(_, it)| it.serving && it.orders.escrow);
        held.map(|(id, it)| {
            let lag = if it.orders.exact { it.exact_lag } else { 0.0 };
            (self.roster().members[id].name, (1.0 + lag).recip())
        })
    }

    /// The roster that this gateway follows.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.volunteers.roster
    }

    /// The trips below this are finished, and settled or written off: their status is final but
    /// for look-back, and the gateway need no longer hold their tensors.
    pub fn finished_below(&self) -> u64 {
        self.finished_below
    }

    /// The trips below this are forgotten.
    pub fn forgotten_below(&self) -> u64 {
        self.trips.first_serial()
    }

    /// Whether any trip through `volunteer` may still need it.
    pub fn is_needed(&self, volunteer: VolunteerId) -> bool {
        let volunteer = self.volunteers.each.get(&volunteer);
        volunteer.is_some_and(|v| v.in_flight > 0 || v.ended_below > self.finished_below)
    }
}
