//! Neighbours who split a push between them, each inside its own bound.

use std::path::PathBuf;

use hearthmesh_lab::{
    deadline::DEADLINE,
    scenario::{Attack, CheaterPlan, Evasion, InputKind, Rows, Scenario},
    simulate::{self, Scores, Stock},
};
use hearthmesh_model::{Class, STAGES_DEFAULT};
use plotters::chart::SeriesLabelPosition;
use rand::Rng;

use crate::{
    pools::{self, name, time_for_s},
    show::{NEVER, Plot, Spread, percent, row, table},
};

const PROMISED_STRENGTHS: [f64; 3] = [0.3, 0.5, 0.7];
const STRENGTHS: [f64; 8] = [0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.6, 0.9];
const SHARES: [f64; 8] = [1.0, 0.7, 0.5, 0.3, 0.1, 0.05, 0.02, 0.01];
/// In the grid, a pair is followed for this many requests through each.
const FOLLOWED: f64 = 20_000.0;

#[derive(clap::Args)]
pub struct Args {
    /// Pairs for each line of the first table
    #[arg(long, default_value_t = 1_000)]
    pairs: usize,
    /// Pairs for each line with real arithmetic on every hop
    #[arg(long, default_value_t = 40)]
    real_pairs: usize,
    /// Pairs for each strength and share
    #[arg(long, default_value_t = 40)]
    grid_pairs: usize,
    /// Where to write the plot, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// What became of many pairs that cheated alike.
struct Fates {
    /// Requests until the later of the two verdicts.
    waits: Spread,
    /// Pairs of which one is not flagged, but which are kept apart or have lost the other.
    separated: usize,
    corrupt: Spread,
    honest_flagged: usize,
    broken_promises: usize,
}

/// Where a pair sits. There is one in each pool.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    /// At any two stages, and of any classes; every other pool is small and busy.
    Anywhere,
    /// Where a push shows least: `bf16` at the last two stages, on rows of all scales.
    Hardest { pipelines: u32 },
}

impl Place {
    pub fn scenario(self, plan: &CheaterPlan, seed: u64, followed: f64) -> Scenario {
        let pipelines = if let Self::Hardest { pipelines } = self { pipelines } else { 9 };
        let pool = if seed.is_multiple_of(2) { pools::home_pool } else { pools::busy_pool };
        let (mut scenario, mut plan) = (pool(seed, pipelines), plan.clone());
        scenario.traffic.rows = Rows { median: 2.0, p99: 8.0, max: 16 };
        let rng = &mut scenario.rng("campaign", 0);
        let mut position = rng.random_range(0..STAGES_DEFAULT - 1);
        match self {
            Self::Anywhere if plan.strength < PROMISED_STRENGTHS[0] || plan.share < 1.0 => {
                scenario.traffic.inputs = [(InputKind::Normal, 1.0)].into();
            }
            Self::Anywhere => {}
            Self::Hardest { .. } => {
                (scenario.pool.spares, position, plan.class) =
                    (0, STAGES_DEFAULT - 2, Some(Class::Bf16));
                scenario.traffic.inputs = [(InputKind::Scales, 1.0)].into();
            }
        }
        let index = rng.random_range(0..pipelines);
        let (up, down) = (name(position, index), name(position + 1, index));
        let from_s = time_for_s(&scenario, rng.random_range(0.0..pools::BEGINS_WITHIN));
        let cheater = |volunteer, partner| CheaterPlan {
            volunteer,
            partner: Some(partner),
            from_s,
            ..plan.clone()
        };
        scenario.cheaters = vec![cheater(up, down), cheater(down, up)];
        scenario.duration_s = from_s + time_for_s(&scenario, followed);
        scenario
    }
}

pub fn steering(strength: f64, share: f64) -> CheaterPlan {
    CheaterPlan { attack: Attack::Steer, strength, share, ..CheaterPlan::default() }
}

fn fates(
    stock: &Stock,
    (plan, place): (&CheaterPlan, Place),
    pairs: usize,
    scores: Scores,
    followed: f64,
) -> Fates {
    let runs = pools::each("pairs", pairs, |seed| {
        let scenario = place.scenario(plan, seed as u64, followed);
        let pair = [0, 1].map(|place| scenario.cheaters[place].volunteer);
        let settings = pools::until_caught(seed as u64, scores);
        let run = simulate::run(&scenario, stock, settings);
        run.report
            .violations
            .iter()
            .for_each(|it| eprintln!("{place:?}, {plan:?}, seed {seed}: {it}"));
        let waits = run.waits.iter().map(|wait| wait.unwrap_or(NEVER));
        (
            waits.max().unwrap_or(NEVER),
            run.separated.contains(&pair) || run.judge.flagged > 0,
            run.report,
        )
    });
    Fates {
        waits: runs.iter().map(|run| run.0).collect(),
        separated: runs.iter().filter(|run| run.0 == NEVER && run.1).count(),
        corrupt: runs.iter().map(|run| run.2.cheaters[0].corrupt_answers).collect(),
        honest_flagged: runs.iter().map(|run| run.2.honest_flagged.len()).sum(),
        broken_promises: runs.iter().filter(|run| !run.2.passed()).count(),
    }
}

pub fn run(args: &Args) -> anyhow::Result<bool> {
    let stock = pools::stock();
    let in_time = promised_range(args, &stock);
    Ok(grid(args, &stock)? && in_time)
}

/// The first table: pairs for which a time is promised, and pairs that cheat only side by side.
fn promised_range(args: &Args, stock: &Stock) -> bool {
    let mut reached = true;
    table(
        "pair | scores | pairs | both flagged within 2,000 | median | 99% | most | parted instead \
         | neither | corrupt answers: mean | most | honest flagged",
    );
    let mut line = |label: &str, (plan, place): (&CheaterPlan, Place), pairs: usize, scores| {
        let Fates { waits, separated, corrupt, honest_flagged, broken_promises } =
            fates(stock, (plan, place), pairs, scores, pools::FOLLOWED);
        let (late, neither) = (waits.above(DEADLINE), waits.above(NEVER - 1) - separated);
        let quantiles = [0.5, 0.99, 1.0].map(|share| waits.at(share)).join(" | ");
        let harm = format!("{:.0} | {}", corrupt.mean(), corrupt.at(1.0));
        let in_time = percent(pairs - late, pairs);
        row(&[
            &label,
            &scores,
            &pairs,
            &in_time,
            &quantiles,
            &separated,
            &neither,
            &harm,
            &honest_flagged,
        ]);
        let has_deadline = place == Place::Anywhere && !plan.only_when_adjacent;
        reached &= broken_promises == 0 && (!has_deadline || late * 100 <= pairs);
    };
    for strength in PROMISED_STRENGTHS {
        let (label, plan) = (format!("push of {strength}"), steering(strength, 1.0));
        line(&label, (&plan, Place::Anywhere), args.pairs, Scores::Pooled);
        line(&label, (&plan, Place::Anywhere), args.real_pairs, Scores::Real);
    }
    for (strength, pipelines) in [(0.3, 2), (0.3, 3), (0.3, 5), (0.4, 2)] {
        let label = format!("push of {strength}, hardest place, {pipelines} pipelines");
        let pair = (&steering(strength, 1.0), Place::Hardest { pipelines });
        line(&label, pair, args.pairs, Scores::Pooled);
        line(&label, pair, args.real_pairs, Scores::Real);
    }
    let side_by_side = |plan| CheaterPlan { only_when_adjacent: true, ..plan };
    let withholding = |plan| CheaterPlan { evade: vec![Evasion::Withhold], ..side_by_side(plan) };
    for (label, plan) in [
        ("push of 0.3, only side by side", side_by_side(steering(0.3, 1.0))),
        ("push of 0.7, only side by side", side_by_side(steering(0.7, 1.0))),
        ("push of 0.5 on 5%, only side by side", side_by_side(steering(0.5, 0.05))),
        ("push of 0.5, side by side, withheld by both", withholding(steering(0.5, 1.0))),
        ("5% at 1.05, side by side, withheld by both", withholding(steering(1.05, 0.05))),
    ] {
        line(label, (&plan, Place::Anywhere), args.pairs, Scores::Pooled);
    }
    reached
}

/// The second table and the plot: where detection ends, against strength and share.
fn grid(args: &Args, stock: &Stock) -> anyhow::Result<bool> {
    let mut reached = true;
    println!("\nMedian requests until both are flagged (pairs flagged + pairs only parted):");
    table(&format!("share | {}", STRENGTHS.map(|it| format!("strength {it}")).join(" | ")));
    let lines = SHARES.map(|share| {
        let cells = STRENGTHS.map(|strength| {
            let plan = steering(strength, share);
            (
                strength,
                fates(stock, (&plan, Place::Anywhere), args.grid_pairs, Scores::Pooled, FOLLOWED),
            )
        });
        reached &= cells.iter().all(|(_, fates)| fates.honest_flagged == 0);
        let texts = cells.each_ref().map(|(_, Fates { waits, separated, .. })| {
            format!("{} ({} + {separated})", waits.at(0.5), waits.count() - waits.above(NEVER - 1))
        });
        row(&[&share, &texts.join(" | ")]);
        let medians = cells.iter().filter_map(|(x, it)| Some((*x, it.waits.quantile(0.5)? as f64)));
        (format!("share {share}"), medians.collect::<Vec<_>>())
    });
    if let Some(path) = &args.plot {
        Plot {
            title: "Adjacent colluders; a line ends where half of the pairs go unflagged",
            x: ("strength of each push, as a share of the noise bound", &STRENGTHS),
            y: ("median requests until both are flagged", 100.0..FOLLOWED),
            lines: lines.into_iter().filter(|(_, points)| !points.is_empty()).collect(),
            legend: SeriesLabelPosition::LowerLeft,
        }
        .write(path)?;
    }
    Ok(reached)
}
