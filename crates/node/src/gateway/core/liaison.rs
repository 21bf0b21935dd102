//! Which verifier a gateway calls: the leader, or a follower that passes its calls on.
//!
//! A search asks all at once. Tried in turn, two that are silent would outlast a lease.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use hearthmesh_protocol::{
    decode, encode,
    message::{ToVerifier, Unavailable},
};
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

use super::callee::Callee;

const PING_TIMEOUT: Duration = Duration::from_secs(1);
const PING_RETRY: Duration = Duration::from_millis(50);
/// A follower may win a search by a whim of the scheduler, so the leader gets this much longer.
const DIRECT_GRACE: Duration = Duration::from_millis(100);
/// While calls go through a follower, the direct way is tried this often.
const DETOUR_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Liaison {
    index: watch::Sender<usize>,
    doubted: Notify,
    on_detour: Notify,
}

impl Liaison {
    pub(super) fn index(&self) -> usize {
        *self.index.borrow()
    }

    /// Starts a search, which may well find the same verifier.
    pub(super) fn doubt(&self) {
        self.doubted.notify_one();
    }

    /// The verifier at this index has answered as the leader.
    pub(super) fn note_leader(&self, leader: usize) {
        if leader != self.index() {
            self.on_detour.notify_one();
        }
    }

    /// Returns when a search has found another verifier.
    pub(super) async fn replaced(&self) {
        _ = self.index.subscribe().changed().await;
    }

    /// Makes a call that is meant for the leader.
    pub(super) async fn call<T: DeserializeOwned>(
        &self,
        verifiers: &[Callee],
        message: Bytes,
        limit: Duration,
    ) -> Option<T> {
        let answer = ask(&verifiers[self.index()], message, limit).await;
        if answer.is_none() {
            self.doubt();
        }
        answer
    }

    /// Searches whenever there is cause, for ever.
    pub(super) async fn keep(&self, verifiers: &[Callee]) {
        loop {
            self.search(verifiers).await;
            let still_on_detour = async {
                sleep(DETOUR_GAP).await;
                self.on_detour.notified().await;
            };
            tokio::select! {
                () = self.doubted.notified() => {}
                () = still_on_detour => {}
            }
        }
    }

    /// Takes the quickest way to a leader at once, and then the direct one if that is about as quick.
    async fn search(&self, verifiers: &[Callee]) {
        let mut ways: FuturesUnordered<_> = verifiers.iter().enumerate().map(find_way).collect();
        let Some((quickest, mut leader)) = ways.next().await else { return };
        self.turn_to(quickest);
        let (mut index, grace_ends) = (quickest, Instant::now() + DIRECT_GRACE);
        while index != leader {
            let Ok(Some(way)) = timeout_at(grace_ends, ways.next()).await else { return };
            (index, leader) = way;
        }
        self.turn_to(leader);
    }

    fn turn_to(&self, found: usize) {
        self.index.send_if_modified(|index| std::mem::replace(index, found) != found);
    }
}

/// Waits until this verifier is in touch with a leader. Gives its own index, and the leader's.
async fn find_way((index, verifier): (usize, &Callee)) -> (usize, usize) {
    loop {
        match ask::<u16>(verifier, encode(&ToVerifier::Ping), PING_TIMEOUT).await {
            Some(leader) => return (index, leader.into()),
            None => sleep(PING_RETRY).await,
        }
    }
}

/// None if the verifier refuses or is silent.
pub(super) async fn ask<T: DeserializeOwned>(
    verifier: &Callee,
    message: Bytes,
    limit: Duration,
) -> Option<T> {
    decode::<Result<T, Unavailable>>(&verifier.call(message, limit).await?).ok()?.ok()
}
