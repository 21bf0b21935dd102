//! Known bugs of rejoining, put back by falsifying what replicas tell each other.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use hearthmesh_ledger::{
    Network, Seat,
    rejoin::Condition,
    wire::{Reply, Request, Stamped, Testimony},
};

use crate::Bug;

pub struct Falsifier {
    pub network: Arc<dyn Network>,
    pub bug: Option<Bug>,
}

impl Network for Falsifier {
    fn call(&self, to: Seat, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            if self.bug == Some(Bug::VoteWithEmptyDisk)
                && let Some(reply) = false_testimony(&request)
            {
                return Some(reply);
            }
            let reply = self.network.call(to, request).await?;
            Some(if self.bug == Some(Bug::ForgottenPromise) {
                without_news(reply, to)
            } else {
                reply
            })
        })
    }
}

/// The known bug of plain Raft: every survey is told at once that there is nothing to know.
fn false_testimony(request: &[u8]) -> Option<Bytes> {
    let Stamped { known, holds, message: Request::Testify } = Stamped::decode(request)? else {
        return None;
    };
    let vote = openraft::impls::leader_id_adv::LeaderId { term: 0, node_id: 0 };
    let testimony = Testimony {
        known: known.clone(),
        condition: Condition::Whole,
        vote,
        last: None,
        lacks: None,
        pinned: 0,
    };
    Some(Stamped { known, holds, message: Reply::Testimony(testimony) }.encode())
}

/// The known bug of a survey without a tally: replies do not tell of other replicas' restarts.
fn without_news(reply: Bytes, from: Seat) -> Bytes {
    let Some(mut stamped) = Stamped::<Reply>::decode(&reply) else { return reply };
    for (seat, life) in stamped.known.0.iter_mut().enumerate() {
        if seat != from && !matches!(stamped.message, Reply::Testimony(_)) {
            *life = Default::default();
        }
    }
    stamped.encode()
}
