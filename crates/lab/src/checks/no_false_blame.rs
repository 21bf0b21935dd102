//! Promise 1: nobody honest is flagged, or quietly left without work.

use hearthmesh_protocol::Name;

use super::{History, Ruling};
use crate::{
    cast,
    limits::{ENOUGH_DUE, LEAST_OF_DUE},
    record::Node,
    scenario::QuirkChange,
};

/// How long a volunteer that was hit by a fault may take to get its work back.
const RETURN_S: f64 = 10.0;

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

/// Over the whole time in which it was healthy, and over the last third of that.
pub fn fair_shares(history: &History) -> Ruling {
    let (scenario, record) = (history.scenario, history.record);
    let mut all = Vec::new();
    let mut served = rustc_hash::FxHashMap::<Name, Vec<f64>>::default();
    for (exchange, answer) in record.answers() {
        all.push(exchange.due_s);
        answer.route.iter().for_each(|name| served.entry(*name).or_default().push(exchange.due_s));
    }
    let count = |times: &[f64], from_s, until_s| {
        let before = |at_s: f64| times.partition_point(|due_s| *due_s < at_s) as f64;
        before(until_s) - before(from_s)
    };
    let slow = |name| {
        scenario.quirks.iter().any(|it| it.volunteer == name && it.change == QuirkChange::Slow)
    };

    let founders = cast::founders(scenario).into_iter().map(|machine| machine.name);
    let honest = founders.filter(|name| scenario.cheater(*name).is_none() && !slow(*name));
    let starved = honest.filter_map(|name| {
        let healed_s = history.health.harmed(Node::Volunteer(name)).iter().last();
        let from_s = healed_s.map_or(0.0, |span| span.1 + RETURN_S);
        let until_s = record.departures.get(&name).copied().unwrap_or(scenario.duration_s);
        [from_s, (from_s + 2.0 * until_s) / 3.0].into_iter().find_map(|from_s| {
            let due = count(&all, from_s, until_s) / f64::from(scenario.pool.per_stage());
            let got = served.get(&name).map_or(0.0, |times| count(times, from_s, until_s));
            (due >= ENOUGH_DUE && got < LEAST_OF_DUE * due).then(|| {
                format!("{name} served {got} of its {due:.0} from {from_s:.1} s to {until_s:.1} s")
            })
        })
    });
    Ruling::new(true, starved)
}
