//! What each promise allows, given counts. Drills and simulations do their own counting, and both
//! are judged here.
//!
//! Invariant: a promise that a run did not put to the test is never reported as kept.

mod career;
mod coverage;
mod deadline;

use hearthmesh_protocol::Name;

pub use self::{
    career::{Career, Passage, colluders, detection},
    deadline::DEADLINE,
};
use crate::{report::Report, scenario::Scenario};

/// How long after the loss of a majority results may still be marked audited.
pub const NOTICE_S: f64 = 2.0;
/// How long the pool may take to get over an outage.
pub const RECOVERY_S: f64 = 5.0;
/// How long a volunteer that was hit by a fault may take to get its work back.
pub const RETURN_S: f64 = 10.0;
/// A request that has had no answer, or no further token, for this long has failed.
pub const GIVE_UP_S: f64 = 30.0;
/// From this many requests on, half of a volunteer's due is five standard deviations short of it.
pub const ENOUGH_DUE: f64 = 100.0;
/// In a long run, a share of work is also weighed over each stretch of about this length.
pub const PART_S: f64 = 60.0;
/// Two first terms of quarantine, in hops. An excess of less may be one false alarm in a short run.
const TOO_FEW_HOPS: f64 = 4_300.0;
/// The most breaches of one promise that a report spells out.
const BREACHES_SHOWN: usize = 5;

/// What a run showed of one promise.
#[derive(Debug, Default)]
pub struct Ruling {
    /// Whether the run put it to the test.
    pub tested: bool,
    /// How it was broken, in plain words.
    pub breaches: Vec<String>,
}

impl Ruling {
    /// Kept if it was `tested` and there are no `breaches`.
    pub fn new(tested: bool, breaches: impl IntoIterator<Item = String>) -> Self {
        Self { tested, breaches: breaches.into_iter().collect() }
    }

    /// Adds the breaches of a check that cannot by itself put the promise to the test.
    pub fn and(mut self, other: Self) -> Self {
        self.breaches.extend(other.breaches);
        self
    }

    /// Enters it under `name`, as one of the five promises or among the others.
    pub fn enter(self, name: &str, report: &mut Report) {
        let more = self.breaches.len().saturating_sub(BREACHES_SHOWN);
        let held = if self.breaches.is_empty() { self.tested.then_some(true) } else { Some(false) };
        let shown = self.breaches.into_iter().take(BREACHES_SHOWN);
        let shown = shown.chain((more > 0).then(|| format!("and {more} more")));
        report.violations.extend(shown.map(|breach| format!("{name}: {breach}")));
        *match name {
            "no_false_blame" => &mut report.promises.no_false_blame,
            "detection" => &mut report.promises.detection,
            "saved_verdicts" => &mut report.promises.saved_verdicts,
            "no_majority" => &mut report.promises.no_majority,
            "canary_secrecy" => &mut report.promises.canary_secrecy,
            _ => report.also_promised.entry(name.into()).or_default(),
        } = held;
    }
}

/// For a promise of 99.9%. `what` says what went wrong with the `bad` ones.
pub fn one_in_a_thousand(bad: u64, all: u64, what: &str) -> Ruling {
    Ruling::new(all > 0, (bad * 1000 > all).then(|| format!("{bad} of {all} {what}")))
}

/// The work that somebody got in one stretch of time in which it was healthy and honest.
#[derive(Clone, Debug)]
pub struct Share {
    /// Who, and when.
    pub whose: String,
    /// The requests that it served.
    pub got: f64,
    /// An even share of all requests, scaled in quarantine by its speed there.
    pub due: f64,
    /// The requests that its uplink could have carried in that time, if it has a limit.
    pub line_carries: Option<f64>,
    /// Whether there was CPU to spare. Without, it may have been doing all that it could.
    pub had_room: bool,
}

impl Share {
    /// The part of its due that it got, unless that is mostly chance. Nobody is due more than its line can carry.
    pub fn part(&self) -> Option<f64> {
        let most = self.line_carries.unwrap_or(f64::INFINITY);
        (self.due >= ENOUGH_DUE).then(|| self.got / self.due.min(most))
    }
}

/// Promise 1: nobody honest is flagged, or quietly left without work. `report` lists the flagged.
pub fn enter_no_false_blame(tested: bool, shares: &[Share], report: &mut Report) {
    let flagged = report.honest_flagged.iter().map(|it| format!("{it} is honest, and was flagged"));
    let least = |share: &Share| if share.had_room { 0.5 } else { 0.25 };
    let starved = shares.iter().filter(|it| it.part().is_some_and(|part| part < least(it)));
    let starved = starved.map(|it| format!("{} served {} of its {:.0}", it.whose, it.got, it.due));
    Ruling::new(tested, flagged.chain(starved)).enter("no_false_blame", report);
    let least = shares.iter().filter_map(Share::part).reduce(f64::min);
    report.figures.extend(least.map(|least| ("least_share_of_due".into(), least)));
}

/// Promise 1's limit, with so many of `all` honest hops `quarantined`. It is not tested by a run
/// that is too short to tell, or that has more hostile parties than the promise gives a limit for.
pub fn enter_quarantine(scenario: &Scenario, quarantined: f64, all: f64, report: &mut Report) {
    let hostile = scenario.cheaters.len() + usize::from(scenario.traffic.is_crafted());
    let is_large = scenario.pool.per_stage() >= 20;
    let excess = quarantined - all * if hostile == 1 && is_large { 0.05 } else { 0.01 };
    let breach = (hostile <= usize::from(is_large) && excess > TOO_FEW_HOPS)
        .then(|| format!("{quarantined} of {all} honest hops were in quarantine"));
    let ruling = Ruling::new(scenario.pool.verification && excess < 0.0, breach);
    ruling.enter("seldom_in_quarantine", report);
    report.figures.insert("honest_hops_in_quarantine".into(), quarantined / all.max(1.0));
}

/// For each flagged cheater that came back under a new key, `comebacks` say whether it was let in.
pub fn flagged_stay_out(comebacks: impl ExactSizeIterator<Item = (Name, bool)>) -> Ruling {
    let tested = comebacks.len() > 0;
    let back = comebacks.filter(|(_, let_in)| *let_in);
    Ruling::new(tested, back.map(|(name, _)| format!("{name} got back in under a new key")))
}
