//! The cooperative's pool, and the same at ten times the size.

use hearthmesh_lab::{
    scenario::Scenario,
    simulate::{self, Run, Scores, Settings},
};

use crate::{
    pools::{self, edge_cheater, name},
    show::{NEVER, Spread, row, table},
};

/// Pipelines, and gateways.
const SIZES: [(u32, usize); 2] = [(500, 2), (5_000, 8)];

#[derive(clap::Args)]
pub struct Args {
    /// How long each pool runs
    #[arg(long, default_value_t = 3_600.0)]
    duration_s: f64,
}

/// With churn, and 1% of the volunteers cheating at the edge of promise 2.
pub fn scenario((pipelines, gateways): (u32, usize), duration_s: f64) -> Scenario {
    let mut scenario = pools::home_pool(0, pipelines);
    (scenario.duration_s, scenario.traffic.users) = (duration_s, 60 * pipelines);
    scenario.traffic.rate = pools::RATE_PER_PIPELINE * f64::from(pipelines);
    let pool = &mut scenario.pool;
    (pool.spares, pool.churn_per_hour, pool.gateways, pool.auditors) =
        (0, 0.25, gateways, gateways);
    let (rng, count) = (&mut scenario.rng("campaign", 0), pipelines * 8 / 100);
    for number in 0..count {
        let from_s = duration_s / 2.0 * f64::from(number) / f64::from(count);
        scenario.cheaters.push(edge_cheater(name(number as usize, number * 12), from_s, rng));
    }
    scenario
}

pub fn run(args: &Args) -> bool {
    let stock = pools::stock();
    let runs = pools::each("pools", SIZES.len(), |size| {
        let settings = Settings { measures_ledger: true, ..Settings::new(0, Scores::Pooled) };
        simulate::run(&scenario(SIZES[size], args.duration_s), &stock, settings)
    });
    table(&format!("volunteers | {}", SIZES.map(|(size, _)| (8 * size).to_string()).join(" | ")));
    let line = |what: &str, cell: &dyn Fn(&Run) -> String| {
        row(&[&what, &runs.iter().map(cell).collect::<Vec<_>>().join(" | ")]);
    };
    let waits = |run: &Run| -> Spread {
        run.report.cheaters.iter().map(|it| it.flagged_after_requests.unwrap_or(NEVER)).collect()
    };
    line("requests", &|run| run.report.requests.sent.to_string());
    line("answered", &|run| run.report.requests.answered.to_string());
    line("unverified", &|run| run.report.requests.unverified.to_string());
    line("cheaters, and missed", &|run| format!("{}, {}", waits(run).count(), run.missed.len()));
    line("requests to a verdict: median, most", &|run| {
        format!("{}, {}", waits(run).at(0.5), waits(run).at(1.0))
    });
    line("honest flagged", &|run| run.report.honest_flagged.len().to_string());
    line("hops recomputed", &|run| {
        let hops = run.report.hops;
        format!("{:.2}%", 100.0 * hops.recomputed_by_trusted as f64 / hops.served as f64)
    });
    let figure = |what: &str, name: &str, unit: f64| {
        line(what, &|run| format!("{:.1}", run.report.figures[name] / unit));
    };
    figure("batches a second", "ledger_batches", args.duration_s);
    figure("log, kB a second", "ledger_bytes", 1e3 * args.duration_s);
    figure("judge, ms a second", "judge_s", 1e-3 * args.duration_s);
    figure("judge's snapshot, MB", "snapshot_bytes", 1e6);
    figure("roster, MB", "roster_bytes", 1e6);
    for run in &runs {
        run.report.violations.iter().for_each(|violation| println!("{violation}"));
    }
    runs.iter().all(|run| run.report.passed())
}
