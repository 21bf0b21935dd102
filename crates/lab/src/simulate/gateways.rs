//! The shell around each gateway's [`Dispatcher`]: users' requests, canaries and chores.

use std::collections::{BTreeSet, VecDeque};

use hearthmesh_dispatch::{
    Cargo, Config, Dispatcher, RecentInputs,
    canary::{Injector, Shape},
};
use hearthmesh_protocol::{Batch, PoolSecret, RequestId, Roster, digest_of};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{
    trips::{Job, Request, Trip, Trips},
    world::{Chore, Event, GatewayId, World},
};
use crate::{
    arrivals::InputPlan,
    scenario::{InputKind, PoolPlan},
};

pub struct Gateway {
    pub id: GatewayId,
    pub dispatcher: Dispatcher,
    /// Those under way, by their numbers.
    pub requests: FxHashMap<u64, Request>,
    /// Those that have yet to get a route, oldest first.
    pub line: VecDeque<u64>,
    /// Any others that wait for room.
    pub wanting_room: BTreeSet<u64>,
    /// Attempts that have not ended.
    pub open: FxHashMap<RequestId, Trip>,
    pub trips: Trips,
    /// Batches that are not saved yet, oldest first. They are on its disk.
    pub spool: VecDeque<Batch>,
    pub is_saving: bool,
    /// When it next looks for a batch to seal.
    pub seal_at_ms: u64,
    /// It has tried its links to all volunteers with lower ids.
    pub met_below: u32,
    /// How many faults are in force on it.
    pub harms: u32,
    /// What came up while it was frozen or cut off.
    pub deferred: Vec<Chore>,
    /// Promise 2 counts its requests from this time on. An election does not interrupt that.
    pub counted_from_us: u64,
    /// Its answers are to be audited from this time on.
    pub calm_from_us: u64,
    pub injector: Injector,
    recent: RecentInputs,
}

impl Gateway {
    pub fn new(id: GatewayId, pool: &PoolPlan, secret: &PoolSecret, roster: Roster) -> Self {
        let seed = |purpose| digest_of(purpose, &(secret.0, id.index, id.life));
        let config = Config {
            gateway: id.index,
            gateways: pool.gateways,
            incarnation: id.life.into(),
            stages: pool.stages,
            verification: pool.verification,
            budget: super::budget_of(pool),
            seed: seed("dispatcher"),
        };
        Self {
            id,
            dispatcher: Dispatcher::new(config, roster),
            trips: Trips::default(),
            requests: FxHashMap::default(),
            line: VecDeque::new(),
            wanting_room: BTreeSet::new(),
            open: FxHashMap::default(),
            spool: VecDeque::new(),
            is_saving: false,
            seal_at_ms: u64::MAX,
            met_below: 0,
            harms: 0,
            deferred: Vec::new(),
            counted_from_us: 0,
            calm_from_us: 0,
            injector: Injector::new(seed("schedule")),
            recent: RecentInputs::default(),
        }
    }
}

impl World<'_> {
    /// Sets a new gateway going.
    pub fn open_gateway(&mut self, index: usize) {
        let (now_ms, has_auditor) = (self.agenda.now_ms(), self.has_auditor());
        self.gateways[index].dispatcher.handle_auditors(now_ms, has_auditor);
        self.meet_volunteers(index);
        self.plan(index, 0, Chore::Progress);
    }

    pub fn plan(&mut self, index: usize, at_us: u64, chore: Chore) {
        self.agenda.at(at_us, Event::Gateway(self.gateways[index].id, chore));
    }

    /// A gateway that answers, at random.
    fn any_gateway(&mut self) -> Option<usize> {
        let count = self.gateways.len();
        let first = self.rng.random_range(0..count);
        (first..count).chain(0..first).find(|index| self.gateways[*index].harms == 0)
    }

    /// A user sends a request.
    pub fn send(&mut self, mut job: Job) {
        let Some(index) = self.any_gateway() else { return self.fail(&job) };
        if self.scenario.pool.verification {
            let (gateway, input) = (&mut self.gateways[index], job.input);
            let mut hash = [0; 32];
            hash[..8].copy_from_slice(&input.seed.to_le_bytes());
            job.cargo.repeat = gateway.recent.note(&hash);
            let (number, ahead) =
                gateway.injector.handle_arrival(self.agenda.now_us(), false, input.rows as u32);
            job.arrival = number;
            self.plan_canary(index);
            if let Some(shape) = ahead {
                self.inject_canary(index, shape);
            }
        }
        self.start_request(index, job);
    }

    pub fn handle_chore(&mut self, id: GatewayId, chore: Chore) {
        let index = usize::from(id.index);
        let gateway = &mut self.gateways[index];
        if gateway.id != id {
            return;
        }
        if gateway.harms > 0 {
            return gateway.deferred.push(chore);
        }
        match chore {
            Chore::Hear(request, news) => self.hear(index, request, news),
            Chore::Behind(id, cost_us) => {
                gateway.dispatcher.handle_behind(self.agenda.now_ms(), id, cost_us)
            }
            Chore::Alarm(number) => self.ring(index, number),
            Chore::Recheck(waiting) => self.start_audit(index, waiting.0, waiting.1),
            Chore::Findings(ended) => self.end_audit(index, &ended.0, ended.1),
            Chore::Canary => {
                if let Some(shape) = self.gateways[index].injector.poll(self.agenda.now_us()) {
                    self.plan_canary(index);
                    self.inject_canary(index, shape);
                }
            }
            Chore::Progress => self.report_progress(index),
            Chore::Seal => self.seal(index),
            Chore::Saved => self.save(index),
        }
        self.start_audits(index);
        self.plan_seal(index);
    }

    fn plan_canary(&mut self, index: usize) {
        if let Some(due_us) = self.gateways[index].injector.next_due_us() {
            self.plan(index, due_us, Chore::Canary);
        }
    }

    fn inject_canary(&mut self, index: usize, shape: Shape) {
        let Shape { prompt, answer, hung_up, exact, streams, .. } = shape;
        let is_text = self.scenario.pool.model.is_some();
        let job = Job {
            due_us: self.agenda.now_us(),
            input: InputPlan {
                kind: if is_text { InputKind::Tokens } else { InputKind::Normal },
                rows: prompt as usize,
                output: answer as usize + usize::from(hung_up.is_some()),
                seed: self.bench.secret_number(),
                hot: None,
            },
            arrival: 0,
            cancel_after: hung_up.map(|_| answer as usize),
            cargo: Cargo { canary: true, exact, streams, ..Cargo::default() },
        };
        self.scorecard.requests.canaries += 1;
        self.start_request(index, job);
    }
}
