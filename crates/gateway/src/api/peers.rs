//! What gateways ask each other about answers, since a user may turn to any of them.

use std::{
    collections::{BTreeMap, HashSet},
    future::pending,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join_all, maybe_done},
};
use hearthmesh_dispatch::CheckError;
use hearthmesh_host::{Keyring, operator::UserId};
use hearthmesh_protocol::{Flag, Roster, Serial, Signature, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use super::{
    admission::{Admission, FULL_CHECKS},
    feed::Feed,
    kept_responses::Store,
    usage::Cursor,
    witness::Witness,
};
use crate::{
    answers::{AnswerBook, Check, Key, Known, Listed, News, Obstacle, Status, Stub, Unsure},
    core::Gateway,
};

pub const BEHIND: &str = "this gateway is catching up after a start, and needs a majority of verifiers \
                          or a running gateway for that; try another, or again shortly";
pub const ANSWERS_PER_LIST: usize = 500;
/// How long a taint or a refusal waits for what the answer's own gateway can add.
const DETAILS_WAIT: Duration = Duration::from_millis(500);
const SCAN_TURN_WAIT: Duration = Duration::from_secs(20);

/// What one gateway asks another.
#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// The reply is a `Result<Known, Unsure>`.
    Status(Stub),
    /// The reply is a [`List`] of the user's tainted answers from that time on.
    Tainted(UserId, u64),
    /// For the gateway that gave the answer. The reply is a `Result<(), CheckRefusal>`.
    Check(Stub),
    /// The reply is a number that changes whenever those lists may have grown.
    TaintCount,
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
    /// The reply is the JSON list of items that this id of the user's stands for, as a `String`.
    Response(UserId, String),
}

impl Question {
    fn max_wait(&self) -> Duration {
        match self {
            // A look-up may be waiting for these.
            Self::Keep(_) | Self::News((0, 0)) | Self::Run(..) | Self::TaintCount => {
                Duration::from_millis(1_500)
            }
            // It may have to wait out an election, to scan its book, or to finish the answer's own audits.
            Self::Status(_)
            | Self::Tainted(..)
            | Self::Check(_)
            | Self::News(_)
            | Self::Roster(_)
            | Self::Usage(_)
            | Self::Response(..)
            | Self::Updates(_) => Duration::from_secs(8),
        }
    }
}

/// One gateway's tainted answers.
#[derive(Clone, Serialize, Deserialize)]
pub struct List {
    /// The earliest: one more than fit a page, if there are so many.
    pub answers: Vec<Listed>,
    /// None that began from this time on is missing. `u64::MAX` if there is no telling.
    pub complete_from_ms: u64,
    /// Whether it takes in every verdict that was saved when the question was asked.
    pub is_current: bool,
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
pub(crate) struct Peers {
    pub gateways: u16,
    pub core: Arc<Gateway>,
    pub book: Arc<AnswerBook>,
    pub keyring: Arc<Keyring>,
    pub feed: Arc<Feed>,
    pub admission: Arc<Admission>,
    pub(super) responses: Arc<Store>,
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
                Question::Status(stub) => encode(&self.look_up(&stub).await),
                Question::Tainted(user, from_ms) => {
                    let is_current = self.feed.catch_up(asked).await;
                    let _turn = timeout(SCAN_TURN_WAIT, self.scan.lock()).await.ok()?;
                    let read =
                        async |key| if is_current { self.feed.committed(key).await } else { None };
                    let answers = book.tainted(user, (from_ms, ANSWERS_PER_LIST + 1), read).await?;
                    encode(&List { answers, complete_from_ms: book.complete_from_ms(), is_current })
                }
                Question::TaintCount => encode(&book.taint_count()),
                Question::Check(stub) => encode(&self.check_own(stub).await),
                Question::Keep(news) => encode(&book.keep_copies(news).await),
                Question::News(after) => encode(&book.news_page(after).await?),
                Question::Run(gateway, caught_up) => encode(&book.run_for(gateway, caught_up)),
                Question::Usage(after) => encode(&self.admission.usage.page(after)),
                Question::Response(user, id) => encode(&&*self.responses.shelf(user).recall(&id)?),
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

    async fn look_up(&self, stub: &Stub) -> Result<Known, Unsure> {
        self.book.look_up(stub, self.feed.committed(stub.key())).await
    }

    /// What the pool knows of an answer.
    pub(super) async fn status(self: &Arc<Self>, stub: Stub) -> Result<Known, Unsure> {
        if stub.gateway == self.book.gateway {
            return self.look_up(&stub).await;
        }
        let mut owners = pin!(maybe_done(self.ask(stub.gateway, Question::Status(stub))));
        let here = tokio::select! {
            here = self.look_up(&stub) => here,
            never = owners.as_mut().then(|()| pending()) => never,
        };
        match here.as_ref().map(|it| it.status) {
            Ok(Status::Tainted) | Err(_) => _ = timeout(DETAILS_WAIT, owners.as_mut()).await,
            Ok(_) => owners.as_mut().await,
        }
        combine(owners.take_output().flatten(), here)
    }
}

/// What is known `here` of another gateway's answer, with that gateway's own word, unless it is silent.
fn combine(
    owners: Option<Result<Known, Unsure>>,
    here: Result<Known, Unsure>,
) -> Result<Known, Unsure> {
    let warns = |it: &Result<Known, Unsure>| {
        it.as_ref().map_or_else(|it| it.is_tainted, |it| it.status == Status::Tainted)
    };
    let is_tainted = warns(&here) || owners.as_ref().is_some_and(warns);
    let here = here.map_err(|unsure| Unsure { is_tainted, ..unsure })?;
    match owners.unwrap_or(Err(Unsure { cause: Obstacle::Silence, is_tainted })) {
        Ok(known) if is_tainted => Ok(Known { status: Status::Tainted, ..known }),
        Ok(known) => Ok(known),
        Err(_) if here.status == Status::Tainted => Ok(here),
        Err(_) if here.status >= Status::Checked && !is_tainted => Ok(here),
        Err(unsure) => Err(unsure),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_takes_a_majority_here_and_no_taint_that_either_gateway_knows_goes_unsaid() {
        use Status::*;
        let labels = [Unverified, Audited, Checked, Expired, Tainted];
        let labels = labels.map(|status| Ok(Known { status, ..Known::default() }));
        let refusals =
            [false, true].map(|is_tainted| Err(Unsure { cause: Obstacle::NoMajority, is_tainted }));
        let words = Vec::from_iter(labels.into_iter().chain(refusals));
        let warns = |it: &Result<Known, Unsure>| *it == words[4] || *it == words[6];
        for here in &words {
            for owners in words.iter().map(Some).chain([None]) {
                let said = combine(owners.cloned(), here.clone());
                let is_told =
                    said.as_ref().map_or_else(|it| it.is_tainted, |it| it.status == Tainted);
                assert_eq!(
                    is_told,
                    warns(here) || owners.is_some_and(warns),
                    "{here:?} {owners:?}"
                );
                assert!(here.is_ok() || said.is_err());
                assert!(said != words[1] || owners == Some(&words[1]));
                assert!(said.is_ok() || here.is_err() || !owners.is_some_and(Result::is_ok));
            }
        }
    }
}
