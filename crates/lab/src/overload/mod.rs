//! The benchmark of admission: whether a pool that is offered too much stays on time, and whether one that
//! is not refuses nobody.
//!
//! Invariant: every figure is what users saw. No gateway is asked what it thinks of its load.

mod capacity;
mod figures;
mod pool;
mod timeline;
mod users;

use std::{fs::File, io::BufWriter, sync::Arc};

use anyhow::{Context, Result, ensure};
use hearthmesh_engine::Booking;
use hearthmesh_model::{Class, Model};
use hearthmesh_text::Text;
use rayon::prelude::*;

pub use self::pool::{Limit, Setup};
use self::{
    figures::{Figure, Waits},
    pool::Running,
    users::{Asked, GREEDY, Users},
};
use crate::{
    arrivals::{Arrival, Arrivals, InputPlan},
    client::tokens,
    clock::{Clock, unix_s},
    inputs::Prompts,
    lines::Lines,
    machines,
    progress::say,
    record::Stream,
    scenario::{Phase, Scenario},
};

/// The load before and after an overload, and beside a greedy user, as a share of the capacity.
const CALM: f64 = 0.5;
/// The load at which nobody is to be refused.
const BUSY: f64 = 0.8;
/// A burst brings 2.8 s of work more than the capacity, which takes 9 s to clear beside the others.
const BURST: (f64, f64) = (3.0 * BUSY, 2.0);
const BURST_EVERY_S: f64 = 30.0;
const BATCH: usize = 300;
/// The load of an idle pool, as a share of the scenario's rate, and the tokens of each answer there.
const IDLE: (f64, usize) = (0.15, 8);
/// How soon after an overload an idle pool is to be as quick as before.
const RECOVERY_S: f64 = 300.0;
/// So many requests give their mean size, and are sent in turn while the capacity is measured.
const SAMPLE: f64 = 20_000.0;

/// One kind of traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Trial {
    /// Twice the capacity
    Twice,
    /// Five times the capacity
    Fivefold,
    /// 80% of it, from the pool's first moment
    Cold,
    /// 80% of it, in bursts
    Bursts,
    /// One user's 300 requests at once
    Batch,
    /// Half of it, and one user who offers five times it
    Greedy,
}

/// How long everything takes.
pub struct Form {
    idle_s: f64,
    /// Of the search for the capacity, and then of its measurement.
    step_s: f64,
    hold_s: f64,
    /// Before an overload, and again after it.
    calm_s: f64,
    trial_s: f64,
    waits_for_recovery: bool,
    /// Of one trial.
    answers_checked: usize,
}

pub const FULL: Form = Form {
    idle_s: 30.0,
    step_s: 15.0,
    hold_s: 60.0,
    calm_s: 15.0,
    trial_s: 120.0,
    waits_for_recovery: true,
    answers_checked: usize::MAX,
};
pub const SHORT: Form = Form {
    idle_s: 6.0,
    step_s: 4.5,
    hold_s: 15.0,
    calm_s: 7.5,
    trial_s: 27.5,
    waits_for_recovery: false,
    answers_checked: 200,
};

pub struct Benchmark {
    setup: Setup,
    form: Form,
    seed: u64,
    model: Model,
    prompts: Arc<Prompts>,
}

/// What a trial is measured against.
#[derive(Clone, Copy)]
struct Yardstick {
    idle: Waits,
    /// In tokens a second, and in requests.
    best: f64,
    capacity: f64,
}

impl Benchmark {
    pub fn new(setup: Setup, form: Form, seed: Option<u64>) -> Result<Self> {
        let model = setup.scenario.model()?;
        tokens::use_all_cores(&model)?;
        let is_exact = setup.scenario.pool.classes.keys().eq([&Class::Exact]);
        let language = model.language().filter(|_| is_exact);
        let language = language.context("the scenario needs a language model, all in `exact`")?;
        ensure!(setup.scenario.traffic.rate > 0.0, "the scenario needs a `rate` to start from");
        let prompts = Prompts::new(Text::load(language)?, &setup.scenario.traffic).into();
        Ok(Self { seed: seed.unwrap_or(setup.scenario.seed), setup, form, model, prompts })
    }

    /// Prints the figures of each trial, and says whether all are within their limits.
    pub async fn run(&self, trials: &[Trial], best: Option<f64>) -> Result<bool> {
        let yardstick = self.calibrate(best).await?;
        let mut missed = Vec::new();
        for trial in trials {
            let name = format!("{trial:?}").to_lowercase();
            say(format!("\n{name}:"));
            let figures = self.try_out(*trial, &name, yardstick).await?;
            figures.iter().for_each(|figure| say(figure.to_string()));
            missed.extend(figures.iter().any(|it| !it.holds()).then_some(name));
        }
        say(match &missed[..] {
            [] => "\nEvery figure is within its limit.".into(),
            some => format!("\nLimits were missed in: {}.", some.join(", ")),
        });
        Ok(missed.is_empty())
    }

    async fn calibrate(&self, best: Option<f64>) -> Result<Yardstick> {
        let pool = self.setup.start("capacity").await?;
        let idle = self.idle(&pool).await;
        ensure!(idle.gap_s.is_finite(), "the idle pool gave no answers");
        say(format!("Idle: first token {:.3} s, gap {:.3} s.", idle.first_s, idle.gap_s));
        let sample = self.arrivals(0, &[(SAMPLE, 1.0)], 1.0);
        let mean = |of: fn(&InputPlan) -> usize| {
            sample.iter().map(|it| of(&it.input) as f64).sum::<f64>() / sample.len() as f64
        };
        let (rows, output) = (mean(|it| it.rows), mean(|it| it.output));
        let tokens = output + if self.setup.limit.counts_prompts() { rows } else { 0.0 };
        let held_rows =
            mean(|it| Booking::Paged.cache_rows(it.rows + it.output) * it.output) / output;
        if let Some(most) = self.roofline(held_rows, idle) {
            say(format!("What is short allows at most {most:.0} tokens a second."));
        }
        let streams = 0.7 * self.setup.scenario.traffic.rate * output * idle.gap_s;
        let best = match best {
            Some(given) => given,
            None => capacity::measure(&self.users(&pool), sample, streams, &self.form).await,
        };
        ensure!(best > 0.0, "the full pool gave no audited answers");
        let capacity = best / tokens;
        say(format!("Best work: {best:.0} tokens a second, or {capacity:.1} requests."));
        Ok(Yardstick { idle, best, capacity })
    }

    /// If it can be calculated, for open streams that are to end with `held_rows` on average.
    fn roofline(&self, held_rows: f64, idle: Waits) -> Option<f64> {
        let scenario = &self.setup.scenario;
        match self.setup.limit {
            Limit::Uplinks => {
                let lines = Lines::new(&scenario.pool, self.model.width());
                Some(lines.rows_per_s(&machines::founders(scenario)))
            }
            Limit::Caches => {
                let context = self.model.language()?.manifest().context_length as f64;
                Some(f64::from(scenario.pool.per_stage()) * context / held_rows / idle.gap_s)
            }
            Limit::Processors | Limit::Auditors => None,
        }
    }

    /// The waits of a few requests, which are the same each time.
    async fn idle(&self, pool: &Running) -> Waits {
        let mut few =
            self.arrivals(1, &[(IDLE.0, self.form.idle_s)], self.setup.scenario.traffic.rate);
        few.iter_mut().for_each(|it| it.input.output = IDLE.1);
        Waits::of(self.users(pool).offer(few).await.iter())
    }

    async fn try_out(&self, trial: Trial, name: &str, yardstick: Yardstick) -> Result<Vec<Figure>> {
        let Yardstick { idle, best, capacity } = yardstick;
        let (arrivals, pool) = (self.traffic(trial, capacity), self.setup.start(name).await?);
        let (users, mut cpu_s) = (self.users(&pool), Vec::new());
        let asked = tokio::select! {
            asked = users.offer(arrivals) => asked,
            () = timeline::watch(&pool, users.clock, &mut cpu_s) => unreachable!("it never ends"),
        };
        timeline::print(&asked, &cpu_s);
        let mut all = figures::always(&asked);
        let others = asked.iter().filter(|it| it.user != GREEDY);
        match trial {
            Trial::Twice | Trial::Fivefold => {
                let during = self.form.calm_s..self.form.calm_s + self.form.trial_s;
                all.extend(figures::overload(&asked, during.clone(), best, idle));
                if self.form.waits_for_recovery {
                    all.push(self.recovery(&pool, idle, || users.clock.now_s() - during.end).await);
                }
            }
            Trial::Cold | Trial::Bursts => all.push(figures::served("failed, %", others)),
            Trial::Greedy => all.push(figures::served("failed of the others' requests, %", others)),
            Trial::Batch => all.push(figures::served("failed, %", asked.iter())),
        }
        all.push(Figure::none("nodes that ended", pool.crashes()));
        drop(pool);
        all.extend(tokio::task::block_in_place(|| self.check(&asked)));
        let file = File::create(self.setup.dir.join(format!("{name}.json")))?;
        serde_json::to_writer(BufWriter::new(file), &asked)?;
        Ok(all)
    }

    /// How long after its overload the pool, now idle, is seen to be as quick as it was.
    async fn recovery(&self, pool: &Running, idle: Waits, since_s: impl Fn() -> f64) -> Figure {
        let mut began_s = since_s();
        while began_s <= RECOVERY_S && !self.idle(pool).await.are_like(idle) {
            began_s = since_s();
        }
        let name = "idle waits were back, s after the overload";
        Figure::new(name, began_s.round(), figures::Limit::AtMost(RECOVERY_S))
    }

    fn traffic(&self, trial: Trial, capacity: f64) -> Vec<Arrival> {
        let Form { calm_s, trial_s, .. } = self.form;
        let offer = |loads: &[(f64, f64)]| self.arrivals(2 + trial as u64, loads, capacity);
        let greedy = |loads: &[(f64, f64)]| {
            let all = self.arrivals(u64::MAX, loads, capacity).into_iter();
            all.map(|it| Arrival { user: GREEDY, ..it })
        };
        let overload = |times| offer(&[(CALM, calm_s), (times, trial_s), (CALM, calm_s)]);
        let mut all = match trial {
            Trial::Twice => overload(2.0),
            Trial::Fivefold => overload(5.0),
            Trial::Cold => offer(&[(BUSY, trial_s)]),
            Trial::Bursts => {
                let between_s = BURST_EVERY_S - BURST.1;
                let lull =
                    ((BUSY * BURST_EVERY_S - BURST.0 * BURST.1) / between_s, between_s / 2.0);
                offer(&[lull, BURST, lull].repeat((trial_s / BURST_EVERY_S).ceil() as usize))
            }
            Trial::Batch => {
                let batch = greedy(&[(SAMPLE / capacity, 1.0)]).take(BATCH);
                batch.map(|it| Arrival { at_s: 0.0, ..it }).collect()
            }
            Trial::Greedy => {
                let others = offer(&[(CALM, calm_s + trial_s)]);
                greedy(&[(0.0, calm_s), (5.0, trial_s)]).chain(others).collect()
            }
        };
        all.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        all
    }

    /// The scenario's users, who offer each of `loads`: so many times `rate`, for so many seconds.
    fn arrivals(&self, purpose: u64, loads: &[(f64, f64)], rate: f64) -> Vec<Arrival> {
        let seed = self.seed ^ purpose.rotate_left(32);
        let mut scenario = Scenario { seed, duration_s: 0.0, ..self.setup.scenario.clone() };
        scenario.traffic.phases.clear();
        for (times, for_s) in loads {
            scenario.traffic.phases.push(Phase { at_s: scenario.duration_s, rate: times * rate });
            scenario.duration_s += for_s;
        }
        Arrivals::new(&scenario).collect()
    }

    /// Their time begins now.
    fn users(&self, pool: &Running) -> Users {
        let (client, prompts) = (pool.client.clone(), self.prompts.clone());
        let (clock, counts_prompts) =
            (Clock::starting_at(unix_s()), self.setup.limit.counts_prompts());
        Users { client, prompts, clock, counts_prompts, work: Arc::default() }
    }

    /// Holds the answers against the reference.
    fn check(&self, asked: &[Asked]) -> [Figure; 2] {
        let streams: Vec<&Stream> =
            asked.iter().filter_map(|it| it.answer()?.stream.as_ref()).collect();
        let step = streams.len().div_ceil(self.form.answers_checked).max(1);
        let (checked, classes) =
            (streams.par_iter().step_by(step), vec![Class::Exact; self.model.stages()]);
        let count = checked.len() as f64;
        let wrong = checked
            .filter(|it| tokens::miss(&self.model, (&classes, false), it).of_allowance > 1.0);
        [
            Figure::none("wrong answers", wrong.count()),
            Figure::new("  of so many that were checked", count, figures::Limit::AtLeast(1.0)),
        ]
    }
}
