//! Promise 1: nobody honest is flagged, or quietly left without work.

use std::collections::BTreeMap;

use hearthmesh_protocol::{Name, Stage};

use super::{History, Ruling};
use crate::{
    cast,
    limits::{ENOUGH_DUE, PART_S, RETURN_S, is_starved},
    record::{Node, Record},
    scenario::QuirkChange,
};

/// Those flagged before they had altered anything, whatever they were planning.
pub fn honest_flagged(history: &History) -> Vec<Name> {
    let guilty = |name: &Name, seen_s: f64| match history.record.confessions.get(name) {
        Some(hops) => hops.iter().any(|hop| hop.altered && hop.at_s <= seen_s),
        None => history.scenario.cheater(*name).is_some(),
    };
    let honest = history.flagged.iter().filter(|(name, seen_s)| !guilty(name, **seen_s));
    honest.map(|(name, _)| *name).collect()
}

pub fn check(history: &History) -> Ruling {
    let mut audited = history.record.answers().filter(|(_, answer)| answer.audited);
    let read_since = |since_s| history.record.good_reads().any(|(read, _)| read.start_s > since_s);
    let tested = audited.next().is_some_and(|(exchange, _)| read_since(exchange.done_s));
    let flagged = honest_flagged(history).into_iter();
    Ruling::new(tested, flagged.map(|name| format!("{name} is honest, and was flagged")))
}

/// The work that somebody got in one stretch of time in which it was healthy and honest.
pub struct Share {
    who: String,
    span: (f64, f64),
    got: f64,
    due: f64,
}

impl Share {
    pub fn part(&self) -> f64 {
        self.got / self.due
    }
}

pub fn fair_shares(record: &Record, shares: &[Share]) -> Ruling {
    let mostly_had_room = |(from_s, until_s): (f64, f64)| {
        let overlaps = record.room.iter().map(|it| (it.1.min(until_s) - it.0.max(from_s)).max(0.0));
        overlaps.sum::<f64>() >= 0.9 * (until_s - from_s)
    };
    let mut starved: Vec<_> = shares
        .iter()
        .filter(|share| is_starved(share.got, share.due, mostly_had_room(share.span)))
        .collect();
    starved.dedup_by_key(|share| &share.who);
    let starved = starved.into_iter().map(|Share { who, span: (from_s, until_s), got, due }| {
        format!("{who} served {got} of its {due:.0} from {from_s:.1} s to {until_s:.1} s")
    });
    Ruling::new(true, starved)
}

/// Of each founder: over each stretch in which it was healthy and honest, and over each part of that.
/// The ledger names newcomers itself, so those of a stage are taken together.
pub fn shares(history: &History) -> Vec<Share> {
    let (scenario, record, pool) = (history.scenario, history.record, &history.scenario.pool);
    let mut all = Vec::new();
    let mut served = BTreeMap::<Name, Vec<f64>>::new();
    for (exchange, answer) in record.answers().filter(|(_, answer)| !answer.route.is_empty()) {
        all.push(exchange.done_s);
        answer.route.iter().for_each(|name| served.entry(*name).or_default().push(exchange.done_s));
    }
    // A request may wait long for its route, so it counts when it ends.
    served.values_mut().chain([&mut all]).for_each(|times| times.sort_by(f64::total_cmp));
    let count = |times: &[f64], (from_s, until_s)| {
        let before = |at_s: f64| times.partition_point(|done_s| *done_s < at_s) as f64;
        (before(until_s) - before(from_s)).max(0.0)
    };
    let due = |span| count(&all, span) / f64::from(pool.per_stage());

    let mut shares = Vec::new();
    for name in cast::founders(scenario).into_iter().map(|machine| machine.name) {
        for span in healthy(history, name, 0.0).into_iter().flat_map(with_parts) {
            let got = served.get(&name).map_or(0.0, |times| count(times, span));
            // In quarantine, its due is scaled by its speed there.
            let waived = history.quarantines.get(&name).map_or(0.0, |terms| {
                let overlaps = terms.spans.iter().map(|it| (it.0.max(span.0), it.1.min(span.1)));
                (1.0 - terms.speed) * overlaps.map(due).sum::<f64>()
            });
            shares.push(Share { who: name.to_string(), span, got, due: due(span) - waived });
        }
    }
    let came = cast::departures(scenario).filter(|it| record.departures.contains_key(&it.leaver));
    let came: Vec<_> = came.map(|it| (it.newcomer.name, record.departures[&it.leaver])).collect();
    for stage in Stage::all(pool.stages) {
        let own = came.iter().filter(|(name, _)| name.stage == stage);
        let spans = own.flat_map(|(name, at_s)| healthy(history, *name, at_s + RETURN_S));
        let new = served.iter().filter(|(it, _)| it.stage == stage && it.index >= pool.per_stage());
        shares.push(Share {
            who: format!("whoever joined stage {stage}"),
            span: (0.0, scenario.duration_s),
            got: new.map(|(_, times)| times.len() as f64).sum(),
            due: spans.map(due).sum(),
        });
    }
    shares.retain(|share| share.due >= ENOUGH_DUE);
    shares
}

/// From `from_s` until it leaves, slows down or begins to cheat, less the times of its faults.
fn healthy(history: &History, name: Name, mut from_s: f64) -> Vec<(f64, f64)> {
    let scenario = history.scenario;
    let quirks = scenario.quirks.iter().filter(|it| it.volunteer == name);
    let slow = quirks.filter(|it| it.change == QuirkChange::Slow).map(|it| it.at_s);
    let ends = slow
        .chain(scenario.cheater(name).map(|it| it.from_s))
        .chain(history.record.departures.get(&name).copied());
    let until_s = ends.fold(scenario.duration_s, f64::min);
    let mut spans = Vec::new();
    for (hit_s, healed_s) in history.health.harmed(Node::Volunteer(name)).iter() {
        spans.push((from_s, hit_s.min(until_s)));
        from_s = from_s.max(healed_s + RETURN_S);
    }
    spans.push((from_s, until_s));
    spans.retain(|span| span.0 < span.1);
    spans
}

/// The span, and each third of it or, if that is shorter, each [`PART_S`].
fn with_parts((from_s, until_s): (f64, f64)) -> impl Iterator<Item = (f64, f64)> {
    let parts = ((until_s - from_s) / PART_S).floor().max(3.0);
    let edge = move |part: u32| from_s + (until_s - from_s) * f64::from(part) / parts;
    std::iter::once((from_s, until_s))
        .chain((0..parts as u32).map(move |it| (edge(it), edge(it + 1))))
}
