//! The counts and times of a report.

use super::{answers, history::History, replays, service};
use crate::{
    record::{Answer, AppliedFault, Exchange, ReceiptStatus},
    report::{FaultReport, Latency, Pauses, Report, Requests, Second, Streams, Tokens},
};

/// The time before a fault with which it is compared.
const BEFORE_S: f64 = 10.0;
/// The time after it in which a pause is put down to it.
const AFTER_S: f64 = 10.0;
/// A p99 of token gaps is back once it is at most so many times what it was.
const BACK_WITHIN: f64 = 1.2;
const TOKENS_FOR_A_SPEED: usize = 16;

pub fn report(history: &History) -> Report {
    let record = history.record;
    let seconds = 0..history.scenario.duration_s.ceil() as u32;
    // Part of the latency, but the load generator's own doing unless a gateway failed.
    let send_delays_ms = record.exchanges.iter().map(|it| Some((it.sent_s - it.due_s) * 1e3));
    let failed = record.exchanges.iter().filter_map(|it| service::failure(history, it));
    let mut report = Report {
        requests: Requests {
            sent: record.exchanges.len() as u64,
            answered: record.answers().count() as u64,
            wrong: answers::honest(history).filter(|it| it.1.right == Some(false)).count() as u64,
            unverified: record.answers().filter(|(_, answer)| !answer.audited).count() as u64,
            canaries: 0,
        },
        latency_ms: latency(&record.exchanges),
        faults: record.faults.iter().map(|applied| fault(history, applied)).collect(),
        timeline: seconds
            .map(|at_s| second(due(history, at_s.into(), (at_s + 1).into())))
            .collect(),
        figures: [
            ("send_delay_ms_p99".into(), Latency::of(send_delays_ms).p99),
            ("failed_by_healthy_gateways".into(), failed.count() as f64),
            ("turned_unverified".into(), turned_unverified(history)),
        ]
        .into(),
        ..Report::default()
    };
    if history.scenario.pool.model.is_some() {
        enter_streams(history, &mut report);
    }
    report
}

/// The answers that came as audited, and whose receipts say otherwise. A long run looks up all that suspects
/// served, but only a sample of the others. So it is that sample which stands for those not looked up.
fn turned_unverified(history: &History) -> f64 {
    let audited = history.record.answers().map(|it| it.1).filter(|it| it.audited);
    let turned = audited.clone().filter(|it| it.later == Some(ReceiptStatus::Unverified));
    let is_sampled =
        |it: &&Answer| it.later.is_some() && history.scenario.is_honest(&it.route, f64::INFINITY);
    let share = turned.clone().filter(is_sampled).count() as f64
        / audited.clone().filter(is_sampled).count().max(1) as f64;
    turned.count() as f64 + (share * audited.filter(|it| it.later.is_none()).count() as f64).round()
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

    let mut seconds = vec![Vec::new(); report.timeline.len()];
    for pair in streams().flat_map(|it| it.times_s.windows(2)) {
        seconds.get_mut(pair[1] as usize).into_iter().for_each(|it| it.push(pair[1] - pair[0]));
    }
    for (second, gaps_s) in report.timeline.iter_mut().zip(seconds) {
        second.tokens = gaps_s.len() as u32;
        second.token_gap_ms = Latency::of(gaps_s.into_iter().map(|it| Some(it * 1e3)));
    }
    for (fault, applied) in report.faults.iter_mut().zip(&history.record.faults) {
        fault.streams = Some(pauses(history, applied));
    }

    let last_s = exchanges.iter().map(|it| it.done_s).fold(history.scenario.duration_s, f64::max);
    let misses = || streams().filter_map(|it| it.miss);
    let replaced =
        history.record.answers().filter(|it| it.1.route.len() > history.scenario.pool.stages);
    // From its first token to its last. One that failed has no speed, and one of a few tokens says little.
    let speeds = each().filter_map(|(_, stream)| match stream.map(|it| &it.times_s[..]) {
        None => Some(Some(0.0)),
        Some(all @ [first, .., last]) if all.len() >= TOKENS_FOR_A_SPEED && last > first => {
            Some(Some((all.len() - 1) as f64 / (last - first)))
        }
        Some(_) => None,
    });
    let figures = [
        ("output_tokens_per_s", tokens.output as f64 / last_s),
        ("stream_tokens_per_s_p50", Latency::of(speeds).p50),
        ("token_gap_ms_most", gaps().fold(0.0, f64::max)),
        ("answers_cancelled", streams().filter(|it| it.cancelled).count() as f64),
        ("answers_with_a_replacement", replaced.count() as f64),
        (
            "prompt_tokens_cached",
            history.record.answers().map(|it| f64::from(it.1.cached_tokens)).sum(),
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

fn pauses(history: &History, applied: &AppliedFault) -> Pauses {
    let at_s = applied.start_s();
    let streams = || {
        history
            .record
            .answers()
            .filter_map(|(it, answer)| Some((it, &answer.stream.as_ref()?.times_s)))
    };
    // In ms, for each stream: the gaps that ended in this time.
    let gaps = |from_s: f64, for_s: f64| {
        streams().map(move |(_, times_s)| {
            let [first, end] =
                [from_s, from_s + for_s].map(|edge| times_s.partition_point(|it| *it < edge));
            times_s[first.saturating_sub(1)..end].windows(2).map(|it| (it[1] - it[0]) * 1e3)
        })
    };
    let p99 = |from_s, for_s| Latency::of(gaps(from_s, for_s).flatten().map(Some)).p99;
    let limit_ms = BACK_WITHIN * p99(at_s - BEFORE_S, BEFORE_S);
    let last_bad = (0..AFTER_S as u32).rfind(|it| p99(at_s + f64::from(*it), 1.0) > limit_ms);

    let open = streams().filter(|(_, it)| it.first() < Some(&at_s) && it.last() >= Some(&at_s));
    let longest = open.map(|(_, times_s)| {
        let hit = times_s.windows(2).filter(|it| it[1] >= at_s && it[0] < at_s + AFTER_S);
        hit.map(|it| (it[1] - it[0]) * 1e3).fold(0.0, f64::max)
    });
    let longest: Vec<_> = longest.collect();
    let firsts = streams().filter_map(|(it, times_s)| Some((it.due_s, *times_s.first()?)));
    let firsts = firsts.filter(|it| (at_s - BEFORE_S..at_s).contains(&it.1));
    Pauses {
        open_streams: longest.len() as u64,
        pause_ms: Latency::of(longest.iter().copied().map(Some)),
        pause_ms_most: longest.into_iter().fold(0.0, f64::max),
        replay_roofline_ms: replays::roofline_ms(history, applied),
        first_token_before_ms: Latency::of(firsts.map(|it| Some((it.1 - it.0) * 1e3))),
        gaps_back_after_s: last_bad.map_or(0.0, |second| f64::from(second + 1)),
    }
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
        ..Second::default()
    }
}

fn fault(history: &History, applied: &AppliedFault) -> FaultReport {
    let during = second(due(history, applied.start_s(), applied.end_s()));
    FaultReport {
        fault: applied.fault,
        hit: applied.nodes.iter().map(ToString::to_string).collect(),
        sent_during: during.sent.into(),
        failed_during: during.failed.into(),
        latency_during_ms: during.latency_ms,
        latency_before_ms: latency(due(history, applied.start_s() - BEFORE_S, applied.start_s())),
        verdicts_resumed_after_s: service::resumed_after_s(history, applied),
        streams: None,
    }
}
