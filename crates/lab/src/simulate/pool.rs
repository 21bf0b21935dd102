//! All that a gateway deals with, and what follows from a batch that the ledger saves.

use hearthmesh_dispatch::{Passes, Steps};
use hearthmesh_judge::{Verdict, VerdictKind};
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Batch, Cell, Enrolment, PublicKey, RoleSecret, Standing, VolunteerId, digest_of,
};
use rustc_hash::FxHashMap;

use super::{
    attempt::Job,
    cheaters::Cheaters,
    events::{Event, Events, GatewayId, MS, SECOND},
    scorecard::Scorecard,
    scores::{Meter, Stock},
    settings::Settings,
    uplink::{Uplink, Upload},
    verifiers::Verifiers,
    volunteers::{Volunteer, Volunteers},
};
use crate::{
    lines::Lines,
    machines::{self, Machine},
    scenario::{Evasion, Node, Scenario},
};

/// The weights that a volunteer applies to a row in a microsecond: with the stand-in's kernels, and
/// with a language model's engine.
const WEIGHTS_PER_US: [f64; 2] = [6.0 * 256.0 * 256.0 / 50.0, 20_000.0];
const ASK_AGAIN_US: u64 = 2 * SECOND;

pub struct Pool<'a> {
    pub scenario: &'a Scenario,
    pub settings: Settings,
    pub secret: RoleSecret,
    pub events: Events,
    pub volunteers: Volunteers,
    pub cheaters: Cheaters,
    pub verifiers: Verifiers<'a>,
    /// How many faults are in force on each.
    pub auditors: Vec<u32>,
    /// Of all of them together. No fault erases these.
    pub passes: Passes,
    pub meter: Meter<'a>,
    pub scorecard: Scorecard,
    pub lines: Lines<'a>,
    /// If a fault may hit a volunteer, every hop is an event; otherwise only a cheater's are.
    pub hop_by_hop: bool,
    /// Those that have yet to be enrolled, each with whether it was flagged under another key.
    applicants: FxHashMap<PublicKey, (Machine, bool)>,
}

impl<'a> Pool<'a> {
    pub fn new(scenario: &'a Scenario, stock: &'a Stock, settings: Settings) -> Self {
        let secret = RoleSecret(digest_of("hearthmesh simulated secret", &settings.secret_seed));
        Self {
            scenario,
            settings,
            events: Events::default(),
            volunteers: Volunteers::default(),
            cheaters: Cheaters::new(scenario, stock.model()),
            verifiers: Verifiers::new(&scenario.pool, settings),
            auditors: vec![0; scenario.pool.auditors],
            passes: Passes::default(),
            meter: Meter::new(stock, &secret, settings).with_flips(scenario.pool.flip_rate),
            lines: Lines::new(&scenario.pool, stock.model().width()),
            scorecard: Scorecard::new(&scenario.pool),
            hop_by_hop: false,
            applicants: FxHashMap::default(),
            secret,
        }
    }

    pub fn steps(&self) -> Steps {
        if self.scenario.pool.model.is_some() { Steps::Many } else { Steps::One }
    }

    pub fn cell_of(&self, gateway: GatewayId) -> Cell {
        self.scenario.pool.cell_of(Node::Gateway(gateway.index.into()))
    }

    /// Whether the cell of `gateway` has one that is up.
    pub fn has_auditor(&self, gateway: GatewayId) -> bool {
        let mut own = self.scenario.pool.indices_in(self.cell_of(gateway), self.auditors.len());
        own.any(|index| self.auditors[index] == 0)
    }

    /// The bytes of a row that a volunteer passes on, in its own class or in `exact`.
    pub fn row_bytes(&self, id: VolunteerId, exact: bool) -> usize {
        self.lines.row_bytes(if exact {
            Class::Exact
        } else {
            self.volunteers[id].arithmetic.class
        })
    }

    /// What distance adds one way between two nodes.
    pub fn apart_us(&self, from: Node, to: Node) -> u64 {
        (self.lines.apart_ms(from, to) * MS as f64) as u64
    }

    pub fn handle_upload(&mut self, id: VolunteerId, upload: Upload<Event>) {
        let Some(uplink) = &mut self.volunteers[id].uplink else { return };
        uplink.handle_upload(self.events.now_us, upload);
        uplink.next_us().inspect(|at_us| self.events.at(*at_us, Event::Uploaded(id)));
    }

    pub fn handle_uploaded(&mut self, id: VolunteerId) {
        let (now_us, uplink) = (self.events.now_us, self.volunteers[id].uplink.as_mut());
        // A frame that was queued since has had its own event planned.
        let Some(uplink) = uplink.filter(|it| it.next_us().is_some_and(|at_us| at_us <= now_us))
        else {
            return;
        };
        for (wait_us, event) in uplink.poll_left(now_us).into_iter().filter_map(|it| it.arrival) {
            self.events.after(wait_us, event);
        }
        uplink.next_us().inspect(|at_us| self.events.at(*at_us, Event::Uploaded(id)));
    }

    /// A user's request is over, with an answer of so many `tokens` or with none.
    pub fn end_request(&mut self, job: &Job, tokens: Option<usize>) {
        if tokens.is_none() {
            self.scorecard.handle_failure(job);
        }
        if job.is_in_conversation() {
            self.events.after(0, Event::TurnEnded(Box::new(*job), tokens.unwrap_or(0)));
        }
    }

    /// What `machine` asks of the ledger, again and again until the roster has it as serving.
    pub fn apply(&mut self, machine: Machine, has_new_key: bool) -> Option<Enrolment> {
        let Machine { name, arithmetic, .. } = machine;
        let key = PublicKey(digest_of("simulated key", &(name, has_new_key)));
        match self.volunteers.ids.get(&name).filter(|_| !has_new_key) {
            None => _ = self.applicants.insert(key, (machine, has_new_key)),
            Some(id) => {
                let member = self.verifiers.judge.roster().members.get(id)?;
                (member.standing == Standing::Away && self.volunteers[*id].takes_work())
                    .then_some(())?;
            }
        }
        if !has_new_key {
            self.events.after(ASK_AGAIN_US, Event::Apply(machine.into(), false));
        }
        let address = Address::Quic { direct: Vec::new(), start: 0 };
        let terms = machines::terms(self.scenario, name);
        Some(Enrolment { invitation: terms.into(), key, class: arithmetic.class, address })
    }

    /// Gives the roster's version once `batch` is saved.
    pub fn save(&mut self, batch: Batch) -> u64 {
        let version = self.verifiers.judge.roster().version;
        let verdicts = self.verifiers.save(batch);
        self.start_newcomers();
        let (judge, roster) = (&self.verifiers.judge, self.verifiers.judge.roster());
        for id in judge.roster_since(version).members_touched(roster) {
            let orders = roster.members.get(&id).map(|it| it.orders).unwrap_or_default();
            let before = std::mem::replace(&mut self.volunteers[id].orders, orders);
            if orders.is_held_in_exact() != before.is_held_in_exact() {
                self.scorecard.weigh_share(id, &self.volunteers[id], 0);
            }
        }
        let blaming = verdicts.iter().filter(|verdict| verdict.kind == VerdictKind::Flagged);
        blaming.for_each(|verdict| self.handle_verdict(verdict));
        self.verifiers.judge.roster().version
    }

    /// Starts the machines of those whom the ledger has just enrolled.
    fn start_newcomers(&mut self) {
        let (plan, members) = (&self.scenario.pool, &self.verifiers.judge.roster().members);
        for (id, member) in members.range(VolunteerId(self.volunteers.all.len() as u32)..) {
            let (machine, has_new_key) = self.applicants.remove(&member.key).expect("it applied");
            let weights_per_us = WEIGHTS_PER_US[usize::from(plan.model.is_some())];
            let volunteer = Volunteer {
                name: machine.name,
                cell: plan.cell_of(Node::Volunteer(machine.name)),
                arithmetic: self.meter.arithmetic_of(machine, plan),
                machine,
                uplink: machine.uplink_bytes_per_s.map(Uplink::new),
                delay_us: (machine.delay_ms * MS as f64) as u64,
                row_ns: (1e3 * self.meter.stock.stage_weights / weights_per_us) as u64,
                exact_speed: if member.class == Class::Exact { 1.0 } else { plan.exact_speed },
                cheater: self.scenario.cheaters.iter().position(|it| it.volunteer == machine.name),
                orders: member.orders,
                work: Default::default(),
                health: Default::default(),
            };
            self.scorecard.comebacks.extend(has_new_key.then_some((machine.name, true)));
            self.scorecard.weigh_share(*id, &volunteer, i32::from(volunteer.cheater.is_some()));
            self.volunteers.ids.insert(machine.name, *id);
            self.volunteers.all.push(volunteer);
        }
    }

    fn handle_verdict(&mut self, verdict: &Verdict) {
        let volunteer = &self.volunteers[verdict.volunteer];
        self.scorecard.flagged.push(verdict.name);
        self.scorecard.weigh_share(verdict.volunteer, volunteer, 1);
        let stages = self.scenario.pool.stages_of(volunteer.name).into_iter();
        let others = stages.filter(|it| *it != volunteer.name);
        for id in others.filter_map(|it| self.volunteers.ids.get(&it)) {
            self.scorecard.weigh_share(*id, &self.volunteers[*id], 1);
            if let Some(cheater) = self.volunteers[*id].cheater.map(|it| &mut self.cheaters.0[it]) {
                cheater.wait = cheater.clean.map(|clean| cheater.carried - clean);
                cheater.account.handle_verdict(self.events.now_s());
            }
        }
        let cheater = volunteer.cheater.map(|index| &mut self.cheaters.0[index]);
        let Some(cheater) = cheater.filter(|cheater| cheater.clean.is_some()) else {
            return self.scorecard.report.honest_flagged.push(verdict.name);
        };
        cheater.wait = cheater.clean.map(|clean| cheater.carried - clean);
        cheater.account.handle_verdict(self.events.now_s());
        if cheater.mind.plan().evades(Evasion::NewIdentity) {
            self.scorecard.comebacks.push((verdict.name, false));
            for wait_us in [0, ASK_AGAIN_US] {
                let machine = machines::machine(self.scenario, volunteer.name);
                self.events.after(wait_us, Event::Apply(machine.into(), true));
            }
        }
    }
}
