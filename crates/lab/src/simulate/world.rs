//! One run: its loop, and what the scenario's traffic, churn and faults do to the gateways and the pool.

use hearthmesh_dispatch::Payload;
use hearthmesh_protocol::{Name, Report};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    attempt::Job,
    conversations::Conversations,
    events::{Event, GatewayId, MS, SECOND, moment},
    gateway::Gateway,
    pool::Pool,
    regions::Regions,
    scorecard::Run,
    scores::Stock,
    settings::Settings,
};
use crate::{
    arrivals::{Arrival, Arrivals},
    faults, machines,
    rules::{RECOVERY_S, RETURN_S},
    scenario::{Fault, Harm, Node, QuirkChange, Scenario, Target},
};

/// After the traffic, the pool runs on for the last answers, audits and verdicts.
const DRAIN_US: u64 = 35 * SECOND;
/// Before that, requests that are still open get so long to end.
const LAST_ANSWERS_US: u64 = 3_600 * SECOND;
/// How long it takes to notice that a peer is silent. A closed link is noticed at once.
const SILENCE_US: u64 = 1_500 * MS;
/// From losing a leader, or regaining a majority, until there is a leader.
const ELECTION_US: u64 = 1_500 * MS;
/// How long a process takes to start and to be linked again.
const START_US: u64 = 500 * MS;
/// How often gateways tell each other who is near them.
const TALK_US: u64 = 500 * MS;
/// A volunteer that is silent for this long is taken off the roster.
const AWAY_US: u64 = 60 * SECOND;

pub struct World<'a> {
    gateways: Vec<Gateway>,
    pool: Pool<'a>,
    conversations: Conversations,
    regions: Regions,
    /// For the scenario's own choices: users' gateways, and whom a fault hits.
    rng: ChaCha8Rng,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, stock: &'a Stock, settings: Settings) -> Self {
        let mut pool = Pool::new(scenario, stock, settings);
        let ids = (0..scenario.pool.gateways as u16).map(|index| GatewayId { index, life: 0 });
        let start = |id| Gateway::start(&mut pool, id, Default::default(), Default::default());
        let gateways = ids.map(start).collect();
        for machine in machines::founders(scenario) {
            pool.events.at(0, Event::Apply(machine.into(), false));
        }
        for quirk in &scenario.quirks {
            pool.events.at(moment(quirk.at_s), Event::Quirk(Box::new(*quirk)));
        }
        for fault in faults::schedule(scenario) {
            pool.hop_by_hop |= matches!(
                fault.target,
                Target::One(Node::Volunteer(_))
                    | Target::Volunteers(_)
                    | Target::Region(_)
                    | Target::LeadersRegion
            );
            pool.events.at(moment(fault.at_s), Event::Fault(fault.into()));
        }
        if scenario.pool.regions > 1 {
            pool.events.at(TALK_US, Event::Talk);
        }
        let rng = ChaCha8Rng::from_rng(&mut scenario.rng("simulator", 0));
        Self {
            gateways,
            pool,
            conversations: Conversations::default(),
            regions: Regions::default(),
            rng,
        }
    }

    pub fn run(mut self) -> Run {
        let Pool { scenario, settings, .. } = self.pool;
        let active = scenario.cheaters.iter().filter(|plan| plan.share > 0.0).count();
        let mut departures = machines::departures(scenario).peekable();
        let mut run_until = |world: &mut Self, until_s: f64| {
            while let Some(it) = departures.next_if(|it| it.at_s < until_s) {
                world.pool.events.at(moment(it.at_s), Event::Churn(it.into()));
            }
            world.run_until(moment(until_s));
        };
        for Arrival { at_s, input, cancel_after, user, exact, turn } in Arrivals::new(scenario) {
            run_until(&mut self, at_s);
            let Pool { scorecard, volunteers, events, .. } = &mut self.pool;
            if settings.until_caught && scorecard.flagged.len() >= active.max(1) {
                break;
            }
            scorecard.handle_request(at_s, volunteers);
            let payload = Payload { user: Some(user.into()), exact, ..Payload::default() };
            let job = Job { due_us: events.now_us, input, cancel_after, payload, turn };
            self.conversations.handle_due(job).into_iter().for_each(|job| self.send(job));
        }
        if !settings.until_caught {
            run_until(&mut self, scenario.duration_s);
        }
        let last_us = self.pool.events.now_us + LAST_ANSWERS_US;
        while self.pool.scorecard.open_requests() > 0 && self.pool.events.now_us < last_us {
            self.run_until(self.pool.events.now_us + SECOND);
        }
        self.run_until(self.pool.events.now_us + DRAIN_US);
        self.conclude()
    }

    fn conclude(self) -> Run {
        let Pool { scenario, settings, scorecard, volunteers, cheaters, verifiers, meter, .. } =
            self.pool;
        scorecard.conclude((scenario, settings), &volunteers, cheaters, &verifiers, &meter)
    }

    fn run_until(&mut self, until_us: u64) {
        while let Some(event) = self.pool.events.next_before(until_us) {
            self.handle(event);
        }
    }

    fn handle(&mut self, event: Event) {
        let pool = &mut self.pool;
        match event {
            Event::Gateway(id, task) => {
                let gateway = &mut self.gateways[usize::from(id.index)];
                if gateway.sessions.id == id {
                    gateway.handle(pool, task);
                }
            }
            Event::Resend(job) => self.send(*job),
            Event::TurnEnded(job, tokens) => {
                let next = self.conversations.handle_end(pool.events.now_us, &job, tokens);
                next.into_iter().for_each(|job| self.send(job));
            }
            Event::Upload(id, upload) => pool.handle_upload(id, *upload),
            Event::Uploaded(id) => pool.handle_uploaded(id),
            Event::Apply(machine, has_new_key) => {
                if let Some(enrolment) = pool.apply(*machine, has_new_key) {
                    self.report(Report::Enrol(enrolment));
                }
            }
            Event::Notice(id) => self.gateways.iter_mut().for_each(|it| it.notice(pool, id)),
            Event::NoticeAuditors => self.gateways.iter_mut().for_each(|it| {
                let has_auditor = pool.has_auditor(it.sessions.id);
                it.sessions.dispatcher.handle_auditors(pool.events.now_ms(), has_auditor)
            }),
            Event::GiveUpOn(id) if pool.volunteers[id].answers() => {}
            Event::GiveUpOn(id) => self.report(Report::Leave(id)),
            Event::Recovered(id) => pool.scorecard.weigh_share(id, &pool.volunteers[id], -1),
            Event::Churn(departure) => {
                self.leave(departure.leaver);
                self.pool.events.after(0, Event::Apply(departure.newcomer.into(), false));
            }
            Event::Leave(name) => self.leave(name),
            Event::Drain(id) => {
                let mut well = self.gateways.iter().filter(|it| it.faults == 0);
                match well.any(|it| it.sessions.dispatcher.is_needed(id)) {
                    true => pool.events.after(SECOND, Event::Drain(id)),
                    false => pool.volunteers[id].health.harms.push(Harm::Kill),
                }
            }
            Event::Election => {
                pool.verifiers.elect(pool.events.now_ms());
                self.mark_outages();
            }
            Event::Talk => {
                self.regions.talk(pool, &mut self.gateways);
                pool.events.after(TALK_US, Event::Talk);
            }
            Event::Quirk(quirk) => {
                let Some(&id) = pool.volunteers.ids.get(&quirk.volunteer) else { return };
                pool.volunteers[id].handle_quirk(*quirk);
                if quirk.change == QuirkChange::Slow {
                    pool.scorecard.weigh_share(id, &pool.volunteers[id], 1);
                }
            }
            Event::Fault(fault) => self.apply_fault(*fault),
            Event::Heal(node, harm) => self.heal(node, harm),
        }
    }

    /// A user sends a request to a gateway that answers, at random.
    fn send(&mut self, job: Job) {
        let first = self.rng.random_range(0..self.gateways.len());
        let (before, from_first) = self.gateways.split_at_mut(first);
        match from_first.iter_mut().chain(before).find(|it| it.faults == 0) {
            Some(gateway) => gateway.handle_request(&mut self.pool, job),
            None => self.pool.end_request(&job, None),
        }
    }

    fn report(&mut self, report: Report) {
        if let Some(gateway) = self.gateways.iter_mut().find(|it| it.faults == 0) {
            gateway.report(&mut self.pool, report);
        }
    }

    /// One that the ledger has yet to enrol leaves once it has, or its stage would grow.
    fn leave(&mut self, name: Name) {
        let Some(&id) = self.pool.volunteers.ids.get(&name) else {
            return self.pool.events.after(SECOND, Event::Leave(name));
        };
        self.pool.volunteers[id].health.is_leaving = true;
        self.pool.scorecard.weigh_share(id, &self.pool.volunteers[id], 1);
        self.handle(Event::Notice(id));
        self.report(Report::Leave(id));
        self.handle(Event::Drain(id));
    }

    fn apply_fault(&mut self, Fault { harm, target, for_s, .. }: Fault) {
        let Pool { scenario, volunteers, verifiers, scorecard, .. } = &mut self.pool;
        let present = volunteers.all.iter().filter(|it| !it.health.is_leaving).map(|it| it.name);
        let (present, leader) = (Vec::from_iter(present), verifiers.leader.unwrap_or_default());
        let mut nodes = faults::nodes(target, &scenario.pool, &present, &mut self.rng);
        faults::narrow(&mut nodes, target, &scenario.pool, Node::Verifier(leader));
        scorecard.faults += 1;
        for node in nodes {
            if let (true, Some(for_s)) = (self.harm(node, harm), for_s) {
                let for_us = (for_s.min(1e12) * SECOND as f64) as u64;
                let start_us = if harm.kills() { START_US } else { 0 };
                self.pool.events.after(for_us + start_us, Event::Heal(node, harm));
            }
        }
        self.handle_change();
    }

    /// False if there is nothing to heal afterwards.
    fn harm(&mut self, node: Node, harm: Harm) -> bool {
        let (pool, notice_us) = (&mut self.pool, if harm.closes_links() { 0 } else { SILENCE_US });
        match node {
            // As in a drill, drawn faults keep within promise 3.
            Node::Verifier(index) => {
                let is_spared = pool.scenario.chaos.is_some()
                    && harm.loses_state()
                    && pool.verifiers.has_another_lost_state(index);
                let harm = if is_spared { Harm::Kill } else { harm };
                pool.verifiers.harm(pool.events.now_ms(), index, harm);
            }
            Node::Volunteer(name) => {
                let Some(&id) = pool.volunteers.ids.get(&name) else { return false };
                pool.volunteers[id].health.harms.push(harm);
                pool.scorecard.weigh_share(id, &pool.volunteers[id], 1);
                pool.events.after(notice_us, Event::Notice(id));
                pool.events.after(AWAY_US, Event::GiveUpOn(id));
            }
            // Neither needs its disk while it runs.
            Node::Gateway(_) | Node::Auditor(_) if harm == Harm::FullDisk => return false,
            Node::Gateway(index) => self.gateways[index].harm(pool, harm, notice_us),
            Node::Auditor(index) => {
                pool.auditors[index] += 1;
                pool.events.after(notice_us, Event::NoticeAuditors);
            }
        }
        true
    }

    fn heal(&mut self, node: Node, harm: Harm) {
        let pool = &mut self.pool;
        match node {
            Node::Verifier(index) => pool.verifiers.heal(index),
            Node::Volunteer(name) => {
                let id = pool.volunteers.ids[&name];
                pool.volunteers[id].heal(harm);
                pool.events
                    .after(0, Event::Apply(machines::machine(pool.scenario, name).into(), false));
                pool.events.after(RETURN_S as u64 * SECOND, Event::Recovered(id));
                self.handle(Event::Notice(id));
            }
            Node::Gateway(index) => self.gateways[index].heal(pool),
            Node::Auditor(index) => {
                pool.auditors[index] -= 1;
                self.handle(Event::NoticeAuditors);
            }
        }
        self.handle_change();
    }

    fn handle_change(&mut self) {
        if self.pool.verifiers.leader.is_none() {
            self.pool.events.after(ELECTION_US, Event::Election);
        }
        self.mark_outages();
    }

    fn mark_outages(&mut self) {
        let (pool, has_majority) = (&self.pool, self.pool.verifiers.has_majority());
        let recovered_us = pool.events.now_us + RECOVERY_S as u64 * SECOND;
        for Gateway { sessions, faults, .. } in &mut self.gateways {
            let is_served = has_majority && pool.has_auditor(sessions.id) && *faults == 0;
            let since = |from_us: u64| if is_served { from_us.min(recovered_us) } else { u64::MAX };
            sessions.counted_from_us = since(sessions.counted_from_us);
            // The time for recovery runs from the majority's return, and covers the election.
            let has_leader = pool.verifiers.leader.is_some();
            sessions.calm_from_us =
                since(if has_leader { sessions.calm_from_us } else { u64::MAX });
        }
        let all_serve = self.gateways.iter().all(|it| it.faults == 0) && !pool.hop_by_hop;
        self.pool.scorecard.handle_health(self.pool.events.now_us, has_majority, all_serve);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        rules::{PART_S, Passage},
        simulate::Scores,
    };

    /// What is broken in a pool that has just been founded, once `tamper` has changed its counts.
    fn broken_by(text: &str, tamper: impl FnOnce(&mut World)) -> Vec<String> {
        let (scenario, stock) = (Scenario::parse(text).unwrap(), Stock::new(1, 256));
        let mut world = World::new(&scenario, &stock, Settings::new(1, Scores::Pooled));
        world.run_until(moment(0.0));
        tamper(&mut world);
        let report = world.conclude().report;
        report.all_promises().filter(|it| it.1 == Some(false)).map(|it| it.0.into()).collect()
    }

    #[test]
    fn a_minute_without_work_is_caught_also_after_a_fault() {
        let minutes = |world: &mut World, idle_in| {
            for minute in 1..10 {
                world.pool.scorecard.attempts[0] += 5000;
                world.pool.volunteers.all.iter_mut().for_each(|it| it.work.hops += 1000);
                world.pool.volunteers.all[0].work.hops -= if minute == idle_in { 1000 } else { 0 };
                world
                    .pool
                    .scorecard
                    .handle_request(f64::from(minute) * PART_S, &world.pool.volunteers);
                world.pool.end_request(&Job::default(), None);
            }
        };
        assert_eq!(broken_by("", |world| minutes(world, 0)), [""; 0]);
        assert_eq!(broken_by("", |world| minutes(world, 5)), ["no_false_blame"]);
        let after_a_fault = broken_by("", |world| {
            let target = Target::One(Node::Volunteer(world.pool.volunteers.all[0].name));
            let (harm, for_s) = (Harm::Pause, Some(1.0));
            world.apply_fault(Fault { at_s: 0.0, for_s, harm, target, age_s: 0.0, one_way: None });
            world.run_until(moment(20.0));
            minutes(world, 5);
        });
        assert_eq!(after_a_fault, ["no_false_blame"]);
    }

    #[test]
    fn neighbours_that_spoil_too_much_of_any_100_000_answers_are_caught() {
        let pair = "cheater = [{ volunteer = 's3-0', attack = 'scale', strength = 0.95 },
                               { volunteer = 's4-0', attack = 'scale', strength = 0.95 }]";
        // The 2,000 straddle the 100,000th answer, so neither an average nor fixed windows see them.
        let broken = [198_999, 199_000].map(|last| {
            broken_by(pair, |world| {
                let next = Some((world.pool.scenario.cheaters[1].volunteer, true));
                for place in 0..300_000 {
                    let altered = (99_000..101_000).contains(&place) || place == last;
                    let hop = Passage {
                        altered,
                        next,
                        answered: true,
                        audited: true,
                        ..Passage::default()
                    };
                    world.pool.cheaters.0[0].account.handle_hop(hop);
                }
            })
        });
        assert_eq!(broken, [&["colluders"][..], &[]]);
    }

    #[test]
    fn a_restored_judge_that_differs_is_caught() {
        let broken = [false, true].map(|differs| {
            broken_by("", |world| {
                world.harm(Node::Verifier(1), Harm::Kill);
                if differs {
                    world.pool.verifiers.judge = Default::default();
                }
                world.heal(Node::Verifier(1), Harm::Kill);
            })
        });
        assert_eq!(broken, [&[][..], &["judge_replays_alike"]]);
    }

    #[test]
    fn a_request_that_never_ends_is_caught() {
        let hanging =
            broken_by("", |World { pool: Pool { scorecard, volunteers, .. }, .. }| {
                scorecard.handle_request(0.0, volunteers);
            });
        assert_eq!(hanging, ["one_answer_or_error"]);
    }

    #[test]
    fn answers_that_are_written_off_are_caught() {
        let written_off = broken_by("", |World { pool: Pool { scorecard, .. }, .. }| {
            (0..999).for_each(|_| scorecard.handle_answer(0, &Job::default(), 1, true, true));
            scorecard.calm_unverified.some += 1;
        });
        assert_eq!(written_off, ["stays_audited"]);
    }
}
