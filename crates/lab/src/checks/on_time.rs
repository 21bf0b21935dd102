//! Which answers were on time, and what the lines alone would have taken over them.

use hearthmesh_protocol::{Name, Stage};

use super::history::History;
use crate::{
    lines::{Lines, Trip, Waits},
    machines,
    record::{Answer, Exchange, ReceiptStatus},
    report::{Latency, Report},
};

pub fn enter(history: &History, report: &mut Report) {
    let (mut on_time, mut gaps_on_time, mut rooflines) = (0, 0, Vec::new());
    for (exchange, answer) in history.record.answers() {
        let (waits, alone) = (waits(exchange, answer), alone(history, exchange, answer));
        let is_audited = answer.audited && answer.later != Some(ReceiptStatus::Unverified);
        on_time += u32::from(is_audited && waits.are_on_time(alone));
        gaps_on_time += u32::from(waits.has_gaps_on_time(alone));
        rooflines.push(alone);
    }
    let share = |count| f64::from(count) / history.record.exchanges.len().max(1) as f64;
    let median = |wait: fn(&Waits) -> f64| Latency::of(rooflines.iter().map(wait).map(Some)).p50;
    report.on_time_share = share(on_time);
    let figures = [
        ("gaps_on_time_share", share(gaps_on_time)),
        ("lines_alone_first_token_ms_p50", median(|it| it.first_token_ms)),
        ("lines_alone_token_gap_ms_p50", median(|it| it.gap_ms)),
    ];
    report.figures.extend(figures.map(|(name, figure)| (name.into(), figure)));
}

fn waits(exchange: &Exchange, answer: &Answer) -> Waits {
    let times_s = answer.stream.as_ref().map_or(&[][..], |stream| &stream.times_s);
    let first_s = times_s.first().unwrap_or(&exchange.done_s);
    let gap_s = times_s.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
    Waits { first_token_ms: (first_s - exchange.due_s) * 1e3, gap_ms: gap_s * 1e3 }
}

/// On the answer's first route. Only a founder's name tells its line, so a founder stands in for a newcomer,
/// and for the volunteers that an answer by the gateway did not have.
fn alone(history: &History, exchange: &Exchange, answer: &Answer) -> Waits {
    let (scenario, founders) = (history.scenario, history.scenario.pool.per_stage());
    let route = Stage::all(scenario.pool.stages).map(|stage| {
        let served = answer.route.iter().find(|name| name.stage == stage);
        let index = served.map_or(exchange.user, |name| name.index) % founders;
        machines::machine(scenario, Name { stage, index })
    });
    let rows = exchange.rows.saturating_sub(answer.cached_tokens as usize);
    let trip = Trip { gateway: exchange.gateway, route, rows, exact: answer.exact };
    Lines::new(&scenario.pool, history.record.width).alone(trip)
}
