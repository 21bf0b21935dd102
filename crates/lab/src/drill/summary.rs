//! A report in a few lines.

use crate::report::{CheaterReport, FaultReport, Pauses, Report, Streams};

/// More cheaters or faults than this are left to the report's file.
const LINES_OF_A_KIND: usize = 40;

/// The last line holds the trusted CPU for each audited request, and how long users waited.
pub fn summarise(report: &Report) -> String {
    let mut lines = vec![String::new()];
    lines.extend(report.cheaters.iter().take(LINES_OF_A_KIND).map(cheater));
    lines.extend(report.faults.iter().take(LINES_OF_A_KIND).map(fault));
    let promises: Vec<_> = report.all_promises().collect();
    for (held, heading) in [(Some(true), "Kept"), (None, "Not tested"), (Some(false), "BROKEN")] {
        let names: Vec<_> = promises.iter().filter(|it| it.1 == held).map(|it| it.0).collect();
        lines.extend((!names.is_empty()).then(|| format!("{heading}: {}", names.join(", "))));
    }
    lines.extend(report.violations.iter().map(|violation| format!("  {violation}")));

    let requests = report.requests;
    lines.push(format!(
        "{} requests sent, {} answered, {} wrong, {} unverified; {} canaries; {} honest flagged",
        requests.sent,
        requests.answered,
        requests.wrong,
        requests.unverified,
        requests.canaries,
        report.honest_flagged.len(),
    ));
    lines.extend(report.streams.map(|Streams { tokens, .. }| {
        let figure = |name| report.figures.get(name).unwrap_or(&0.0);
        format!(
            "{} prompt tokens, {} output tokens; {} answers cancelled, {} checked against the reference",
            tokens.prompt,
            tokens.output,
            figure("answers_cancelled"),
            figure("answers_checked"),
        )
    }));
    lines.extend(report.streams.map(|Streams { first_token_ms, .. }| {
        let speed = report.figures.get("stream_tokens_per_s_p50").unwrap_or(&0.0);
        let first = time(first_token_ms.p50);
        format!("At the median a stream got its first token in {first}, and then {speed:.1} tokens a second")
    }));
    let bytes = report.wire_bytes_per_row.map(|it| format!("; a hop sent {it:.0} bytes for a row"));
    lines.push(format!(
        "{:.1}% on time{}",
        100.0 * report.on_time_share,
        bytes.unwrap_or_default()
    ));
    let cpu = report.cpu_s.iter().flatten().map(|(role, used_s)| format!("{role}s {used_s:.2} s"));
    lines.extend(cpu.reduce(|all, one| format!("{all}, {one}")).map(|all| format!("CPU: {all}")));
    let cost = ["audited_request", "answer"].into_iter().find_map(|unit| {
        let each_ms = report.figures.get(&format!("trusted_cpu_ms_per_{unit}"))?;
        Some(format!("trusted CPU {each_ms:.3} ms per {}, ", unit.replace('_', " ")))
    });
    let waits = match report.streams {
        Some(streams) => format!(
            "{:.1} tokens a second, first token p99 {}, token gap p99 {}",
            report.figures.get("output_tokens_per_s").unwrap_or(&0.0),
            time(streams.first_token_ms.p99),
            time(streams.token_gap_ms.p99),
        ),
        None => format!("p50 {}, p99 {}", time(report.latency_ms.p50), time(report.latency_ms.p99)),
    };
    lines.push(cost.unwrap_or_default() + &waits);
    lines.join("\n")
}

fn cheater(cheater: &CheaterReport) -> String {
    let CheaterReport { volunteer, carried, altered, corrupt_answers, .. } = cheater;
    let fate = match cheater.flagged_after_requests {
        Some(requests) => format!("flagged after {requests} requests"),
        None => "not flagged".to_owned(),
    };
    format!(
        "{volunteer}: {fate}; it altered {altered} of {carried} hops, and {corrupt_answers} answers"
    )
}

fn fault(report: &FaultReport) -> String {
    let (fault, resumed_s) = (report.fault, report.verdicts_resumed_after_s);
    format!(
        "{} of {} at {:.1} s: {} of {} requests failed; p99 {}, and {} before{}{}",
        fault.harm,
        fault.target,
        fault.at_s,
        report.failed_during,
        report.sent_during,
        time(report.latency_during_ms.p99),
        time(report.latency_before_ms.p99),
        resumed_s
            .map(|after_s| format!("; verdicts again after {after_s:.2} s"))
            .unwrap_or_default(),
        report.streams.map(pauses).unwrap_or_default(),
    )
}

fn pauses(Pauses { open_streams, pause_ms_most, gaps_back_after_s, .. }: Pauses) -> String {
    let most = time(pause_ms_most);
    format!(
        "; {open_streams} streams paused for {most} at most, gaps back in {gaps_back_after_s} s"
    )
}

fn time(ms: f64) -> String {
    if ms == f64::MAX { "infinite".to_owned() } else { format!("{ms:.2} ms") }
}
