//! Auditors: they gather a trip's tensors by the production rule, and score each hop.

use hearthmesh_dispatch::{Ask, AuditOrder, Event, Gathering};
use hearthmesh_protocol::{Findings, StageSet, message::AuditReply};

use super::{
    agenda::{MS, SECOND},
    career::Career,
    scores::Exam,
    trips::Trip,
    volunteers::Volunteers,
    world::{Chore, World},
};
use crate::cheater::Reply;

/// How long an auditor waits for a volunteer that says nothing.
const OPENING_DEADLINE_US: u64 = 2 * SECOND;
/// And how long before it asks the neighbours too.
const HEDGE_US: u64 = OPENING_DEADLINE_US / 4;
/// And how long in a recheck.
const PATIENCE_US: u64 = 20 * SECOND;
/// The time of an audit, beside its arithmetic.
const AUDIT_US: u64 = MS;
/// The weights that an auditor applies to a row in a microsecond.
const WEIGHTS_PER_US: f64 = 6.0 * 256.0 * 256.0 / 10.0;

impl World<'_> {
    pub fn has_auditor(&self) -> bool {
        self.auditors.contains(&0)
    }

    pub fn start_audits(&mut self, index: usize) {
        while let Some(order) = self.gateways[index].dispatcher.poll_audit() {
            self.start_audit(index, order, self.agenda.now_us() + PATIENCE_US);
        }
    }

    /// A recheck waits for volunteers that are down, `until_us`.
    pub fn start_audit(&mut self, index: usize, order: AuditOrder, until_us: u64) {
        let (now_us, trip) =
            (self.agenda.now_us(), self.gateways[index].trips.get_mut(order.serial));
        let is_down = |trip: &mut Trip| {
            order.scope.hops.iter().any(|at| !self.volunteers[trip.route[at.position()]].answers())
        };
        if order.scope.patient && now_us < until_us && trip.is_some_and(is_down) {
            return self.plan(
                index,
                now_us + SECOND / 4,
                Chore::Recheck(Box::new((order, until_us))),
            );
        }
        let (takes_us, reply) = self.audit(index, &order);
        self.plan(index, now_us + takes_us, Chore::Findings(Box::new((order, reply))));
    }

    /// What an auditor will find, and how long that takes.
    fn audit(&mut self, index: usize, order: &AuditOrder) -> (u64, AuditReply) {
        let (has_auditor, gateway) = (self.has_auditor(), &mut self.gateways[index]);
        let Some(trip) = gateway.trips.get_mut(order.serial).filter(|_| has_auditor) else {
            return (OPENING_DEADLINE_US, None);
        };
        let holds_ends = order.serial >= gateway.dispatcher.finished_below();
        let mut gathering = Gathering::new(order.scope, trip.ran.into(), holds_ends, holds_ends);
        let (mut asks, mut answers) = (gathering.first_asks(), Vec::new());
        let (mut takes_us, mut hedge_us) = (AUDIT_US, Some(AUDIT_US + HEDGE_US));
        let mut late = StageSet::NONE;
        while !gathering.is_complete() {
            for ask in asks.drain(..) {
                let (wait_us, input, output) =
                    open(&self.volunteers, &mut self.careers, (trip, index), ask);
                let in_time = wait_us <= OPENING_DEADLINE_US || order.scope.patient;
                let at_us = takes_us + if in_time { wait_us } else { OPENING_DEADLINE_US };
                answers.push((at_us, ask, input && in_time, output && in_time));
            }
            answers.sort_by_key(|(at_us, ..)| std::cmp::Reverse(*at_us));
            let Some(&(at_us, ask, input, output)) = answers.last() else { break };
            if let Some(hedge_us) = hedge_us.take_if(|hedge_us| *hedge_us < at_us) {
                (takes_us, late) = (hedge_us, gathering.awaited());
                asks.extend(order.scope.openers.iter().flat_map(|it| gathering.ask_around(it)));
                continue;
            }
            answers.pop();
            takes_us = at_us;
            if takes_us > AUDIT_US + 2 * HEDGE_US {
                late = late.union(gathering.awaited());
            }
            if !gathering.handle_opening(ask, input, output) {
                asks = gathering.ask_around(ask.stage);
            }
        }

        let seen = order.scope.hops.iter().filter(|stage| gathering.can_recompute(*stage));
        let (seen, hands): (StageSet, _) = (seen.collect(), self.volunteers.hands(trip));
        let exam = Exam { trip, hands: &hands, scope: order.scope, seen };
        let hops = self.bench.examine(exam, &mut self.careers);
        let (unopened, withheld) = (gathering.unopened(), gathering.withheld());
        let recomputed = seen.iter().count();
        self.scorecard.hops_recomputed += recomputed as u64;
        let row_us = self.stage_weights / WEIGHTS_PER_US;
        takes_us += (row_us * (recomputed * trip.job.input.rows) as f64) as u64;
        let mut findings = Findings { hops, unopened, withheld, late, divergence: None };
        if order.scope.answer && findings.hits().union(findings.far()).is_empty() {
            findings.divergence = Some(self.bench.divergence(exam, &mut self.careers));
        }
        (takes_us, Some(findings))
    }

    pub fn end_audit(&mut self, index: usize, order: &AuditOrder, reply: AuditReply) {
        let findings = reply.filter(|_| self.has_auditor());
        let (gateway, now_ms) = (&mut self.gateways[index], self.agenda.now_ms());
        let conclusion = gateway.dispatcher.handle_findings(now_ms, order, findings);
        if let Some(trip) = gateway.trips.get_mut(order.serial).filter(|_| conclusion.tainted) {
            trip.alterations.iter().for_each(|it| self.careers[it.career].handle_taint(trip));
        }
        let held = gateway.trips.get_mut(order.serial).filter(|_| !order.gate.is_empty());
        if let Some(number) = held.map(|trip| trip.number) {
            self.drive(index, number, Event::Audited(order.serial, conclusion));
        }
    }
}

/// How long a volunteer takes to answer, and whether it shows the input and output that it signed.
fn open(
    volunteers: &Volunteers,
    careers: &mut [Career],
    (trip, gateway): (&Trip, usize),
    ask: Ask,
) -> (u64, bool, bool) {
    let position = ask.stage.position();
    let volunteer = &volunteers[trip.route[position]];
    if !volunteer.answers() {
        return (if volunteer.is_dead() { 0 } else { OPENING_DEADLINE_US }, false, false);
    }
    let reply = volunteer.career.map_or(Reply::Show, |it| careers[it].handle_open(trip.request));
    let shows = volunteer.holds(trip, gateway) && reply != Reply::Withhold;
    (
        2 * volunteer.delay_us + volunteer.opening_us,
        shows && ask.input,
        shows && ask.output && reply != Reply::Lie,
    )
}
