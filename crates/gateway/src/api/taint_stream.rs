//! A user's tainted answers as server-sent events: first those so far, and then each new one.
//!
//! Invariants:
//! - An event comes only once a majority has its taint. In an outage the stream stays open, and waits.
//! - One stream tells of each answer once. A new one begins again, so nothing is missed in between: a verdict
//!   taints old answers, and no time or number could say where a reader left off.
//! - Each gateway is followed by itself, so one that is silent delays no other's answers.
//! - An index is scanned only after its gateway has had a new taint or flag, or a scan has fallen short.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use axum::{
    http::HeaderMap,
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
};
use futures::{
    StreamExt,
    stream::{self, BoxStream, SelectAll},
};
use hearthmesh_host::operator::UserId;
use hearthmesh_trust::{Numbers, RunId};
use parking_lot::Mutex;
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};

use super::{
    look_up::{List, Listed},
    peers::Question,
    shown::{Page, signed},
    state::Api,
};

/// A further one ends the oldest, since nothing shows for many minutes that a reader has vanished.
const STREAMS_MAX: usize = 8;
/// As often as a user may ask for the list.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Shared by a stream's sources, since two gateways have each answer.
type Told = Arc<Mutex<HashMap<RunId, Numbers>>>;

struct Follower {
    api: Arc<Api>,
    /// The request's, whose token may be revoked meanwhile.
    headers: HeaderMap,
    user: UserId,
    from_ms: u64,
    /// One for each gateway.
    sources: SelectAll<BoxStream<'static, Listed>>,
    told: Told,
}

/// The user's tainted answers in one gateway's index.
struct Source {
    api: Arc<Api>,
    gateway: u16,
    user: UserId,
    from_ms: u64,
    ticks: Interval,
    /// That gateway's count of taints, as of the last scan that missed nothing.
    count: Option<u64>,
    /// Where the scan that is under way goes on.
    next_from_ms: Option<u64>,
    told: Told,
    waiting: VecDeque<Listed>,
}

/// For the answers that `user` began to get from `from_ms` on.
pub fn open(api: Arc<Api>, headers: HeaderMap, user: UserId, from_ms: u64) -> Response {
    let place = api.taint_streams.take(user, STREAMS_MAX);
    let follower =
        Follower { api, headers, user, from_ms, sources: SelectAll::new(), told: Told::default() };
    let events = stream::unfold(follower, async |mut it| Some((it.next().await?, it)));
    let events = events.take_until(place);
    let events = Sse::new(events).keep_alive(KeepAlive::default());
    // Without this header, nginx holds the events back.
    ([("x-accel-buffering", "no")], events).into_response()
}

impl Follower {
    /// None once the token is no longer good.
    async fn next(&mut self) -> Option<Result<Event, axum::Error>> {
        loop {
            for gateway in self.sources.len() as u16..self.api.peers.gateways() {
                let source = Source::new(self, gateway);
                self.sources.push(
                    stream::unfold(source, async |mut it| Some((it.next().await, it))).boxed(),
                );
            }
            let next = timeout(ASK_EVERY, self.sources.next()).await;
            self.api.caller(&self.headers).ok()?;
            if let Ok(Some(Listed { receipt, reading, .. })) = next {
                let receipt = signed(&self.api, &receipt, &reading);
                return Some(Event::default().event("tainted").json_data(receipt));
            }
        }
    }
}

impl Source {
    fn new(follower: &Follower, gateway: u16) -> Self {
        let mut ticks = interval(ASK_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            api: follower.api.clone(),
            gateway,
            user: follower.user,
            from_ms: follower.from_ms,
            ticks,
            count: None,
            next_from_ms: None,
            told: follower.told.clone(),
            waiting: VecDeque::new(),
        }
    }

    async fn next(&mut self) -> Listed {
        loop {
            if let Some(listed) = self.waiting.pop_front() {
                return listed;
            }
            match self.next_from_ms.take() {
                Some(from_ms) => self.read_page(from_ms).await,
                None => self.look_for_news().await,
            }
        }
    }

    async fn look_for_news(&mut self) {
        self.ticks.tick().await;
        let count = self.api.peers.ask(self.gateway, Question::TaintCount).await;
        if count != self.count && self.api.core.has_lease() {
            // A gateway that is silent gives a count again when it is back, which begins another scan.
            (self.count, self.next_from_ms) = (count, count.and(Some(self.from_ms)));
        }
    }

    async fn read_page(&mut self, from_ms: u64) {
        let list: Option<List> =
            self.api.peers.ask(self.gateway, Question::Followed(self.user, from_ms)).await;
        let is_whole = |it: &List| it.is_current && it.answers.iter().all(|it| it.is_committed);
        if !list.as_ref().is_some_and(is_whole) {
            self.count = None;
        }
        let page = Page::of(vec![list], from_ms);
        let mut told = self.told.lock();
        self.next_from_ms = page.next_from_ms;
        let is_new = |Listed { receipt, is_committed, .. }: &Listed| {
            *is_committed && told.entry(receipt.id.run).or_default().insert(receipt.id.number)
        };
        self.waiting.extend(page.answers.into_iter().filter(is_new));
    }
}
