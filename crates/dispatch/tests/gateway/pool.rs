//! A pool in which nothing happens unless a test makes it.

use hearthmesh_dispatch::{
    AuditOrder, Clock, Config, Departure, Dispatcher, Ending, NoRoute, Payload, Release,
};
use hearthmesh_model::{Class, Matrix, Tensor};
use hearthmesh_protocol::{
    Address, Cell, Change, Digest, Finding, Findings, Hop, Identity, LoggedDraws, Member, Name,
    Orders, Outcome, Pipeline, Progress, PublicKey, Reading, RequestId, Roster, RosterUpdate,
    Route, RowProof, Settled, Stage, Standing, VolunteerId,
};

pub const REAL: Payload = Payload {
    rows: 1,
    answer_rows: 0,
    canary: false,
    is_drawn: false,
    cache_key: 0,
    exact: false,
    streams: false,
    user: None,
    repeat: false,
    follows: None,
    prefix_rows: 0,
    prefix_route: None,
    shared_rows: 0,
};
pub const CANARY: Payload = Payload { canary: true, ..REAL };

pub struct Pool {
    pub now_ms: u64,
    pub roster: Roster,
    pub clock: Clock,
    /// The ledger's open draws.
    pub draws: LoggedDraws,
    pub gateways: Vec<Dispatcher>,
}

/// An attempt that has ended.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub serial: u64,
    pub route: Route,
}

pub trait ComeBack {
    /// Ends an attempt with its whole answer.
    fn come_back(&mut self, now_ms: u64, attempt: &Departure) -> Release;
}

impl ComeBack for Dispatcher {
    fn come_back(&mut self, now_ms: u64, attempt: &Departure) -> Release {
        self.end(now_ms, attempt, Ending::Complete).expect("there is room").1
    }
}

/// The volunteer that starts in this seat; `stage` counts from 1.
pub fn seat(stage: u8, pipeline: u32) -> VolunteerId {
    VolunteerId(pipeline * 8 + u32::from(stage) - 1)
}

pub fn stage(number: u8) -> Stage {
    number.try_into().unwrap()
}

pub fn clean(order: &AuditOrder) -> Findings {
    let outcome = Outcome::Within(Reading::default());
    let hops = order.scope.hops.iter().map(|stage| Finding { stage, outcome: outcome.clone() });
    Findings {
        hops: hops.collect(),
        divergence: order.scope.answer.then_some(0.0),
        ..Findings::default()
    }
}

pub fn hit(stage: Stage) -> Outcome {
    let (key, tensor) = (Identity::from_seed([1; 32]), Tensor::pack(&Matrix::zeros(1, 8)));
    let (request, volunteer, digest) = (RequestId([0; 16]), key.public_key(), Digest::of(&tensor));
    let (class, input, output) = (Class::Bf16, digest, digest);
    let hop = Hop {
        rewinds: None,
        request,
        first: request,
        model: [0; 32],
        stage,
        volunteer,
        class,
        rows: 1,
        width: 8,
        input,
        output,
    };
    let signed_hop = hop.check(hop.sign(&key).signature).unwrap();
    let row_proof = Box::new(RowProof::cut(&signed_hop, (&tensor, 0..1), (&tensor, 0)));
    Outcome::Beyond { drift: 2.0, row_proof }
}

impl Pool {
    pub fn new(pipelines: u32, gateways: usize, seed: u8) -> Self {
        let dispatcher = |gateway: usize| {
            let mut dispatcher =
                Dispatcher::new(Self::config(gateway, gateways, seed), Roster::default());
            dispatcher.handle_auditors(0, true);
            dispatcher
        };
        let (clock, gateways) =
            (Clock::new(1, gateways, 0), (0..gateways).map(dispatcher).collect());
        let mut pool = Self {
            now_ms: 0,
            roster: Roster::default(),
            clock,
            draws: LoggedDraws::default(),
            gateways,
        };
        for (pipeline, number) in (0..pipelines).flat_map(|p| (1..=8).map(move |s| (p, s))) {
            pool.enrol(seat(number, pipeline), stage(number));
            let at = Pipeline::new(Cell::FIRST, pipeline as usize);
            pool.roster.apply(Change::Seat(stage(number), at, Some(seat(number, pipeline))));
        }
        pool.sync_all();
        pool
    }

    pub fn config(gateway: usize, gateways: usize, seed: u8) -> Config {
        let mut seed = [seed; 32];
        seed[0] = gateway as u8;
        let gateway = gateway as u16;
        Config {
            gateway,
            gateways,
            stages: 8,
            incarnation: 1,
            verification: true,
            budget: Default::default(),
            slow_row_time: Default::default(),
            seed,
        }
    }

    /// Adds a member with no seat, and makes it reachable.
    pub fn enrol(&mut self, id: VolunteerId, stage: Stage) {
        let member = Member {
            name: Name { stage, index: id.0 },
            key: PublicKey([0; 32]),
            invitation: id.0.into(),
            class: Class::Bf16,
            address: Address::Tcp(String::new()),
            standing: Standing::Serving,
            orders: Orders::default(),
        };
        self.roster.apply(Change::Member(id, member));
        self.sync_all();
        self.gateways.iter_mut().for_each(|gateway| gateway.handle_reachable(id, true));
    }

    pub fn amend(&mut self, id: VolunteerId, change: impl FnOnce(&mut Member)) {
        let mut member = self.roster.members[&id].clone();
        change(&mut member);
        self.roster.apply(Change::Member(id, member));
    }

    /// Has the leader take a report whose answer may be lost.
    pub fn tell_leader(&mut self, progress: Progress, update: RosterUpdate) -> Settled {
        let (index, now_ms) = (progress.gateway, self.now_ms);
        let gateway = &mut self.gateways[usize::from(index)];
        if let Some(news) = gateway.poll_draws(now_ms) {
            self.draws.apply(index, progress.incarnation, &news);
            gateway.handle_draws_committed();
        }
        self.clock.handle(now_ms, progress, (now_ms, update), &self.draws).unwrap()
    }

    /// Commits a gateway's draws, and has the leader answer its report.
    pub fn sync(&mut self, gateway: usize) {
        let (asked, progress) = self.gateways[gateway].progress(self.now_ms);
        let update = match progress.roster_version == self.roster.version {
            true => RosterUpdate::Changes(Vec::new()),
            false => RosterUpdate::Whole(self.roster.clone().into()),
        };
        let settled = self.tell_leader(progress, update);
        self.gateways[gateway].handle_settled(self.now_ms, asked, settled);
    }

    pub fn sync_all(&mut self) {
        (0..self.gateways.len()).for_each(|gateway| self.sync(gateway));
    }

    /// Sends an attempt and brings it back.
    pub fn attempt(&mut self, gateway: usize, payload: Payload) -> Result<Attempt, NoRoute> {
        let gateway = &mut self.gateways[gateway];
        let attempt = gateway.start(self.now_ms, &mut { payload }, &[])?;
        let (serial, _) =
            gateway.end(self.now_ms, &attempt, Ending::Complete).expect("it had room");
        Ok(Attempt { serial, route: attempt.route })
    }

    /// Clears every audit that waits, and gives their orders.
    pub fn clear_audits(&mut self, gateway: usize) -> Vec<AuditOrder> {
        let (now_ms, gateway) = (self.now_ms, &mut self.gateways[gateway]);
        let next = || {
            let order = gateway.poll_audit()?;
            gateway.handle_findings(now_ms, &order, Some(clean(&order)));
            gateway.poll_batch(u64::MAX, 0);
            Some(order)
        };
        std::iter::from_fn(next).collect()
    }

    /// An attempt that is audited and soon settled.
    pub fn smooth_attempt(&mut self, payload: Payload) -> (Attempt, Vec<AuditOrder>) {
        let (attempt, orders) = (self.attempt(0, payload).unwrap(), self.clear_audits(0));
        self.sync_all();
        (attempt, orders)
    }
}
