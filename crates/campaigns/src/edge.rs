//! Promise 2 at its edge: 5% of the traffic, at 1.05 times the bound.

use std::{collections::BTreeMap, path::PathBuf};

use hearthmesh_lab::{
    deadline::DEADLINE,
    report::CheaterReport,
    scenario::{CheaterPlan, Scenario},
    simulate::{self, Run, Scores, Stock},
};
use hearthmesh_model::STAGES_DEFAULT;
use plotters::chart::SeriesLabelPosition;
use rand::Rng;

use crate::{
    pools::{self, BEGINS_WITHIN, FOLLOWED, edge_cheater, name, time_for_s},
    show::{NEVER, Plot, Spread, row, table},
};

/// A veteran first serves this many requests honestly: a million, with room for chance.
const VETERAN_REQUESTS: f64 = 1_050_000.0;
/// The target for the median number of requests to a verdict.
const MEDIAN_MAX: u64 = 250;

#[derive(clap::Args)]
pub struct Args {
    /// How many cheaters, at least
    #[arg(long, default_value_t = 100_000)]
    cheaters: usize,
    /// Further pools, each with 32 cheaters that first serve a million requests honestly
    #[arg(long, default_value_t = 16)]
    veteran_pools: usize,
    /// Where to write the plot, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Setting {
    /// A [`pools::home_pool`].
    Home,
    /// A [`pools::busy_pool`].
    Busy,
    /// A home pool whose cheaters have a long clean record.
    Veteran,
}

/// What became of one cheater.
pub struct Fate {
    pub setting: Setting,
    pub plan: CheaterPlan,
    pub report: CheaterReport,
    pub missed: bool,
}

/// What became of one pool.
pub struct Outcome {
    pub fates: Vec<Fate>,
    pub honest_flagged: usize,
}

impl Setting {
    /// Its pipelines, and the cheaters in each.
    fn size(self) -> (u32, u32) {
        match self {
            Self::Home => (40, 1),
            Self::Busy => (8, 1),
            Self::Veteran => (16, 2),
        }
    }

    /// Pools for so many cheaters: about half of them in each of the first two settings.
    pub fn for_cheaters(cheaters: usize) -> Vec<Self> {
        let pools = |it: Self| vec![it; (cheaters / 2).div_ceil(it.size().0 as usize)];
        [pools(Self::Home), pools(Self::Busy)].concat()
    }

    pub fn scenario(self, seed: u64) -> Scenario {
        let (pipelines, each) = self.size();
        let mut scenario = match self {
            Self::Busy => pools::busy_pool(seed, pipelines),
            Self::Home | Self::Veteran => pools::home_pool(seed, pipelines),
        };
        let clean = if self == Self::Veteran { VETERAN_REQUESTS } else { 0.0 };
        let rng = &mut scenario.rng("campaign", 0);
        let first = rng.random_range(0..STAGES_DEFAULT);
        for number in 0..pipelines * each {
            let volunteer =
                name(first + (number + number / pipelines * 4) as usize, number % pipelines);
            let from_s = time_for_s(&scenario, clean + rng.random_range(0.0..BEGINS_WITHIN));
            scenario.cheaters.push(edge_cheater(volunteer, from_s, rng));
        }
        scenario.duration_s = time_for_s(&scenario, clean + BEGINS_WITHIN + FOLLOWED);
        scenario
    }
}

impl Fate {
    pub fn wait(&self) -> u64 {
        self.report.flagged_after_requests.unwrap_or(NEVER)
    }
}

/// Runs a pool for each of `settings`. Its seed is its place among them.
pub fn outcomes(settings: &[Setting], stock: &Stock) -> Vec<Outcome> {
    // The longest are last in `settings`, and should start first.
    pools::each("pools", settings.len(), |turn| {
        let seed = settings.len() - 1 - turn;
        let (setting, scenario) = (settings[seed], settings[seed].scenario(seed as u64));
        let run = simulate::run(&scenario, stock, pools::until_caught(seed as u64, Scores::Pooled));
        run.report.violations.iter().for_each(|it| eprintln!("{setting:?} pool {seed}: {it}"));
        name_the_late(&format!("{setting:?} pool {seed}"), &scenario, &run);
        let fates = scenario.cheaters.into_iter().zip(run.report.cheaters).map(|(plan, report)| {
            Fate { setting, missed: run.missed.contains(&plan.volunteer), plan, report }
        });
        Outcome { fates: fates.collect(), honest_flagged: run.report.honest_flagged.len() }
    })
}

/// A cheater that lies low can be late and break no promise, which is still worth a look.
pub fn name_the_late(pool: &str, scenario: &Scenario, run: &Run) {
    for (plan, report) in scenario.cheaters.iter().zip(&run.report.cheaters) {
        if report.altered > 0 && report.flagged_after_requests.is_none_or(|it| it > DEADLINE) {
            eprintln!("{pool}: late: {:?}, {:?}, {report:?}", plan.schedule, plan.evade);
        }
    }
}

pub fn run(args: &Args) -> anyhow::Result<bool> {
    let mut settings = Setting::for_cheaters(args.cheaters);
    settings.extend(vec![Setting::Veteran; args.veteran_pools]);
    let outcomes = outcomes(&settings, &pools::stock());
    let all: Vec<_> = outcomes.iter().flat_map(|outcome| &outcome.fates).collect();

    table(
        "cheaters | how many | missed | not flagged within 2,000 | median | 90% | 99% | 99.9% | most \
         | corrupt answers: mean | 99% | most",
    );
    line("all", &all);
    lines(&all, |fate| match &fate.plan.evade[..] {
        [] => "no evasion".into(),
        [evasion] => format!("evasion {evasion:?}"),
        _ => "every evasion at once".into(),
    });
    lines(&all, |fate| format!("pool {:?}", fate.setting));
    lines(&all, |fate| format!("schedule {:?}", fate.plan.schedule));
    lines(&all, |fate| format!("attack {:?}", fate.plan.attack));
    lines(&all, |fate| format!("class {}", fate.plan.class.expect("it is set")));
    lines(&all, |fate| format!("stage {}", fate.plan.volunteer.stage));
    let waits = all.iter().map(|fate| fate.wait()).collect::<Spread>();
    waits.histogram("requests to the verdict", &[10, 25, 50, 100, 150, 250, 500, 1_000, DEADLINE]);
    let corrupt = all.iter().map(|fate| fate.report.corrupt_answers).collect::<Spread>();
    corrupt.histogram("corrupt answers", &[0, 1, 2, 5, 10, 20, 40, 60, 80, 100]);
    let honest_flagged: usize = outcomes.iter().map(|outcome| outcome.honest_flagged).sum();
    println!("\nHonest volunteers flagged: {honest_flagged}.");

    if let Some(path) = &args.plot {
        let label = |fate: &Fate| format!("schedule {:?}", fate.plan.schedule);
        Plot {
            title: "Cheaters at 5% and 1.05 times the bound",
            x: (
                "requests since the first that it altered",
                &[1.0, 10.0, 100.0, 250.0, 1e3, 2e3, FOLLOWED],
            ),
            y: ("share not yet flagged", 1e-5..1.0),
            lines: groups(&all, label)
                .into_iter()
                .map(|(label, it)| (label, survival(&it)))
                .collect(),
            legend: SeriesLabelPosition::LowerLeft,
        }
        .write(path)?;
    }
    Ok(honest_flagged == 0
        && all.iter().all(|it| !it.missed)
        && waits.quantile(0.5).is_some_and(|it| it <= MEDIAN_MAX))
}

fn groups<'a>(
    fates: &[&'a Fate],
    label: impl Fn(&Fate) -> String,
) -> BTreeMap<String, Vec<&'a Fate>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    fates.iter().for_each(|fate| groups.entry(label(fate)).or_default().push(*fate));
    groups
}

fn lines(fates: &[&Fate], label: impl Fn(&Fate) -> String) {
    groups(fates, label).iter().for_each(|(label, fates)| line(label, fates));
}

fn line(label: &str, fates: &[&Fate]) {
    let waits: Spread = fates.iter().map(|fate| fate.wait()).collect();
    let corrupt: Spread = fates.iter().map(|fate| fate.report.corrupt_answers).collect();
    let missed = fates.iter().filter(|fate| fate.missed).count();
    let quantiles = [0.5, 0.9, 0.99, 0.999, 1.0].map(|share| waits.at(share)).join(" | ");
    let harm = format!("{:.1} | {} | {}", corrupt.mean(), corrupt.at(0.99), corrupt.at(1.0));
    row(&[&label, &waits.count(), &missed, &waits.above(DEADLINE), &quantiles, &harm]);
}

fn survival(fates: &[&Fate]) -> Vec<(f64, f64)> {
    let waits: Spread = fates.iter().map(|fate| fate.wait()).collect();
    let steps = (0..=200).map(|step| FOLLOWED.powf(f64::from(step) / 200.0));
    let points = steps.map(|wait| (wait, waits.above(wait as u64) as f64 / waits.count() as f64));
    points.take_while(|(_, share)| *share > 0.0).collect()
}
