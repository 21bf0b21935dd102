//! The figures to which drills and simulations alike hold a run. Promise 2's are in
//! [`crate::deadline`], and those of a stop in [`crate::stop`].

use crate::scenario::{InputKind, Scenario};

/// How long after the loss of a majority results may still be marked audited.
pub const NOTICE_S: f64 = 2.0;
/// How long the pool may take to get over an outage.
pub const RECOVERY_S: f64 = 5.0;
/// How long a volunteer that was hit by a fault may take to get its work back.
pub const RETURN_S: f64 = 10.0;
/// With fewer requests due to it, a volunteer's count is mostly chance.
pub const ENOUGH_DUE: f64 = 100.0;
/// In a long run, a share of work is also weighed over each stretch of about this length.
pub const PART_S: f64 = 60.0;
/// The weakest push of colluders for which the pool states a time to catch it.
pub const LEAST_PUSH: f64 = 0.3;
/// Two errors of this size are together beyond the bound, even at right angles.
pub const LEAST_SPLIT: f64 = 0.71;
/// Two first terms of quarantine, in hops. An excess of less may be one false alarm in a short run.
const TOO_FEW_HOPS: f64 = 4_300.0;

/// Whether promise 1's limit held, with so many of `all` honest hops `quarantined`. None if the run is
/// too short to tell, or if it has more hostile parties than the promise gives a limit for.
pub fn is_quarantine_rare(scenario: &Scenario, quarantined: f64, all: f64) -> Option<bool> {
    let is_crafted = scenario.traffic.inputs.get(&InputKind::Crafted).is_some_and(|it| *it > 0.0);
    let limit = match scenario.cheaters.len() + usize::from(is_crafted) {
        _ if !scenario.pool.verification => return None,
        0 => 0.01,
        1 if scenario.pool.per_stage() >= 20 => 0.05,
        _ => return (quarantined < 0.01 * all).then_some(true),
    };
    let excess = quarantined - limit * all;
    (!(0.0..=TOO_FEW_HOPS).contains(&excess)).then_some(excess < 0.0)
}

/// Whether a healthy honest volunteer that `got` so many requests of its `due` was starved. Routes may
/// favour the quick, and a short spell may be a route penalty that a neighbour brought on it.
/// Without `room`, it may be doing all that it can.
pub fn is_starved(got: f64, due: f64, room: bool) -> bool {
    let least = if room && due >= 10.0 * ENOUGH_DUE { 0.5 } else { 0.25 };
    due >= ENOUGH_DUE && got < least * due
}

/// Whether `bad` of `all` is more than the one in a thousand that "99.9%" allows.
pub fn over_one_in_a_thousand(bad: u64, all: u64) -> bool {
    bad * 1000 > all
}
