//! Signs on real traffic. Adversaries choose that traffic, so a sign opens a case and never blames.
//!
//! Each sign has an e-process that starts a new bet at every observation, with weights that sum to
//! 1: it stays valid however often it is read, and a long clean record banks nothing.

use hearthmesh_protocol::SKETCH_LEN;
use serde::{Deserialize, Serialize};

/// The expected share of the watch list that is there by chance alone.
const FALSE_DISCOVERY_RATE: f64 = 0.01;
/// The share of its wealth that a monitor bets on each observation.
const STAKE: f64 = 0.4;
/// The same for a sign that shows only now and then. It gains once that is over 1.3% of the time.
const TIMID_STAKE: f64 = 0.05;
/// Far above any threshold, and near enough for a volunteer that mends its ways to come down.
const WEALTH_MAX: f64 = 1e30;
/// The most of an honest sketch's square that lies along those before it: 4 times chance.
const SKETCH_SHARE: f64 = 1.0 / 16.0;
/// The same for the errors of adjacent hops: 16 times chance.
const ALIGNMENT_SHARE: f64 = 1.0 / 32.0;
/// An alignment above this, a cosine of 0.3, is five deviations above chance.
pub(crate) const CLOSE_ALIGNMENT: i8 = 38;
/// The most of an honest pair's hops that align so closely, or show an excess.
const RARE_SHARE: f64 = 0.001;
/// A heading follows about the last `1 << HEADING_SHIFT` sketches.
const HEADING_SHIFT: u32 = 4;

/// What can put a volunteer on the watch list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Sign {
    /// Its drift has left its baseline.
    Level,
    /// Its errors keep pointing one way.
    Direction,
    /// Its errors point where those of the stage before do.
    Span,
    /// They do so closely on a few requests, too few for `Span` to show.
    RareSpan,
    /// Its errors and those before it are together beyond one noise bound, whichever way they point.
    Excess,
    /// The same, but one of the two errs no more than an honest machine.
    LopsidedExcess,
}

impl Sign {
    /// Every sign; `sign as usize` indexes this.
    pub const ALL: [Self; 6] = [
        Self::Level,
        Self::Direction,
        Self::Span,
        Self::RareSpan,
        Self::Excess,
        Self::LopsidedExcess,
    ];

    fn stake(self) -> f64 {
        if self >= Self::RareSpan { TIMID_STAKE } else { STAKE }
    }
}

/// An e-process for a change that may come at any time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Monitor {
    observations: u64,
    /// Of the bets started so far. Leaving out those yet to start only lowers the e-value.
    pub wealth: f64,
}

impl Monitor {
    /// Bets on `odds`, which under the null have an expectation of at most 1. Returns whether the
    /// bet was won and the wealth is such that the volunteer may be on the watch list.
    pub fn bet(&mut self, sign: Sign, odds: f64) -> bool {
        self.observations += 1;
        let n = self.observations as f64;
        let staked = self.wealth + 1.0 / (n * (n + 1.0));
        self.wealth = (staked * (1.0 + sign.stake() * (odds - 1.0))).min(WEALTH_MAX);
        odds > 1.0 && self.is_notable()
    }

    /// Whether e-BH could ever list it.
    pub fn is_notable(&self) -> bool {
        self.wealth >= 1.0 / FALSE_DISCOVERY_RATE
    }
}

/// Where a volunteer's errors have lately pointed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heading([i16; SKETCH_LEN]);

impl Heading {
    /// Gives the odds of `sketch` against the heading so far, and then turns towards it.
    pub fn follow(&mut self, sketch: &[i8; SKETCH_LEN]) -> f64 {
        // The heading stays within `129 << HEADING_SHIFT`, so these sums cannot overflow.
        let sketch = sketch.map(i16::from);
        let dot = |a: &[i16; SKETCH_LEN], b: &[i16; SKETCH_LEN]| {
            f64::from(a.iter().zip(b).map(|(a, b)| i32::from(*a) * i32::from(*b)).sum::<i32>())
        };
        let along = dot(&self.0, &sketch).max(0.0);
        let lengths = (dot(&self.0, &self.0) * dot(&sketch, &sketch)).max(1.0);
        for (heading, value) in self.0.iter_mut().zip(sketch) {
            *heading += value - ((*heading + (1 << (HEADING_SHIFT - 1))) >> HEADING_SHIFT);
        }
        along * along / (lengths * SKETCH_SHARE)
    }
}

/// The odds of a [`Reading::alignment`](hearthmesh_protocol::Reading::alignment).
pub(crate) fn span_odds(alignment: i8) -> f64 {
    let along = f64::from(alignment.max(0));
    along * along * (1.0 / (127.0 * 127.0 * ALIGNMENT_SHARE))
}

/// The odds for a sign that either `shows` on a hop or does not.
pub(crate) fn rare_odds(shows: bool) -> f64 {
    if shows { 1.0 / RARE_SHARE } else { 0.0 }
}

/// The e-BH procedure: how many of the largest `e_values`, given in falling order, are listed, out
/// of `tests` in all.
pub(crate) fn discoveries(e_values: impl Iterator<Item = f64>, tests: usize) -> usize {
    let passes = |(e, rank): &(f64, usize)| e * *rank as f64 * FALSE_DISCOVERY_RATE >= tests as f64;
    e_values.zip(1..).filter(passes).last().map_or(0, |(_, rank)| rank)
}
