//! The operator's commands: `backup`, `publish` and `revoke`. They reach every node that is running, but slowly.

use std::time::Duration;

use futures::future::join_all;
use hearthmesh_protocol::{Notice, Serial};
use hearthmesh_trust::{Confirmation, Poll, RunId};
use tokio::time::timeout;

use crate::{
    bugs::Bug,
    history::{Event, NodeId},
    pool::Pool,
    world::sleep_ms,
};

const TRY_AGAIN_AFTER_MS: u64 = 200;
const POLL_DELAY_MS_MAX: u64 = 2_500;
const SAVE_WAIT: Duration = Duration::from_secs(3);

pub async fn back_up(pool: &Pool) -> Option<()> {
    let (cluster, leader) = (&pool.world.cluster, pool.world.cluster.leader()?);
    let (_, process) = cluster.running(leader)?;
    let backup = process.run(cluster.take_backup(leader)).await??;
    pool.world.note(format!("backup {} is taken", pool.backups.borrow().len()));
    pool.backups.borrow_mut().push(backup);
    Some(())
}

/// Copies the latest pool file to some machines by hand, and then gives it to the ledger once there is one.
pub async fn publish(pool: &Pool) {
    let (world, file) = (pool.world, pool.world.keys.borrow().pool.clone());
    world.note(format!("edition {} is being published", file.edition));
    for id in world.plan.nodes().filter(|_| world.chance(0.2)) {
        world.cluster.program.keyring(id).adopt(&file);
    }
    world.cluster.wait_up_to(2_000).await;
    save(pool, Notice::Pool(file)).await;
}

/// Revokes a new token.
pub async fn revoke(pool: &Pool) {
    let (world, token) = (pool.world, pool.world.tokens_revoked.get());
    pool.world.tokens_revoked.set(token + 1);
    let asked = world.observer.moment();
    let notice = Notice::revoke(Serial::Token(token), &world.keys.borrow().issuer);
    let first = poll(pool, &notice).await;
    if timeout(SAVE_WAIT, save(pool, notice.clone())).await.is_err() {
        return;
    }
    let mut confirmation = Confirmation::new(first.clone());
    let doubted = loop {
        let later =
            if world.has(Bug::PollOnce) { first.clone() } else { poll(pool, &notice).await };
        if let Some(doubted) = confirmation.handle_poll(later) {
            break doubted;
        }
    };
    if doubted.is_empty() {
        world.log(Event::Confirmed { token, asked });
        pool.gateways.alive().into_iter().for_each(|gateway| gateway.log_tokens());
    }
}

/// Tells every gateway of a revocation.
async fn poll(pool: &Pool, notice: &Notice) -> Poll<RunId> {
    let tell = async |id: NodeId| {
        pool.world.cluster.wait_up_to(POLL_DELAY_MS_MAX).await;
        let node = pool.world.node(id)?;
        node.process.run(async { pool.gateways.of(node).take_revocation(notice) }).await
    };
    join_all(pool.world.plan.gateways.clone().map(tell)).await
}

/// Returns once the ledger has saved `notice`.
async fn save(pool: &Pool, notice: Notice) {
    loop {
        if let Some(leader) = pool.world.cluster.leader().and_then(|seat| pool.verifiers.at(seat))
            && let Some(Some(_)) =
                leader.node.process.run(leader.submit(vec![notice.clone()], Vec::new())).await
        {
            return;
        }
        sleep_ms(TRY_AGAIN_AFTER_MS).await;
    }
}
