//! What follows from an audit that has ended.

use hearthmesh_protocol::{Audit, Cause, Findings, Outcome, Report, Stage, StageSet};

use super::Dispatcher;
use crate::{
    attempts::{CheckError, Departure, Ended, FullCheck, Payload, Retention},
    audits::{AuditOrder, Conclusion, Ends, Kind, Missing, unseen},
};

impl Dispatcher {
    /// Ends an audit, with no `findings` if no auditor could make it.
    pub fn handle_findings(
        &mut self,
        now_ms: u64,
        order: &AuditOrder,
        mut findings: Option<Findings>,
    ) -> Conclusion {
        self.queue.end(order);
        if order.kind() == Kind::Due && findings.is_some() {
            self.meter.audited_ms = now_ms;
        }
        self.new_recheck = None;
        self.long_for_others.retain(|serial| *serial != order.serial || !order.is_due());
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
        let is_extra = order.is_due() && self.draw.is_extra(order.serial);
        if is_extra {
            attempt.audits.extra_ms = now_ms.saturating_sub(ended_ms);
        }
        if let Some(findings) = &mut findings {
            // Nobody was asked to keep it.
            if (is_extra || !order.is_due() && order.scope.due)
                && !attempt.departure.is_held(&self.volunteers)
            {
                (findings.unopened, findings.withheld) = (StageSet::NONE, StageSet::NONE);
            }
            order.weigh_silence(attempt, findings);
        }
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
            self.volunteers.update_machines(&[id], |_, it| it.reported_in = batch);
        }
        let (ran, conclusion) = (attempt.ran(), order.conclude(attempt, findings.as_ref()));
        let next_recheck = findings.as_ref().and_then(|it| order.next_recheck(attempt, it));
        let silent = next_recheck.unwrap_or(*order).reported();
        let ends = Ends::of(attempt, silent);
        // Nobody will ask again for a tensor that cannot be judged.
        let is_undecided = !order.scope.due
            && !attempt.audits.is_tainted
            && findings.as_ref().is_some_and(|it| !it.withheld.is_empty());
        if is_undecided
            || order.kind() == Kind::FullCheck
                && self.full_check(order.serial) == Some(Err(CheckError::NotShown))
        {
            self.write_off_one(order.serial);
        }
        if let Some(sequel) = sequel {
            self.queue.push(sequel, &mut self.attempts);
        }
        if let Some(recheck) = next_recheck {
            self.new_recheck = recheck.recheck.map(|it| (recheck.scope.hops, it.stops(), ends));
            self.queue_recheck(now_ms, recheck);
        }
        let withheld = self.end_recheck(now_ms, order, findings.as_ref());

        // A hit is price enough, and a route penalty would only delay the verdict.
        let is_first = order.is_due() && order.cause != Cause::LookBack && !had_hit;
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
            None if order.is_due() => {
                if audited {
                    self.write_off();
                }
                self.queue.push(order.again(), &mut self.attempts);
            }
            None => {}
        }
        for stage in withheld.iter() {
            self.outbox.push(now_ms, ends.report(route[stage.position()]));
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
    ) -> StageSet {
        let (Some(mut recheck), Some(attempt)) =
            (order.recheck, self.attempts.get_mut(order.serial))
        else {
            return StageSet::NONE;
        };
        let unseen = findings.map_or(order.scope.hops, unseen).without(attempt.audits.cleared);
        let lost = findings.map_or(StageSet::NONE, |it| it.lost);
        let missing @ Missing { withheld, away, .. } =
            recheck.missing((unseen, lost), attempt, &self.volunteers);
        // With no auditor, nobody was asked.
        let awaited = recheck.reported.without(attempt.audits.cleared);
        let withheld = findings.filter(|it| !it.is_outdated).map_or(StageSet::NONE, |_| withheld);
        if !unseen.is_empty() && !attempt.audits.is_tainted {
            self.write_off_one(order.serial);
        }
        // The gateway may have dropped the answer by the next time.
        let mut order = *order;
        order.scope.answer &= findings.is_none_or(|it| it.divergence.is_none());
        if let Some(again) = recheck.after_failure(now_ms).filter(|_| findings.is_none()) {
            self.postponed.push(now_ms, &order, again, awaited);
        } else if !away.is_empty() {
            recheck.input_wait = recheck.input_wait.after(now_ms, &missing);
            self.postponed.push(now_ms, &order, recheck, away);
        }
        if recheck.stops() { withheld.intersection(recheck.reported) } else { StageSet::NONE }
    }

    /// Repeats the postponed rechecks for which somebody is back, and reports those that stay away.
    pub(super) fn review_postponed(&mut self, now_ms: u64) {
        if self.has_auditor {
            self.postponed.repeat(now_ms, &mut self.queue, &mut self.attempts, &self.volunteers);
        } else {
            self.postponed.put_off(now_ms, &self.attempts, &self.volunteers);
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
                volunteer.streak = volunteer.streak.min(0);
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
            let doubted = Vec::from_iter(doubted.iter().map(|stage| route[stage.position()]));
            self.volunteers.update_machines(&doubted, |_, it| it.reported_in = batch);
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
}
