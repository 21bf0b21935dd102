//! Which hops get audited: the draw, canaries, escrow and look-back.
//!
//! Invariants:
//! - The draw is made once every hop has signed, and nothing a volunteer did changes its odds.
//! - No hop is recomputed twice, so none counts twice.
//! - An audit that promise 2 relies on is never dropped without writing off all unsettled trips.
//!   It is then made when an auditor is back, from whatever the volunteers still hold.
//! - Nobody has to hold an unverified trip: no quota keeps later hops from pushing it off the disk.

use std::collections::VecDeque;

use hearthmesh_judge::{Budget, coverage};
use hearthmesh_protocol::{
    Audit, Cause, Findings, Orders, Outcome, Report, Route, Stage, StageSet, VolunteerId,
    message::Scope,
};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{Departure, Dispatcher, Ending};
use crate::trips::Trip;

/// With this many audits waiting, audited trips wait too.
const WAITING_MAX: usize = 1_024;
/// Audits under way at once. Each holds a request's tensors at an auditor.
const UNDER_WAY_MAX: usize = 512;
/// Older hops are looked back on a few at a time, since the verdict usually comes early.
const OLDER_UNDER_WAY_MAX: usize = 8;
const OLDER_WAITING_MAX: usize = 16_384;
/// The most hops of one volunteer that a look-back covers; well within what a volunteer keeps.
const LOOK_BACK_HOPS: usize = 256;
/// Sessions that are too long to be audited in time are still drawn, but only so many at once.
const TOO_LONG_UNDER_WAY_MAX: usize = 2;

/// Work for an auditor. Each has to end in [`Dispatcher::handle_findings`].
#[derive(Clone, Copy, Debug)]
pub struct AuditOrder {
    /// The trip.
    pub serial: u64,
    /// What to do.
    pub scope: Scope,
    /// Why.
    pub cause: Cause,
    /// The hops that have to pass before the trip's answer is released.
    pub gate: StageSet,
}

/// What may be done with the output of a trip that came back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// Give it to the user.
    Now,
    /// Wait for the [`Conclusion`] of the order that has a gate.
    AfterAudit,
    /// It is no answer; try another route.
    Never,
}

/// What an audit means for the trip's answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conclusion {
    /// It is to be distrusted, or, if it is still held, dropped.
    pub tainted: bool,
    /// Some of its hops could not be had yet. It is unverified, unless a recheck says more.
    pub pending: bool,
    /// All of its hops have now passed, and so has their effect on the answer.
    pub checked: bool,
}

#[derive(Debug)]
pub(super) struct Queue {
    budget: Budget,
    /// The probability of the draw.
    coverage: f64,
    /// The same for the hop of a volunteer that has had so many hits.
    coverage_after: FxHashMap<u32, f64>,
    /// Those that are due: a trip is not finished without them.
    waiting: VecDeque<AuditOrder>,
    /// All others: look-backs on settled trips, and audits that are tried again.
    older: VecDeque<AuditOrder>,
    under_way: usize,
    older_under_way: usize,
}

impl Queue {
    pub(super) fn new(budget: Budget) -> Self {
        let ((waiting, older, coverage_after), coverage) =
            (Default::default(), coverage(&budget, 0));
        Self { budget, coverage, coverage_after, waiting, older, under_way: 0, older_under_way: 0 }
    }

    /// The probability with which a hop that the draw passed over is drawn by itself.
    fn second_chance(&mut self, hits: u32) -> f64 {
        let own = self.coverage_after.entry(hits).or_insert_with(|| coverage(&self.budget, hits));
        (*own - self.coverage) / (1.0 - self.coverage)
    }

    pub(super) fn is_full(&self) -> bool {
        self.waiting.len() >= WAITING_MAX
    }
}

impl Dispatcher {
    /// Orders whatever audit a trip is due. True if its answer, being `usable` and still held, has to wait for that.
    pub(super) fn draw(
        &mut self,
        now_ms: u64,
        serial: u64,
        attempt: &Departure,
        ending: Ending,
        usable: bool,
    ) -> bool {
        let Departure { route, cargo, .. } = *attempt;
        let trip = self.trips.get(serial).expect("it has just ended");
        let has_no_room = self.audits.is_full()
            || self.is_too_long(now_ms, trip.rows)
                && self.too_long_under_way(now_ms) >= TOO_LONG_UNDER_WAY_MAX;
        if !self.config.verification || !self.has_auditor || (!trip.audited && has_no_room) {
            return false;
        }
        let (ran, escrowed) = (trip.ran, self.quarantined(&route).intersection(trip.ran));
        let drawn = self.rng.random_bool(self.audits.coverage);
        let drawn_alone = ran.iter().filter(|stage| {
            let volunteer = self.volunteers.each.get(&route[stage.position()]);
            let Orders { drawn, hits, .. } = volunteer.map(|it| it.orders).unwrap_or_default();
            drawn || hits > 0 && self.rng.random_bool(self.audits.second_chance(hits))
        });
        let drawn_alone = drawn_alone.collect::<StageSet>().without(escrowed);
        // A term is as long as a window of promise 2, which has only audited requests that ended.
        let is_whole = ending == Ending::Complete && trip.audited;
        let undrawn = if is_whole { Cause::Escrow } else { Cause::Unfinished };
        let (cause, hops) = match (cargo.canary, drawn) {
            (true, _) => (Cause::Injected, ran),
            (_, true) => (Cause::Drawn, ran),
            _ if matches!(ending, Ending::NotFinite { .. }) => (undrawn, ran),
            _ if !escrowed.is_empty() => (undrawn, escrowed.union(drawn_alone)),
            _ if !drawn_alone.is_empty() => (Cause::Drawn, drawn_alone),
            _ => return false,
        };
        // A cheater that saw more openings than usual would lie low, and never be flagged. So the tensors
        // of one that is audited alone come from its neighbours.
        let openers =
            if hops == ran { self.draw_every_other(hops) } else { neighbours(hops, route.len()) };
        let gate = if usable { escrowed } else { StageSet::NONE };
        let answer = hops == ran && !matches!(ending, Ending::NotFinite { .. });
        let scope = Scope { answer, ..Scope::new(hops, openers, true) };
        self.order(AuditOrder { serial, scope, cause, gate });
        !gate.is_empty()
    }

    fn too_long_under_way(&self, now_ms: u64) -> usize {
        let unfinished = self.trips.since(self.finished_below).map(|(_, trip)| trip);
        unfinished.filter(|it| it.open_audits > 0 && self.is_too_long(now_ms, it.rows)).count()
    }

    /// The hops of `route` that have to be recomputed before what comes of them is released. None
    /// without an auditor: inference goes on.
    pub(crate) fn quarantined(&self, route: &Route) -> StageSet {
        let stages = Stage::all(route.len()).filter(|_| self.has_auditor);
        stages.filter(|stage| self.in_escrow(route[stage.position()])).collect()
    }

    /// Whether two neighbours on `route` are both in quarantine for a withheld tensor. Nothing else
    /// stops such a pair where it cannot be kept apart, so even a stream has to wait for their audit.
    pub(crate) fn has_withholding_pair(&self, route: &Route) -> bool {
        let has_withheld = |id| self.volunteers.each.get(id).is_some_and(|it| it.orders.withheld);
        route.windows(2).any(|pair| pair.iter().all(has_withheld))
    }

    pub(crate) fn has_flagged(&self, route: &Route) -> bool {
        route.iter().any(|id| self.is_flagged(*id))
    }

    /// The odd or the even stages of `hops`, which hold all the tensors between them.
    fn draw_every_other(&mut self, hops: StageSet) -> StageSet {
        let parity = self.rng.random_range(0..2);
        hops.iter().filter(|stage| stage.position() % 2 == parity).collect()
    }

    /// Audits the recent hops of `volunteer` that have not been, newest first.
    pub(super) fn look_back(&mut self, volunteer: VolunteerId) {
        let Some(member) = self.roster().members.get(&volunteer) else { return };
        let (stage, hops) = (member.name.stage, StageSet::only(member.name.stage));
        let is_unsettled = |serial| serial >= self.settlement.frontier.below(volunteer);
        let own = self.trips.since(0).rev().filter(|(_, t)| t.route[stage.position()] == volunteer);
        let orders: Vec<_> = own
            .enumerate()
            .take_while(|(count, (serial, _))| {
                *count < LOOK_BACK_HOPS || *serial >= self.finished_below
            })
            .filter(|(count, (serial, _))| *count < LOOK_BACK_HOPS || is_unsettled(*serial))
            .filter(|(_, (_, trip))| trip.ran.without(trip.claimed).contains(stage))
            .map(|(_, (serial, trip))| {
                let due = trip.audited && is_unsettled(serial);
                let scope = Scope::new(hops, neighbours(hops, trip.route.len()), due);
                AuditOrder { serial, scope, cause: Cause::LookBack, gate: StageSet::NONE }
            })
            .collect();
        for order in orders {
            self.order(order);
        }
    }

    /// Claims the order's hops, and queues it. False if there is no room, or no such trip.
    fn order(&mut self, order: AuditOrder) -> bool {
        let Some(trip) = self.trips.get_mut(order.serial) else { return false };
        if !order.scope.due && self.audits.older.len() >= OLDER_WAITING_MAX {
            return false;
        }
        trip.claimed = trip.claimed.union(order.scope.hops);
        trip.open_audits += u8::from(order.scope.due);
        match (order.scope.due, order.gate.is_empty()) {
            (true, false) => self.audits.waiting.push_front(order),
            (true, true) => self.audits.waiting.push_back(order),
            (false, _) => self.audits.older.push_back(order),
        }
        true
    }

    /// The next audit to start.
    pub fn poll_audit(&mut self) -> Option<AuditOrder> {
        if let Some(order) = self.rechecks.waiting.pop().or_else(|| self.poll_full_check()) {
            return Some(order);
        }
        if self.audits.under_way < UNDER_WAY_MAX
            && let Some(order) = self.audits.waiting.pop_front()
        {
            self.audits.under_way += 1;
            // Its volunteers are excused, so the undrawn trips around it cannot be vouched for either.
            if self.trips.get(order.serial).is_some_and(|it| it.audited && !self.is_held(it)) {
                self.write_off();
            }
            return Some(order);
        }
        while self.has_auditor && self.audits.older_under_way < OLDER_UNDER_WAY_MAX {
            let order = self.audits.older.pop_front()?;
            let Some(trip) = self.trips.get(order.serial) else { continue };
            let decided =
                order.scope.hops.iter().all(|s| self.is_flagged(trip.route[s.position()]));
            if !decided {
                self.audits.older_under_way += 1;
                return Some(order);
            }
        }
        None
    }

    /// Audits that wait or are under way.
    pub fn audit_backlog(&self) -> usize {
        let audits = &self.audits;
        let waiting = audits.waiting.len() + audits.older.len();
        waiting
            + audits.under_way
            + audits.older_under_way
            + self.rechecks.count()
            + self.full_checks.serials().count()
    }

    /// Ends an audit, with no `findings` if no auditor could make it.
    pub fn handle_findings(
        &mut self,
        now_ms: u64,
        order: &AuditOrder,
        mut findings: Option<Findings>,
    ) -> Conclusion {
        let Scope { due, patient, .. } = order.scope;
        match (due, patient) {
            (true, _) => self.audits.under_way -= 1,
            _ if order.cause == Cause::Asked => self.full_checks.end(order.serial),
            (_, true) => self.end_recheck(now_ms, order, findings.as_ref()),
            _ => self.audits.older_under_way -= 1,
        }
        // A hit is price enough, and a route penalty would only delay the verdict.
        if findings.as_ref().is_none_or(|findings| findings.hits().is_empty()) {
            self.penalise_if_spoilt(now_ms, order.serial);
        }
        let is_excused = due && !self.is_audited(now_ms, order.serial);
        if let Some(findings) = findings.as_mut().filter(|_| is_excused) {
            (findings.unopened, findings.withheld) = (StageSet::NONE, StageSet::NONE);
        }
        // One that is down, or has lost its disk, hides nothing while its neighbours show its tensors.
        if let Some(findings) = findings.as_mut().filter(|it| it.withheld.is_empty()) {
            let unseen = findings.hops.iter().filter(|hop| hop.outcome == Outcome::Unseen);
            findings.unopened = findings.unopened.intersection(unseen.map(|it| it.stage).collect());
        }
        let pending = findings.as_ref().is_some_and(|findings| self.recheck(order, findings));
        let Some(trip) = self.trips.get_mut(order.serial) else { return Conclusion::default() };
        trip.open_audits -= u8::from(due);
        let is_asked = order.cause == Cause::Asked;
        let recomputed = findings.as_ref().map_or(StageSet::NONE, Findings::recomputed);
        trip.claimed = trip.claimed.union(recomputed);
        if (!due || is_excused) && !is_asked {
            // What was not recomputed may be asked for again.
            trip.claimed = trip.claimed.without(order.scope.hops.without(recomputed));
        }
        if let Some(findings) = &findings {
            trip.cleared = trip.cleared.union(findings.cleared());
            trip.answer_passed |= findings.divergence.is_some() && !findings.moved_answer();
        }
        let is_withheld = is_asked && trip.end_full_check(order, findings.as_ref());
        let Some(findings) = findings else {
            self.handle_no_auditor(order);
            return Conclusion::default();
        };
        let needed = if patient && !is_asked { order.scope.hops } else { order.gate };
        let is_missing = is_withheld || !needed.without(trip.cleared).is_empty();
        let conclusion = Conclusion {
            tainted: findings.taints() && !pending || is_missing,
            pending,
            checked: trip.is_checked(),
        };
        trip.is_tainted |= conclusion.tainted;
        for stage in findings.late.iter() {
            let volunteer = self.volunteers.each.get_mut(&trip.route[stage.position()]);
            volunteer
                .into_iter()
                .for_each(|it| it.pace.handle_late_opening(now_ms, trip.stepped_at));
        }
        self.report_findings(now_ms, order, findings);
        conclusion
    }

    /// No auditor could make this audit.
    fn handle_no_auditor(&mut self, order: &AuditOrder) {
        if !order.scope.due {
            return;
        }
        if self.trips.get(order.serial).is_some_and(|trip| trip.audited) {
            self.write_off();
        }
        let scope = Scope { due: false, answer: false, ..order.scope };
        self.order(AuditOrder { scope, cause: Cause::LookBack, gate: StageSet::NONE, ..*order });
    }

    /// Queues `findings` for the ledger, and acts on those that put a volunteer in doubt.
    fn report_findings(&mut self, now_ms: u64, order: &AuditOrder, mut findings: Findings) {
        let Some(trip) = self.trips.get_mut(order.serial) else { return };
        let (hits, doubted) = (findings.hits(), findings.hits().union(findings.unopened));
        let Trip { request, route, exact, cargo, begun_after_ms, .. } = *trip;
        let (far, is_whole) = (findings.far(), trip.audited && trip.is_complete);
        for finding in findings.hops.iter_mut().filter(|finding| hits.contains(finding.stage)) {
            let id = route[finding.stage.position()];
            if self
                .volunteers
                .each
                .get_mut(&id)
                .is_some_and(|it| !it.admit_hit(&self.outbox, self.config.budget.hits_needed()))
            {
                finding.outcome = Outcome::Unseen;
                // Until the ledger is back, it would go on failing trips in escrow.
                self.router.quarrels.rest(now_ms, id);
            }
        }
        let audit = Audit {
            request,
            route,
            exact,
            user: cargo.user,
            cause: order.cause,
            repeat: cargo.repeat,
            is_whole,
            begun_after_ms,
            findings,
        };
        let sequence = self.outbox.push(now_ms, Report::Audit(audit));
        if !doubted.union(far).is_empty() {
            trip.reported_in = sequence;
        }
        for stage in doubted.iter() {
            self.doubt(route[stage.position()], sequence, hits.contains(stage));
        }
        // A far hit holds no answer back, but no hop may slip past before the ledger has them all drawn.
        for id in far.iter().map(|stage| route[stage.position()]) {
            if self.volunteers.each.get(&id).is_some_and(|it| it.serving && !it.orders.drawn) {
                self.look_back(id);
            }
        }
    }

    /// Acts on a finding at once, so that an outage of the ledger neither lets corrupt answers
    /// through nor lets the volunteer's older hops slip out of reach.
    fn doubt(&mut self, id: VolunteerId, sequence: u64, hit: bool) {
        if let Some(volunteer) = self.volunteers.each.get_mut(&id) {
            volunteer.reported_in = sequence;
        }
        if hit && !self.is_flagged(id) {
            self.look_back(id);
        }
    }

    fn in_escrow(&self, id: VolunteerId) -> bool {
        let volunteer = self.volunteers.each.get(&id);
        volunteer.is_some_and(|v| {
            v.orders.escrow || v.orders.exact || v.reported_in > self.outbox.acted_on()
        })
    }

    fn is_flagged(&self, id: VolunteerId) -> bool {
        self.volunteers.each.get(&id).is_some_and(|v| !v.serving) && self.roster().is_flagged(id)
    }
}

/// The other holders of the tensors of `stages`, in a pool that has `count` of them.
fn neighbours(stages: StageSet, count: usize) -> StageSet {
    let around =
        stages.iter().flat_map(|stage| stage.previous().into_iter().chain(stage.next(count)));
    around.collect::<StageSet>().without(stages)
}
