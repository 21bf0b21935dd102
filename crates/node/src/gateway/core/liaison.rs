//! Which verifier a gateway calls: the leader, or a follower that passes its calls on.
//!
//! A search asks all at once. Tried in turn, two that are silent would outlast a lease.

use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use hearthmesh_protocol::{
    decode, encode,
    message::{ToVerifier, Unavailable},
};
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use super::callee::Callee;

const PING_TIMEOUT: Duration = Duration::from_secs(1);
const PING_RETRY: Duration = Duration::from_millis(50);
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

    /// Searches whenever there is cause, for ever. The quickest way to a leader wins.
    pub(super) async fn keep(&self, verifiers: &[Callee]) {
        let ping = encode(&ToVerifier::Ping);
        loop {
            let searches = verifiers.iter().map(|verifier| {
                Box::pin(async {
                    while ask::<()>(verifier, ping.clone(), PING_TIMEOUT).await.is_none() {
                        sleep(PING_RETRY).await;
                    }
                })
            });
            let found = select_all(searches).await.1;
            self.index.send_if_modified(|index| std::mem::replace(index, found) != found);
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
}

/// None if the verifier refuses or is silent.
pub(super) async fn ask<T: DeserializeOwned>(
    verifier: &Callee,
    message: Bytes,
    limit: Duration,
) -> Option<T> {
    decode::<Result<T, Unavailable>>(&verifier.call(message, limit).await?).ok()?.ok()
}
