//! The admission queue for connections, on the links' port and on HTTP's alike.
//!
//! Anybody can open a connection, so each gets a [`Seat`]. Its task runs in a [`Lane`], where all
//! its time is charged to somebody, and it is closed if its seat is needed.
//!
//! Invariants:
//! - Room is made at the cost of whoever holds the most seats, idlest first. So a flood displaces
//!   only itself.
//! - A connection for which the pool is working goes last: closing those would waste all work under
//!   an overload.
//! - An address's new connections are seated no faster than its earlier ones get their first turn.
//!   The rest wait in a line of its own. The kernel's queue is everybody's, so it is kept empty.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    future::poll_fn,
    hash::{BuildHasher, Hash, RandomState},
    io,
    net::IpAddr,
    sync::{Arc, LazyLock},
    task::Poll,
    time::{Duration, Instant},
};

use async_task::Task;
use futures::{FutureExt, Stream, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::lane::{Lane, Party};

/// A handshake or two for each round of the node's other tasks.
pub(crate) const STRANGERS_SLICE: Duration = Duration::from_micros(500);
/// How long a handshake may take, and after it a stranger's hello.
pub(crate) const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const SEATED_PER_TURN: usize = 64;
/// In all lines together, besides those for which there are seats.
const WAITING_MAX: usize = 4_096;
/// Stands for the address of every connection whose own is not known.
const UNKNOWN: Party = 0;
/// A party with no work, whose turn comes once each of the others has had one.
const NOBODY: Party = 1;

/// One connection's place in the queue.
#[derive(Clone)]
pub struct Seat(Arc<Mutex<Standing>>);

struct Standing {
    /// Where its task is queued when it wakes.
    lane: Lane,
    party: Party,
    /// Whose seats it counts among. All connections of which that is not known count together.
    holder: Option<Party>,
    is_served: bool,
    /// When any of that last changed.
    since: Instant,
}

/// The party that an address stands for. One IPv6 subscriber has a whole /64 to dial from.
pub fn party_at(address: IpAddr) -> Party {
    match address.to_canonical() {
        IpAddr::V6(v6) => party_of(v6.to_bits() >> 64),
        v4 => party_of(v4),
    }
}

pub(crate) fn party_of(name: impl Hash) -> Party {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    HASHER.hash_one(name)
}

/// Runs `serve` for each of `arrivals`, in at most so many `seats`. They come with their addresses, if
/// those are known. Each begins in `lane`, where it works for its address.
pub async fn admit<C, F: Future<Output = ()> + Send + 'static>(
    (seats, lane): (usize, Lane),
    mut arrivals: impl Stream<Item = io::Result<(Option<Party>, C)>> + Unpin,
    serve: impl Fn(C, Seat) -> F,
) {
    let (mut seated, mut lines, mut count) = (Vec::new(), Lines::default(), 0usize);
    // Ends once the tasks that the party has in the lane have had a turn.
    let turn_of = |party| Seat::new(&lane, party).spawn(async move { party });
    // One for each line.
    let mut turns = FuturesUnordered::new();
    // Each seated connection holds a copy until it ends.
    let open = Arc::new(());
    loop {
        let address = tokio::select! {
            biased;
            Some(address) = turns.next() => address,
            arrival = arrivals.next() => match arrival {
                None => return,
                Some(Ok((address, connection))) => {
                    let address = address.unwrap_or(UNKNOWN);
                    if lines.waiting + Arc::strong_count(&open) > seats + WAITING_MAX {
                        lines.shorten();
                    }
                    if !lines.join(address, connection) {
                        continue;
                    }
                    address
                }
                // Most likely the process is out of descriptors before it is out of seats.
                Some(Err(error)) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    // If the lines have most of them, the few with seats may all be other people's.
                    if lines.waiting < Arc::strong_count(&open) {
                        thin(&mut seated, None);
                    }
                    lines.shorten();
                    tokio::time::sleep(Duration::from_millis(50)).await;
                    continue;
                }
            },
        };
        let Some(connections) = lines.next(address) else { continue };
        for connection in connections {
            count += 1;
            if count.is_multiple_of(SEATED_PER_TURN) {
                turn_of(NOBODY).await;
            }
            if seated.len() >= seats {
                thin(&mut seated, Some(seats));
            }
            let seat = Seat::new(&lane, address);
            let (work, open) = (serve(connection, seat.clone()), open.clone());
            seated.push((seat.clone(), seat.spawn(work.map(move |()| drop(open)))));
        }
        turns.push(turn_of(address));
    }
}

/// Connections that have no seat yet, by address and oldest first.
struct Lines<C> {
    each: FxHashMap<Party, VecDeque<C>>,
    waiting: usize,
}

impl<C> Default for Lines<C> {
    fn default() -> Self {
        Self { each: FxHashMap::default(), waiting: 0 }
    }
}

impl<C> Lines<C> {
    /// Whether it begins a new line.
    fn join(&mut self, address: Party, connection: C) -> bool {
        let is_new = !self.each.contains_key(&address);
        self.each.entry(address).or_default().push_back(connection);
        self.waiting += 1;
        is_new
    }

    /// Those that are seated in one turn. A line ends when it has none for a turn.
    fn next(&mut self, address: Party) -> Option<Vec<C>> {
        let Some(line) = self.each.get_mut(&address).filter(|line| !line.is_empty()) else {
            self.each.remove(&address);
            return None;
        };
        let count = line.len().min(SEATED_PER_TURN);
        self.waiting -= count;
        Some(line.drain(..count).collect())
    }

    /// Closes the oldest sixteenth of the longest line.
    fn shorten(&mut self) {
        if let Some(line) = self.each.values_mut().max_by_key(|line| line.len()) {
            self.waiting -= line.drain(..line.len().div_ceil(16)).count();
        }
    }
}

/// Leaves a sixteenth of all `seats` free, or else of those taken, so that one sort pays for many
/// arrivals. To drop a task is to close its connection.
fn thin(seated: &mut Vec<(Seat, Task<()>)>, seats: Option<usize>) {
    seated.retain(|(_, task)| !task.is_finished());
    let seats = seats.unwrap_or(seated.len());
    // The sorts are stable, so that among equals the idlest goes.
    seated.sort_by_cached_key(|(seat, _)| Reverse(seat.0.lock().since));
    // How many of the same kind come before it. Many whose kind is unknown count as one.
    let rank = |held: &mut FxHashMap<_, usize>, whose: Option<Party>| {
        let count = held.entry(whose).and_modify(|count| *count += 1).or_default();
        count.saturating_sub(if whose.is_none() { seats / 8 } else { 0 })
    };
    let [mut by_party, mut by_holder] = Default::default();
    // Of those that have no holder, the ones from the address with the most go first.
    seated.sort_by_cached_key(|(seat, _)| {
        rank(&mut by_party, Some(seat.0.lock().party).filter(|party| *party != UNKNOWN))
    });
    seated.sort_by_cached_key(|(seat, _)| {
        let Standing { holder, is_served, .. } = *seat.0.lock();
        (!is_served, rank(&mut by_holder, holder))
    });
    seated.truncate(seats - seats.div_ceil(16));
}

impl Seat {
    fn new(lane: &Lane, party: Party) -> Self {
        let (lane, since) = (lane.clone(), Instant::now());
        Self(Arc::new(Standing { lane, party, holder: None, is_served: false, since }.into()))
    }

    fn spawn<T: Send + 'static>(self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (runnable, task) = async_task::spawn(Box::pin(work), move |runnable| {
            let standing = self.0.lock();
            let (lane, party) = (standing.lane.clone(), standing.party);
            drop(standing);
            lane.push(party, runnable);
        });
        runnable.schedule();
        task
    }

    /// From now on the connection is `holder`'s, and works for `party` in `lane`. Waits for its turn.
    pub async fn queue_in(&self, lane: &Lane, party: Party, holder: Option<Party>) {
        let (lane, since) = (lane.clone(), Instant::now());
        *self.0.lock() = Standing { lane, party, holder, is_served: false, since };
        let mut has_queued = false;
        poll_fn(|cx| {
            if std::mem::replace(&mut has_queued, true) {
                return Poll::Ready(());
            }
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
    }

    /// Until it next [queues](Self::queue_in), it is a party by itself. That is for work which has been admitted:
    /// with one party's turns for all its streams, a busy user's would be the first to starve.
    pub fn take_own_turns(&self) {
        self.0.lock().party = party_of(Arc::as_ptr(&self.0));
    }

    /// Says whether the pool is working for it. From its next wake-up on, it runs in `lane`.
    pub fn set_served(&self, is_served: bool, lane: &Lane) {
        let mut standing = self.0.lock();
        (standing.is_served, standing.since) = (is_served, Instant::now());
        standing.lane = lane.clone();
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::pending,
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use futures::{future::BoxFuture, stream};
    use tokio::sync::{mpsc, oneshot, watch};

    use super::*;

    const FLOODER: Party = 7;
    const USER: Party = 8;

    type Work = BoxFuture<'static, ()>;

    /// Gives what dials the queue: each connection is the work that it brings.
    fn listen(seats: usize) -> impl Fn(Party, Work) {
        let (dial, mut dialled) = mpsc::unbounded_channel();
        let arrivals = stream::poll_fn(move |cx| dialled.poll_recv(cx));
        let lane = Lane::new(Duration::from_millis(1));
        tokio::spawn(admit((seats, lane), arrivals, |work: Work, _| work));
        move |from, work| _ = dial.send(Ok((Some(from), work)))
    }

    fn handshake(count: &AtomicUsize) {
        std::thread::sleep(Duration::from_micros(500));
        count.fetch_add(1, Relaxed);
    }

    /// How many handshakes are `done` when a connection that comes now gets its turn.
    async fn done_before_a_user(dial: impl Fn(Party, Work), done: Arc<AtomicUsize>) -> usize {
        let (tell, told) = oneshot::channel();
        dial(USER, async move { _ = tell.send(done.load(Relaxed)) }.boxed());
        told.await.expect("it is not closed")
    }

    #[tokio::test]
    async fn a_new_connection_does_not_wait_for_another_addresss_handshakes() {
        let (dial, done) = (listen(8_192), Arc::new(AtomicUsize::new(0)));
        for done in vec![done.clone(); 3 * WAITING_MAX] {
            dial(FLOODER, async move { handshake(&done) }.boxed());
        }
        let before = done_before_a_user(dial, done).await;
        assert!(before < 500, "{before}");
    }

    #[tokio::test]
    async fn nor_for_those_of_connections_that_were_silent_until_all_had_seats() {
        let (dial, done) = (listen(8_192), Arc::new(AtomicUsize::new(0)));
        let (go, (greet, mut greeted)) = (watch::Sender::new(false), mpsc::channel(2_000));
        for done in vec![done.clone(); 2_000] {
            let (mut go, greet) = (go.subscribe(), greet.clone());
            let work = async move {
                _ = greet.try_send(());
                _ = go.changed().await;
                handshake(&done);
            };
            dial(FLOODER, work.boxed());
        }
        for _ in 0..2_000 {
            greeted.recv().await;
        }
        go.send_replace(true);
        let before = done_before_a_user(dial, done).await;
        assert!(before < 500, "{before}");
    }

    #[tokio::test]
    async fn a_busy_users_streams_each_get_as_many_turns_as_anothers_only_one() {
        const STREAMS: usize = 100;
        let lane = Lane::new(Duration::from_millis(1));
        let stream = |user, chunks, sent: Arc<AtomicUsize>| {
            let seat = Seat::new(&lane, user);
            seat.take_own_turns();
            seat.spawn(async move {
                for _ in 0..chunks {
                    handshake(&sent);
                    tokio::task::yield_now().await;
                }
            })
        };
        let sent = Arc::new(AtomicUsize::new(0));
        let _busy = Vec::from_iter((0..STREAMS).map(|_| stream(FLOODER, 1_000, sent.clone())));
        stream(USER, 20, Arc::default()).await;
        assert!(sent.load(Relaxed) > 20 * STREAMS / 10, "{sent:?}");
    }

    #[tokio::test]
    async fn no_connection_is_closed_while_there_are_seats_for_all() {
        let (seats, (greet, mut greeted)) = (2 * WAITING_MAX, mpsc::unbounded_channel());
        let dial = listen(seats);
        for _ in 0..2 {
            for greet in vec![greet.clone(); seats] {
                dial(USER, async move { _ = greet.send(()) }.boxed());
            }
            let all = async {
                for _ in 0..seats {
                    greeted.recv().await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), all).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_flood_takes_no_seat_from_another_address_and_its_line_is_bounded() {
        let (dial, open) = (listen(64), Arc::new(()));
        let (held, mut closed) = oneshot::channel::<()>();
        dial(USER, pending().map(move |()| drop(held)).boxed());
        for open in vec![open.clone(); 5 * WAITING_MAX] {
            dial(FLOODER, pending().map(move |()| drop(open)).boxed());
        }
        done_before_a_user(&dial, Arc::default()).await;
        assert!(Arc::strong_count(&open) <= WAITING_MAX + 4 * SEATED_PER_TURN);
        assert_eq!(closed.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    }

    #[tokio::test]
    async fn a_line_that_has_taken_the_descriptors_gives_them_back_and_no_seat_does() {
        // Gives how many of the user's 200 seats outlast a want of descriptors.
        let kept_beside = async |flood: usize| {
            let (held, done) = (Arc::new(()), Arc::new(AtomicUsize::new(0)));
            let (tell, told) = oneshot::channel();
            let (dial, mut dialled) = mpsc::unbounded_channel();
            let arrivals = stream::poll_fn(move |cx| dialled.poll_recv(cx));
            let lane = Lane::new(Duration::from_millis(1));
            tokio::spawn(admit((8_192, lane), arrivals, |work: Work, _| work));
            let call = |from, work: Work| _ = dial.send(Ok((Some(from), work)));
            for held in vec![held.clone(); 200] {
                call(USER, pending().map(move |()| drop(held)).boxed());
            }
            done_before_a_user(call, Arc::default()).await;
            for done in vec![done; flood] {
                call(FLOODER, async move { handshake(&done) }.boxed());
            }
            _ = dial.send(Err(io::Error::other("too many open files")));
            call(USER, async move { _ = tell.send(()) }.boxed());
            told.await.unwrap();
            Arc::strong_count(&held) - 1
        };
        assert_eq!(kept_beside(2 * WAITING_MAX).await, 200);
        assert!(kept_beside(0).await < 200);
    }
}
