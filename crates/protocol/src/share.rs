//! A gateway's part of what all gateways of its cell use together.

use serde::{Deserialize, Serialize};

/// A stretch of the interval from 0 to 1. Those of a cell's gateways lie end to end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    start: f64,
    end: f64,
}

impl Default for Share {
    /// The whole.
    fn default() -> Self {
        Self { start: 0.0, end: 1.0 }
    }
}

impl Share {
    /// A share of this `size`, after others that take up so much `before` it.
    pub fn new(before: f64, size: f64) -> Self {
        Self { start: before, end: before + size }
    }

    /// As a part of the whole.
    pub fn size(self) -> f64 {
        self.end - self.start
    }

    /// Its part of an `amount`, rounded down.
    pub fn of(self, amount: u64) -> u64 {
        (amount as f64 * self.size()) as u64
    }

    /// Its part of a few `places`, rounded so that the parts of all shares add up to those. Who gets the
    /// remainder varies with the `lot`.
    pub fn of_places(self, places: u32, lot: u32) -> u32 {
        // Squares times the golden ratio are spread evenly over the interval, even if lots come at a fixed stride.
        let shift = (f64::from(lot.wrapping_mul(lot)) * 0.618_033_988_749_895).fract();
        let places_below = |point: f64| (point * f64::from(places) + shift) as u32;
        places_below(self.end).saturating_sub(places_below(self.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sixteen_shares_use_every_place_and_take_turns_at_the_remainder() {
        let shares = Vec::from_iter((0..16).map(|it| Share::new(f64::from(it) / 16.0, 1.0 / 16.0)));
        for lot in 0..1_000 {
            assert_eq!(shares.iter().map(|it| it.of_places(24, lot)).sum::<u32>(), 24);
        }
        for share in shares {
            let places: u32 = (0..1_000).map(|lot| share.of_places(24, lot)).sum();
            assert!((1_450..1_550).contains(&places), "{places}");
        }
    }
}
