//! The lease, progress reports to the leader, and write-offs.

use std::collections::BTreeSet;

use hearthmesh_protocol::{Progress, Settled, Waiting};
use rustc_hash::FxHashSet;

use super::{Config, Dispatcher};
use crate::{
    audits::Kind,
    settlement::{Asked, LEASE_MS, Pressure},
};

/// Attempts are remembered for look-back: this many for each pipeline, over all gateways.
const ATTEMPTS_KEPT_PER_PIPELINE: usize = 256;
/// A smaller pool remembers as many attempts as one with this many pipelines.
const PIPELINES_KEPT_FOR_MIN: usize = 8;
/// Volunteers keep a hop for so long at least. What they must keep beyond that is worked out so often.
const NEEDED_FOR_MS: u64 = 60_000;
const NEEDED_EVERY_MS: u64 = 5_000;

impl Dispatcher {
    /// Whether an attempt that ends now is audited. Notices when earlier ones have to be written off.
    pub fn is_auditing(&mut self, now_ms: u64) -> bool {
        let can_settle =
            self.config.verification && self.has_auditor && self.settlement.is_awaited(now_ms);
        if std::mem::replace(&mut self.was_auditing, can_settle) && !can_settle {
            self.write_off();
        }
        can_settle && self.has_lease(now_ms)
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
    pub(super) fn write_off(&mut self) {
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

    pub(super) fn write_off_one(&mut self, serial: u64) {
        self.attempts.get_mut(serial).into_iter().for_each(|it| it.audited = false);
        self.written_off.push(serial);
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
        if !self.is_auditing(now_ms) && !self.was_auditing {
            self.settlement.write_off(end);
        }
        if !self.settlement.is_awaited(now_ms) {
            self.quota.handle_lapse();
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
        let pipelines = self.volunteers.seats().pipelines().max(PIPELINES_KEPT_FOR_MIN);
        let kept = self.by_quota((pipelines * ATTEMPTS_KEPT_PER_PIPELINE) as u64);
        self.review_postponed(now_ms);
        let (mut holdings, rechecks) = (std::mem::take(&mut self.holdings), self.rechecks());
        let rechecks = FxHashSet::from_iter(rechecks);
        holdings.retain(|serial| self.needs_tensors(serial) || rechecks.contains(&serial));
        self.holdings = holdings;
        // An audit that waits out an outage keeps only its own attempt.
        let awaited = BTreeSet::from_iter(self.awaited().chain(self.queue.held()));
        let needed = self.queue.unheld(Kind::FullCheck).chain(self.queue.unheld(Kind::Recheck));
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
        let (asked, pace_ms) = self.settlement.ask(
            now_ms,
            end,
            self.draws.count,
            self.has_auditor,
            self.keeps_draws(now_ms),
        );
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
                roster_version,
                marks,
                pace_ms,
                wants_lease,
                waiting,
                early_turns: self.review_turns(now_ms),
                load: self
                    .quota
                    .load(now_ms, self.out.len() as u64 + end - self.settlement.all_below),
                quota_held: self.quota.held(self.settlement.all_below),
            },
        )
    }

    /// Whether its open draws are as well off here as at any other gateway.
    fn keeps_draws(&self, now_ms: u64) -> bool {
        let has_just_asked = now_ms < self.settlement.asked_at_ms() + LEASE_MS;
        let has_no_heir = has_just_asked && self.draws.cut_off_ms.is_none();
        self.has_auditor || !self.draws.has_own() || has_no_heir
    }

    /// Takes the leader's answer: the lease, the marks and the roster's changes.
    pub fn handle_settled(&mut self, now_ms: u64, asked: Asked, settled: Settled) {
        self.is_auditing(now_ms);
        if self.settlement.handle(asked, &settled) {
            if asked.wants_lease {
                self.quota.handle(&settled, self.attempts.serials().end);
                (self.volunteers.share, self.holdings.share) = (settled.share, settled.share);
            }
            self.handle_roster(settled.roster);
            self.settlement.hold_back_machines(&self.volunteers.machines);
            self.handle_leave(&settled.early_turns);
            self.outbox.handle_everyone_has(settled.everyone_has);
            let is_cut_off = !asked.has_auditor && !self.has_auditor && settled.has_auditor;
            self.draws.cut_off_ms = is_cut_off.then(|| self.draws.cut_off_ms.unwrap_or(now_ms));
            if asked.wants_lease {
                self.draws.handle_progress(&asked);
            }
            if asked.wants_lease && self.has_auditor {
                self.draws.adopt(now_ms, &settled.orphans);
            }
        }
    }

    /// The attempts below this are finished, and settled or written off: their status is final but
    /// for look-back, and the gateway need no longer hold their tensors.
    pub fn finished_below(&self) -> u64 {
        self.settlement.finished_below
    }

    /// The age of the oldest attempt that is not finished.
    pub fn audit_lag_ms(&self, now_ms: u64) -> u64 {
        self.attempts.get(self.finished_below()).map_or(0, |oldest| now_ms - oldest.ended_ms)
    }
}
