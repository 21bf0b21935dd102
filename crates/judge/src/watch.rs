//! Signs on real traffic. Adversaries choose that traffic, so a sign leads to `exact` and never blames.
//!
//! Each sign has an e-process that starts a new bet at every observation, with weights that sum to
//! 1: it stays valid however often it is read, and a long clean record banks nothing.

use hearthmesh_protocol::{Audit, SKETCH_LEN};
use serde::{Deserialize, Serialize};

/// The expected share of the watch list that is there by chance alone.
const FALSE_DISCOVERY_RATE: f64 = 0.01;
/// The share of its wealth that a monitor bets on each observation.
const STAKE: f64 = 0.4;
/// The same for a sign that shows only now and then. It gains once that is over 1.3% of the time.
const TIMID_STAKE: f64 = 0.05;
/// Far above any threshold, and near enough for a volunteer that mends its ways to come down.
const WEALTH_MAX: f64 = 1e30;
/// An alignment above this, a cosine of 0.3, is five deviations above chance.
pub(crate) const CLOSE_ALIGNMENT: i8 = 38;
/// The most of an honest volunteer's hops that show one of the rare signs.
const RARE_SHARE: f64 = 0.001;
/// A sign is rising when its wealth is this multiple of a new bet, as when a rare one has shown twice
/// within some 50 hops. Under the null that takes as many hops as this on average.
const RISING: f64 = 5_000.0;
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
    /// Now and then one row drifts far more than honest ones do.
    Row,
    /// Its errors and a neighbour's point the same way, or are together beyond one noise bound; or its
    /// output is where a later hit's input became far.
    Neighbour,
    /// Answers that passed it have moved.
    Answer,
}

impl Sign {
    /// Every sign; `sign as usize` indexes this.
    pub const ALL: [Self; 5] =
        [Self::Level, Self::Direction, Self::Row, Self::Neighbour, Self::Answer];

    fn is_rare(self) -> bool {
        self >= Self::Row
    }
}

/// Whose requests something last showed on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Users([Option<u32>; 4]);

impl Users {
    /// Each canary counts as a user of its own.
    pub fn note(&mut self, audit: &Audit) {
        let user = audit.user.unwrap_or(u128::from_le_bytes(audit.request.0) as u64);
        self.0.rotate_right(1);
        self.0[0] = Some((user ^ user >> 32) as u32);
    }

    /// Whether no one user sent more than two of the last four.
    pub fn are_several(&self) -> bool {
        let is_new = |at: &usize| self.0[*at].is_some() && !self.0[..*at].contains(&self.0[*at]);
        (0..self.0.len()).filter(is_new).count() >= 3
    }
}

/// An e-process for a change that may come at any time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Monitor {
    observations: u64,
    /// Of the bets started so far. Leaving out those yet to start only lowers the e-value.
    pub wealth: f64,
    /// Those on whose requests it last won.
    pub users: Users,
}

impl Monitor {
    /// Bets on `odds`, which under the null have an expectation of at most 1. Returns whether the
    /// bet was won and the wealth is such that the volunteer may be on the watch list.
    pub fn bet(&mut self, sign: Sign, odds: f64) -> bool {
        self.observations += 1;
        let stake = if sign.is_rare() { TIMID_STAKE } else { STAKE };
        self.wealth =
            ((self.wealth + self.new_bet()) * (1.0 + stake * (odds - 1.0))).min(WEALTH_MAX);
        odds > 1.0 && self.is_notable()
    }

    /// The observations from `2^j` up to `2^(j + 1)` share `1 / ((j + 1) (j + 2))`, which sums to 1.
    fn new_bet(&self) -> f64 {
        let j = self.observations.max(1).ilog2();
        1.0 / ((1u64 << j) as f64 * f64::from((j + 1) * (j + 2)))
    }

    /// Whether it is worth checking every hop to find out soon.
    pub fn is_rising(&self) -> bool {
        self.wealth > 0.0 && self.wealth >= RISING * self.new_bet()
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
    /// Gives the share of the square of `sketch` that lies along the heading so far, and then turns towards it.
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
        along * along / lengths
    }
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
