//! What the book says of an answer to somebody who asks.
//!
//! Invariants:
//! - A label rests on a read of the ledger that began after the question. Without one there is a refusal.
//! - A taint, a doubt, a later route and a passed check are shown only once a majority has committed them. So no
//!   disk, of whatever age, can take them back, and no look-up waits for a disk to take them.
//! - A refusal warns of any taint that is known here, committed or not.
//! - Only an answer's own gateway calls it `audited`, and nothing vouches for one that a stolen key gave.

use std::sync::Arc;

use futures::future::join_all;
use hearthmesh_host::operator::UserId;
use hearthmesh_protocol::{Pool, PublicKey};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    Answer, AnswerBook, COMMIT_WAIT_MAX, Key, Known, SCAN_WAIT_MAX, SERIALS_PER_MS, Status, Stub,
    Trust, WAIT_MAX, checked,
};

/// What a majority has committed about one answer. The book has the verdicts up to the same moment.
pub struct Committed {
    /// Blank if the ledger has nothing.
    pub answer: Answer,
    /// It says whose keys count.
    pub pool: Arc<Pool>,
}

/// A refusal to label an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsure {
    /// What stands in the way.
    pub cause: Obstacle,
    /// Whether a taint or a flag is known all the same.
    pub is_tainted: bool,
}

/// Why there is no label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Obstacle {
    /// The ledger could not be read.
    #[error("no majority of verifiers can be reached, and a label is never guessed")]
    NoMajority,
    /// It could not be written.
    #[error("the verifiers have not yet saved what is known of this answer")]
    Unsaved,
    /// Only a disk could say more.
    #[error("the gateway that gave this answer cannot read its disk")]
    Disk,
    /// Only another gateway could.
    #[error("the gateway that gave this answer cannot be reached")]
    Silence,
}

/// A tainted answer in a list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// What its receipt id holds.
    pub stub: Stub,
    /// The rest.
    pub known: Known,
    /// Whether a majority has its taint. If not, this is only a warning.
    pub is_committed: bool,
}

/// What this gateway itself holds of an answer.
#[derive(Default)]
struct Held {
    answer: Answer,
    /// Its row has never left memory.
    is_whole: bool,
    is_disk_unread: bool,
    /// The key that this gateway had when it gave the answer, if the disk was asked.
    given_by: Option<PublicKey>,
    /// Those whom an earlier start may have told of an uncommitted taint had been heard before this was read.
    has_heard_keepers: bool,
}

impl AnswerBook {
    /// The label of any gateway's answer, as far as this gateway can tell. `read` asks the ledger.
    pub async fn look_up(
        self: &Arc<Self>,
        stub: &Stub,
        read: impl Future<Output = Option<Committed>>,
    ) -> Result<Known, Unsure> {
        let (committed, mut held) = tokio::join!(read, self.gather(stub));
        let Some(committed) = committed else {
            return Err(self.refuse(stub, held.answer, Obstacle::NoMajority).await);
        };
        if !held.has_heard_keepers && !self.is_tainted(stub, &committed.answer) {
            self.copies.await_the_rest().await;
            held = self.gather(stub).await;
        }
        let is_disk_unread = held.is_disk_unread;
        let (known, answer) = self.decide(stub, held, &committed);
        if !self.commit(stub, &answer, &committed.answer).await {
            return Err(self.refuse(stub, answer, Obstacle::Unsaved).await);
        }
        match known.status {
            Status::Unverified | Status::Audited if is_disk_unread => {
                return Err(Unsure { cause: Obstacle::Disk, is_tainted: false });
            }
            Status::Checked => self.memory.lock().note_committed_check(stub.key()),
            Status::Tainted if answer.trust != Trust::Tainted => self.tell_taint(stub, &known),
            _ => {}
        }
        Ok(known)
    }

    async fn gather(self: &Arc<Self>, stub: &Stub) -> Held {
        let (key, is_own) = (stub.key(), stub.gateway == self.gateway);
        let is_earlier = is_own && !self.gave(stub);
        if is_earlier {
            self.copies.have_been_asked().await;
        }
        let has_heard_keepers = !is_earlier || self.copies.have_met_every_quorum();
        let (answer, is_whole) = self.memory.lock().recall(key);
        let mut held = Held { is_whole, has_heard_keepers, ..Held::default() };
        if !is_whole && (is_own || !self.disk_failing()) {
            let read = move |Self { database, .. }: &Self| {
                Ok((database.read(key..=key, Some, 1)?.pop(), database.key_of(key.1)?))
            };
            match self.read_disk(WAIT_MAX, read).await {
                Some((row, key)) => (held.answer, held.given_by) = (row.unwrap_or_default(), key),
                None => held.is_disk_unread = is_own,
            }
        }
        held.answer.merge(&answer);
        held.answer.merge(&self.memory.lock().recall(key).0);
        held
    }

    /// An answer's label, and all that this rests on.
    fn decide(&self, stub: &Stub, held: Held, committed: &Committed) -> (Known, Answer) {
        let mut answer = held.answer;
        answer.merge(&committed.answer);
        // A copy of a check counts only once the ledger has it.
        let copies = std::mem::replace(&mut answer.passed, committed.answer.passed.clone());
        let is_stolen = held.given_by.is_some_and(|key| committed.pool.is_stolen(key));
        let is_own = stub.gateway == self.gateway;
        if (is_stolen || !is_own) && answer.trust != Trust::Tainted {
            answer.trust = Trust::Unverified;
        }
        if !checked::believe(stub, &mut answer, &committed.pool) && is_own {
            self.check_key.restore(stub, &mut answer, &copies);
            self.check_key.sign(stub, &mut answer);
        }
        let mut known = self.describe(stub, (answer.clone(), held.is_whole));
        if known.status == Status::Audited && !held.has_heard_keepers {
            known.status = Status::Unverified;
        }
        // The next start may see no cause for that doubt, or for a stop's.
        let own_status = answer.status(self.gave(stub));
        if known.route_complete
            && (own_status, known.status) == (Status::Audited, Status::Unverified)
        {
            answer.merge(&Answer::bad_news(false, true));
        }
        (known, answer)
    }

    /// Gives the ledger what an `answer` has beyond what is `committed`, and says whether it has all that a label needs.
    async fn commit(&self, stub: &Stub, answer: &Answer, committed: &Answer) -> bool {
        if self.is_tainted(stub, committed) || committed.has_news_of(answer) {
            return true;
        }
        let count = self.memory.lock().spread(stub.key(), &answer.to_copy());
        self.wake_for_news();
        timeout(COMMIT_WAIT_MAX, self.copies.ledger_has(count)).await.is_ok()
    }

    /// A warning is first given its chance to outlive a crash.
    async fn refuse(&self, stub: &Stub, answer: Answer, cause: Obstacle) -> Unsure {
        let mut latest = self.memory.lock().recall(stub.key()).0;
        latest.merge(&answer);
        let is_tainted = self.is_tainted(stub, &latest);
        if is_tainted && self.memory.lock().rows.get(&stub.key()).is_some_and(|it| it.is_urgent) {
            self.flush(WAIT_MAX).await;
        }
        Unsure { cause, is_tainted }
    }

    fn is_tainted(&self, stub: &Stub, answer: &Answer) -> bool {
        let route = Vec::from_iter(stub.route().chain(answer.later.iter().copied()));
        answer.trust == Trust::Tainted || !self.flags_of(&route).is_empty()
    }

    /// A verdict's taint goes into the answer's own row as it is first shown. So the other gateways have its stub,
    /// and can give it back to the lists of one that loses its disk.
    fn tell_taint(&self, stub: &Stub, known: &Known) {
        let (later, trust) = (known.later.clone(), Trust::Tainted);
        if stub.time_ms().max(known.until_ms) >= self.window_start_ms() {
            self.tell(stub.key(), &Answer { stub: Some(*stub), later, trust, ..Answer::default() });
        }
    }

    /// The earliest `limit` of the tainted answers that `user` began to get here from `from_ms` on, if
    /// the disk works, and they do not end in that very millisecond: the next page would skip the rest of it.
    pub async fn tainted<F: Future<Output = Option<Committed>>>(
        self: &Arc<Self>,
        user: UserId,
        (from_ms, limit): (u64, usize),
        read: impl Fn(Key) -> F,
    ) -> Option<Vec<Listed>> {
        let (is_saved, _) = tokio::join!(self.flush(SCAN_WAIT_MAX), self.copies.have_been_asked());
        is_saved.then_some(())?;
        let scan = move |book: &Self| {
            let start_ms = book.window_start_ms();
            let listed = |answer: Answer| {
                let stub =
                    answer.stub.filter(|it| (it.user, it.gateway) == (user, book.gateway))?;
                let is_listed = !answer.is_withdrawn
                    && book.is_in_window(&answer, start_ms)
                    && book.is_tainted(&stub, &answer);
                is_listed.then_some((stub, answer))
            };
            let keys = (from_ms.saturating_mul(SERIALS_PER_MS), 0)..=(u64::MAX, u64::MAX);
            book.database.read(keys, listed, limit)
        };
        let found = self.read_disk(SCAN_WAIT_MAX, scan).await?;
        found.get(limit - 1).is_none_or(|(stub, _)| stub.time_ms() > from_ms).then_some(())?;
        let listed = found.into_iter().map(async |(stub, answer)| {
            let is_committed = match read(stub.key()).await {
                Some(committed) => self.commit(&stub, &answer, &committed.answer).await,
                None => false,
            };
            let known = self.describe(&stub, (answer.clone(), false));
            if answer.trust != Trust::Tainted {
                self.tell_taint(&stub, &known);
            }
            Listed { stub, known, is_committed }
        });
        Some(join_all(listed).await)
    }
}
