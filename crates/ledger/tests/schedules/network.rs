//! A network that delays, drops, repeats and reorders calls, and can be cut in either direction.

use std::{
    future::pending,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use hearthmesh_ledger::{
    Network, Seat,
    rejoin::Condition,
    wire::{Reply, Request, Stamped, Testimony},
};
use rand::Rng;
use tokio::time::sleep;

use crate::{
    Bug,
    pool::{Pool, Process},
};

/// The state of all links.
#[derive(Debug, Default)]
pub struct Weather {
    /// Directed links that carry nothing, once for each fault that cuts them.
    pub cuts: Vec<(Seat, Seat)>,
    /// Whether a message waits for a short cut to heal, as over TCP, or is lost.
    pub retransmits: bool,
    /// One way, for most messages.
    pub delay_ms: u64,
    /// The share of messages that are lost, and also of those repeated, and of those held up.
    pub mishaps: f64,
}

/// The network, as one process sees it.
pub struct Socket {
    pub pool: Weak<Pool>,
    pub seat: Seat,
    pub process: Arc<Process>,
}

impl Network for Socket {
    fn call(&self, to: Seat, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            self.process.scheduled().await;
            let pool = self.pool.upgrade()?;
            if pool.bug == Some(Bug::VoteWithEmptyDisk)
                && let Some(reply) = false_testimony(&request)
            {
                return Some(reply);
            }
            if mishap(&pool) {
                tokio::spawn(exchange(pool.clone(), self.seat, to, request.clone()));
            }
            // A task of its own: the peer carries on even if the caller gives up or dies.
            let reply = tokio::spawn(exchange(pool, self.seat, to, request)).await.ok()?;
            self.process.scheduled().await;
            reply
        })
    }
}

async fn exchange(pool: Arc<Pool>, from: Seat, to: Seat, request: Bytes) -> Option<Bytes> {
    carry(&pool, from, to).await;
    let (ledger, process) = pool.running(to)?;
    process.scheduled().await;
    let reply = ledger.handle(&request).await;
    process.scheduled().await;
    carry(&pool, to, from).await;
    Some(if pool.bug == Some(Bug::ForgottenPromise) { without_news(reply, to) } else { reply })
}

/// Returns when a message arrives, which may be never.
async fn carry(pool: &Pool, from: Seat, to: Seat) {
    pool.narrate();
    let usual_ms = pool.weather.lock().delay_ms;
    let longest_ms = if mishap(pool) { 3000 } else { usual_ms };
    let delay_ms = pool.rng().random_range(usual_ms / 2..=longest_ms);
    sleep(Duration::from_millis(delay_ms)).await;
    let is_cut = || pool.weather.lock().cuts.contains(&(from, to));
    let retransmits = pool.weather.lock().retransmits;
    for backoff_ms in [200, 400, 800, 1600] {
        if retransmits && is_cut() {
            sleep(Duration::from_millis(backoff_ms)).await;
        }
    }
    if mishap(pool) || is_cut() {
        pending().await
    }
}

fn mishap(pool: &Pool) -> bool {
    let share = pool.weather.lock().mishaps;
    pool.rng().random_bool(share)
}

/// The known bug of plain Raft: every survey is told at once that there is nothing to know.
fn false_testimony(request: &[u8]) -> Option<Bytes> {
    let Stamped { known, holds, message: Request::Testify } = Stamped::decode(request)? else {
        return None;
    };
    let vote = openraft::impls::leader_id_adv::LeaderId { term: 0, node_id: 0 };
    let testimony = Testimony {
        known: known.clone(),
        condition: Condition::Whole,
        vote,
        last: None,
        lacks: None,
        pinned: 0,
    };
    Some(Stamped { known, holds, message: Reply::Testimony(testimony) }.encode())
}

/// The known bug of a survey without a tally: replies do not tell of other replicas' restarts.
fn without_news(reply: Bytes, from: Seat) -> Bytes {
    let Some(mut stamped) = Stamped::<Reply>::decode(&reply) else { return reply };
    for (seat, life) in stamped.known.0.iter_mut().enumerate() {
        if seat != from && !matches!(stamped.message, Reply::Testimony(_)) {
            *life = Default::default();
        }
    }
    stamped.encode()
}
