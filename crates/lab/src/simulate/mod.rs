//! A whole pool in virtual time, with no sockets. See `journal/simulator.md`.
//!
//! Gateways decide with the production [`Dispatcher`](hearthmesh_dispatch::Dispatcher), and the
//! ledger with the production [`Judge`](hearthmesh_judge::Judge). What is modelled is the rest:
//! links, disks, Raft, and the time that work takes.
//!
//! Invariant: a run is a function of its scenario and its [`Settings`].

mod agenda;
mod audits;
mod career;
mod gateways;
mod hops;
mod injuries;
mod ledger;
mod scorecard;
mod scores;
mod trips;
mod verifiers;
mod volunteers;
mod world;

use std::sync::atomic::{AtomicUsize, Ordering};

use hearthmesh_judge::{Budget, Tally};
use hearthmesh_protocol::Name;
use serde::Serialize;

pub use self::scores::{Scores, Stock, run_dithered};
use self::world::World;
use crate::{report::Report, scenario::Scenario};

/// What decides a run, beside its scenario.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Stands for all the pool's secrets: draws, routes, ids, deals, canaries and dither.
    pub secret_seed: u64,
    /// Where audited hops get their scores.
    pub scores: Scores,
    /// The judge's budget, for an experiment with another than the pool's.
    pub budget: Option<Budget>,
    /// For experiments: the chance that an audit takes an honest hop for a hit.
    pub glitch_rate: f64,
    /// For experiments: what the busiest user brings about in every coarse hop of its requests.
    pub framing: Option<Framing>,
    /// For experiments: ends the traffic at the last cheater's verdict, or with none at the first.
    pub until_caught: bool,
    /// For experiments: every cheater is told when it is under suspicion, and behaves meanwhile.
    pub tips_off: bool,
    /// For experiments: reports the ledger's load in bytes, and the real time that the judge takes.
    /// That one figure differs between repeats.
    pub measures_ledger: bool,
}

/// What a hostile user is granted, though no known input does it to every volunteer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    /// A hit on a far input.
    FarHits,
    /// A loud row, a steady direction and a moved answer.
    Signs,
}

/// One run's report.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Run {
    /// What a drill would report too.
    #[serde(flatten)]
    pub report: Report,
    /// With the scenario and `scores`, this repeats the run exactly.
    pub secret_seed: u64,
    /// Whether every audited hop was really computed, or drawn from a pool of such hops.
    pub scores: Scores,
    /// What the judge saw and did.
    pub judge: Tally,
    /// The cheaters for whom promise 2's count ran out.
    pub missed: Vec<Name>,
    /// For each cheater, the requests from the first that it altered, inside the bound or not, to its verdict.
    pub waits: Vec<Option<u64>>,
    /// The pairs with a cheater in them that were kept apart at the end, upstream first.
    pub separated: Vec<[Name; 2]>,
}

fn budget_of(pool: &crate::scenario::PoolPlan) -> Budget {
    if pool.model.is_some() { Budget::LANGUAGE } else { Budget::default() }
}

impl Settings {
    /// The pool as it is in production.
    pub fn new(secret_seed: u64, scores: Scores) -> Self {
        Self {
            secret_seed,
            scores,
            budget: None,
            glitch_rate: 0.0,
            framing: None,
            until_caught: false,
            tips_off: false,
            measures_ledger: false,
        }
    }
}

/// Runs `scenario` once. `stock` has to be of the scenario's model.
pub fn run(scenario: &Scenario, stock: &Stock, settings: Settings) -> Run {
    let mut run = World::new(scenario, stock, settings).run();
    // With no cheater to catch, the second run would not end.
    if !settings.until_caught {
        scorecard::enter_nobody_stops_the_pool(scenario, &mut run.report, |without| {
            World::new(without, stock, settings).run().report
        });
    }
    run
}

/// `job` of each number below `count`, on every core, in order.
///
/// Not on rayon's threads: a run waits for the [`Stock`], which needs those.
pub fn in_parallel<T: Send>(count: usize, job: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let work = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        numbers.take_while(|number| *number < count).map(|number| (number, job(number))).collect()
    };
    let mut done: Vec<(usize, T)> = std::thread::scope(|scope| {
        let threads = rayon::current_num_threads().min(count);
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn::<_, Vec<_>>(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a run ends well")).collect()
    });
    done.sort_unstable_by_key(|(number, _)| *number);
    done.into_iter().map(|(_, result)| result).collect()
}
