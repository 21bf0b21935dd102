//! The shell around a gateway's [`Dispatcher`]: its canaries, its audits and its link to the ledger.

use std::collections::VecDeque;

use hearthmesh_dispatch::{
    AuditOrder, Config, Dispatcher, Event as News, RecentInputs,
    canary::{self, Coin},
};
use hearthmesh_protocol::{Batch, Findings, Report, Roster, Route, VolunteerId, digest_of};

use super::{
    attempt::{Attempt, Job},
    auditor::{OPENING_DEADLINE_US, audit},
    events::{Event, GatewayId, MS, SECOND, Task},
    pool::Pool,
    sessions::Sessions,
    settings::budget_of,
};
use crate::{
    arrivals::InputPlan,
    scenario::{Harm, InputKind},
};

/// From sending a batch until a majority has synced it.
const SAVE_US: u64 = 8 * MS;
/// How soon a batch is offered again when there is no leader.
const SAVE_AGAIN_US: u64 = 100 * MS;
/// In a long outage, batches that decide nothing are given up.
const CLEAN_BATCHES_MAX: usize = 32;
/// The KV caches that a volunteer has for a small language model.
const SESSIONS_MAX: u32 = 1_024;
/// How long a recheck waits for volunteers that are down.
const RECHECK_WAIT_US: u64 = 20 * SECOND;

pub struct Gateway {
    pub sessions: Sessions,
    /// How many faults are in force on it, and what came up meanwhile.
    pub faults: u32,
    deferred: Vec<Task>,
    /// Batches that are not saved yet. They are on its disk, and the oldest is on its way.
    spool: VecDeque<Batch>,
    /// When it next looks for a batch.
    batch_at_ms: u64,
    /// When the answers were due that count as unverified in a calm, and their routes, while a stop may yet explain that.
    unexplained: Vec<(u64, Route)>,
    /// It has tried its links to all volunteers with lower ids.
    met_below: VolunteerId,
    recent: RecentInputs,
    coin: Coin,
}

impl Gateway {
    pub fn start(pool: &mut Pool, id: GatewayId, roster: Roster, spool: VecDeque<Batch>) -> Self {
        let (plan, cell) = (&pool.scenario.pool, pool.cell_of(id));
        let seed = |purpose| digest_of(purpose, &(pool.secret.0, id.index, id.life));
        let config = Config {
            gateway: id.index,
            gateways: plan.indices_in(cell, plan.gateways).len(),
            incarnation: id.life.into(),
            stages: plan.stages,
            verification: plan.verification,
            budget: budget_of(plan),
            slow_row_time: Default::default(),
            seed: seed("dispatcher"),
        };
        let mut dispatcher = Dispatcher::new(config, roster);
        dispatcher.serve_cell(cell);
        dispatcher.handle_dealing_secret(digest_of("dealing", &pool.secret.0));
        if plan.is_converted() {
            dispatcher.keep_classes_apart();
        }
        dispatcher.handle_auditors(pool.events.now_ms(), pool.has_auditor(id));
        let mut gateway = Self {
            sessions: Sessions::new(id, dispatcher),
            faults: 0,
            deferred: Vec::new(),
            spool,
            batch_at_ms: u64::MAX,
            unexplained: Vec::new(),
            met_below: VolunteerId(0),
            recent: RecentInputs::default(),
            coin: Coin::new(seed("coin"), canary::SHARE),
        };
        gateway.meet_volunteers(pool);
        pool.events.plan(id, 0, Task::Progress);
        gateway.submit(pool, 0);
        gateway
    }

    pub fn handle_request(&mut self, pool: &mut Pool, mut job: Job) {
        let mut sent = job.input;
        if pool.scenario.pool.verification {
            let mut hash = [0; 32];
            hash[..8].copy_from_slice(&job.input.seed.to_le_bytes());
            job.payload.canary = self.coin.toss(None);
            job.payload.repeat = self.recent.note(&hash) && !job.payload.canary;
        }
        if job.payload.canary {
            let is_text = pool.scenario.pool.model.is_some();
            let kind = if is_text { InputKind::Tokens } else { InputKind::Normal };
            sent = InputPlan { kind, seed: pool.meter.secret_number(), hot: None, ..sent };
            pool.scorecard.report.requests.canaries += 1;
        }
        self.sessions.start(pool, job, sent);
    }

    pub fn handle(&mut self, pool: &mut Pool, task: Task) {
        let (sessions, now_us, now_ms) =
            (&mut self.sessions, pool.events.now_us, pool.events.now_ms());
        match task {
            // A step travels on, whatever has become of its gateway.
            Task::Hop(step, position) => return sessions.handle_hop(pool, step, position),
            _ if self.faults > 0 => return self.deferred.push(task),
            Task::Hear(request, news) => sessions.hear(pool, request, news),
            Task::Behind(id, cost_us) => sessions.dispatcher.handle_behind(now_ms, id, cost_us),
            Task::Alarm(number) => sessions.handle_alarm(pool, number),
            Task::Recheck(order, until_us) => self.start_audit(pool, *order, until_us),
            Task::Findings(ended) => self.end_audit(pool, &ended.0, ended.1),
            Task::Progress => {
                if sessions.dispatcher.next_progress_ms() <= now_ms {
                    self.exchange_progress(pool);
                }
                let next_us = self.sessions.dispatcher.next_progress_ms() * MS;
                pool.events.plan(self.sessions.id, next_us, Task::Progress);
            }
            Task::Batch if self.batch_at_ms <= now_ms => self.spool_batch(pool),
            Task::Batch => {}
            Task::Saved => self.save(pool),
        }
        while let Some(order) = self.sessions.dispatcher.poll_audit() {
            self.start_audit(pool, order, now_us + RECHECK_WAIT_US);
        }
        while let Some(keep) = self.sessions.dispatcher.poll_keep() {
            let volunteer = &mut pool.volunteers[keep.volunteer];
            if volunteer.answers() {
                volunteer.keep(self.sessions.id.index.into(), keep.requests());
                self.sessions.dispatcher.handle_kept(&keep);
            }
        }
        self.plan_batch(pool);
    }

    /// Tells the ledger something, with the next batch.
    pub fn report(&mut self, pool: &mut Pool, report: Report) {
        self.sessions.dispatcher.report(pool.events.now_ms(), report);
        self.plan_batch(pool);
    }

    /// Finds out whether a volunteer answers.
    pub fn notice(&mut self, pool: &mut Pool, id: VolunteerId) {
        let (Sessions { id: own, dispatcher, open, .. }, volunteer) =
            (&mut self.sessions, &pool.volunteers[id]);
        if volunteer.cell != pool.cell_of(*own) {
            return;
        }
        dispatcher.handle_reachable(id, volunteer.takes_work());
        for attempt in open.values().filter(|it| !volunteer.answers() && it.route.contains(&id)) {
            pool.events.plan(*own, 0, Task::Hear(attempt.request, News::Stranded(attempt.request)));
        }
    }

    /// Its users turn to another gateway once they notice, and what it has not settled will be
    /// reported unverified unless it is back before its lease ends.
    pub fn harm(&mut self, pool: &mut Pool, harm: Harm, notice_us: u64) {
        let Sessions { id, dispatcher, open, ended, .. } = &mut self.sessions;
        let id = GatewayId { life: id.life.wrapping_add(1), ..*id };
        ended.since(dispatcher.finished_below()).for_each(|(_, it)| pool.cheaters.write_off(it));
        open.values().for_each(|it| pool.cheaters.write_off(it));
        // One that lives on writes those off by itself, if it has to.
        let unsettled = ended.since(dispatcher.finished_below()).filter(|_| harm.kills());
        pool.scorecard.on_time -= unsettled.filter(|(_, it)| it.is_on_time).count() as u64;
        for job in self.sessions.abandon() {
            pool.events.after(notice_us, Event::Resend(job.into()));
        }
        self.faults += 1;
        if harm.kills() {
            let disk = ((**self.sessions.dispatcher.roster()).clone(), self.spool.split_off(0));
            let (roster, spool) = if harm.loses_state() { Default::default() } else { disk };
            *self = Self { faults: self.faults, ..Self::start(pool, id, roster, spool) };
        }
    }

    pub fn heal(&mut self, pool: &mut Pool) {
        self.faults -= 1;
        self.deferred.drain(..).for_each(|task| pool.events.plan(self.sessions.id, 0, task));
    }

    /// A recheck waits for volunteers that are down, `until_us`.
    fn start_audit(&mut self, pool: &mut Pool, order: AuditOrder, until_us: u64) {
        let Sessions { id, dispatcher, ended, .. } = &self.sessions;
        let (now_us, scope, attempt) = (pool.events.now_us, order.scope, ended.get(order.serial));
        let is_down = |it: &Attempt| {
            scope.hops.iter().any(|at| !pool.volunteers[it.route[at.position()]].answers())
        };
        if scope.patient && now_us < until_us && attempt.is_some_and(is_down) {
            return pool.events.plan(
                *id,
                now_us + SECOND / 4,
                Task::Recheck(order.into(), until_us),
            );
        }
        let gateway = (id.index.into(), order.serial >= dispatcher.finished_below());
        let audited =
            attempt.filter(|_| pool.has_auditor(*id)).map(|it| audit(pool, it, scope, gateway));
        let (takes_us, findings) = audited.unzip();
        if let Some((attempt, findings)) = attempt.zip(findings.as_ref()).filter(|_| scope.due) {
            pool.passes.note(attempt.request, findings.cleared());
        }
        let ends_us = now_us + takes_us.unwrap_or(OPENING_DEADLINE_US);
        pool.events.plan(*id, ends_us, Task::Findings(Box::new((order, findings))));
    }

    fn end_audit(&mut self, pool: &mut Pool, order: &AuditOrder, reply: Option<Findings>) {
        let sessions = &mut self.sessions;
        let findings = reply.filter(|_| pool.has_auditor(sessions.id));
        let conclusion = sessions.dispatcher.handle_findings(pool.events.now_ms(), order, findings);
        let Some(attempt) = sessions.ended.get(order.serial) else { return };
        if conclusion.tainted {
            pool.cheaters.amend(attempt, |(_, hop)| hop.tainted = true);
        }
        if !order.gate.is_empty() {
            sessions.drive(pool, attempt.session, News::Audited(order.serial, conclusion));
        }
    }

    fn plan_batch(&mut self, pool: &mut Pool) {
        let due_ms = self.sessions.dispatcher.next_batch_ms();
        if let Some(due_ms) = due_ms.filter(|it| *it < self.batch_at_ms) {
            self.batch_at_ms = due_ms;
            pool.events.plan(self.sessions.id, due_ms * MS, Task::Batch);
        }
    }

    fn spool_batch(&mut self, pool: &mut Pool) {
        self.batch_at_ms = u64::MAX;
        let (now_ms, waiting) = (pool.events.now_ms(), self.spool.len());
        let is_kept =
            |it: &Batch| waiting < CLEAN_BATCHES_MAX || it.reports.iter().any(Report::is_urgent);
        self.spool.extend(self.sessions.dispatcher.poll_batch(now_ms, now_ms).filter(is_kept));
        if waiting == 0 {
            self.submit(pool, SAVE_US);
        }
    }

    /// Sends the oldest batch that waits.
    fn submit(&self, pool: &mut Pool, takes_us: u64) {
        if !self.spool.is_empty() {
            pool.events.after(takes_us, Event::Gateway(self.sessions.id, Task::Saved));
        }
    }

    fn save(&mut self, pool: &mut Pool) {
        let Some(batch) = self.spool.pop_front_if(|_| pool.verifiers.leader.is_some()) else {
            return self.submit(pool, SAVE_AGAIN_US);
        };
        let (id, version) = (batch.id, pool.save(batch));
        self.sessions.dispatcher.handle_saved(id, version);
        if self.sessions.dispatcher.roster().version < version {
            self.exchange_progress(pool);
        }
        self.submit(pool, SAVE_US);
    }

    fn exchange_progress(&mut self, pool: &mut Pool) {
        let Sessions { id, dispatcher, ended, calm_from_us, .. } = &mut self.sessions;
        let now_ms = pool.events.now_ms();
        let (asked, progress) = dispatcher.progress(now_ms);
        if pool.verifiers.leader.is_some()
            && let Some(news) = dispatcher.poll_draws(now_ms)
        {
            pool.verifiers.draws.apply(progress.gateway, progress.incarnation, &news);
            dispatcher.handle_draws_committed();
        }
        if let Some(settled) = pool.verifiers.handle_progress(now_ms, progress) {
            dispatcher.handle_settled(now_ms, asked, settled);
        }
        for serial in dispatcher.poll_written_off() {
            let Some(attempt) = ended.get_mut(serial) else { continue };
            pool.cheaters.write_off(attempt);
            pool.scorecard.on_time -= u64::from(std::mem::take(&mut attempt.is_on_time));
            if *calm_from_us <= attempt.job.due_us && std::mem::take(&mut attempt.is_vouched_for) {
                pool.scorecard.calm_unverified.some += 1;
                self.unexplained.push((attempt.job.due_us, attempt.route));
            }
        }
        // The answer of a withheld hop turns unverified just before its stop is saved.
        let Roster { members, stops, .. } = &**dispatcher.roster();
        let stopped_ms = |id: &VolunteerId| stops.get(&members.get(id)?.holder()).copied();
        self.unexplained.retain(|(due_us, route)| {
            let is_explained = is_past(*due_us, route.iter().filter_map(stopped_ms));
            pool.scorecard.calm_unverified.some -= u64::from(is_explained);
            let is_silent = |id| members.get(id).is_some_and(|it| it.orders.withheld);
            !is_explained && route.iter().any(is_silent)
        });
        ended.forget_below(dispatcher.forgotten_below(), |serial| dispatcher.remembers(serial));
        let unvouched = dispatcher.unvouched();
        if !unvouched.is_empty() && pool.has_auditor(*id) {
            dispatcher.handle_passed(&pool.passes.of(&unvouched));
        }
        self.meet_volunteers(pool);
        self.sessions.offer_room(pool);
    }

    /// Tries the links to the members that are new to it.
    fn meet_volunteers(&mut self, pool: &Pool) {
        let dispatcher = &mut self.sessions.dispatcher;
        while let Some((&id, _)) = dispatcher.roster().members.range(self.met_below..).next() {
            let volunteer = &pool.volunteers[id];
            dispatcher.handle_reachable(id, volunteer.takes_work());
            dispatcher
                .handle_sessions_max(id, pool.scenario.pool.model.as_ref().map(|_| SESSIONS_MAX));
            dispatcher.handle_exact_speed(id, volunteer.exact_speed as f32);
            self.met_below = VolunteerId(id.0 + 1);
        }
    }
}

/// Whether a request was due before one of these stops, or before its gateway had to have heard of it.
fn is_past(due_us: u64, mut stops_ms: impl Iterator<Item = u64>) -> bool {
    stops_ms.any(|at_ms| due_us <= at_ms * MS + (crate::rules::NOTICE_S * 1e6) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_excuses_no_later_request() {
        let excused = |due_ms: u64| is_past(due_ms * MS, [10_000].into_iter());
        assert_eq!([0, 11_000, 13_000].map(excused), [true, true, false]);
        assert!(!is_past(0, std::iter::empty()));
    }
}
