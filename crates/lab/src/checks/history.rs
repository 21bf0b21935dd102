//! The record, with what several checks need worked out.

use std::collections::BTreeMap;

use hearthmesh_protocol::Name;

use super::health::{Health, Spans};
use crate::{
    record::{Answer, Exchange, Record},
    scenario::Scenario,
};

/// One that is listed is taken to be in quarantine until the gateways are next asked, with some slack.
const LISTED_FOR_S: f64 = 1.5;

pub struct History<'a> {
    pub scenario: &'a Scenario,
    pub record: &'a Record,
    pub health: Health,
    /// When a reader first saw each of the blamed, under any name of its machine.
    pub flagged: BTreeMap<Name, f64>,
    /// When each was in quarantine, and the least speed that it had there as a share of its usual one.
    pub quarantines: BTreeMap<Name, (Spans, f64)>,
    /// When each answer through a volunteer ended, in order.
    served: BTreeMap<Name, Vec<f64>>,
    /// By when each of those had been given to it, in order.
    given: BTreeMap<Name, Vec<f64>>,
}

impl<'a> History<'a> {
    pub fn new(scenario: &'a Scenario, record: &'a Record) -> Self {
        let terms = |(name, listed): (&Name, &Vec<(f64, f64)>)| {
            let spans = Spans::new(listed.iter().map(|(at_s, _)| (*at_s, at_s + LISTED_FOR_S)));
            (*name, (spans, listed.iter().map(|(_, speed)| *speed).fold(1.0, f64::min)))
        };
        let [mut served, mut given] = [const { BTreeMap::<_, Vec<_>>::new() }; 2];
        for (exchange, answer) in record.answers() {
            for (place, name) in answer.route.iter().enumerate() {
                let has_taken_over = place >= scenario.pool.stages;
                let at_s =
                    if has_taken_over { exchange.done_s } else { routed_s(exchange, answer) };
                served.entry(*name).or_default().push(exchange.done_s);
                given.entry(*name).or_default().push(at_s);
            }
        }
        for broken in record.broken_streams() {
            for name in broken.route.iter().take(scenario.pool.stages) {
                given.entry(*name).or_default().push(broken.first_s);
            }
        }
        served.values_mut().chain(given.values_mut()).for_each(|it| it.sort_by(f64::total_cmp));
        let (health, quarantines) =
            (Health::new(scenario, record), record.quarantines.iter().map(terms).collect());
        let whole =
            |(name, at_s)| scenario.pool.stages_of(name).into_iter().map(move |it| (it, at_s));
        let flagged = record.flagged().into_iter().flat_map(whole).collect();
        Self { scenario, record, health, flagged, quarantines, served, given }
    }

    pub fn is_quarantined(&self, name: Name, at_s: f64) -> bool {
        self.quarantines.get(&name).is_some_and(|(spans, _)| spans.touch(at_s, at_s))
    }

    /// The same, or its verdict came so soon after that no look at the watch list need have fallen between.
    pub fn may_be_quarantined(&self, name: Name, at_s: f64) -> bool {
        let is_just_before =
            |flagged_s: &f64| (flagged_s - LISTED_FOR_S..=*flagged_s).contains(&at_s);
        self.is_quarantined(name, at_s) || self.flagged.get(&name).is_some_and(is_just_before)
    }

    /// Each who served, with the times at which its answers ended.
    pub fn volunteers(&self) -> impl Iterator<Item = (Name, &[f64])> {
        self.served.iter().map(|(name, times)| (*name, times.as_slice()))
    }

    /// How many answers `name` was given to serve in this time.
    pub fn given(&self, name: Name, span: (f64, f64)) -> f64 {
        self.given.get(&name).map_or(0.0, |times| count(times, span))
    }
}

/// When a request is seen to have had its first route: at its first token, or else at its end. It may have waited
/// long for that, and a stream's end may come long after.
pub fn routed_s(exchange: &Exchange, answer: &Answer) -> f64 {
    *answer.stream.as_ref().and_then(|it| it.times_s.first()).unwrap_or(&exchange.done_s)
}

/// How many of the sorted `times` lie in this span.
pub fn count(times: &[f64], (from_s, until_s): (f64, f64)) -> f64 {
    let before = |at_s: f64| times.partition_point(|done_s| *done_s < at_s);
    before(until_s).saturating_sub(before(from_s)) as f64
}
