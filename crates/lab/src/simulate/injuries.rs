//! A scenario's faults, and how the rest of the pool comes to notice them.

use hearthmesh_dispatch::Event as News;
use hearthmesh_protocol::{Report, VolunteerId};
use rand::seq::IteratorRandom;

use super::{
    agenda::{MS, SECOND},
    career,
    gateways::Gateway,
    trips::Trip,
    verifiers::ELECTION_US,
    world::{Chore, Event, GatewayId, World},
};
use crate::{
    limits::{RECOVERY_S, RETURN_S},
    scenario::{Fault, Harm, Target},
};

/// How long it takes to notice that a peer is silent. A closed link is noticed at once.
const SILENCE_US: u64 = 1_500 * MS;
/// How long a process takes to start and to be linked again.
const START_US: u64 = 500 * MS;
/// A volunteer that is silent for this long is taken off the roster.
const AWAY_US: u64 = 60 * SECOND;
const RECOVERY_US: u64 = (RECOVERY_S * SECOND as f64) as u64;

/// A fault that is in force.
pub struct Injury {
    harm: Harm,
    victims: Vec<Victim>,
}

#[derive(Clone, Copy)]
enum Victim {
    Verifier(usize),
    Gateway(usize),
    Auditor(usize),
    Volunteer(VolunteerId),
}

pub fn hits_volunteers(target: Target) -> bool {
    matches!(target, Target::Volunteer(_) | Target::Volunteers(_))
}

impl World<'_> {
    pub fn harm(&mut self, fault: Fault) {
        let injury = Injury { harm: fault.harm, victims: self.victims(fault.target) };
        let (harm, now_ms) = (fault.harm, self.agenda.now_ms());
        self.scorecard.faults += 1;
        let notice_us = if harm.kills() { 0 } else { SILENCE_US };
        for victim in &injury.victims {
            match *victim {
                // As in a drill, drawn faults keep within promise 3.
                Victim::Verifier(index) => {
                    let is_spared = self.scenario.chaos.is_some()
                        && harm.loses_state()
                        && self.verifiers.is_another_amnesiac(index);
                    self.verifiers.harm(now_ms, index, if is_spared { Harm::Kill } else { harm });
                }
                Victim::Volunteer(id) => {
                    *self.harms_of(id, harm) += 1;
                    self.weigh_share(id);
                    self.agenda.after(notice_us, Event::Notice(id));
                    self.agenda.after(AWAY_US, Event::GiveUpOn(id));
                }
                // Neither needs its disk while it runs.
                Victim::Gateway(_) | Victim::Auditor(_) if harm == Harm::FullDisk => {}
                Victim::Gateway(index) => self.harm_gateway(index, harm),
                Victim::Auditor(index) => {
                    self.auditors[index] += 1;
                    self.agenda.after(notice_us, Event::NoticeAuditors);
                }
            }
        }
        if let Some(for_s) = fault.for_s {
            let for_us = (for_s.min(1e12) * SECOND as f64) as u64;
            let start_us = if harm.kills() { START_US } else { 0 };
            self.agenda.after(for_us + start_us, Event::Heal(Box::new(injury)));
        }
        self.take_stock();
    }

    pub fn heal(&mut self, Injury { harm, victims }: Injury) {
        for victim in victims {
            match victim {
                Victim::Verifier(index) => self.verifiers.heal(index),
                Victim::Volunteer(id) => {
                    *self.harms_of(id, harm) -= 1;
                    let volunteer = &mut self.volunteers[id];
                    // An old disk has only hops that are too old to be asked for.
                    if harm.loses_state() {
                        volunteer.keeps_from = volunteer.served;
                    }
                    self.agenda.after(0, Event::Apply(volunteer.applicant));
                    self.notice(id);
                    self.agenda.after(RETURN_S as u64 * SECOND, Event::Recovered(id));
                }
                Victim::Gateway(_) | Victim::Auditor(_) if harm == Harm::FullDisk => {}
                Victim::Gateway(index) => self.heal_gateway(index),
                Victim::Auditor(index) => {
                    self.auditors[index] -= 1;
                    self.notice_auditors();
                }
            }
        }
        self.take_stock();
    }

    pub fn notice(&mut self, id: VolunteerId) {
        let volunteer = &self.volunteers[id];
        for gateway in &mut self.gateways {
            gateway.dispatcher.handle_reachable(id, volunteer.answers() && !volunteer.is_leaving);
            let through = gateway.open.values().filter(|trip| trip.route.contains(&id));
            for Trip { request, .. } in through.filter(|_| !volunteer.answers()) {
                let stranded = Chore::Hear(*request, News::Stranded(*request));
                self.agenda.after(0, Event::Gateway(gateway.id, stranded));
            }
        }
    }

    pub fn give_up_on(&mut self, id: VolunteerId) {
        if !self.volunteers[id].answers() {
            self.report(Report::Leave(id));
        }
    }

    pub fn notice_auditors(&mut self) {
        let (now_ms, has_auditor) = (self.agenda.now_ms(), self.has_auditor());
        self.gateways.iter_mut().for_each(|it| it.dispatcher.handle_auditors(now_ms, has_auditor));
    }

    pub fn hold_election(&mut self) {
        self.verifiers.elect(self.agenda.now_ms());
        self.mark_outages();
    }

    fn take_stock(&mut self) {
        if self.verifiers.leader().is_none() {
            self.agenda.after(ELECTION_US, Event::Election);
        }
        self.mark_outages();
    }

    fn mark_outages(&mut self) {
        let now_us = self.agenda.now_us();
        let is_whole = self.verifiers.has_majority() && self.has_auditor();
        let has_leader = self.verifiers.leader().is_some();
        for gateway in &mut self.gateways {
            let is_served = is_whole && gateway.harms == 0;
            gateway.counted_from_us = match is_served {
                true => gateway.counted_from_us.min(now_us + RECOVERY_US),
                false => u64::MAX,
            };
            // The time for recovery runs from the majority's return, and covers the election.
            gateway.calm_from_us = match (is_served, has_leader) {
                (false, _) => u64::MAX,
                (true, false) => now_us + RECOVERY_US,
                (true, true) => gateway.calm_from_us.min(now_us + RECOVERY_US),
            };
        }
        let all_serve = self.gateways.iter().all(|gateway| gateway.harms == 0) && !self.hop_by_hop;
        self.scorecard.handle_health(now_us, self.verifiers.has_majority(), all_serve);
    }

    fn victims(&mut self, target: Target) -> Vec<Victim> {
        let pool = &self.scenario.pool;
        match target {
            Target::Leader => vec![Victim::Verifier(self.verifiers.leader().unwrap_or_default())],
            Target::Verifier(index) => vec![Victim::Verifier(index)],
            Target::VerifierMajority => (0..pool.verifiers)
                .map(Victim::Verifier)
                .choose_multiple(&mut self.rng, pool.majority()),
            Target::AllVerifiers => (0..pool.verifiers).map(Victim::Verifier).collect(),
            Target::Gateway(index) => vec![Victim::Gateway(index)],
            Target::AllGateways => (0..pool.gateways).map(Victim::Gateway).collect(),
            Target::Auditor(index) => vec![Victim::Auditor(index)],
            Target::AllAuditors => (0..pool.auditors).map(Victim::Auditor).collect(),
            Target::Volunteer(name) => self
                .volunteers
                .by_name
                .get(&name)
                .map(|id| Victim::Volunteer(*id))
                .into_iter()
                .collect(),
            Target::Volunteers(percent) => {
                let mut present: Vec<_> = self.volunteers.by_name.values().copied().collect();
                present.sort_unstable();
                let count = ((present.len() as f64 * percent / 100.0).round() as usize).max(1);
                present.into_iter().map(Victim::Volunteer).choose_multiple(&mut self.rng, count)
            }
        }
    }

    fn harms_of(&mut self, id: VolunteerId, harm: Harm) -> &mut u32 {
        let volunteer = &mut self.volunteers[id];
        match harm {
            Harm::Kill | Harm::Wipe | Harm::Rollback => &mut volunteer.kills,
            Harm::Pause | Harm::CutOff => &mut volunteer.silences,
            Harm::FullDisk => &mut volunteer.full_disks,
        }
    }

    /// Its users turn to another gateway, and what it has not settled will be reported unverified
    /// unless it is back before its lease ends.
    fn harm_gateway(&mut self, index: usize, harm: Harm) {
        let gateway = &mut self.gateways[index];
        gateway.harms += 1;
        let unfinished = gateway.trips.since(gateway.dispatcher.finished_below());
        for trip in unfinished.chain(gateway.open.values_mut()) {
            career::write_off(&mut self.careers, &self.volunteers, trip);
        }
        let mut numbers: Vec<_> = gateway.requests.keys().copied().collect();
        numbers.sort_unstable();
        for request in gateway.requests.values_mut() {
            request.session.abandon(self.agenda.now_ms(), &mut gateway.dispatcher);
        }
        let jobs: Vec<_> = numbers.into_iter().map(|number| gateway.forget(number)).collect();
        for job in jobs.into_iter().filter(|job| !job.cargo.canary) {
            self.agenda.after(if harm.kills() { 0 } else { SILENCE_US }, Event::Resend(job.into()));
        }
        if !harm.kills() {
            return;
        }
        let id = GatewayId { life: gateway.id.life.wrapping_add(1), ..gateway.id };
        let roster = (!harm.loses_state()).then(|| (**gateway.dispatcher.roster()).clone());
        let next = Gateway::new(id, &self.scenario.pool, &self.secret, roster.unwrap_or_default());
        let last = std::mem::replace(gateway, next);
        gateway.harms = last.harms;
        if !harm.loses_state() {
            gateway.spool = last.spool;
        }
        self.open_gateway(index);
        self.submit(index, 0);
    }

    fn heal_gateway(&mut self, index: usize) {
        self.gateways[index].harms -= 1;
        for chore in std::mem::take(&mut self.gateways[index].deferred) {
            self.plan(index, 0, chore);
        }
    }
}
