//! A whole pool in virtual time, with no sockets. See `crates/lab/docs/simulation.md`.
//!
//! Gateways decide with the production [`Dispatcher`](hearthmesh_dispatch::Dispatcher), and the
//! ledger with the production [`Judge`](hearthmesh_judge::Judge). What is modelled is the rest:
//! links, disks, Raft, and the time that work takes. Begin reading at `world`.
//!
//! Invariant: a run is a function of its scenario and its [`Settings`].

mod attempt;
mod auditor;
mod cheaters;
mod conversations;
mod events;
mod gateway;
mod hops;
mod pool;
mod regions;
mod scorecard;
mod scores;
mod sessions;
mod settings;
mod uplink;
mod verifiers;
mod volunteers;
mod world;

use std::sync::atomic::{AtomicUsize, Ordering};

use self::world::World;
pub use self::{
    scorecard::Run,
    scores::Stock,
    settings::{Scores, Settings},
};
use crate::scenario::Scenario;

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
