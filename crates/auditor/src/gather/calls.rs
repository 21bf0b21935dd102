//! An auditor's calls to volunteers, and how long it waits for each.

use std::{future::pending, pin::pin, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use hearthmesh_protocol::{
    ABSENCE_MAX_MS, PublicKey, decode, encode,
    message::{Open, Opening, ToVolunteer},
};
use hearthmesh_transport::Link;
use tokio::time::{Instant, sleep, timeout};

use crate::volunteers::Volunteers;

#[cfg(test)]
mod tests;

/// A volunteer's time runs out in so many steps, of which a pause of this auditor takes only one.
const STEPS: u32 = 8;
const PING_TIMEOUT: Duration = Duration::from_millis(500);
/// Volunteers that are pinged to learn whether it is this auditor that is cut off.
const WITNESSES: usize = 32;

/// What the volunteer with this `key` shows within `limit`. None if it is silent.
pub(super) async fn open_within(
    volunteers: &Volunteers,
    key: PublicKey,
    wanted: Open,
    limit: Duration,
) -> Option<Opening> {
    within(limit, open(volunteers, key, wanted)).await
}

/// A timeout in [`STEPS`] parts, each of which starts only when this auditor runs.
async fn within<T>(limit: Duration, opening: impl Future<Output = T>) -> Option<T> {
    let mut opening = pin!(opening);
    for _ in 0..STEPS {
        if let Ok(opening) = timeout(limit / STEPS, &mut opening).await {
            return Some(opening);
        }
    }
    None
}

/// Waits for the volunteer's link if need be, and asks again if that link fails.
async fn open(volunteers: &Volunteers, key: PublicKey, wanted: Open) -> Opening {
    loop {
        let link = volunteers.wait_for(key).await;
        match link.call(encode(&ToVolunteer::Open(wanted)), Duration::MAX).await {
            Err(_) if link.is_closed() => {}
            reply => return reply.ok().and_then(|reply| decode(&reply).ok()).unwrap_or_default(),
        }
    }
}

/// Waits for `limit`, and as long again each time that the volunteer has been sending: a home line may take minutes
/// over the openings that were asked for earlier.
pub(super) async fn open_patiently(
    volunteers: &Volunteers,
    key: PublicKey,
    wanted: Open,
    limit: Duration,
) -> Option<Opening> {
    let last_round_at = Instant::now() + Duration::from_millis(ABSENCE_MAX_MS);
    let mut opening = pin!(open(volunteers, key, wanted));
    let mut busy_link = None;
    while Instant::now() < last_round_at {
        let before = volunteers.link(key).map(|link| (link.pieces_received(), link));
        let opening_or_none = async {
            tokio::select! {
                biased;
                opening = &mut opening => opening,
                () = has_sent_all(busy_link.take()) => Opening::default(),
            }
        };
        if let Some(opening) = within(limit, opening_or_none).await {
            return Some(opening);
        }
        let link = volunteers.link(key)?;
        match before.filter(|(_, earlier)| *earlier == link) {
            Some((pieces, _)) if link.pieces_received() > pieces => busy_link = Some(link),
            // On a new link it may only just have been asked again.
            None if link.pieces_received() > 0 => {}
            _ => return None,
        }
    }
    None
}

/// A call that may take a volunteer long to work out. It is waited for while it answers pings within `limit`, or sends.
pub(super) async fn call_while_there(
    volunteers: &Volunteers,
    key: PublicKey,
    message: &ToVolunteer,
    limit: Duration,
) -> Option<Opening> {
    let link = volunteers.link(key)?;
    let is_gone = async {
        loop {
            sleep(limit).await;
            if !is_heard(link.clone(), limit).await {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        reply = link.call(encode(message), Duration::MAX) => decode(&reply.ok()?).ok(),
        () = is_gone => None,
    }
}

/// Returns once all has come that a volunteer has queued on `link` by now, since its answer to a ping comes behind that.
async fn has_sent_all(link: Option<Link>) {
    let Some(link) = link else { return pending().await };
    if link.call(encode(&ToVolunteer::Ping), Duration::MAX).await.is_err() {
        pending().await
    }
}

pub(crate) async fn reaches_any(volunteers: &Volunteers) -> bool {
    let witnesses = volunteers.any(WITNESSES).into_iter().map(|it| is_heard(it, PING_TIMEOUT));
    witnesses.collect::<FuturesUnordered<_>>().any(async |is_heard| is_heard).await
}

/// The answer to a ping may wait behind a long opening.
async fn is_heard(link: Link, limit: Duration) -> bool {
    let pieces = link.pieces_received();
    let answer = link.call(encode(&ToVolunteer::Ping), limit).await;
    answer.is_ok() || link.pieces_received() > pieces
}
