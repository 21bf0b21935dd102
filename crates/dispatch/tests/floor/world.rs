//! Gateways and one auditor in virtual time. Volunteers take none, so only the floor hides a canary.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use hearthmesh_dispatch::floor::{
    Costs, Deadlines, Prompts, Schedule, Steering, TICK, Terms, Time, UnderWay, Waiting,
    deadline_in,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

/// Of a 135M on eight cores.
pub const COSTS: Costs = Costs {
    row: 4e-4,
    lone_row: 4e-3,
    attention: 1e-7,
    trips: 5e-4,
    head: 0.0,
    stages: 8,
    overlap: 0.0,
};
/// That of the first gateway. Users go to gateways in turn, by their numbers.
const MADE_UP: Asked =
    Asked { at_s: 0.0, user: 1 << 32, rows: 8, tokens: 2, is_chosen: true, has_hung_up: false };

#[derive(Clone, Copy)]
pub struct Asked {
    pub at_s: f64,
    pub user: u64,
    pub rows: usize,
    /// After the first.
    pub tokens: usize,
    /// Its user has seen to it that it is displaced.
    pub is_chosen: bool,
    /// Its user has of late, as one must to see to that.
    pub has_hung_up: bool,
}

/// Users from 1 on, at this `rate` over these `seconds`.
pub fn traffic(rate: f64, seconds: Range<f64>, seed: u64) -> Vec<Asked> {
    let (mut rng, mut at_s) = (StdRng::seed_from_u64(seed), seconds.start);
    let next = || {
        at_s -= rng.random::<f64>().ln() / rate;
        let (user, rows) = (rng.random_range(1..1_000), 2f64.powf(rng.random_range(3.0..9.0)));
        let (rows, tokens) = (rows as usize, rng.random_range(0..40));
        let asked = Asked { at_s, user, rows, tokens, is_chosen: false, has_hung_up: false };
        (at_s < seconds.end).then_some(asked)
    };
    std::iter::from_fn(next).collect()
}

struct Answer {
    number: u64,
    asked: Asked,
    schedule: Schedule,
    /// The rows that are computed, and what those of its prompt would take an idle auditor.
    done: usize,
    time: Time,
    /// The rows of its next step.
    step: Range<usize>,
    first_s: f64,
    need: f64,
    is_late: bool,
}

pub struct World {
    now_s: f64,
    gateways: Vec<(Terms, Steering)>,
    /// Steps on their way to the auditor, with when they arrive, and those that are there.
    sent: VecDeque<(f64, Waiting<Answer>)>,
    deadlines: Deadlines<Answer>,
    /// By the answers' numbers, so the oldest first.
    under_way: BTreeMap<u64, UnderWay>,
    /// Each canary, and whether it was late.
    pub canaries: Vec<(Asked, bool)>,
    /// At each tick: the time, a gateway's common K, and whether auditors were too few.
    pub ticks: Vec<(f64, f64, bool)>,
}

impl World {
    /// The auditor takes `slowness` times its best, by the time. Unless it `is_steered`, K stays at its least.
    pub fn run(
        mut asked: Vec<Asked>,
        (share, until_s, gateways): (f64, f64, u64),
        slowness: impl Fn(f64) -> f64,
        is_steered: bool,
    ) -> Self {
        let made_up = |it| Asked { at_s: it as f64, user: MADE_UP.user + it % gateways, ..MADE_UP };
        asked.extend((0..until_s as u64).map(made_up));
        asked.sort_by(|a, b| b.at_s.total_cmp(&a.at_s));
        let (sent, deadlines, under_way, canaries, ticks) = Default::default();
        let terms = Terms { costs: COSTS, ..Terms::default() };
        let gateways = (0..gateways).map(|_| (terms.clone(), Steering::default())).collect();
        let mut this = Self { now_s: 0.0, gateways, sent, deadlines, under_way, canaries, ticks };
        let (mut prompts, mut rng) = (Prompts::new(share), StdRng::seed_from_u64(1));
        let (mut next_tick_s, mut coin) = (0.0, StdRng::seed_from_u64(2));
        while this.now_s < until_s {
            while let Some(it) = asked.pop_if(|it| it.at_s <= this.now_s) {
                let (schedule, _) =
                    prompts.enter(it.at_s, &this.gateway(it.user).0, it.user, 0..it.rows);
                let is_busy = || this.under_way.values().any(|open| open.user == it.user);
                if (it.is_chosen || coin.random_bool(share))
                    && !(it.user >= MADE_UP.user && is_busy())
                {
                    this.begin(it, schedule);
                }
            }
            while is_steered && next_tick_s <= this.now_s {
                for (terms, steering) in &mut this.gateways {
                    terms.multiples = steering.tick();
                    this.ticks.push((next_tick_s, terms.multiples.common(), steering.is_at_cap()));
                }
                next_tick_s += TICK.as_secs_f64();
            }
            this.compute_batch(slowness(this.now_s) * rng.random_range(1.0..1.3));
        }
        this
    }

    /// Of the canaries that `count`, of which there have to be enough.
    pub fn late_share(&self, counts: impl Fn(&Asked) -> bool) -> f64 {
        let counted = Vec::from_iter(self.canaries.iter().filter(|it| counts(&it.0)));
        assert!(counted.len() >= 200, "only {} canaries", counted.len());
        counted.iter().filter(|it| it.1).count() as f64 / counted.len() as f64
    }

    /// The highest common K in these `seconds`.
    pub fn highest(&self, seconds: Range<f64>) -> f64 {
        let within = self.ticks.iter().filter(|it| seconds.contains(&it.0));
        within.map(|it| it.1).reduce(f64::max).unwrap()
    }

    fn gateway(&mut self, user: u64) -> &mut (Terms, Steering) {
        let count = self.gateways.len();
        &mut self.gateways[user as usize % count]
    }

    fn begin(&mut self, asked: Asked, schedule: Schedule) {
        let (done, time, step, first_s, need, is_late) = Default::default();
        let number = self.under_way.last_key_value().map_or(0, |(last, _)| last + 1);
        self.send(Answer { number, asked, schedule, done, time, step, first_s, need, is_late });
    }

    fn send(&mut self, mut answer: Answer) {
        let (rows, due_s) = match COSTS.chunks(answer.done..answer.asked.rows).next() {
            Some(chunk) => {
                answer.time = answer.time + COSTS.step(chunk.clone());
                (chunk, answer.schedule.part_of_prompt_s(answer.time))
            }
            None if answer.asked.user >= MADE_UP.user => (answer.done..answer.done + 1, self.now_s),
            None => {
                let earlier = answer.done + 1 - answer.asked.rows;
                let terms = &self.gateway(answer.asked.user).0;
                (answer.done..answer.done + 1, answer.schedule.token_s(terms, earlier))
            }
        };
        let (Asked { user, has_hung_up, .. }, work) =
            (answer.asked, COSTS.in_a_batch(rows.clone()));
        let own = UnderWay { user, may_be_chosen: has_hung_up, work };
        self.under_way.insert(answer.number, own);
        answer.step = rows;
        let is_oldest = self.under_way.range(..answer.number).all(|(_, it)| it.user != user);
        let all = self.under_way.values().copied();
        let due_s =
            self.now_s + deadline_in(due_s - self.now_s, (own, is_oldest), all).as_secs_f64();
        self.sent
            .push_back((self.now_s + COSTS.trips, Waiting { due_s, work, stage: 0, step: answer }));
    }

    fn compute_batch(&mut self, slowness: f64) {
        while let Some((_, step)) = self.sent.pop_front_if(|it| it.0 <= self.now_s) {
            self.deadlines.push(step);
        }
        let batch = self.deadlines.poll_batch(COSTS.lone_row);
        if batch.is_empty() {
            self.now_s = self.sent.front().map_or(self.now_s + 0.005, |it| it.0);
            return;
        }
        let work: f64 = batch.iter().map(|it| it.work).sum();
        self.now_s += slowness * work.max(COSTS.lone_row) / COSTS.stages as f64;
        for mut it in batch {
            it.stage += 1;
            if it.stage < COSTS.stages {
                self.deadlines.push(it);
            } else {
                self.under_way.remove(&it.step.number);
                self.take_output(it.step);
            }
        }
    }

    fn take_output(&mut self, mut answer: Answer) {
        let (Asked { user, rows, tokens, .. }, now_s) = (answer.asked, self.now_s);
        answer.done = answer.step.end;
        let Some(earlier) = answer.done.checked_sub(rows) else { return self.send(answer) };
        let (terms, steering) = self.gateway(user);
        answer.need = answer.need.max(answer.schedule.need(terms, earlier, now_s));
        if earlier == 0 {
            answer.first_s = now_s;
        }
        if now_s > answer.schedule.token_s(terms, earlier) && user < MADE_UP.user {
            answer.is_late = true;
            steering.handle_late(user, answer.need);
        }
        if earlier < tokens {
            self.send(answer);
        } else if user >= MADE_UP.user {
            let slowness = COSTS.tokens(rows, tokens).multiple_in(now_s - answer.first_s);
            steering.handle_made_up(answer.need, slowness);
        } else {
            steering.handle_end(user, answer.need);
            self.canaries.push((answer.asked, answer.is_late));
        }
    }
}
