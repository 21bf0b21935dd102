//! Look-ups: what the ledger says of an answer, to somebody who asks.
//!
//! Invariants:
//! - A label rests on one linearizable read of the ledger, which began after the question.
//! - What this gateway knows of the answer is committed before that read. Otherwise there is a refusal.
//! - An answer that is unsettled or reopened is called `audited` only if the run that may taint it says, after the
//!   question, that it has not. If that run is gone, the leader soon doubts the answer.
//! - An answer from before a restore gets no label but `tainted` until an auditor has given back the taints it keeps.
//! - A refusal warns of any taint or flag that is known here.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use hearthmesh_host::{http::SharedReads, operator::UserId};
use hearthmesh_protocol::{decode, encode};
use hearthmesh_trust::{AnswerId, BegunIn, Label, Next, Reading, Receipt, RunId, label};
use hearthmesh_verifier::Taints;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{feed::Feed, peers::question::Question};
use crate::{
    answers::{self, AnswerBook, Reader},
    core::Gateway,
};

/// After this a read counts as failed.
const READ_WAIT_MAX: Duration = Duration::from_millis(1_500);
/// Long enough for the verifiers to elect a new leader meanwhile.
const COMMIT_WAIT_MAX: Duration = Duration::from_secs(5);
/// A user who has just had an answer from another gateway may be here before that one's next record is committed.
const END_WAIT_MAX: Duration = Duration::from_millis(750);
/// Long enough for a node that is back to be asked whether it holds a taint.
const HOLDERS_WAIT_MAX: Duration = Duration::from_secs(3);
pub(super) const TRY_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// They have to fit into a path.
const RECEIPTS_IN_A_READ: usize = 96;

/// A refusal to label an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Unsure {
    pub cause: Obstacle,
    /// Whether a taint or a flag is known all the same.
    pub is_tainted: bool,
}

/// Why there is no label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Obstacle {
    #[error("no majority of verifiers can be reached, and a label is never guessed")]
    NoMajority,
    #[error("the verifiers have not yet saved what is known of this answer")]
    Unsaved,
    #[error(
        "the ledger has been restored, and there is no word yet from any auditor that it has given back the taints that it holds"
    )]
    HoldersAway,
    #[error("the gateway that is auditing this answer cannot be asked what it has found")]
    NotVouchedFor,
}

/// A tainted answer in a list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    /// Which answer it is.
    pub receipt: Receipt,
    /// What is known of it.
    pub reading: Reading,
    /// Whether that is the ledger's word. If not, this is only a warning.
    pub is_committed: bool,
}

/// The tainted answers in one gateway's index.
#[derive(Clone, Serialize, Deserialize)]
pub struct List {
    /// The earliest: one more than fit a page, if there are so many.
    pub answers: Vec<Listed>,
    /// None of its own that began from this time on is missing. `u64::MAX` if there is no telling.
    pub complete_from_ms: u64,
    /// Whether it takes in every verdict that was saved when the question was asked.
    pub is_current: bool,
}

pub(crate) struct LookUps {
    core: Arc<Gateway>,
    book: Arc<AnswerBook>,
    feed: Arc<Feed>,
    /// Those who wait for the next read.
    wanted: Mutex<Vec<(Receipt, oneshot::Sender<Reading>)>>,
    reads: SharedReads<(), ()>,
}

impl LookUps {
    pub(super) fn new(core: Arc<Gateway>, book: Arc<AnswerBook>, feed: Arc<Feed>) -> Arc<Self> {
        Arc::new(Self { core, book, feed, wanted: Mutex::default(), reads: SharedReads::default() })
    }

    /// What a majority has committed about any gateway's answer.
    pub(super) async fn look_up(self: &Arc<Self>, receipt: &Receipt) -> Result<Reading, Unsure> {
        let (asked, mut was_tainted) = (Instant::now(), false);
        let cause = loop {
            let is_imported =
                receipt.begun_in != BegunIn::Format1 || *self.book.is_imported.borrow();
            let Some(reading) = self.read(receipt).await else {
                if !self.feed.may_be_an_election(asked) {
                    break Obstacle::NoMajority;
                }
                sleep(TRY_AGAIN_AFTER).await;
                continue;
            };
            let said = label(receipt, &reading);
            was_tainted |= said == Label::Tainted;
            let may_end_soon = said == Label::NotEnded
                && receipt.gateway != self.book.gateway
                && receipt.begun_in != BegunIn::Format1
                && asked.elapsed() < END_WAIT_MAX;
            let is_restored = reading.epoch_of(receipt).is_some_and(|it| Some(it) != reading.epoch);
            let may_miss_a_taint = is_restored
                && said != Label::Tainted
                && !self.core.ledger.courier.look(|it| it.is_an_auditor_clear_in(reading.epoch));
            let is_vouched_for =
                said != Label::Audited || self.all_vouch_for(receipt.id, &reading.open_at).await;
            let is_committed =
                match self.book.with(|book, _| book.handle_reading(receipt, &reading)) {
                    Next::Show if may_miss_a_taint && asked.elapsed() > HOLDERS_WAIT_MAX => {
                        break Obstacle::HoldersAway;
                    }
                    Next::Show if !is_vouched_for && asked.elapsed() > COMMIT_WAIT_MAX => {
                        break Obstacle::NotVouchedFor;
                    }
                    Next::Show
                        if is_imported && is_vouched_for && !may_end_soon && !may_miss_a_taint =>
                    {
                        if !reading.flagged.is_empty() && self.book.peek(receipt) != Label::Tainted
                        {
                            // A refusal in a later outage needs that flag to warn.
                            self.feed.catch_up(Instant::now()).await;
                        }
                        return Ok(reading);
                    }
                    _ if asked.elapsed() > COMMIT_WAIT_MAX => break Obstacle::Unsaved,
                    Next::Commit(record) => {
                        self.core.ledger.commit(self.book.sign(&record)).await.is_some()
                    }
                    Next::Show | Next::Wait => false,
                };
            if !is_committed {
                sleep(TRY_AGAIN_AFTER).await;
            }
        };
        Err(Unsure { cause, is_tainted: was_tainted || self.book.peek(receipt) == Label::Tainted })
    }

    /// Whether each of these `runs` says that it has found nothing against an `answer`.
    async fn all_vouch_for(&self, answer: AnswerId, runs: &[(u16, RunId)]) -> bool {
        let ask = async |&(seat, run): &(u16, RunId)| {
            if seat == self.book.gateway {
                return self.core.vouches_for(run, answer);
            }
            let question = Question::Vouch(run, answer);
            let reply = self.core.ask_gateway(seat, encode(&question), question.max_wait()).await;
            reply.is_some_and(|it| decode(&it).unwrap_or(false))
        };
        join_all(runs.iter().map(ask)).await.into_iter().all(|vouches| vouches)
    }

    async fn read(self: &Arc<Self>, receipt: &Receipt) -> Option<Reading> {
        let (reply, reading) = oneshot::channel();
        self.wanted.lock().push((*receipt, reply));
        self.reads.share((), self.clone().read_wanted()).await;
        reading.await.ok()
    }

    async fn read_wanted(self: Arc<Self>) {
        let (mut wanted, mut reads) = (std::mem::take(&mut *self.wanted.lock()), Vec::new());
        while !wanted.is_empty() {
            reads.push(
                self.read_some(wanted.split_off(wanted.len().saturating_sub(RECEIPTS_IN_A_READ))),
            );
        }
        join_all(reads).await;
    }

    async fn read_some(&self, wanted: Vec<(Receipt, oneshot::Sender<Reading>)>) {
        let (receipts, replies): (Vec<_>, Vec<_>) = wanted.into_iter().unzip();
        let path = format!("/v1/answers/{}", hex::encode(encode(&receipts)));
        let readings: Vec<Reading> = self.ask_ledger(path).await.unwrap_or_default();
        replies.into_iter().zip(readings).for_each(|(reply, reading)| _ = reply.send(reading));
    }

    async fn ask_ledger<T: DeserializeOwned>(&self, path: String) -> Option<T> {
        self.feed.is_worth_asking().then_some(())?;
        let page = timeout(READ_WAIT_MAX, self.core.ledger.read(path)).await.ok()?.ok()?;
        decode(&page.body).ok().filter(|_| page.status == 200)
    }

    /// The earliest `limit` of the tainted answers in this index that `user` began to get from `from_ms` on, if the disk
    /// works, and they do not end in that very millisecond: the next page would skip the rest of it.
    /// The pool has so many `gateways` now.
    pub(super) async fn tainted(
        self: &Arc<Self>,
        reader: Reader,
        user: UserId,
        from_ms: u64,
        limit: usize,
        gateways: u16,
    ) -> Option<List> {
        let (book, is_imported) = (self.book.clone(), *self.book.is_imported.borrow());
        let taints = self.ask_ledger::<Taints>("/v1/taints".into()).await;
        let is_current = taints.is_some() && is_imported;
        let Taints { flags, answers, founded_ms, seats, .. } = taints.unwrap_or_default();
        book.add_flags(&flags);
        let (flags, mut answers) = (book.flags(), BTreeMap::from_iter(answers));
        book.with(|book, _| {
            book.taints().for_each(|(run, it)| *answers.entry(run).or_default() |= it)
        });
        let taints = answers::Taints { answers, flags };
        let proposed = book.index.scan(reader, (user.0, from_ms), limit, taints).await?;
        proposed.get(limit - 1).is_none_or(|it| it.receipt.time_ms > from_ms).then_some(())?;
        let listed = proposed.into_iter().map(async |line| {
            let receipt = line.receipt;
            // The ledger may not have heard who took over, if an earlier run ended in an outage.
            book.with(|book, _| book.hear(&line.as_record()));
            let committed = if is_current { self.look_up(&receipt).await.ok() } else { None };
            let is_committed = committed.is_some();
            let reading = committed.unwrap_or_else(|| book.with(|book, _| book.recall(&receipt)));
            Listed { receipt, reading, is_committed }
        });
        let answers = join_all(listed).await;
        // Nobody can say that the copies are whole, of a gateway that has been taken out of the pool file.
        let has_any_left = seats.last().is_some_and(|seat| *seat >= gateways);
        let complete_from_ms =
            if has_any_left { u64::MAX } else { book.complete_from_ms(founded_ms) };
        Some(List { answers, complete_from_ms, is_current })
    }
}
