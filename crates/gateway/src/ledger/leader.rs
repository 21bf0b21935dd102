//! A client of the ledger's leader. It calls one verifier: the leader, or a follower that passes its
//! calls on.
//!
//! A search asks all at once. Tried in turn, two that are silent would outlast a lease.

use std::{future::pending, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use hearthmesh_host::Client;
use hearthmesh_ledger::call_timeout;
use hearthmesh_protocol::{
    Progress, Settled, decode, encode,
    message::{Page, ToVerifier, Unavailable},
};
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

const PING_TIMEOUT: Duration = Duration::from_secs(1);
const PING_RETRY: Duration = Duration::from_millis(50);
const READ_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A follower may win a search by a whim of the scheduler, so the leader gets this much longer.
const DIRECT_GRACE: Duration = Duration::from_millis(100);
/// While calls go through a follower, the direct way is tried this often.
const DETOUR_GAP: Duration = Duration::from_secs(1);
/// A report that has taken this long may well fail, so the way for the next is looked for meanwhile.
const PROGRESS_DOUBT: Duration = Duration::from_millis(275);

pub(super) struct LeaderClient {
    verifiers: Vec<Client>,
    /// Of the one that is called.
    index: watch::Sender<usize>,
    /// Each starts a search, which may well find the same verifier.
    doubted: Notify,
    on_detour: Notify,
}

impl LeaderClient {
    pub(crate) fn new(verifiers: Vec<Client>) -> Self {
        let (index, doubted, on_detour) = Default::default();
        Self { verifiers, index, doubted, on_detour }
    }

    /// Returns when a search has found another verifier.
    pub(super) async fn replaced(&self) {
        _ = self.index.subscribe().changed().await;
    }

    /// Makes a call that is meant for the leader.
    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        message: Bytes,
        limit: Duration,
    ) -> Option<T> {
        let index = *self.index.borrow();
        let answer = ask(&self.verifiers[index], message, limit).await;
        if answer.is_none() {
            self.doubted.notify_one();
        }
        answer
    }

    /// The same, with time on top for `message` to cross three of the slowest links that the ledger
    /// allows for: to a follower, on to the leader, and to the others.
    pub(super) async fn upload<T: DeserializeOwned>(
        &self,
        message: Bytes,
        limit: Duration,
    ) -> Option<T> {
        let limit = limit + self.expect_upload(&message);
        self.call(message, limit).await
    }

    /// An upload whose reply is left for the caller to read. It is given up as soon as there is a better way.
    pub(super) async fn pass_on(&self, message: Bytes, limit: Duration) -> Option<Bytes> {
        let limit = limit + self.expect_upload(&message);
        let index = *self.index.borrow();
        tokio::select! {
            biased;
            reply = self.verifiers[index].call(message, limit) => reply,
            () = self.replaced() => None,
        }
    }

    fn expect_upload(&self, message: &Bytes) -> Duration {
        let crossing = call_timeout(message.len()) - call_timeout(0);
        self.verifiers[*self.index.borrow()].expect_silence(crossing);
        3 * crossing
    }

    /// A gateway that has no lease to lose gives the report up as soon as there is a better way.
    pub(crate) async fn report(
        &self,
        progress: Progress,
        limit: Duration,
        has_lease: bool,
    ) -> Option<Settled> {
        let given_up = async {
            if !has_lease {
                return self.replaced().await;
            }
            sleep(PROGRESS_DOUBT).await;
            self.doubted.notify_one();
            pending().await
        };
        let (settled, leader): (Settled, u16) = tokio::select! {
            biased;
            answer = self.call(encode(&ToVerifier::Progress(progress)), limit) => answer?,
            () = given_up => return None,
        };
        if usize::from(leader) != *self.index.borrow() {
            self.on_detour.notify_one();
        }
        Some(settled)
    }

    /// Whether the verifier that is called is in touch with a leader, with nothing long on its link.
    pub(super) async fn is_there(&self) -> bool {
        tokio::select! {
            biased;
            leader = self.call::<u16>(encode(&ToVerifier::Ping), PING_TIMEOUT) => leader.is_some(),
            () = self.replaced() => false,
        }
    }

    /// A report whose answer is waited for as long as more of it keeps coming.
    pub(super) async fn catch_up(&self, progress: Progress) -> Option<Settled> {
        let (index, report) = (*self.index.borrow(), encode(&ToVerifier::Progress(progress)));
        let answer = self.verifiers[index].fetch(report).await?;
        Some(decode::<Result<(Settled, u16), Unavailable>>(&answer).ok()?.ok()?.0)
    }

    /// Asks the usual verifier first, and then the others, any of which may know a newer leader.
    pub(super) async fn read(&self, path: String) -> Option<Page> {
        let (read, first) = (encode(&ToVerifier::Read(path)), *self.index.borrow());
        let give_up = Instant::now() + READ_TIMEOUT;
        for verifier in self.verifiers.iter().cycle().skip(first).take(self.verifiers.len()) {
            let page = ask(verifier, read.clone(), READ_TIMEOUT).await;
            if page.is_some() || Instant::now() > give_up {
                return page;
            }
        }
        None
    }

    /// Searches whenever there is cause, for ever.
    pub(crate) async fn keep(&self) {
        loop {
            self.search().await;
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
    async fn search(&self) -> Option<bool> {
        let turn_to =
            |found| self.index.send_if_modified(|it| std::mem::replace(it, found) != found);
        let mut ways: FuturesUnordered<_> =
            self.verifiers.iter().enumerate().map(find_way).collect();
        let (mut index, mut leader) = ways.next().await?;
        turn_to(index);
        let grace_ends = Instant::now() + DIRECT_GRACE;
        while index != leader {
            (index, leader) = timeout_at(grace_ends, ways.next()).await.ok()??;
        }
        Some(turn_to(leader))
    }
}

/// Waits until this verifier is in touch with a leader. Gives its own index, and the leader's.
async fn find_way((index, verifier): (usize, &Client)) -> (usize, usize) {
    loop {
        match ask::<u16>(verifier, encode(&ToVerifier::Ping), PING_TIMEOUT).await {
            Some(leader) => return (index, leader.into()),
            None => sleep(PING_RETRY).await,
        }
    }
}

/// None if the verifier refuses or is silent.
async fn ask<T: DeserializeOwned>(verifier: &Client, message: Bytes, limit: Duration) -> Option<T> {
    decode::<Result<T, Unavailable>>(&verifier.call(message, limit).await?).ok()?.ok()
}
