//! From one volunteer's hops inside the bound to an e-value for each sign.

use hearthmesh_model::Class;
use hearthmesh_protocol::{Audit, Cause, Reading, Rules, SKETCH_LEN, Stage};
use serde::{Deserialize, Serialize};

use super::{
    baseline::Baseline,
    monitor::{Monitor, Users},
};
use crate::Budget;

/// The share of its wealth that a monitor bets on each observation.
const STAKE: f64 = 0.4;
/// The same for a sign that shows only now and then. It gains once that is over 1.3% of the time.
const TIMID_STAKE: f64 = 0.05;
/// The most of an honest volunteer's hops that show such a sign.
const RARE_SHARE: f64 = 0.001;
/// An alignment above this, a cosine of 0.3, is five deviations above chance.
const CLOSE_ALIGNMENT: i8 = 38;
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
    /// Its errors and a neighbour's point the same way, or are together beyond one noise bound.
    Neighbour,
    /// Answers that passed it have moved.
    Answer,
}

/// `sign as usize` indexes this.
pub(super) const SIGNS: [Sign; 5] =
    [Sign::Level, Sign::Direction, Sign::Row, Sign::Neighbour, Sign::Answer];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Signs {
    /// The one that its baseline is for.
    class: Class,
    pub baseline: Baseline,
    /// Where its errors have lately pointed.
    heading: [i16; SKETCH_LEN],
    monitors: [Monitor; SIGNS.len()],
    /// The last sign that got it a term, and its e-value then.
    pub listed_for: Option<(Sign, f64)>,
}

impl Signs {
    pub fn new(class: Class, budget: &Budget) -> Self {
        let (baseline, monitors) = (Baseline::of(class, budget), Default::default());
        Self { class, baseline, heading: [0; _], monitors, listed_for: None }
    }

    /// Its signs stay: changing class wipes no slate. Only another coarse class gets another baseline, since coarse
    /// hops from before a change to `exact` may still be read.
    pub fn handle_class(&mut self, class: Class, budget: &Budget, rules: Rules) {
        if rules == Rules::V2 || ![Class::Exact, self.class].contains(&class) {
            (self.class, self.baseline) = (class, Baseline::of(class, budget));
        }
    }

    /// Whether any hop has been read.
    pub fn has_past(&self) -> bool {
        self.monitors.iter().any(|it| *it != Monitor::default())
    }

    pub fn is_exact(&self) -> bool {
        self.class == Class::Exact
    }

    /// Takes its coarse hop at `stage` of `audit`, which has the `reading`.
    pub fn observe(&mut self, audit: &Audit, stage: Stage, reading: &Reading, budget: &Budget) {
        // A bad hop explains whatever is odd after it.
        let (findings, first_bad) = (&audit.findings, audit.findings.hits().iter().next());
        if first_bad.is_some_and(|bad| bad < stage) {
            return;
        }
        // The rounding of a repeated input repeats too, which would pass for a habit. The rare
        // signs do count there, or cheaters would keep to popular inputs.
        if !audit.repeat {
            let level = self.baseline.observe(reading.level);
            self.monitors[Sign::Level as usize].bet(STAKE, level, audit);
            let steady = self.follow(&reading.sketch) / budget.steady_share;
            self.monitors[Sign::Direction as usize].bet(STAKE, steady * steady, audit);
        }
        self.observe_rare(Sign::Row, reading.has_loud_row, audit);
        // What is found between two hops is held against both.
        let next = findings.hops.iter().find(|hop| hop.stage.previous() == Some(stage));
        let pairs = [reading].into_iter().chain(next.and_then(|hop| hop.outcome.reading()));
        let is_close = |alignment: i8| alignment > CLOSE_ALIGNMENT && !audit.repeat;
        if let Some(shows) = pairs.filter_map(|it| Some(is_close(it.alignment?) || it.excess)).max()
        {
            self.observe_rare(Sign::Neighbour, shows, audit);
        }
        // A user who asks for a check may have picked the answer.
        if findings.divergence.is_some() && first_bad.is_none() && audit.cause != Cause::Asked {
            self.observe_rare(Sign::Answer, findings.moved_answer(), audit);
        }
    }

    /// For a sign that either `shows` on a hop or does not.
    fn observe_rare(&mut self, sign: Sign, shows: bool, audit: &Audit) {
        let odds = if shows { 1.0 / RARE_SHARE } else { 0.0 };
        self.monitors[sign as usize].bet(TIMID_STAKE, odds, audit);
    }

    /// Whether it is worth checking every hop to find out soon.
    pub fn is_rising(&self) -> bool {
        self.monitors.iter().any(Monitor::is_rising)
    }

    /// Whether the sign is rising that only a test of the answer can settle.
    pub fn are_answers_moving(&self) -> bool {
        self.monitors[Sign::Answer as usize].is_rising()
    }

    /// The signs that e-BH could list, with their e-values.
    pub fn notable(&self) -> impl Iterator<Item = (Sign, f64)> {
        SIGNS.into_iter().filter_map(|sign| Some((sign, self.monitors[sign as usize].notable()?)))
    }

    /// Gives up the wealth of a sign that was listed. Says whose requests it came from, or nothing if
    /// the volunteer's class explains it, as after a driver update.
    pub fn spend(&mut self, sign: Sign) -> Option<Users> {
        let (e_value, users) = self.monitors[sign as usize].spend();
        if sign == Sign::Level && self.baseline.accept() {
            return None;
        }
        self.listed_for = Some((sign, e_value));
        Some(users)
    }

    /// Gives the share of the square of `sketch` that lies along the heading, and then turns that towards it.
    fn follow(&mut self, sketch: &[i8; SKETCH_LEN]) -> f64 {
        // The heading stays within `129 << HEADING_SHIFT`, so these sums cannot overflow.
        let sketch = sketch.map(i16::from);
        let dot = |a: &[i16; SKETCH_LEN], b: &[i16; SKETCH_LEN]| {
            f64::from(a.iter().zip(b).map(|(a, b)| i32::from(*a) * i32::from(*b)).sum::<i32>())
        };
        let along = dot(&self.heading, &sketch).max(0.0);
        let lengths = (dot(&self.heading, &self.heading) * dot(&sketch, &sketch)).max(1.0);
        for (heading, value) in self.heading.iter_mut().zip(sketch) {
            *heading += value - ((*heading + (1 << (HEADING_SHIFT - 1))) >> HEADING_SHIFT);
        }
        along * along / lengths
    }
}
