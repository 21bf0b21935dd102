//! One schedule: a pool is founded, suffers overlapping faults under load, and is then left in peace.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use hearthmesh_testbed::within;
use itertools::Itertools;
use rand::Rng;
use tokio::{
    task::{LocalSet, spawn_local},
    time::timeout,
};

use crate::{
    bugs::Bug,
    courier,
    faults::Faults,
    history::{Event, History},
    operator,
    pool::Pool,
    replicas::Observed,
    users,
    volunteers::Arrival,
    world::{World, sleep_ms},
};

/// Far more than any part of a schedule takes, unless the pool is stuck.
const PATIENCE: Duration = Duration::from_secs(300);
/// Promise 4's limit for everything to be normal again.
const RESUMES_WITHIN_MS: u64 = 5_000;
const EXPIRES_LATE_MS: u64 = 5_500;
/// Time for every hit to be repaired, even by a gateway that first waits for another to do it.
const DRAIN_WITHIN: Duration = Duration::from_secs(30);
/// Time for a record to wait for company, and to be committed over the slowest links.
const COMMIT_WITHIN: Duration = Duration::from_secs(1);

pub fn run(seed: u64, bug: Option<Bug>, narrates: bool) -> History {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().expect("a runtime");
    let tasks = LocalSet::new();
    let history = tasks.block_on(&runtime, async {
        let world = World::draw(seed, bug, narrates);
        world.note(format!("{:?}", world.plan));
        for it in &world.volunteers {
            world.note(format!("{:?} is {:?}, {:?}", it.key, it.arrival, it.conduct));
        }
        let pool = Pool::start_all(world);
        let is_stuck = timeout(PATIENCE, play(pool)).await.is_err();
        let mut undone = undone(pool);
        undone.extend(is_stuck.then(|| "a fault could never be undone".into()));
        world.log(Event::End { undone, replicas_agree: replicas_agree(world) });
        world.observer.take_history()
    });
    // The process is about to end, and every database would first be closed in good order.
    std::mem::forget((tasks, runtime));
    history
}

async fn play(pool: &'static Pool) {
    let world = pool.world;
    let founders = || world.volunteers.iter().filter(|it| it.arrival == Arrival::Founder);
    within(PATIENCE, async || founders().all(|it| it.binding.get().is_some())).await;
    within(PATIENCE, async || operator::back_up(pool).await.is_some()).await;
    for late in world.volunteers.iter().filter(|it| it.arrival == Arrival::Late) {
        spawn_local(async {
            world.cluster.wait_up_to(1_000).await;
            late.is_present.set(true);
        });
    }

    spawn_local(users::keep_chasing_verdicts(world));
    let users = spawn_local(users::keep_busy(pool));
    let (faults, count) = (Faults::draw(pool), world.rng().random_range(3..=8));
    let mut under_way = Vec::new();
    for _ in 0..count {
        world.cluster.wait_up_to(5_000).await;
        faults.copy_disks();
        if world.chance(0.2) {
            spawn_local(operator::back_up(pool));
        }
        under_way.push(spawn_local(faults.strike()));
    }
    join_all(under_way).await;
    users.abort();

    world.note("the last fault is over");
    sleep_ms(RESUMES_WITHIN_MS).await;
    let labels = join_all(pool.gateways.alive().into_iter().map(|it| it.answer_request())).await;
    for label in labels {
        world.log(Event::Probed { label, has_withholder: world.plan.has_withholder });
    }
    // An answer is marked as settled only with the report after its last audit.
    let stays_idle =
        async || undone(pool).is_empty() && sleep_ms(300).map(|()| undone(pool).is_empty()).await;
    let has_drained = within(DRAIN_WITHIN, &stays_idle).await.is_some();
    if world.plan.retention_ms < world.observer.now_ms() {
        // A gateway does not settle an answer that has expired, and the ledger's time is so far behind its own.
        sleep_ms(EXPIRES_LATE_MS).await;
        if has_drained && !undone(pool).is_empty() {
            // A tainted answer that has just expired leaves the list of reopened ones, which takes one more record.
            within(COMMIT_WITHIN, &stays_idle).await;
        }
    }
}

/// The work that some node still has.
fn undone(pool: &Pool) -> Vec<String> {
    let mut undone = Vec::new();
    for id in pool.world.plan.nodes() {
        match pool.world.node(id).map(|node| courier::records_owed(pool.world, node)) {
            None => undone.push(format!("node {id} is down")),
            Some(0) => {}
            Some(count) => undone.push(format!("{count} records wait at node {id}")),
        }
    }
    for gateway in pool.gateways.alive() {
        undone.extend(gateway.undone().map(|what| format!("node {} {what}", gateway.node.id)));
    }
    undone
}

/// Whether replicas that have applied as many entries have the same state.
fn replicas_agree(world: &World) -> bool {
    let look = |Observed { state, entries, .. }: &Observed, _: &[_]| {
        (*entries, (state.judge.clone(), state.answers.clone(), state.intake.clone()))
    };
    let replicas = world.plan.verifiers.clone().filter_map(|seat| world.cluster.running(seat));
    let states = replicas.filter_map(|(ledger, _)| ledger.peek(look).ok());
    states.into_group_map().values().all(|states| states.iter().all_equal())
}
