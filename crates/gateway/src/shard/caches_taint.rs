//! What all attempts on one conversation's KV caches share at one gateway: whether those are spoilt, and which other
//! gateways' answers that would reach.
//!
//! Invariants:
//! - A gateway that has given a turn away hears of every later answer on its caches. So it taints those together with
//!   its own, whatever has become of the gateways that gave them. If it cannot be told in time, the ledger is, and
//!   does the same.
//! - It takes such an heir only while any audit that could taint it has yet to reopen it. Otherwise it leaves that to
//!   the ledger too, or it might warn of an answer that others call `audited`.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use hearthmesh_dispatch::{Dispatcher, canary::TURNS_MAX};
use hearthmesh_protocol::RequestId;
use hearthmesh_trust::{AnswerId, Book, RunId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedSender;

use crate::answers::AnswerBook;

/// A gateway that has given the caches on, after its attempt `turn`: its last, or one that was still being audited.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Giver {
    pub(crate) gateway: u16,
    pub(crate) run: RunId,
    pub(crate) turn: RequestId,
}

/// Takes each answer that a giver has to hear of.
pub(crate) type ToGivers = UnboundedSender<(Giver, AnswerId)>;

#[derive(Debug, Default)]
pub(crate) struct CachesTaint {
    is_set: AtomicBool,
    /// The serials of the attempts on them that have ended here, and their turns if anything was signed.
    attempts: Mutex<Vec<(u64, Option<RequestId>)>>,
    /// Oldest first. None if the caches began here.
    givers: OnceLock<(Vec<Giver>, ToGivers)>,
    /// The answers that were made on them after they left this gateway, and the one that stands for the caches.
    heirs: Mutex<Vec<AnswerId>>,
}

impl CachesTaint {
    pub(crate) fn is_set(&self) -> bool {
        self.is_set.load(Relaxed)
    }

    pub(crate) fn set(&self) {
        self.is_set.store(true, Relaxed);
    }

    pub(crate) fn add_attempt(&self, serial: u64, turn: Option<RequestId>) {
        self.attempts.lock().push((serial, turn));
    }

    /// The attempt with this `serial`, and those that have taken over its rows.
    pub(crate) fn attempts_since(&self, serial: u64) -> Vec<u64> {
        self.attempts.lock().iter().map(|it| it.0).filter(|it| *it >= serial).collect()
    }

    /// The turns on them of which an audit may be under way here.
    pub(crate) fn turns_in_audit(&self, dispatcher: &Dispatcher) -> Vec<RequestId> {
        let is_in_audit = |serial| {
            serial >= dispatcher.finished_below()
                || dispatcher.second_looks().any(|it| it == serial)
        };
        self.attempts.lock().iter().filter(|it| is_in_audit(it.0)).filter_map(|it| it.1).collect()
    }

    /// The caches have come here by way of these `givers`.
    pub(crate) fn note_givers(&self, givers: Vec<Giver>, to_givers: ToGivers) {
        _ = self.givers.set((givers, to_givers));
    }

    pub(crate) fn givers(&self) -> &[Giver] {
        self.givers.get().map_or(&[], |(givers, _)| givers)
    }

    /// An `answer` of this gateway stands on the caches.
    pub(crate) fn tell_givers(&self, book: &mut Book, answer: AnswerId) {
        if let Some((givers, to_givers)) = self.givers.get() {
            for giver in givers {
                book.stand_on(answer.number, RunId::of_caches(giver.turn));
                _ = to_givers.send((*giver, answer));
            }
        }
    }

    /// An `answer` has been made on the caches after they were given away. Says whether there was room for it.
    pub(crate) fn add_heir(&self, book: &AnswerBook, answer: AnswerId) -> bool {
        let mut heirs = self.heirs.lock();
        if heirs.len() < TURNS_MAX as usize && !heirs.contains(&answer) {
            heirs.push(answer);
        }
        // Under the lock: whoever sets it reads the heirs afterwards.
        if self.is_set() {
            book.taint_later_turn(answer);
        }
        heirs.contains(&answer)
    }

    pub(crate) fn heirs(&self) -> Vec<AnswerId> {
        self.heirs.lock().clone()
    }
}
