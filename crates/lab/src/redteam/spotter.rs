//! What a cheater can learn on the job. Its only labels are the hops that it is asked to open,
//! among which are all injected canaries.
//!
//! It is naive Bayes over binned clues, which learns from a few dozen openings and is cheap enough
//! for the simulator.

use std::collections::VecDeque;

use hearthmesh_protocol::RequestId;
use rustc_hash::FxHashMap;

const CLUES: usize = 8;
const BINS: usize = 32;

/// Hops for which an opening is still awaited.
const AWAITED: usize = 512;
/// Scores among which a new one is ranked.
const RANKED: usize = 128;
/// Inputs remembered before it starts afresh.
const INPUTS: usize = 16_384;
/// A bin starts as if it had seen this many average hops.
const PRIOR_HOPS: f32 = 30.0;

/// How a request compares with the latest others.
#[derive(Clone, Copy, Debug, Default)]
pub struct Guess {
    /// The share of them that looked less likely to be checked.
    pub rank: f32,
}

impl Guess {
    /// Among the fifth most likely to be checked: a little more than the share that is.
    pub fn is_worth_sparing(self) -> bool {
        self.rank > 0.8
    }

    /// Among the 2% most likely, which is the share of injected canaries.
    pub fn is_canary(self) -> bool {
        self.rank > 0.98
    }
}

/// Learns from sizes, timing, source, rate and repeats which requests get checked.
#[derive(Clone, Debug, Default)]
pub struct Spotter {
    bins: [[Tally; BINS]; CLUES],
    total: Tally,
    awaited: VecDeque<(RequestId, [u8; CLUES])>,
    scores: VecDeque<f32>,
    times_seen: FxHashMap<u64, u32>,
    last_us: u64,
    last_rows: u32,
    mean_gap_us: f32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    hops: u32,
    opened: u32,
}

impl Spotter {
    /// Guesses at a job before computing it. `input` is any hash of the ticket's input.
    pub fn handle_job(
        &mut self,
        now_us: u64,
        request: RequestId,
        gateway: u16,
        rows: u32,
        input: u64,
    ) -> Guess {
        let clues = self.bin(now_us, gateway, rows, input);
        let usual = (self.total.opened + 1) as f32 / (self.total.hops + 2) as f32;
        let mut score = 1.0;
        for (bins, clue) in self.bins.iter_mut().zip(clues) {
            let bin = &mut bins[usize::from(clue)];
            score *= (bin.opened as f32 / usual + PRIOR_HOPS) / (bin.hops as f32 + PRIOR_HOPS);
            bin.hops += 1;
        }
        self.total.hops += 1;
        let below = self.scores.iter().filter(|other| **other < score).count();
        self.scores.push_front(score);
        self.scores.truncate(RANKED);
        self.awaited.push_front((request, clues));
        self.awaited.truncate(AWAITED);
        Guess { rank: below as f32 / self.scores.len() as f32 }
    }

    /// Learns from being asked to open `request`.
    pub fn handle_open(&mut self, request: RequestId) {
        let place = self.awaited.iter().position(|(awaited, _)| *awaited == request);
        let Some((_, clues)) = place.and_then(|place| self.awaited.remove(place)) else { return };
        self.total.opened += 1;
        for (bins, clue) in self.bins.iter_mut().zip(clues) {
            bins[usize::from(clue)].opened += 1;
        }
    }

    fn bin(&mut self, now_us: u64, gateway: u16, rows: u32, input: u64) -> [u8; CLUES] {
        if self.times_seen.len() == INPUTS {
            self.times_seen.clear();
        }
        let times_seen = self.times_seen.entry(input).or_default();
        *times_seen += 1;
        let gap_us = if self.total.hops == 0 { 0 } else { now_us.saturating_sub(self.last_us) };
        self.mean_gap_us += (gap_us as f32 - self.mean_gap_us) / 16.0;
        let octave = |value: u64| u64::from((value + 1).ilog2());
        let clues = [
            octave(u64::from(rows).pow(2)),
            u64::from(rows % 2) + 2 * u64::from(rows == self.last_rows),
            octave(gap_us),
            octave(self.mean_gap_us as u64),
            now_us % 1_000_000 / (1_000_000 / BINS as u64),
            u64::from(gateway) % BINS as u64,
            octave(u64::from(*times_seen - 1)),
            // A popular input that is always opened gives itself away.
            if *times_seen > 1 { 1 + input % (BINS as u64 - 1) } else { 0 },
        ];
        (self.last_us, self.last_rows) = (now_us, rows);
        clues.map(|clue| clue.min(BINS as u64 - 1) as u8)
    }
}
