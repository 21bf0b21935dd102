//! What passes between gateways and verifiers: batches, progress, the roster and verdicts.

use hearthmesh_judge::{Verdict, VerdictKind};
use hearthmesh_protocol::{Report, VolunteerId};

use super::{
    agenda::MS,
    verifiers::SAVE_US,
    world::{Chore, World},
};
use crate::scenario::Evasion;

/// How soon a gateway offers its batch again when there is no leader.
const SAVE_AGAIN_US: u64 = 100 * MS;
/// In a long outage, batches that decide nothing are given up.
const CLEAN_BATCHES_MAX: usize = 32;

impl World<'_> {
    /// Tells the ledger something through the first gateway that answers.
    pub fn report(&mut self, report: Report) {
        if let Some(index) = self.gateways.iter().position(|gateway| gateway.harms == 0) {
            self.gateways[index].dispatcher.report(self.agenda.now_ms(), report);
            self.plan_seal(index);
        }
    }

    pub fn plan_seal(&mut self, index: usize) {
        let gateway = &mut self.gateways[index];
        if let Some(due_ms) =
            gateway.dispatcher.next_batch_ms().filter(|it| *it < gateway.seal_at_ms)
        {
            gateway.seal_at_ms = due_ms;
            self.plan(index, due_ms * MS, Chore::Seal);
        }
    }

    pub fn seal(&mut self, index: usize) {
        let (gateway, now_ms) = (&mut self.gateways[index], self.agenda.now_ms());
        if gateway.seal_at_ms <= now_ms {
            gateway.seal_at_ms = u64::MAX;
            let has_room = gateway.spool.len() < CLEAN_BATCHES_MAX;
            let batch = gateway.dispatcher.poll_batch(now_ms, now_ms);
            gateway
                .spool
                .extend(batch.filter(|it| has_room || it.reports.iter().any(Report::is_urgent)));
            self.submit(index, SAVE_US);
        }
    }

    /// Sends the oldest batch that waits, unless one is on its way.
    pub fn submit(&mut self, index: usize, takes_us: u64) {
        let gateway = &mut self.gateways[index];
        if !gateway.is_saving && !gateway.spool.is_empty() {
            gateway.is_saving = true;
            self.plan(index, self.agenda.now_us() + takes_us, Chore::Saved);
        }
    }

    pub fn save(&mut self, index: usize) {
        let gateway = &mut self.gateways[index];
        gateway.is_saving = false;
        let Some(batch) = gateway.spool.pop_front_if(|_| self.verifiers.leader().is_some()) else {
            return self.submit(index, SAVE_AGAIN_US);
        };
        let (id, version) = (batch.id, self.verifiers.judge.roster().version);
        let verdicts = self.verifiers.save(batch);
        gateway.dispatcher.handle_saved(id, self.verifiers.judge.roster().version);
        self.welcome_newcomers();
        self.follow_orders(version);
        let blaming = verdicts.iter().filter(|verdict| verdict.kind == VerdictKind::Flagged);
        blaming.for_each(|verdict| self.handle_verdict(verdict));
        if self.gateways[index].dispatcher.roster().version < self.verifiers.judge.roster().version
        {
            self.exchange_progress(index);
        }
        self.submit(index, SAVE_US);
    }

    /// Reports if that is due, and plans to do so again.
    pub fn report_progress(&mut self, index: usize) {
        if self.gateways[index].dispatcher.next_progress_ms() <= self.agenda.now_ms() {
            self.exchange_progress(index);
        }
        self.plan(index, self.gateways[index].dispatcher.next_progress_ms() * MS, Chore::Progress);
    }

    fn exchange_progress(&mut self, index: usize) {
        let (gateway, now_ms) = (&mut self.gateways[index], self.agenda.now_ms());
        let (dispatcher, version) =
            (&mut gateway.dispatcher, self.verifiers.judge.roster().version);
        let is_behind = dispatcher.roster().version != version;
        let (asked, progress) = dispatcher.progress(now_ms);
        if let Some(settled) = self.verifiers.handle_progress(now_ms, progress) {
            dispatcher.handle_settled(now_ms, asked, settled);
        }
        for serial in dispatcher.poll_written_off() {
            if let Some(trip) = gateway.trips.get_mut(serial) {
                super::career::write_off(&mut self.careers, &self.volunteers, trip);
                let calm = gateway.calm_from_us <= trip.job.due_us;
                self.scorecard.handle_write_off(calm && std::mem::take(&mut trip.is_vouched_for));
            }
        }
        gateway.trips.forget_below(dispatcher.forgotten_below());
        if is_behind {
            self.meet_volunteers(index);
        }
        self.offer_room(index);
    }

    /// Tries the links to the members that are new to a gateway.
    pub fn meet_volunteers(&mut self, index: usize) {
        let gateway = &mut self.gateways[index];
        let members = gateway.dispatcher.roster().members.range(VolunteerId(gateway.met_below)..);
        for id in members.map(|(id, _)| *id).collect::<Vec<_>>() {
            let volunteer = &self.volunteers[id];
            gateway.dispatcher.handle_reachable(id, volunteer.answers() && !volunteer.is_leaving);
            gateway.dispatcher.handle_exact_speed(id, volunteer.exact_speed as f32);
            gateway.met_below = id.0 + 1;
        }
    }

    fn handle_verdict(&mut self, verdict: &Verdict) {
        self.flagged.insert(verdict.name, self.agenda.now_us());
        let now_s = self.now_s();
        let volunteer = &mut self.volunteers[verdict.volunteer];
        volunteer.due_since = None;
        let career = volunteer.career.map(|index| &mut self.careers[index]);
        let Some(career) = career.filter(|career| career.has_altered()) else {
            return self.scorecard.honest_flagged.push(verdict.name);
        };
        career.handle_verdict(now_s);
        if career.plan().evades(Evasion::NewIdentity) {
            self.come_back(verdict.volunteer);
        }
    }
}
