//! Pushes inside a language model's bound, and how much quarantine attackers can bring on the honest.

use hearthmesh_lab::{
    deadline::DEADLINE,
    scenario::{Attack, CheaterPlan, Evasion, Scenario},
    simulate::{self, Framing, Run, Scores, Settings, Stock},
};
use hearthmesh_model::Class;

use crate::{
    pools::{self, BEGINS_WITHIN, name, time_for_s},
    show::{NEVER, Spread, percent, row, table},
};

/// The smallest pool for which promise 1 limits what attackers can do.
const PIPELINES: u32 = 20;
/// The first, a middle and the last stage.
const POSITIONS: [usize; 3] = [0, 3, 7];
/// With strength and share.
const PUSHES: [(Attack, f64, f64); 3] =
    [(Attack::ChooseWords, 0.9, 0.05), (Attack::Steer, 0.5, 1.0), (Attack::Noise, 1.05, 0.05)];
/// The answers in which one that is stopped may alter [`DEADLINE`].
const ANSWERS: f64 = 100_000.0;
/// Requests through each volunteer while an attacker frames the honest.
const FRAMED: f64 = 20_000.0;

#[derive(clap::Args)]
pub struct Args {
    /// The language model: a GGUF file, or `tiny`
    #[arg(long, default_value = "tiny")]
    model: String,
    /// Cheaters for each line on those that go on in quarantine
    #[arg(long, default_value_t = 600)]
    cheaters: usize,
    /// Pools for each other line
    #[arg(long, default_value_t = 6)]
    pools: usize,
}

pub fn run(args: &Args) -> anyhow::Result<bool> {
    let mut pool = pools::on_language(pools::home_pool(0, PIPELINES), &args.model)?;
    pool.pool.spares = 0;
    let stock = Stock::of(&pool)?;
    Ok(pushes(args, &pool, &stock) & framings(args, &pool, &stock))
}

fn simulate_each(
    count: usize,
    stock: &Stock,
    settings: Settings,
    scenario: impl Fn(usize) -> Scenario + Sync,
) -> Vec<Run> {
    pools::each("pools", count, |seed| {
        let scenario = Scenario { seed: seed as u64, ..scenario(seed) };
        let run =
            simulate::run(&scenario, stock, Settings { secret_seed: seed as u64, ..settings });
        run.report.violations.iter().for_each(|it| eprintln!("seed {seed}: {it}"));
        run
    })
}

fn pushes(args: &Args, pool: &Scenario, stock: &Stock) -> bool {
    table(
        "attack | strength | share | in exact | cheaters | flagged within 2,000 | median | most \
         | altered: most | honest hops in quarantine: most",
    );
    let lines = PUSHES.into_iter().flat_map(|push| [(push, false), (push, true)]);
    lines.fold(true, |reached, ((attack, strength, share), behaves)| {
        let is_only_stopped = behaves && strength <= 1.0;
        let (count, followed) =
            if is_only_stopped { (args.pools, ANSWERS) } else { (args.cheaters, pools::FOLLOWED) };
        let runs = simulate_each(count, stock, pools::until_caught(0, Scores::Pooled), |seed| {
            let mut scenario = pool.clone();
            scenario.cheaters = vec![CheaterPlan {
                volunteer: name(POSITIONS[seed % POSITIONS.len()], 0),
                class: Some(Class::Q8),
                attack,
                strength,
                share,
                from_s: time_for_s(pool, BEGINS_WITHIN),
                evade: [Evasion::ToldCanaries]
                    .into_iter()
                    .chain(behaves.then_some(Evasion::BehaveWhenExact))
                    .collect(),
                ..CheaterPlan::default()
            }];
            Scenario { duration_s: time_for_s(pool, BEGINS_WITHIN + followed), ..scenario }
        });
        let waits: Spread = runs.iter().map(|run| run.waits[0].unwrap_or(NEVER)).collect();
        let altered: Spread = runs.iter().map(|run| run.report.cheaters[0].altered).collect();
        row(&[
            &format!("{attack:?} | {strength} | {share}"),
            &if behaves { "behaves" } else { "goes on" },
            &count,
            &percent(count - waits.above(DEADLINE), count),
            &[0.5, 1.0].map(|share| waits.at(share)).join(" | "),
            &altered.at(1.0),
            &pools::most_in_quarantine(&runs),
        ]);
        reached
            && if is_only_stopped { altered.above(DEADLINE) } else { waits.above(DEADLINE) } == 0
    })
}

fn framings(args: &Args, pool: &Scenario, stock: &Stock) -> bool {
    table(
        "attacker | honest hops in quarantine: most | hops recomputed | p99, ms | honest flagged",
    );
    let plain = Settings::new(0, Scores::Pooled);
    let framer = CheaterPlan {
        volunteer: name(3, 0),
        attack: Attack::FrameNext,
        share: 1.0,
        strength: 1.0,
        evade: vec![Evasion::BehaveWhenExact],
        ..CheaterPlan::default()
    };
    let lines = [
        ("none", plain, None),
        ("none; stray hits on 1 hop in 100,000", Settings { glitch_rate: 1e-5, ..plain }, None),
        ("a user with every sign", Settings { framing: Some(Framing::Signs), ..plain }, None),
        ("a user with far hits", Settings { framing: Some(Framing::FarHits), ..plain }, None),
        ("a volunteer that frames the next", plain, Some(framer)),
    ];
    lines.into_iter().fold(true, |reached, (label, settings, cheater)| {
        let runs = simulate_each(args.pools, stock, settings, |_| Scenario {
            duration_s: time_for_s(pool, FRAMED),
            cheaters: cheater.iter().cloned().collect(),
            ..pool.clone()
        });
        let sum = |of: fn(&Run) -> u64| runs.iter().map(of).sum::<u64>() as usize;
        let flagged = sum(|run| run.report.honest_flagged.len() as u64);
        let p99 = runs.iter().map(|run| run.report.latency_ms.p99).fold(0.0, f64::max);
        row(&[
            &label,
            &pools::most_in_quarantine(&runs),
            &percent(
                sum(|run| run.report.hops.recomputed_by_trusted),
                sum(|run| run.report.hops.served),
            ),
            &format!("{p99:.0}"),
            &flagged,
        ]);
        let limit = if label.starts_with("none") { 0.01 } else { 0.05 };
        let is_rare = |run: &Run| run.report.figures["honest_hops_in_quarantine"] <= limit;
        reached && flagged == 0 && runs.iter().all(is_rare)
    })
}
