//! Users, who send requests in bursts, look their receipts up at any gateway, and read the verdicts.

use futures::future::join_all;
use hearthmesh_ledger::Seat;
use rand::{Rng, seq::IndexedRandom};
use tokio::task::spawn_local;

use crate::{history::Event, pool::Pool, world::World};

/// Keeps the pool busy, for ever.
pub async fn keep_busy(pool: &'static Pool) {
    let world = pool.world;
    loop {
        send_burst(pool);
        for _ in 0..2 {
            world.cluster.wait_up_to(2_000).await;
            look_up(pool);
        }
        if world.chance(0.5) {
            spawn_local(read_verdicts(world, world.rng().random_range(0..world.cluster.seats)));
        }
        if world.plan.replays_records {
            replay_a_record(pool);
        }
    }
}

/// Sends a few requests to one gateway.
pub fn send_burst(pool: &'static Pool) -> Option<()> {
    let (gateway, requests) = (pool.any_gateway()?, pool.world.rng().random_range(1..=7));
    (0..requests).for_each(|_| gateway.node.spawn(gateway.answer_request()));
    Some(())
}

/// Mostly of a recent answer, whose label is still moving.
fn look_up(pool: &'static Pool) -> Option<()> {
    let (gateway, latest) = (pool.any_gateway()?, pool.world.observer.answers().checked_sub(1)?);
    let age = pool.world.rng().random::<f64>().powi(2) * latest as f64;
    gateway.node.spawn(gateway.look_up(latest - age as usize));
    Some(())
}

/// Replicas differ only just after a verdict, so all of them are read then, a few times over. For ever.
pub async fn keep_chasing_verdicts(world: &'static World) {
    loop {
        world.observer.flagged.notified().await;
        let chase = async |seat| {
            for _ in 0..3 {
                read_verdicts(world, seat).await;
            }
        };
        join_all(world.plan.verifiers.clone().map(chase)).await;
    }
}

async fn read_verdicts(world: &'static World, seat: Seat) -> Option<()> {
    let asked = world.observer.moment();
    let (ledger, process) = world.cluster.running(seat)?;
    let read = ledger.read(|_, verdicts| verdicts.iter().map(|it| it.hash).collect());
    let hashes = process.run(read).await?.ok()?;
    world.log(Event::Verdicts { asked, hashes });
    Some(())
}

/// Anybody may deliver a record, in any order and any number of times.
fn replay_a_record(pool: &'static Pool) -> Option<()> {
    let node = pool.any_gateway()?.node;
    let record = pool.world.sent.borrow().choose(&mut *pool.world.rng())?.clone();
    node.spawn(
        pool.verifiers.ask_leader(node, async |leader| leader.deliver(vec![record], 0).await),
    );
    Some(())
}
