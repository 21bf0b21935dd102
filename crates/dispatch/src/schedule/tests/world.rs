//! A model of a pool: gateways with real schedulers and meters, before pipelines that they share.
//!
//! A pipeline is its lines, which only delay, and one bottleneck, which serves so many rows a second.

use std::{collections::BTreeMap, time::Duration};

use hearthmesh_protocol::{Route, VolunteerId};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Distribution, Exp, LogNormal, Zipf};

use super::*;

const STEP_MS: u64 = 5;
const STAGES: usize = 8;
/// A prompt has so many chunks of so many rows out at a time.
const CHUNKS: (usize, usize) = (8, 16);
const USERS: f64 = 1_500.0;
/// So many ended sessions may wait for the auditors, for each pipeline. The next waits to end.
const UNSETTLED: usize = 150;

#[derive(Clone, Copy, Debug)]
pub(super) struct Setup {
    pub gateways: usize,
    pub pipelines: usize,
    /// The least and most that one volunteer's line adds to a trip.
    pub line_ms: [u64; 2],
    pub rows_per_s: f64,
    /// The bottleneck is an uplink, where tokens go ahead of prompts.
    pub is_uplink: bool,
    /// In the whole pool.
    pub caches: usize,
    pub audited_per_s: f64,
    /// The median rows of a prompt, and tokens of an answer.
    pub sizes: (f64, f64),
}

impl Setup {
    /// In requests a second.
    pub(super) fn capacity(&self) -> f64 {
        let (prompt, tokens) = (self.sizes.0 * 1.13, self.sizes.1 * 1.03);
        let by_rows = self.pipelines as f64 * self.rows_per_s / (prompt + tokens);
        by_rows.min(self.caches as f64 / (tokens * self.trip_s())).min(self.audited_per_s)
    }

    fn trip_s(&self) -> f64 {
        (STAGES as u64 * (self.line_ms[0] + self.line_ms[1]) / 2 + STEP_MS) as f64 / 1e3
    }
}

/// One request, and what has become of it.
#[derive(Clone, Debug, Default)]
pub(super) struct Asked {
    pub came_ms: u64,
    pub user: User,
    pub gateway: usize,
    pub prompt: usize,
    pub tokens: usize,
    pub refused_ms: Option<u64>,
    pub first_token_ms: Option<u64>,
    pub last_token_ms: u64,
    pub ended_ms: Option<u64>,
    number: Option<Number>,
    pipeline: usize,
    rows_sent: usize,
    rows_back: usize,
}

#[derive(Clone, Copy)]
struct Step {
    request: usize,
    rows: usize,
    sent_ms: u64,
}

#[derive(Default)]
struct Pipeline {
    route: Route,
    line_ms: Vec<u64>,
    /// Tokens, and chunks unless they share the first.
    queues: [VecDeque<Step>; 2],
    credit: f64,
    /// Of prompts that have yet to come back.
    rows: usize,
    sessions: usize,
}

pub(super) struct World {
    pub setup: Setup,
    pub asked: Vec<Asked>,
    /// Every line takes so much longer than it did at first.
    pub longer_ms: u64,
    /// So does each trip, though no pong shows that.
    pub slower_ms: u64,
    /// And so much more for each session in its pipeline, up to a most, as when steps travel in batches.
    pub batching_ms: (f64, u64),
    /// For each second, the rows that came back.
    pub rows: Vec<usize>,
    pub now_ms: u64,
    rng: StdRng,
    gateways: Vec<(Desk, Meter, FxHashMap<Number, usize>)>,
    pipelines: Vec<Pipeline>,
    on_lines: BTreeMap<u64, Vec<Step>>,
    /// Sessions that wait to end, and those that wait for the auditors: when they ended, and where.
    ending: VecDeque<usize>,
    unsettled: VecDeque<(u64, usize)>,
    audit_credit: f64,
    /// For each gateway, since its last pulse.
    audited: Vec<f32>,
}

impl World {
    pub(super) fn new(setup: Setup, seed: u64) -> Self {
        let (mut rng, [least_ms, most_ms]) = (StdRng::seed_from_u64(seed), setup.line_ms);
        let pipeline = |number: usize| Pipeline {
            route: (0..STAGES).map(|stage| VolunteerId((number * STAGES + stage) as _)).collect(),
            line_ms: (0..STAGES).map(|_| rng.random_range(least_ms..=most_ms)).collect(),
            ..Pipeline::default()
        };
        let pipelines = (0..setup.pipelines).map(pipeline).collect();
        let room = Room {
            pipelines: setup.pipelines,
            share: 1.0 / setup.gateways as f64,
            volunteers: setup.pipelines * STAGES,
            sessions: setup.caches / setup.gateways,
            ..ROOM
        };
        let gateway = |_| (Desk::cold(room), Meter::default(), FxHashMap::default());
        let (asked, rows, on_lines, ending, unsettled) = Default::default();
        Self {
            setup,
            asked,
            longer_ms: 0,
            slower_ms: 0,
            batching_ms: (0.0, 0),
            rows,
            now_ms: 0,
            rng,
            gateways: (0..setup.gateways).map(gateway).collect(),
            pipelines,
            on_lines,
            ending,
            unsettled,
            audit_credit: 0.0,
            audited: vec![0.0; setup.gateways],
        }
    }

    /// For so many `seconds`, skewed users offer a `load` of so many times the capacity. So does one `greedy` user,
    /// who is number 0, at the gateways that are named.
    pub(super) fn run(&mut self, seconds: u64, load: f64, (greedy, at): (f64, &[usize])) {
        let gaps = Exp::new((load + greedy) * self.setup.capacity() / 1e3).unwrap();
        let mut next_ms = self.now_ms as f64 + gaps.sample(&mut self.rng);
        for _ in 0..seconds * 1_000 / STEP_MS {
            while next_ms <= self.now_ms as f64 {
                next_ms += gaps.sample(&mut self.rng);
                match self.rng.random_bool(greedy / (load + greedy)) {
                    true => self.send(0, at[self.asked.len() % at.len()]),
                    false => self.send_any(),
                }
            }
            self.step();
        }
    }

    pub(super) fn send_any(&mut self) {
        let user = Zipf::new(USERS, 1.1).unwrap().sample(&mut self.rng) as User;
        let gateway = self.rng.random_range(0..self.gateways.len());
        self.send(user, gateway);
    }

    pub(super) fn send(&mut self, user: User, gateway: usize) {
        let mut size = |median: f64, spread| {
            (LogNormal::new(median.ln(), spread).unwrap().sample(&mut self.rng) as usize).max(1)
        };
        let (prompt, tokens) = (size(self.setup.sizes.0, 0.5), size(self.setup.sizes.1, 0.25));
        let (desk, _, places) = &mut self.gateways[gateway];
        // As if it named no limit. Most end far sooner.
        let wants = wants((prompt, 1, (prompt + tokens).max(257)));
        let (number, came_ms) = (desk.send(user, wants).ok(), self.now_ms);
        places.extend(number.map(|it| (it, self.asked.len())));
        let refused_ms = number.is_none().then_some(came_ms);
        self.asked.push(Asked {
            came_ms,
            user,
            gateway,
            prompt,
            tokens,
            number,
            refused_ms,
            ..Asked::default()
        });
    }

    /// Until every request has ended or was refused.
    pub(super) fn drain(&mut self) {
        while self.gateways.iter().any(|it| !it.0.scheduler.requests.is_empty()) {
            self.step();
        }
    }

    fn step(&mut self) {
        self.now_ms += STEP_MS;
        self.rows.resize(self.now_ms as usize / 1_000 + 1, 0);
        self.gateways.iter_mut().for_each(|it| it.0.now_ms = self.now_ms);
        (0..self.pipelines.len()).for_each(|at| self.work(at));
        while let Some(back) = self.on_lines.first_entry().filter(|it| *it.key() <= self.now_ms) {
            back.remove().into_iter().for_each(|step| self.take_return(step));
        }
        self.audit();
        (0..self.gateways.len()).for_each(|at| self.schedule(at));
    }

    fn work(&mut self, at: usize) {
        let batching_ms = self
            .batching_ms
            .1
            .min((self.batching_ms.0 * self.pipelines[at].sessions as f64) as u64);
        let (Pipeline { queues, credit, line_ms, .. }, setup) =
            (&mut self.pipelines[at], self.setup);
        let (more, mut back_ms) = (setup.rows_per_s * STEP_MS as f64 / 1e3, self.now_ms);
        back_ms += line_ms.iter().sum::<u64>()
            + STAGES as u64 * self.longer_ms
            + self.slower_ms
            + batching_ms;
        // All stages send each row, and only the slowest has a queue.
        back_ms +=
            if setup.is_uplink { ((STAGES - 1) as f64 * 1e3 / setup.rows_per_s) as u64 } else { 0 };
        *credit = more.min(*credit + more);
        while *credit > 0.0
            && let Some(step) = queues.iter_mut().find_map(VecDeque::pop_front)
        {
            *credit -= step.rows as f64;
            let sending_ms = (-credit.min(0.0) / setup.rows_per_s * 1e3) as u64;
            let jitter_ms = self.rng.random_range(0..=line_ms[0] / 4);
            self.on_lines.entry(back_ms + sending_ms + jitter_ms).or_default().push(step);
        }
    }

    fn take_return(&mut self, Step { request, rows, sent_ms }: Step) {
        let asked = &mut self.asked[request];
        let ((desk, meter, _), pipeline) =
            (&mut self.gateways[asked.gateway], &mut self.pipelines[asked.pipeline]);
        self.rows[self.now_ms as usize / 1_000] += rows;
        if asked.rows_back < asked.prompt {
            meter.handle_prompt_rows(rows as u32);
            pipeline.rows -= rows;
        } else {
            let took = Duration::from_millis(self.now_ms - sent_ms);
            let sending_s = if self.setup.is_uplink { self.setup.rows_per_s.recip() } else { 0.0 };
            meter.handle_token(&pipeline.route, took, || {
                let own = pipeline.sessions.div_ceil(self.setup.gateways);
                (Duration::from_secs_f64(STAGES as f64 * sending_s), own as u32)
            });
        }
        (asked.rows_back, asked.last_token_ms) = (asked.rows_back + rows, self.now_ms);
        if asked.rows_back == asked.prompt {
            asked.first_token_ms = Some(self.now_ms);
            desk.scheduler.release(self.now_ms, asked.number.unwrap(), &[Resource::Work]);
        }
        match asked.rows_back + 1 == asked.prompt + asked.tokens {
            true => self.ending.push_back(request),
            false => self.send_rows(request),
        }
    }

    fn send_rows(&mut self, request: usize) {
        let asked = &mut self.asked[request];
        let is_prompt = asked.rows_back < asked.prompt;
        let end = match is_prompt {
            true => asked.prompt.min(asked.rows_back + CHUNKS.0 * CHUNKS.1),
            false => asked.rows_back + 1,
        };
        while asked.rows_sent < end {
            let rows = CHUNKS.1.min(end - asked.rows_sent);
            asked.rows_sent += rows;
            let queue = usize::from(is_prompt && self.setup.is_uplink);
            let step = Step { request, rows, sent_ms: self.now_ms };
            self.pipelines[asked.pipeline].queues[queue].push_back(step);
        }
    }

    fn audit(&mut self) {
        let more = self.setup.audited_per_s * STEP_MS as f64 / 1e3;
        self.audit_credit = more.min(self.audit_credit + more);
        while self.audit_credit > 0.0
            && let Some((_, gateway)) = self.unsettled.pop_front()
        {
            self.audited[gateway] += 1.0;
            self.audit_credit -= 1.0;
        }
        while self.unsettled.len() < UNSETTLED * self.pipelines.len()
            && let Some(request) = self.ending.pop_front()
        {
            let asked = &mut self.asked[request];
            asked.ended_ms = Some(self.now_ms);
            self.pipelines[asked.pipeline].sessions -= 1;
            self.unsettled.push_back((self.now_ms, asked.gateway));
            self.gateways[asked.gateway].0.close(asked.number.unwrap());
        }
    }

    fn schedule(&mut self, gateway: usize) {
        let ((desk, meter, _), now_ms) = (&mut self.gateways[gateway], self.now_ms);
        if let Some((pulse, to_ping)) = meter.poll(now_ms, desk.scheduler.is_full(now_ms)) {
            let own = self.unsettled.iter().filter(|it| it.1 == gateway);
            let is_slow = self
                .unsettled
                .get(self.unsettled.len() / 2)
                .is_some_and(|it| now_ms >= it.0 + 2_000);
            let most = UNSETTLED * self.pipelines.len() / self.setup.gateways / 4;
            let audits = Some(Audits {
                passed: std::mem::take(&mut self.audited[gateway]),
                backlog: if is_slow { own.count() as f32 / most as f32 } else { 0.0 },
            });
            desk.scheduler.handle_pulse(now_ms, Pulse { audits, ..pulse });
            for id in to_ping {
                let line_ms =
                    self.pipelines[id.0 as usize / STAGES].line_ms[id.0 as usize % STAGES];
                meter.handle_pong(id, Duration::from_millis(line_ms + self.longer_ms));
            }
        }
        desk.poll();
        for number in std::mem::take(&mut desk.news) {
            let (desk, _, places) = &mut self.gateways[gateway];
            let request = places.remove(&number).unwrap();
            if desk.outcomes.remove(&number).unwrap().0.is_err() {
                self.asked[request].refused_ms = Some(now_ms);
                continue;
            }
            let any = |_| self.rng.random_range(0..self.pipelines.len());
            let load = |at: &usize| self.pipelines[*at].rows + 4 * self.pipelines[*at].sessions;
            let at = [(); 3].map(any).into_iter().min_by_key(load).unwrap();
            self.asked[request].pipeline = at;
            self.pipelines[at].rows += self.asked[request].prompt;
            self.pipelines[at].sessions += 1;
            self.send_rows(request);
        }
    }
}
