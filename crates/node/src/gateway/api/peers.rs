//! What gateways ask each other about answers, since a user may turn to any of them.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_dispatch::CheckError;
use hearthmesh_protocol::{Flag, Holder, Roster, Serial, Signature, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use super::{
    admission::{Admission, FULL_CHECKS},
    feed::Feed,
    usage::Cursor,
    witness::Witness,
};
use crate::{
    Keyring,
    gateway::{
        answers::{AnswerBook, Check, Key, Known, News, Status, Stub},
        core::Gateway,
    },
    operator::UserId,
};

pub const BEHIND: &str = "this gateway is catching up after a start, and needs a majority of verifiers \
                          or a running gateway for that; try another, or again shortly";
pub const ANSWERS_PER_LIST: usize = 500;
/// How long a taint that is already known waits for the rest of its answer's route.
const ROUTE_WAIT: Duration = Duration::from_millis(500);
const SCAN_TURN_WAIT: Duration = Duration::from_secs(20);

/// What one gateway asks another.
#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// The reply is a [`View`] with what is [`Known`].
    Status(Stub),
    /// The reply is a [`View`] with the user's earliest tainted answers from that time on: one
    /// more than fit a list, if there are so many. With them comes the time from which none is missing.
    Tainted(UserId, u64),
    /// For the gateway that gave the answer. The reply is a `Result<(), CheckRefusal>`.
    Check(Stub),
    /// The reply is a [`View`] with the flags against these volunteers.
    Flags(Vec<Holder>),
    /// It is to keep a copy of this. The reply is whether it has saved that.
    Keep(News),
    /// The reply is a page of the news that it keeps, after this key.
    News(Key),
    /// As [`ToKeeper::Run`](hearthmesh_protocol::message::ToKeeper::Run).
    Run(u16, Option<u64>),
    /// From one that is catching up, and whose roster has this version. The reply is a
    /// [`Briefing`].
    Roster(u64),
    /// The same from one that has lost the ledger. The reply is a list of
    /// [`SignedUpdate`](hearthmesh_protocol::SignedUpdate)s.
    Updates(u64),
    /// The reply is a [`UsagePage`](super::UsagePage) of what has changed since this cursor.
    Usage(Cursor),
}

impl Question {
    fn max_wait(&self) -> Duration {
        match self {
            // Enough for the other gateway to wait out two reads of the ledger.
            Self::Status(_) | Self::Flags(_) => Duration::from_secs(4),
            // A look-up may be waiting for these.
            Self::Keep(_) | Self::News((0, 0)) | Self::Run(..) => Duration::from_millis(1_500),
            // It may also have to scan its book, or to finish the answer's own audits.
            Self::Tainted(..)
            | Self::Check(_)
            | Self::News(_)
            | Self::Roster(_)
            | Self::Usage(_)
            | Self::Updates(_) => Duration::from_secs(8),
        }
    }
}

/// What one gateway knows.
#[derive(Clone, Serialize, Deserialize)]
pub struct View<T> {
    /// A status, or a list of answers.
    pub value: T,
    /// Whether it takes in every verdict that was saved when the question was asked.
    pub current: bool,
}

/// Why a gateway will not check its answer in full.
#[derive(Serialize, Deserialize)]
pub enum CheckRefusal {
    /// The user has asked too often.
    OverQuota,
    /// It cannot.
    Core(CheckError),
}

/// A gateway's reply to one that is catching up.
#[derive(Serialize, Deserialize)]
pub struct Briefing {
    /// Whether it has caught up itself.
    pub is_serving: bool,
    /// Its roster, if it is later than the asker's.
    pub roster: Option<Roster>,
    /// Those that it knows of, which may be more than that roster has.
    pub flags: Vec<Flag>,
    /// What it knows to be revoked, which may be more than the ledger does.
    pub revoked: BTreeMap<Serial, Signature>,
}

/// This gateway's side of those questions.
pub(in crate::gateway) struct Peers {
    pub gateways: u16,
    pub core: Arc<Gateway>,
    pub book: Arc<AnswerBook>,
    pub keyring: Arc<Keyring>,
    pub feed: Arc<Feed>,
    pub admission: Arc<Admission>,
    /// One scan of the answer book at a time.
    pub scan: tokio::sync::Mutex<()>,
    pub(super) witness: Witness,
    /// Tells this process from the gateway's earlier and later ones.
    pub(super) run: u64,
}

impl Peers {
    /// The reply to another gateway's question; empty if it is not one, or the disk has failed.
    pub async fn reply(self: Arc<Self>, question: Bytes) -> Bytes {
        let (book, asked) = (&self.book, Instant::now());
        let reply = async {
            Some(match decode(&question).ok()? {
                Question::Status(stub) => {
                    let current = self.feed.catch_up(asked).await;
                    encode(&View { value: book.look_up(&stub).await?, current })
                }
                Question::Tainted(user, from_ms) => {
                    let current = self.feed.catch_up(asked).await;
                    let _turn = timeout(SCAN_TURN_WAIT, self.scan.lock()).await.ok()?;
                    let (value, is_whole) =
                        book.tainted(user, from_ms, ANSWERS_PER_LIST + 1).await?;
                    let complete_from_ms =
                        if is_whole { book.complete_from_ms() } else { u64::MAX };
                    encode(&View { value: (value, complete_from_ms), current })
                }
                Question::Check(stub) => encode(&self.check_own(stub).await),
                Question::Flags(names) => {
                    let current = self.feed.catch_up(asked).await;
                    encode(&View { value: book.flags_of(&names), current })
                }
                Question::Keep(news) => encode(&book.keep_copies(news).await),
                Question::News(after) => encode(&book.news_page(after).await?),
                Question::Run(gateway, caught_up) => encode(&book.run_for(gateway, caught_up)),
                Question::Usage(after) => encode(&self.admission.usage.page(after)),
                Question::Roster(version) => encode(&self.brief(version)),
                // While the roster goes on changing, this would keep undoing the asker's way back to the ledger.
                Question::Updates(_) if self.core.has_lease() => return None,
                Question::Updates(version) => {
                    encode(&self.core.ledger.updates.lock().after(version))
                }
            })
        };
        reply.await.unwrap_or_default()
    }

    /// Takes another gateway's `flags`, unless the verifiers did not sign them all.
    pub(super) fn heed(&self, flags: &[Flag]) -> bool {
        let (mut known, evidence) =
            (HashSet::<_>::from_iter(self.book.flags()), self.keyring.pool().evidence);
        let are_signed = flags.iter().all(|it| !known.insert(*it) || it.is_from(evidence));
        if are_signed {
            self.book.add_flags(flags);
        }
        are_signed
    }

    pub(super) fn is_behind(&self) -> bool {
        !self.core.ledger.is_believed()
    }

    /// For a gateway whose roster has this `version`.
    fn brief(&self, version: u64) -> Briefing {
        // In this order, so that what it gives is no older than its catching up.
        let (is_serving, roster) = (!self.is_behind(), self.core.roster());
        let roster = (roster.version > version).then(|| Roster::clone(&roster));
        Briefing {
            is_serving,
            roster,
            flags: self.book.flags(),
            revoked: self.keyring.revocations.all(),
        }
    }

    async fn check_own(&self, stub: Stub) -> Result<(), CheckRefusal> {
        if !self.book.gave(&stub) {
            return Err(CheckRefusal::Core(CheckError::TooOld));
        }
        match self.book.progress(&stub) {
            (_, Some(Check::Running)) => return Ok(()),
            (_, Some(Check::Failed(why @ CheckError::TooOld))) => {
                return Err(CheckRefusal::Core(why));
            }
            (true, _) => return Err(CheckRefusal::Core(CheckError::NotEnded)),
            (false, _) => {}
        }
        if self.admission.spend(stub.user, FULL_CHECKS, 1).is_err() {
            return Err(CheckRefusal::OverQuota);
        }
        self.core.check_in_full(stub.serial).await.map_err(|why| {
            self.admission.correct(stub.user, FULL_CHECKS, 1, 0);
            self.book.note_check(stub.serial, Check::Failed(why));
            CheckRefusal::Core(why)
        })
    }

    /// Asks one gateway, which may be this one.
    pub(super) async fn ask<T: DeserializeOwned>(
        self: &Arc<Self>,
        gateway: u16,
        what: Question,
    ) -> Option<T> {
        let reply = if gateway == self.book.gateway {
            self.clone().reply(encode(&what)).await
        } else {
            self.core.ask_gateway(gateway, encode(&what), what.max_wait()).await?
        };
        decode(&reply).ok()
    }

    /// Each gateway's reply, in the order of the pool file.
    pub(super) async fn ask_all<T: DeserializeOwned>(
        self: &Arc<Self>,
        what: Question,
    ) -> Vec<Option<T>> {
        join_all((0..self.gateways).map(|index| self.ask(index, what.clone()))).await
    }

    /// What the pool knows of an answer. None if only the gateway that gave it could say, and that
    /// one is silent or cannot yet be sure.
    pub(super) async fn status(self: &Arc<Self>, stub: Stub) -> Option<View<Known>> {
        let ask = |gateway| self.ask::<View<Known>>(gateway, Question::Status(stub));
        let here = ask(self.book.gateway).await;
        let owners = match here.as_ref().map(|it| it.value.status) {
            _ if stub.gateway == self.book.gateway => here.clone(),
            Some(Status::Tainted) => timeout(ROUTE_WAIT, ask(stub.gateway)).await.ok().flatten(),
            _ => ask(stub.gateway).await,
        };
        let is_sure = owners.is_some();
        let View { value: known, mut current } = combine(owners, here);
        if !current && known.status != Status::Tainted {
            // Without the ledger, another gateway may know of a verdict that these two missed.
            let others =
                (0..self.gateways).filter(|it| ![self.book.gateway, stub.gateway].contains(it));
            let question = Question::Flags(known.route(&stub));
            let views = others.map(|other| self.ask::<View<Vec<Flag>>>(other, question.clone()));
            for view in join_all(views).await.into_iter().flatten() {
                current |= self.heed(&view.value) && view.current;
            }
        }
        let value = self.book.judge(&stub, known).await?;
        (is_sure || value.status >= Status::Expired).then_some(View { value, current })
    }
}

/// The owner's view of an answer, with what is known `here`. It is current only if one that is
/// current has judged its whole route, or will: this gateway is about to.
fn combine(owners: Option<View<Known>>, here: Option<View<Known>>) -> View<Known> {
    let here = here.unwrap_or(View { value: Known::default(), current: false });
    let Some(View { value: mut known, current }) = owners else { return here };
    let more: Vec<_> =
        here.value.later.into_iter().filter(|it| !known.later.contains(it)).collect();
    let current = here.current || current && more.is_empty();
    known.later.extend(more);
    if here.value.status == Status::Tainted {
        known.status = Status::Tainted;
    }
    View { value: known, current }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_lends_its_currency_only_if_it_has_judged_the_whole_route() {
        let view = |later: &[&str], current| {
            let later = later
                .iter()
                .map(|it| Holder { name: it.parse().unwrap(), invitation: 0 })
                .collect();
            Some(View { value: Known { later, ..Known::default() }, current })
        };
        assert!(combine(view(&["s2-0"], true), view(&[], false)).current);
        let both = combine(view(&["s2-0"], true), view(&["s1-3"], false));
        assert_eq!((both.current, both.value.later.len()), (false, 2));
    }
}
