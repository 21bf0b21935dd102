//! The sizes that came next, at earlier times when traffic was most as it is now.
//!
//! A memory of the latest requests lags behind a change, and shares their luck. A volunteer who has
//! seen such traffic before does neither. Nor do precedents.
//!
//! Invariant: no request that is drawn is among the last `STRETCH * TOO_RECENT`.

use std::{collections::VecDeque, mem};

use rand::{Rng, seq::IndexedRandom};

/// Requests are remembered in stretches of so many, and so many stretches.
const STRETCH: usize = 64;
const REMEMBERED: usize = 2048;
/// The latest stretches are themselves part of the likeness that is looked for.
const TOO_RECENT: usize = 16;
/// The stretches that are drawn from.
const NEAREST: usize = 24;
/// Requests over which traffic is averaged: one span to tell where it is, one where it came from.
const SPANS: [f32; 2] = [256.0, 1024.0];
/// For each span: the share of each octave's half of sizes, and last the pace.
const TRAITS: usize = 16;

/// Scaled so that chance moves every trait about as far. Small, since all are searched.
type Likeness = [[i16; TRAITS]; SPANS.len()];

#[derive(Default)]
pub(super) struct Precedents {
    means: [[f32; TRAITS]; SPANS.len()],
    /// The stretch that is being filled, and what traffic was like before it.
    open: (Vec<u16>, Likeness),
    /// The latest is first, in both.
    stretches: VecDeque<Vec<u16>>,
    before_each: VecDeque<Likeness>,
    /// The sizes in the nearest stretches.
    foreseen: Vec<u16>,
}

impl Precedents {
    /// A live request has come, `gap_us` after the one before. True if that changed the forecast.
    pub(super) fn learn(&mut self, rows: u32, gap_us: u64) -> bool {
        let size = (super::sizes::band(rows) as usize).min(TRAITS - 2);
        for (means, span) in self.means.iter_mut().zip(SPANS) {
            // A mean that fades for ever would end among the denormal numbers, which are slow.
            means.iter_mut().for_each(|mean| *mean += (1e-12 - *mean) / span);
            means[size] += 1.0 / span;
            means[TRAITS - 1] += (gap_us as f32).sqrt() / span;
        }
        self.open.0.push(rows.try_into().unwrap_or(u16::MAX));
        if self.open.0.len() < STRETCH {
            return false;
        }
        let now = self.likeness();
        let (stretch, before) = mem::replace(&mut self.open, (Vec::with_capacity(STRETCH), now));
        self.stretches.truncate(REMEMBERED - 1);
        self.before_each.truncate(REMEMBERED - 1);
        self.stretches.push_front(stretch);
        self.before_each.push_front(before);
        self.foresee(&now);
        true
    }

    /// Empty until enough has been seen.
    pub(super) fn foreseen(&self) -> &[u16] {
        &self.foreseen
    }

    pub(super) fn draw(&self, rng: &mut impl Rng) -> Option<u32> {
        self.foreseen.choose(rng).map(|rows| u32::from(*rows))
    }

    fn likeness(&self) -> Likeness {
        self.means.map(|means| {
            let mut traits = means.map(f32::sqrt);
            traits[TRAITS - 1] = means[TRAITS - 1].max(1.0).ln();
            traits.map(|it| (512.0 * it) as i16)
        })
    }

    fn foresee(&mut self, now: &Likeness) {
        let distance = |then: &Likeness| -> i32 {
            let pairs = then.as_flattened().iter().zip(now.as_flattened());
            pairs.map(|(a, b)| i32::from(a - b).pow(2)).sum()
        };
        let mut found: Vec<_> =
            self.before_each.iter().map(distance).zip(0..).skip(TOO_RECENT).collect();
        if found.len() > NEAREST {
            let nearest = found.select_nth_unstable(NEAREST).0.iter();
            self.foreseen.clear();
            nearest.for_each(|(_, place)| self.foreseen.extend(&self.stretches[*place]));
        }
    }
}
