//! Connections that have not yet shown that they belong: handshakes, and strangers' links.
//!
//! Invariant: at most `seats` of them exist. When one more comes, the oldest from the address that
//! holds the most seats gives way, so a flood from a few addresses only displaces itself.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// How long a handshake may take, and after it a stranger's hello.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Lobby {
    seats: usize,
    seated: Mutex<Seated>,
}

#[derive(Default)]
struct Seated {
    /// By address, then by order of arrival. Dropping a sender evicts its connection.
    by_origin: HashMap<Origin, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    arrivals: u64,
}

/// Where a connection came from; `None` through a relay.
pub(crate) type Origin = Option<IpAddr>;

/// A place in the lobby, given up on drop.
pub(crate) struct Seat {
    lobby: Arc<Lobby>,
    origin: Origin,
    arrival: u64,
    evicted: oneshot::Receiver<()>,
}

impl Lobby {
    pub fn new(seats: usize) -> Arc<Self> {
        Arc::new(Self { seats, seated: Mutex::default() })
    }

    pub fn enter(self: &Arc<Self>, origin: Origin) -> Seat {
        let origin = origin.map(subscriber);
        let mut seated = self.seated.lock();
        if seated.count >= self.seats {
            let oldest_of_most = seated.by_origin.iter().filter_map(|(origin, seats)| {
                Some((seats.len(), std::cmp::Reverse(*seats.keys().next()?), *origin))
            });
            if let Some((_, arrival, origin)) = oldest_of_most.max() {
                seated.remove(origin, arrival.0);
            }
        }
        let (evict, evicted) = oneshot::channel();
        let arrival = seated.arrivals;
        seated.arrivals += 1;
        seated.count += 1;
        seated.by_origin.entry(origin).or_default().insert(arrival, evict);
        Seat { lobby: self.clone(), origin, arrival, evicted }
    }
}

/// One IPv6 subscriber has a whole /64 to dial from.
fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(v6) => IpAddr::V6((v6.to_bits() >> 64 << 64).into()),
        v4 => v4,
    }
}

impl Seated {
    fn remove(&mut self, origin: Origin, arrival: u64) {
        let Some(seats) = self.by_origin.get_mut(&origin) else { return };
        self.count -= usize::from(seats.remove(&arrival).is_some());
        if seats.is_empty() {
            self.by_origin.remove(&origin);
        }
    }
}

impl Seat {
    /// What `step` gives, unless it fails, takes too long or the seat goes to a newcomer first.
    pub async fn wait_for<T>(&mut self, step: impl Future<Output = io::Result<T>>) -> Option<T> {
        tokio::select! {
            done = tokio::time::timeout(PATIENCE, step) => done.ok()?.ok(),
            _ = &mut self.evicted => None,
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.lobby.seated.lock().remove(self.origin, self.arrival);
    }
}
