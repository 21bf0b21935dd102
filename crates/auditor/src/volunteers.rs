//! The links that volunteers keep to this auditor.
//!
//! Invariant: one invitation holds a few links at most, under however many keys it is shown.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use hearthmesh_protocol::{Invitation, PublicKey};
use hearthmesh_transport::Link;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// Until the register says which key an invitation is bound to.
const KEYS_PER_INVITATION: usize = 4;

/// A volunteer's turn to compute a lost hop again, with when it last gave one that was right.
type Turn = Arc<tokio::sync::Mutex<Option<Instant>>>;

#[derive(Default)]
pub(super) struct Volunteers {
    links: Mutex<Links>,
    arrived: Notify,
    /// The largest opening that has been asked for.
    opening_bytes: AtomicUsize,
}

#[derive(Default)]
struct Links {
    /// Each link, with its invitation.
    by_key: HashMap<PublicKey, (Link, Invitation)>,
    keys_by_invitation: HashMap<u64, usize>,
    turns: HashMap<PublicKey, Turn>,
}

impl Volunteers {
    pub(super) fn add(&self, link: &Link, invitation: Invitation) {
        let mut links = self.links.lock();
        if let Some(old) = links.take(link.peer()).filter(|old| old != link) {
            old.close();
        }
        let keys = links.keys_by_invitation.entry(invitation.terms.ration()).or_default();
        if *keys == KEYS_PER_INVITATION {
            return link.close();
        }
        *keys += 1;
        links.by_key.insert(link.peer(), (link.clone(), invitation));
        self.arrived.notify_waiters();
    }

    pub(super) fn remove(&self, link: &Link) {
        let mut links = self.links.lock();
        if links.by_key.get(&link.peer()).is_some_and(|(kept, _)| kept == link) {
            links.take(link.peer());
        }
    }

    /// Closes the links of those that are no longer `admitted`.
    pub(super) fn retain(&self, admitted: impl Fn(&Invitation, PublicKey) -> bool) {
        let all: Vec<_> = self.links.lock().by_key.values().cloned().collect();
        all.iter()
            .filter(|(link, it)| !admitted(it, link.peer()))
            .for_each(|(link, _)| link.close());
    }

    pub(super) fn link(&self, key: PublicKey) -> Option<Link> {
        let links = self.links.lock();
        links.by_key.get(&key).map(|(link, _)| link).filter(|link| !link.is_closed()).cloned()
    }

    /// Calls with a tensor go one at a time, or they would leave a link's queue no room for others.
    pub(super) fn turn_for_long_call(&self, key: PublicKey) -> Option<Turn> {
        let Links { by_key, turns, .. } = &mut *self.links.lock();
        by_key.contains_key(&key).then(|| turns.entry(key).or_default().clone())
    }

    /// An opening of so many `bytes` is to be asked for. That is more than links take, if `max_rows` has been lowered.
    pub(super) fn expect(&self, bytes: usize) {
        self.opening_bytes.fetch_max(bytes, Relaxed);
    }

    /// A link on which to ask for an opening.
    pub(super) async fn wait_for(&self, key: PublicKey) -> Link {
        loop {
            let arrived = self.arrived.notified();
            match self.link(key) {
                Some(link) => {
                    link.accept(link.frame_limit_bytes().max(self.opening_bytes.load(Relaxed)));
                    return link;
                }
                None => arrived.await,
            }
        }
    }

    /// At most `count` links. The map's hash is keyed, so volunteers cannot choose which.
    pub(super) fn any(&self, count: usize) -> Vec<Link> {
        self.links.lock().by_key.values().take(count).map(|(link, _)| link.clone()).collect()
    }

    pub(super) fn count(&self) -> usize {
        self.links.lock().by_key.len()
    }
}

impl Links {
    fn take(&mut self, key: PublicKey) -> Option<Link> {
        let (link, invitation) = self.by_key.remove(&key)?;
        self.turns.remove(&key);
        let serial = invitation.terms.ration();
        let keys = self.keys_by_invitation.remove(&serial).unwrap_or_default();
        self.keys_by_invitation.extend((keys > 1).then(|| (serial, keys - 1)));
        Some(link)
    }
}
