//! What gateways ask each other about answers, since a user may turn to any of them.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_protocol::{decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::task::spawn_blocking;

use super::{Api, CheckError, limits::FULL_CHECKS};
use crate::{
    gateway::answers::{Status, Stub},
    operator::UserId,
};

pub const ANSWERS_PER_LIST: usize = 500;

/// What one gateway asks another.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Question {
    /// The reply is a [`View`] with a [`Status`].
    Status(Stub),
    /// The reply is a [`View`] with the user's earliest tainted answers from that time on: one
    /// more than fit a list, if there are so many.
    Tainted(UserId, u64),
    /// For the gateway that gave the answer. The reply is a `Result<(), CheckRefusal>`.
    Check(Stub),
}

impl Question {
    fn max_wait(self) -> Duration {
        match self {
            // Enough for the other gateway to wait out two reads of the ledger.
            Self::Status(_) => Duration::from_secs(4),
            // It may also have to scan its book, or to finish the answer's own audits.
            Self::Tainted(..) | Self::Check(_) => Duration::from_secs(8),
        }
    }
}

/// What one gateway knows.
#[derive(Serialize, Deserialize)]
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

impl Api {
    /// The reply to another gateway's question; empty if it is not one.
    pub async fn reply(&self, question: Bytes) -> Bytes {
        let book = self.book.clone();
        let reply = match decode(&question) {
            Ok(Question::Status(stub)) => {
                let current = self.catch_up(Instant::now()).await;
                spawn_blocking(move || encode(&View { value: book.status(&stub), current }))
            }
            Ok(Question::Tainted(user, from_ms)) => {
                let current = self.catch_up(Instant::now()).await;
                let turn = self.scan.clone().lock_owned().await;
                spawn_blocking(move || {
                    let value = book.tainted(user, from_ms, ANSWERS_PER_LIST + 1);
                    drop(turn);
                    encode(&View { value, current: current && !book.disk_failing() })
                })
            }
            Ok(Question::Check(stub)) => return encode(&self.check_own(stub).await),
            Err(_) => return Bytes::new(),
        };
        reply.await.unwrap_or_default()
    }

    async fn check_own(&self, stub: Stub) -> Result<(), CheckRefusal> {
        if !self.book.gave(&stub) {
            return Err(CheckRefusal::Core(CheckError::TooOld));
        }
        if !self.limits.full_checks.allows(stub.user, FULL_CHECKS, Instant::now()) {
            return Err(CheckRefusal::OverQuota);
        }
        let begun = self.core.check_in_full(stub.serial).await;
        let refund = |_: &_| self.limits.full_checks.refund(stub.user, FULL_CHECKS);
        begun.inspect_err(refund).map_err(CheckRefusal::Core)
    }

    /// Asks one gateway, which may be this one.
    pub(super) async fn ask<T: DeserializeOwned>(&self, gateway: u16, what: Question) -> Option<T> {
        let reply = if gateway == self.book.gateway() {
            self.reply(encode(&what)).await
        } else {
            self.core.ask_gateway(gateway, encode(&what), what.max_wait()).await?
        };
        decode(&reply).ok()
    }

    /// Each gateway's reply, in the order of the pool file.
    pub(super) async fn ask_all<T: DeserializeOwned>(&self, what: Question) -> Vec<Option<T>> {
        join_all((0..self.pool().gateways.len() as u16).map(|index| self.ask(index, what))).await
    }

    /// What the pool knows of an answer. None if only the gateway that gave it could say, and that
    /// one is silent.
    pub(super) async fn status(&self, stub: Stub) -> Option<View<Status>> {
        let question = Question::Status(stub);
        let here: View<Status> = self.ask(self.book.gateway(), question).await?;
        let settles_it = |view: &View<Status>, gateway| match view.value {
            Status::Tainted => true,
            Status::Expired => view.current,
            _ => view.current && gateway == stub.gateway,
        };
        if settles_it(&here, self.book.gateway()) {
            return Some(here);
        }
        let views = if here.current {
            vec![Some(here), Some(self.ask(stub.gateway, question).await?)]
        } else {
            // Without the ledger, another gateway may know of a verdict that this one missed.
            let all = self.ask_all::<View<Status>>(question).await;
            let owner_replied = all.get(usize::from(stub.gateway)).is_some_and(Option::is_some);
            let is_final = |view: &View<Status>| view.value >= Status::Expired;
            (owner_replied || all.iter().flatten().any(is_final)).then_some(all)?
        };
        views.into_iter().flatten().reduce(|first, second| View {
            value: first.value.max(second.value),
            current: first.current || second.current,
        })
    }
}
