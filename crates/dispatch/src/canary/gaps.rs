//! When the next live request might have come.
//!
//! Invariant: at every moment a canary is `SHARE` times as likely as a live request, as far as the
//! past tells. Then the past tells a volunteer nothing about which of the two has just come.
//!
//! After each trip, look up the `n` gaps that followed earlier trips at the same pace. The `k`-th
//! longest is proposed with chance `SHARE / k`, and the proposal lapses if a live request comes
//! first. If the coming gap is like those, it outlasts the `k`-th longest with chance
//! `k / (n + 1)`. So each of the `n` is equally likely to be the gap before a canary, whatever
//! their distribution. In a silence no canary is sent at all.

use rand::Rng;
use rustc_hash::FxHashMap;

use super::{SHARE, ring::Ring};

/// Gaps remembered for each pace.
const REMEMBERED: usize = 128;

/// The sum of `1 / k` up to `REMEMBERED` is below this.
const HARMONIC_BOUND: f64 = 5.5;

/// Trips over which the two paces are averaged: one to notice a burst, one to tell it from luck.
const SPANS: [f64; 2] = [3.0, 24.0];

/// Longer gaps count as this long. It bounds the number of paces.
const LONGEST_US: u64 = 1 << 30;

/// What followed earlier trips.
#[derive(Default)]
pub(super) struct Gaps {
    by_pace: FxHashMap<Pace, Ring<u32, REMEMBERED>>,
    last_trip_us: Option<u64>,
    /// Running means of the logarithm of the gap, so that one silence is soon forgotten.
    log_gaps: [f64; 2],
}

/// The typical recent gap over each of `SPANS`, in octaves.
type Pace = [u8; 2];

impl Gaps {
    /// Learns from a live request.
    pub(super) fn handle_live(&mut self, now_us: u64) {
        if let Some(gap_us) = self.gap_us(now_us) {
            self.by_pace.entry(self.pace()).or_default().push(gap_us);
        }
        self.handle_trip(now_us);
    }

    /// Canaries are part of the past that volunteers see, so they too set the pace.
    pub(super) fn handle_trip(&mut self, now_us: u64) {
        if let Some(gap_us) = self.gap_us(now_us) {
            let log_gap = f64::from(gap_us + 1).log2();
            let is_first = self.log_gaps == [0.0; 2];
            for (mean, span) in self.log_gaps.iter_mut().zip(SPANS) {
                *mean += (log_gap - *mean) / if is_first { 1.0 } else { span };
            }
        }
        self.last_trip_us = Some(now_us);
    }

    /// When to send a canary, unless a live request comes first. Call it once after each trip.
    pub(super) fn propose(&self, rng: &mut impl Rng) -> Option<u64> {
        let mut left = rng.random::<f64>() / SHARE;
        if left > HARMONIC_BOUND {
            return None;
        }
        let gaps_us = self.by_pace.get(&self.pace())?.values();
        let k = (1..=gaps_us.len()).find(|&k| {
            left -= 1.0 / k as f64;
            left < 0.0
        })?;
        let gap_us = *gaps_us.to_vec().select_nth_unstable(gaps_us.len() - k).1;
        Some(self.last_trip_us? + u64::from(gap_us))
    }

    fn gap_us(&self, now_us: u64) -> Option<u32> {
        Some(now_us.saturating_sub(self.last_trip_us?).min(LONGEST_US) as u32)
    }

    fn pace(&self) -> Pace {
        self.log_gaps.map(|mean| mean as u8)
    }
}
