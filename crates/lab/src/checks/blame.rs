//! Promise 1: nobody honest is flagged, quietly left without work, or often in quarantine.

use hearthmesh_model::Class;
use hearthmesh_protocol::{Name, Stage};

use super::history::{History, count, routed_s};
use crate::{
    lines::{Lines, with_headers},
    machines,
    report::Report,
    rules::{self, PART_S, RETURN_S, Share},
    scenario::{Node, QuirkChange},
};

pub fn enter(history: &History, report: &mut Report) {
    let (scenario, record) = (history.scenario, history.record);
    // One that is flagged before it has altered anything is honest, whatever it was planning.
    let guilty = |name: &Name, seen_s: f64| match record.cheater_hops.get(name) {
        Some(hops) => hops.iter().any(|hop| hop.altered && hop.at_s <= seen_s),
        None => scenario.cheater(*name).is_some(),
    };
    // The verdict has to name a stage that cheated, though it holds for the whole machine.
    let honest = record.flagged().into_iter().filter(|(name, seen_s)| !guilty(name, *seen_s));
    report.honest_flagged = honest.map(|(name, _)| name).collect();
    let read_since = |since_s| record.good_reads().any(|(read, _)| read.start_s > since_s);
    let audited = record.answers().find(|(_, answer)| answer.audited);
    let tested = audited.is_some_and(|(exchange, _)| read_since(exchange.done_s));
    rules::enter_no_false_blame(tested, &shares(history), report);

    let (mut quarantined, mut all) = (0.0, 0.0);
    for (name, times) in history.volunteers() {
        let stages = scenario.pool.stages_of(name);
        for at_s in times.iter().filter(|at_s| scenario.is_honest(&stages, **at_s)) {
            all += 1.0;
            quarantined += f64::from(history.is_quarantined(name, *at_s));
        }
    }
    rules::enter_quarantine(scenario, quarantined, all, report);
}

/// Of each founder: over each stretch in which it was healthy and honest, and over each part of that.
/// The ledger names newcomers itself, so those of a stage are taken together.
fn shares(history: &History) -> Vec<Share> {
    let (scenario, record, pool) = (history.scenario, history.record, &history.scenario.pool);
    let routed = record.answers().filter(|(_, answer)| !answer.route.is_empty());
    let rows = routed.clone().map(|(exchange, answer)| {
        let tokens = answer.stream.as_ref().map_or(0, |it| it.tokens.len().saturating_sub(1));
        exchange.rows.saturating_sub(answer.cached_tokens as usize) + tokens
    });
    let mean_rows = rows.sum::<usize>() as f64 / routed.clone().count() as f64;
    let mut all: Vec<_> = routed.map(|(exchange, answer)| routed_s(exchange, answer)).collect();
    all.extend(record.broken_streams().map(|it| it.first_s));
    all.sort_by(f64::total_cmp);
    let due = |span| count(&all, span) / f64::from(pool.per_stage());
    let overlap = |a: (f64, f64), b: (f64, f64)| (a.0.max(b.0), a.1.min(b.1));
    let share = |who: String, span: (f64, f64), got, due| {
        let room = record.room.iter().map(|it| overlap(*it, span)).map(|it| (it.1 - it.0).max(0.0));
        let had_room = room.sum::<f64>() >= 0.9 * (span.1 - span.0);
        Share {
            whose: format!("from {:.1} s to {:.1} s, {who}", span.0, span.1),
            got,
            due,
            line_carries: None,
            had_room,
        }
    };

    let mut shares = Vec::new();
    for machine in machines::founders(scenario) {
        let name = machine.name;
        // In the narrower of its classes, and with nothing else on the line.
        let lines = Lines::new(pool, record.width);
        let row_bytes =
            lines.row_bytes(Class::Exact).min(lines.row_bytes(machine.arithmetic.class));
        let request_bytes = with_headers(row_bytes) as f64 * mean_rows;
        for span in healthy(history, name, 0.0).into_iter().flat_map(with_parts) {
            let waived = history.quarantines.get(&name).map_or(0.0, |(terms, speed)| {
                (1.0 - speed) * terms.iter().map(|term| due(overlap(term, span))).sum::<f64>()
            });
            let share =
                share(name.to_string(), span, history.given(name, span), due(span) - waived);
            let line_carries =
                machine.uplink_bytes_per_s.map(|it| it * (span.1 - span.0) / request_bytes);
            shares.push(Share { line_carries, ..share });
        }
    }
    let came =
        machines::departures(scenario).filter(|it| record.departures.contains_key(&it.leaver));
    let came: Vec<_> = came.map(|it| (it.newcomer.name, record.departures[&it.leaver])).collect();
    for stage in Stage::all(pool.stages) {
        let own = came.iter().filter(|(name, _)| name.stage == stage);
        let spans = own.flat_map(|(name, at_s)| healthy(history, *name, at_s + RETURN_S));
        let new = history
            .volunteers()
            .filter(|(it, _)| it.stage == stage && it.index >= pool.per_stage());
        let (who, got) =
            (format!("whoever joined stage {stage}"), new.map(|it| it.1.len() as f64).sum());
        shares.push(share(who, (0.0, scenario.duration_s), got, spans.map(due).sum()));
    }
    shares
}

/// From `from_s` until it leaves, slows down or begins to cheat, less the times of its faults.
fn healthy(history: &History, name: Name, mut from_s: f64) -> Vec<(f64, f64)> {
    let scenario = history.scenario;
    let stages = scenario.pool.stages_of(name);
    let quirks = scenario.quirks.iter().filter(|it| stages.contains(&it.volunteer));
    let slow = quirks.filter(|it| it.change == QuirkChange::Slow).map(|it| it.at_s);
    let ends = slow
        .chain(stages.iter().filter_map(|it| Some(scenario.cheater(*it)?.from_s)))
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
