//! The counts and times of a report.

use super::{History, answers, detection::Career, service};
use crate::{
    record::{Exchange, Injury},
    report::{FaultReport, Latency, Report, Requests, Second, Streams, Tokens},
};

/// The time before a fault with which it is compared.
const BEFORE_S: f64 = 10.0;

pub fn report(history: &History, careers: &[Career]) -> Report {
    let record = history.record;
    let seconds = 0..history.scenario.duration_s.ceil() as u32;
    // Part of the latency, but the load generator's own doing unless a gateway failed.
    let send_delays_ms = record.exchanges.iter().map(|it| Some((it.sent_s - it.due_s) * 1e3));
    let mut report = Report {
        requests: Requests {
            sent: record.exchanges.len() as u64,
            answered: record.answers().count() as u64,
            wrong: answers::honest(history).filter(|it| it.1.right == Some(false)).count() as u64,
            unverified: record.answers().filter(|(_, answer)| !answer.audited).count() as u64,
            canaries: 0,
        },
        latency_ms: latency(&record.exchanges),
        cheaters: careers.iter().map(Career::report).collect(),
        faults: record.injuries.iter().map(|injury| fault(history, injury)).collect(),
        timeline: seconds
            .map(|at_s| second(due(history, at_s.into(), (at_s + 1).into())))
            .collect(),
        figures: [("send_delay_ms_p99".into(), Latency::of(send_delays_ms).p99)].into(),
        ..Report::default()
    };
    if history.scenario.pool.model.is_some() {
        enter_streams(history, &mut report);
    }
    report
}

/// A failed request never gets its first token, and its next is infinitely late.
fn enter_streams(history: &History, report: &mut Report) {
    let exchanges = &history.record.exchanges;
    let each = || {
        exchanges.iter().map(|it| (it, it.outcome.as_ref().ok().and_then(|it| it.stream.as_ref())))
    };
    let streams = || each().filter_map(|(_, stream)| stream);
    let firsts = each().map(|(it, stream)| Some((stream?.times_s.first()? - it.due_s) * 1e3));
    let gaps = || streams().flat_map(|it| it.times_s.windows(2)).map(|it| (it[1] - it[0]) * 1e3);
    let failures = each().filter(|(_, stream)| stream.is_none()).map(|_| None);
    let tokens = Tokens {
        prompt: streams().map(|it| it.prompt.len() as u64).sum(),
        output: streams().map(|it| it.tokens.len() as u64).sum(),
    };
    let token_gap_ms = Latency::of(gaps().map(Some).chain(failures));
    report.streams = Some(Streams { tokens, first_token_ms: Latency::of(firsts), token_gap_ms });

    let last_s = exchanges.iter().map(|it| it.done_s).fold(history.scenario.duration_s, f64::max);
    let misses = || streams().filter_map(|it| it.miss);
    let figures = [
        ("output_tokens_per_s", tokens.output as f64 / last_s),
        ("token_gap_ms_most", gaps().fold(0.0, f64::max)),
        ("answers_cancelled", streams().filter(|it| it.cancelled).count() as f64),
        (
            "answers_with_a_replacement",
            history
                .record
                .answers()
                .filter(|it| it.1.route.len() > history.scenario.pool.stages)
                .count() as f64,
        ),
        ("answers_from_honest_routes", answers::honest(history).count() as f64),
        ("answers_checked", misses().count() as f64),
        ("worst_token_nats", misses().map(|it| it.nats.into()).fold(0.0, f64::max)),
        (
            "worst_token_of_its_allowance",
            misses().map(|it| it.of_allowance.into()).fold(0.0, f64::max),
        ),
    ];
    report.figures.extend(figures.map(|(name, figure)| (name.into(), figure)));
}

fn due<'a>(history: &History<'a>, from_s: f64, until_s: f64) -> &'a [Exchange] {
    let exchanges = &history.record.exchanges;
    let place = |at_s| exchanges.partition_point(|exchange| exchange.due_s < at_s);
    &exchanges[place(from_s)..place(until_s)]
}

fn latency(exchanges: &[Exchange]) -> Latency {
    Latency::of(exchanges.iter().map(Exchange::latency_ms))
}

fn second(exchanges: &[Exchange]) -> Second {
    let answers = || exchanges.iter().filter_map(|exchange| exchange.outcome.as_ref().ok());
    Second {
        sent: exchanges.len() as u32,
        failed: (exchanges.len() - answers().count()) as u32,
        unverified: answers().filter(|answer| !answer.audited).count() as u32,
        latency_ms: latency(exchanges),
    }
}

fn fault(history: &History, injury: &Injury) -> FaultReport {
    let during = second(due(history, injury.start_s(), injury.end_s()));
    FaultReport {
        fault: injury.fault,
        hit: injury.nodes.iter().map(ToString::to_string).collect(),
        sent_during: during.sent.into(),
        failed_during: during.failed.into(),
        latency_during_ms: during.latency_ms,
        latency_before_ms: latency(due(history, injury.start_s() - BEFORE_S, injury.start_s())),
        verdicts_resumed_after_s: service::resumed_after_s(history, injury),
    }
}
