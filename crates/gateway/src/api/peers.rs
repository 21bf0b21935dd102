//! What gateways ask each other about answers, since a user may turn to any of them.

pub(super) mod question;
mod regions;

use std::{
    collections::{BTreeMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_dispatch::CheckError;
use hearthmesh_host::{Keyring, copies, operator::UserId};
use hearthmesh_protocol::{Flag, LedgerTime, Roster, Serial, Signature, decode, encode};
use hearthmesh_trust::{Answers, Receipt};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;

pub use self::question::Question;
use super::{
    admission::{Admission, FULL_CHECKS},
    feed::Feed,
    kept_responses::Store,
    look_up::LookUps,
};
use crate::{
    answers::{AnswerBook, Reader},
    core::Gateway,
};

pub const BEHIND: &str = "this gateway is catching up after a start, and needs a majority of verifiers \
                          or a running gateway for that; try another, or again shortly";
pub const ANSWERS_PER_LIST: usize = 500;
const CHECK_COMMIT_WAIT: Duration = Duration::from_secs(2);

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
    /// The epoch of that roster, and the ledger's time.
    pub time: Option<LedgerTime>,
    /// The verifiers' date, as far as it knows.
    pub date_ms: u64,
    /// Those that it knows of, which may be more than that roster has.
    pub flags: Vec<Flag>,
    /// Those that it holds of other runs' answers, so that the asker can warn of its own.
    pub taints: Vec<Answers>,
    /// What it knows to be revoked, which may be more than the ledger does.
    pub revoked: BTreeMap<Serial, Signature>,
    /// Its pool file, which lists the keys that have signed all this.
    pub pool: String,
}

/// This gateway's side of those questions.
pub(crate) struct Peers {
    pub core: Arc<Gateway>,
    pub book: Arc<AnswerBook>,
    pub keyring: Arc<Keyring>,
    pub feed: Arc<Feed>,
    pub admission: Arc<Admission>,
    pub(super) usage_table: Arc<copies::Table>,
    pub(super) responses: Arc<Store>,
    pub(super) look_ups: Arc<LookUps>,
    /// Tells this process from the gateway's earlier and later ones.
    pub(super) run: u64,
}

impl Peers {
    /// The reply to another gateway's question; empty if it is not one, or the disk has failed.
    pub async fn reply(self: Arc<Self>, question: Bytes) -> Bytes {
        let list = |reader, user, from_ms| {
            self.look_ups.tainted(reader, user, from_ms, ANSWERS_PER_LIST + 1, self.gateways())
        };
        let reply = async {
            Some(match decode(&question).ok()? {
                Question::Tainted(user, from_ms) => {
                    encode(&list(Reader::List, user, from_ms).await?)
                }
                Question::Followed(user, from_ms) => {
                    encode(&list(Reader::Follower, user, from_ms).await?)
                }
                Question::TaintCount => encode(&self.taint_count()),
                Question::Vouch(run, answer) => encode(&self.core.vouches_for(run, answer)),
                Question::Check(receipt) => encode(&self.check_own(&receipt).await),
                Question::Response(user, id) => {
                    let json = self.responses.read(user, &id).await?;
                    // Until it has caught up, it may lack the secret of an old file.
                    (json.is_some() || !self.is_behind()).then(|| encode(&json))?
                }
                Question::Delete(user, id) => encode(&self.responses.delete(user, &id).await?),
                Question::Copies(kind, call) => encode(&self.answer_copies(kind, call).await?),
                Question::Nearness(versions) => {
                    encode(&self.core.members.lock().presences.nearness.news(&versions))
                }
                Question::Roster(version) => encode(&self.brief(version)),
                Question::Updates(version) => {
                    encode(&self.core.ledger.updates.lock().after(version))
                }
            })
        };
        reply.await.unwrap_or_default()
    }

    /// Takes another gateway's `flags`, unless the verifiers did not sign them all.
    pub(super) fn heed(&self, flags: &[Flag]) -> bool {
        let (mut known, pool) = (HashSet::<_>::from_iter(self.book.flags()), self.keyring.pool());
        let are_signed = flags
            .iter()
            .all(|it| !known.insert(*it) || pool.evidence_keys().any(|key| it.is_from(key)));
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
            time: self.book.with(|book, now_ms| book.ledger_time(now_ms)),
            date_ms: self.keyring.date_ms(),
            flags: self.book.flags(),
            taints: self.book.with(|book, _| book.heard_taints()),
            revoked: self.keyring.revocations.all(),
            pool: self.keyring.pool_to_pass_on().text.clone(),
        }
    }

    /// A number that changes with each start, each flag and each answer that an audit taints.
    fn taint_count(&self) -> u64 {
        self.book.taint_count().wrapping_add(self.feed.taint_count.load(Relaxed))
    }

    async fn check_own(&self, receipt: &Receipt) -> Result<(), CheckRefusal> {
        let (user, number) = (UserId(receipt.user), receipt.id.number);
        let row = self.book.with(|book, _| book.row(receipt.id));
        let failure = row.check.map(|it| it.failure);
        let time = self.book.with(|book, now_ms| book.ledger_time(now_ms));
        let has_expired = time.is_some_and(|it| receipt.id.expires_ms < it.horizon_ms);
        if receipt.id.run != self.book.run
            || has_expired
            || failure == Some(Some(CheckError::TooOld))
        {
            return Err(CheckRefusal::Core(CheckError::TooOld));
        } else if failure == Some(None) {
            return Ok(());
        } else if !row.is_route_complete() {
            return Err(CheckRefusal::Core(CheckError::NotEnded));
        } else if self.admission.spend(user, FULL_CHECKS, 1).is_err() {
            return Err(CheckRefusal::OverQuota);
        }
        let begun = self.core.check_in_full(number);
        if begun.is_err() {
            self.admission.correct(user, FULL_CHECKS, 1, 0);
        }
        if self.core.has_lease() {
            // That commits how the check stands, so that every gateway shows it from now on.
            _ = timeout(CHECK_COMMIT_WAIT, self.look_ups.look_up(receipt)).await;
        }
        begun.map_err(CheckRefusal::Core)
    }

    /// How many the pool has now.
    pub(super) fn gateways(&self) -> u16 {
        self.keyring.pool().gateways.len() as u16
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
        join_all((0..self.gateways()).map(|index| self.ask(index, what.clone()))).await
    }
}
