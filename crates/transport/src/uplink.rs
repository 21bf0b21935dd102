//! A home's upload speed, for a [`Wire`](crate::Wire) to put on a node.
//!
//! Invariant: links that have something to send get equal shares, as TCP's connections roughly do. So a
//! small frame waits behind a large one only on its own link.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// What a link sends in one turn.
pub(crate) const TURN_BYTES: usize = 16 << 10;
/// Timers fire late. A link makes up for so much of that, or the line would be slower than it is said to be.
const CATCH_UP: Duration = Duration::from_millis(20);

/// A line of one speed.
pub struct Uplink {
    bytes_per_s: f64,
    /// When all turns that have begun are over.
    free_at: Mutex<Instant>,
}

impl Uplink {
    /// One that is idle.
    pub fn new(bytes_per_s: f64) -> Self {
        Self { bytes_per_s, free_at: Mutex::new(Instant::now()) }
    }

    /// Waits until `bytes` have left that were `ready` to at that time, and says when the last did.
    pub(crate) async fn carry(&self, mut bytes: usize, mut ready: Instant) -> Instant {
        while bytes > 0 {
            let turn_bytes = bytes.min(TURN_BYTES);
            bytes -= turn_bytes;
            ready = self.book(turn_bytes, ready.max(Instant::now() - CATCH_UP));
            if ready > Instant::now() {
                sleep_until(ready).await;
            }
        }
        ready
    }

    fn book(&self, bytes: usize, ready: Instant) -> Instant {
        let mut free_at = self.free_at.lock();
        *free_at = ready.max(*free_at) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        *free_at
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// The milliseconds after which each of these frames has left, if all are sent at once on their own links.
    async fn times_ms(mbit: f64, frames_bytes: &[usize]) -> Vec<u128> {
        let (uplink, began) = (Uplink::new(mbit * 1e6 / 8.0), Instant::now());
        let each = frames_bytes.iter().map(async |bytes| {
            uplink.carry(*bytes, began).await;
            began.elapsed().as_millis()
        });
        join_all(each).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_has_its_speed_though_a_turn_is_shorter_than_a_timers_tick() {
        for (mbit, expected_ms) in [(20.0, 2800), (140.0, 400), (1000.0, 56)] {
            let took_ms = times_ms(mbit, &[7_000_000]).await[0];
            assert!(took_ms.abs_diff(expected_ms) <= 1, "{mbit}: {took_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn links_share_it_evenly_and_a_small_frame_waits_for_no_large_one() {
        let took_ms = times_ms(8.0, &[3_000_000, 1_000_000, 100]).await;
        for (took_ms, expected_ms) in took_ms.into_iter().zip([4000, 2000, 33]) {
            assert!(took_ms.abs_diff(expected_ms) <= 20, "{took_ms} for {expected_ms}");
        }
    }
}
