//! Zero false blames cannot show that a bound of one in a million is right. So the budget is
//! loosened until false blames can be counted, and honest volunteers are put at the very edge of
//! what each null allows. Beyond the edge the budget has to break, or the check shows nothing.

use hearthmesh_judge::Budget;
use hearthmesh_lab::{
    scenario::Scenario,
    simulate::{self, Scores, Settings, Stock},
};

use crate::{
    pools,
    show::{percent, row, table},
};

const BUDGETS: [f64; 2] = [0.1, 0.01];
/// The truth, as a multiple of what the null allows.
const EXCESSES: [f64; 3] = [1.0, 2.0, 4.0];
const GLITCH_RATES: [f64; 3] = [0.01, 0.03, 0.1];
const VOLUNTEERS: u32 = 16;

#[derive(clap::Args)]
pub struct Args {
    /// Pools for each line of the tables
    #[arg(long, default_value_t = 2_000)]
    pools: usize,
}

pub fn run(args: &Args) -> bool {
    let (stock, mut holds) = (pools::stock(), true);
    let mut line = |false_blame: f64,
                    null: String,
                    is_blamed: &(dyn Fn(f64, u64) -> bool + Sync)| {
        let blamed = EXCESSES.map(|excess| {
            let pools = pools::each("pools", args.pools, |seed| is_blamed(excess, seed as u64));
            pools.into_iter().filter(|blamed| *blamed).count()
        });
        let [at_the_edge, _, far_beyond] = blamed.map(|blamed| blamed as f64 / args.pools as f64);
        holds &= at_the_edge <= false_blame && far_beyond > false_blame;
        let [edge, twice, fourfold] = blamed.map(|blamed| percent(blamed, args.pools));
        row(&[&false_blame, &null, &edge, &twice, &fourfold]);
    };
    table("budget | null | pools with a false blame | at twice the null | at four times");
    for false_blame in BUDGETS {
        for glitch_rate in GLITCH_RATES {
            let budget = Budget { false_blame, glitch_rate, ..Budget::default() };
            let null = format!("a hit on {glitch_rate} of checked hops");
            line(false_blame, null, &|excess, seed| by_hits(&stock, budget, excess, seed));
        }
    }
    holds
}

/// A whole simulated pool, in which every checked hop may come out as a hit.
fn by_hits(stock: &Stock, budget: Budget, excess: f64, seed: u64) -> bool {
    let mut scenario = Scenario { duration_s: 20.0, ..Scenario::default() };
    (scenario.pool.pipelines, scenario.pool.spares) = (VOLUNTEERS / 8, 0);
    let glitch_rate = excess * budget.glitch_rate;
    let settings = Settings {
        budget: Some(budget),
        glitch_rate,
        until_caught: true,
        ..Settings::new(seed, Scores::Pooled)
    };
    !simulate::run(&scenario, stock, settings).report.honest_flagged.is_empty()
}
