//! Colluders who look out for their cases, and behave while they think that one is open.

use hearthmesh_lab::{
    deadline::DEADLINE,
    scenario::{CheaterPlan, Evasion},
    simulate::{self, Run, Scores, Settings},
};

use crate::{
    colluders::{Place, steering},
    pools,
    show::{Spread, percent, row, table},
};

/// A quarter of the pools have churn.
const CHURN_PER_HOUR: f64 = 0.2;

/// What a pair looks out for: its evasions, and whether the judge tips it off.
const LOOKOUTS: [(&str, &[Evasion], bool); 6] = {
    use Evasion::{BehaveWhenExact, StopWhenWatched, ToldCanaries};
    [
        ("nothing", &[], false),
        ("its openings", &[StopWhenWatched], false),
        ("canaries, with every label", &[ToldCanaries], false),
        ("exact", &[BehaveWhenExact], false),
        ("all three", &[StopWhenWatched, ToldCanaries, BehaveWhenExact], false),
        ("is told of every order", &[], true),
    ]
};

#[derive(clap::Args)]
pub struct Args {
    /// Pairs for each line
    #[arg(long, default_value_t = 100)]
    pairs: usize,
    /// The requests for which each colluder is followed
    #[arg(long, default_value_t = 100_000.0)]
    followed: f64,
}

pub fn run(args: &Args) -> bool {
    let (stock, mut reached) = (pools::stock(), true);
    table(
        "looks out for | strength | flagged | terms \
         | corrupt answers: mean | most | hops recomputed | honest flagged",
    );
    for (clue, evade, tips_off) in LOOKOUTS {
        for strength in [0.3, 0.7] {
            let plan = CheaterPlan { evade: evade.to_vec(), ..steering(strength, 1.0) };
            let runs = pools::each("pairs", args.pairs, |seed| {
                let mut scenario = Place::Anywhere.scenario(&plan, seed as u64, args.followed);
                scenario.pool.churn_per_hour = if seed % 4 == 0 { CHURN_PER_HOUR } else { 0.0 };
                let settings = pools::until_caught(seed as u64, Scores::Pooled);
                simulate::run(&scenario, &stock, Settings { tips_off, ..settings })
            });
            let mean =
                |of: &dyn Fn(&Run) -> f64| runs.iter().map(of).sum::<f64>() / runs.len() as f64;
            let colluders = || runs.iter().flat_map(|run| &run.report.cheaters);
            let flagged = colluders().filter(|it| it.flagged_at_s.is_some()).count();
            let corrupt: Spread = colluders().map(|it| it.corrupt_answers).collect();
            let honest_flagged: usize = runs.iter().map(|it| it.report.honest_flagged.len()).sum();
            row(&[
                &clue,
                &strength,
                &percent(flagged, corrupt.count()),
                &format!("{:.1}", mean(&|run| run.judge.terms as f64)),
                &format!("{:.0} | {}", corrupt.mean(), corrupt.at(1.0)),
                &format!("{:.0}", mean(&|run| run.report.hops.recomputed_by_trusted as f64)),
                &honest_flagged,
            ]);
            reached &= honest_flagged == 0 && corrupt.above(DEADLINE) == 0;
        }
    }
    reached
}
