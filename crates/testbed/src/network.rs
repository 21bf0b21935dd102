//! A network that delays, drops, repeats and reorders messages, and can be cut in either direction.

use std::{future::pending, time::Duration};

use hearthmesh_ledger::Seat;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

/// The state of all links.
#[derive(Debug, Default)]
pub struct Weather {
    /// Directed links that carry nothing, once for each fault that cuts them.
    pub cuts: Vec<(Seat, Seat)>,
    /// Whether a message waits for a short cut to heal, as over TCP, or is lost.
    pub retransmits: bool,
    /// One way, for most messages.
    pub delay_ms: u64,
    /// The share of messages that are lost, and also of those repeated, and of those held up.
    pub mishaps: f64,
}

/// The links between all nodes. Verifiers go by their seats, and any other nodes by the numbers after those.
pub struct Links {
    /// How they behave at present.
    pub weather: Mutex<Weather>,
    rng: Mutex<ChaCha8Rng>,
}

impl Links {
    pub(crate) fn new(rng: ChaCha8Rng) -> Self {
        let weather = Weather { delay_ms: 2, ..Weather::default() };
        Self { weather: Mutex::new(weather), rng: Mutex::new(rng) }
    }

    /// The source of every chance event in one simulation.
    pub fn rng(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.rng.lock()
    }

    /// Sleeps for up to `longest_ms`, and often for much less, so that events both collide and settle.
    pub async fn wait_up_to(&self, longest_ms: u64) {
        let share: f64 = self.rng().random();
        sleep(Duration::from_millis(longest_ms).mul_f64(share * share)).await;
    }

    /// Returns when a message arrives, which may be never.
    pub async fn carry(&self, from: Seat, to: Seat) {
        let usual_ms = self.weather.lock().delay_ms;
        let longest_ms = if self.mishap() { 3000 } else { usual_ms };
        let delay_ms = self.rng().random_range(usual_ms / 2..=longest_ms);
        sleep(Duration::from_millis(delay_ms)).await;
        let is_cut = || self.weather.lock().cuts.contains(&(from, to));
        let retransmits = self.weather.lock().retransmits;
        for backoff_ms in [200, 400, 800, 1600] {
            if retransmits && is_cut() {
                sleep(Duration::from_millis(backoff_ms)).await;
            }
        }
        if self.mishap() || is_cut() {
            pending().await
        }
    }

    /// Draws whether a message is lost, or repeated, or held up.
    pub fn mishap(&self) -> bool {
        let share = self.weather.lock().mishaps;
        self.rng().random_bool(share)
    }

    /// Cuts these directed `links` once more, or once less.
    pub fn set_cut(&self, links: &[(Seat, Seat)], on: bool) {
        let cuts = &mut self.weather.lock().cuts;
        for link in links {
            match cuts.iter().position(|cut| cut == link) {
                Some(place) if !on => drop(cuts.swap_remove(place)),
                _ => cuts.push(*link),
            }
        }
    }
}
