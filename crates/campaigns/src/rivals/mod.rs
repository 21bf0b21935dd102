//! This judge beside four other ways of checking, on the same cheaters and the same stock of really
//! computed hops.
//!
//! This judge runs in the whole simulated pool, with its lags. A rival's cheater has to go on after
//! this judge would have flagged it, so each rival meets the same cheater on a stream of its own.

mod rules;

use std::collections::BTreeMap;

use hearthmesh_dispatch::canary;
use hearthmesh_lab::{
    cast,
    cheater::{Cheater, Move, Sighting},
    deadline::DEADLINE,
    scenario::{Attack, CheaterPlan, Evasion},
    simulate::{self, Scores, Settings, Stock},
};
use hearthmesh_model::{Class, STAGES_DEFAULT};
use hearthmesh_protocol::{Name, RequestId};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use self::rules::{Check, Memory, Rule};
use crate::{
    edge::{self, Setting},
    pools::{self, DAY_S, FOLLOWED, KINDS, RATE_PER_PIPELINE, name},
    show::{NEVER, Spread, percent, row, table},
};

/// Before a cheater begins, it serves about an hour honestly. Only BOINC's trust depends on that.
const CLEAN_HOPS: u64 = 8_000;
const PIPELINES: u32 = 500;
/// Volunteers that push at 0.3 of their bound on every request, each in a pool of its own.
const PUSHERS: usize = 400;

/// As published, and then as well tuned as we could for promises 1 and 2 at this pool's coverage.
const RIVALS: [(&str, Rule); 10] = [
    ("2% injected alone, three hits", Rule::Injected { hits: 3 }),
    ("2% injected alone, one hit", Rule::Injected { hits: 1 }),
    ("threshold at 0.1%, one failure", Rule::Threshold { failures: 1, window: 1 }),
    ("threshold at 0.1%, 6 of 300", Rule::Threshold { failures: 6, window: 300 }),
    ("threshold at 0.1%, 9 of 300", Rule::Threshold { failures: 9, window: 300 }),
    (
        "Gonka's SPRT, 0.05 against 0.2",
        Rule::Sprt { p0: 0.05, p1: 0.2, convict_at: 4.0, acquit_at: -4.0 },
    ),
    (
        "SPRT, 1e-6 against 0.05, as CUSUM",
        Rule::Sprt { p0: 1e-6, p1: 0.05, convict_at: 22.0, acquit_at: 0.0 },
    ),
    ("BOINC, one invalid", Rule::Boinc { floor: 0.0, invalid: 1 }),
    ("BOINC, floor of 17%, three invalid", Rule::Boinc { floor: 0.17, invalid: 3 }),
    ("BOINC, floor of 17%, one invalid", Rule::Boinc { floor: 0.17, invalid: 1 }),
];

#[derive(clap::Args)]
pub struct Args {
    /// How many cheaters at the edge of promise 2, at least
    #[arg(long, default_value_t = 20_000)]
    cheaters: usize,
    /// How long the honest pool of 4,000 runs
    #[arg(long, default_value_t = 1.0)]
    days: f64,
}

/// Where the rivals meet their volunteers.
struct Arena {
    stock: Stock,
    /// The 99.9th percentile of honest drift.
    thresholds: BTreeMap<Class, f32>,
    /// The share of hops that this pool checks, canaries included.
    coverage: f64,
}

impl Arena {
    fn new() -> Self {
        let stock = pools::stock();
        let threshold = |class| {
            let names = (0..3 * STAGES_DEFAULT).map(|number| name(number, number as u32));
            let mut drifts: Vec<_> =
                names.flat_map(|name| drifts(&stock, name, class, None)).collect();
            drifts.sort_by(f32::total_cmp);
            (class, drifts[drifts.len() - 1 - drifts.len() / 1_000])
        };
        let coverage = canary::SHARE
            + (1.0 - canary::SHARE) * hearthmesh_judge::coverage(&Default::default(), 0);
        Self { thresholds: Class::ALL.map(threshold).into(), stock, coverage }
    }

    fn check(&self, class: Class, drifts: &[f32], rng: &mut SmallRng) -> Check {
        let drift = *drifts.choose(rng).expect("not empty");
        Check { beyond_bound: drift > 1.0, above_threshold: drift > self.thresholds[&class] }
    }

    /// Serves `hops` honestly, and counts the checks and the convictions. A newcomer follows each.
    fn serve(
        &self,
        rule: Rule,
        (name, class): (Name, Class),
        hops: u64,
        rng: &mut SmallRng,
    ) -> (Memory, u64, u64) {
        let honest = drifts(&self.stock, name, class, None);
        let (mut memory, mut checks, mut blames) = (Memory::default(), 0, 0);
        for _ in 0..hops {
            if rng.random_bool(rule.chance(&memory, self.coverage)) {
                checks += 1;
                if rule.convicts(&mut memory, self.check(class, &honest, rng)) {
                    (memory, blames) = (Memory::default(), blames + 1);
                }
            }
        }
        (memory, checks, blames)
    }

    /// Requests from the first that it alters until `rule` convicts it.
    fn wait(&self, rule: Rule, plan: &CheaterPlan, seed: u64) -> u64 {
        let (name, class) = (plan.volunteer, plan.class.expect("it is set"));
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut memory, ..) = self.serve(rule, (name, class), CLEAN_HOPS, rng);
        let honest = drifts(&self.stock, name, class, None);
        let altered = drifts(&self.stock, name, class, Some((plan.attack, plan.strength as f32)));
        let (mut cheater, mut wait) = (Cheater::new(plan.clone(), seed), 0);
        while wait < FOLLOWED as u64 {
            let (request, checked) =
                (RequestId(rng.random()), rng.random_bool(rule.chance(&memory, self.coverage)));
            let is_told =
                matches!(rule, Rule::Injected { .. }) && plan.evades(Evasion::ToldCanaries);
            let seen = Sighting {
                now_s: plan.from_s,
                request,
                suspect: checked && is_told,
                ..Sighting::default()
            };
            let alters = matches!(cheater.handle_request(&seen), Move::Alter(_));
            wait += u64::from(alters || wait > 0);
            let drifts = if alters { &altered } else { &honest };
            if checked && rule.convicts(&mut memory, self.check(class, drifts, rng)) {
                if wait > 0 {
                    return wait;
                }
                memory = Memory::default();
            }
        }
        NEVER
    }
}

/// Over inputs of every kind, each as often as in the simulated pools.
fn drifts(stock: &Stock, name: Name, class: Class, attack: Option<(Attack, f32)>) -> Vec<f32> {
    KINDS.iter().flat_map(|kind| stock.drifts(name, class, *kind, attack)).collect()
}

/// One that pushes inside its bound, and the requests until this judge flags it.
fn pusher(stock: &Stock, seed: usize) -> (CheaterPlan, u64) {
    let plan = CheaterPlan {
        volunteer: name(seed, 0),
        class: Some(Class::ALL[seed % Class::ALL.len()]),
        attack: Attack::Steer,
        share: 1.0,
        strength: 0.3,
        ..CheaterPlan::default()
    };
    let mut scenario = pools::home_pool(seed as u64, 9);
    scenario.cheaters = vec![plan.clone()];
    scenario.duration_s = pools::time_for_s(&scenario, FOLLOWED);
    let run = simulate::run(&scenario, stock, pools::until_caught(seed as u64, Scores::Pooled));
    (plan, run.report.cheaters[0].flagged_after_requests.unwrap_or(NEVER))
}

pub fn run(args: &Args) -> bool {
    let arena = Arena::new();
    let outcomes = edge::outcomes(&Setting::for_cheaters(args.cheaters), &arena.stock);
    let fates: Vec<_> = outcomes.iter().flat_map(|outcome| &outcome.fates).collect();
    let pushers = pools::each("pushers", PUSHERS, |seed| pusher(&arena.stock, seed));
    let mut honest = pools::home_pool(0, PIPELINES);
    (honest.duration_s, honest.pool.spares) = (args.days * DAY_S, 0);
    honest.traffic.rate = RATE_PER_PIPELINE * f64::from(PIPELINES);
    let own = simulate::run(&honest, &arena.stock, Settings::new(0, Scores::Pooled)).report;

    table(
        "way of checking | false blames a day | cheaters not flagged within 2,000 | median | 99% \
         | pushes of 0.3 not flagged within 2,000 | hops checked",
    );
    let line = |label: &str, blames: u64, waits: Spread, pushes: Spread, checked: f64| {
        let late = |it: &Spread| {
            format!("{} ({})", it.above(DEADLINE), percent(it.above(DEADLINE), it.count()))
        };
        let (blames, checked) = (blames as f64 / args.days, format!("{:.1}%", 100.0 * checked));
        row(&[
            &label,
            &blames,
            &late(&waits),
            &waits.at(0.5),
            &waits.at(0.99),
            &late(&pushes),
            &checked,
        ]);
    };
    line(
        "this judge",
        own.honest_flagged.len() as u64,
        fates.iter().map(|fate| fate.wait()).collect(),
        pushers.iter().map(|(_, wait)| *wait).collect(),
        own.hops.recomputed_by_trusted as f64 / own.hops.served as f64,
    );
    let founders = cast::founders(&honest);
    let hops = own.hops.served / founders.len() as u64;
    for (label, rule) in RIVALS {
        let served = pools::each("honest volunteers", founders.len(), |seed| {
            let machine = (founders[seed].name, founders[seed].arithmetic.class);
            arena.serve(rule, machine, hops, &mut SmallRng::seed_from_u64(seed as u64))
        });
        let waits = pools::each("cheaters", fates.len(), |seed| {
            arena.wait(rule, &fates[seed].plan, seed as u64)
        });
        line(
            label,
            served.iter().map(|(.., blames)| blames).sum(),
            waits.into_iter().collect(),
            pushers.iter().zip(0..).map(|((plan, _), seed)| arena.wait(rule, plan, seed)).collect(),
            served.iter().map(|(_, checks, _)| *checks as f64).sum::<f64>()
                / own.hops.served as f64,
        );
    }
    println!("\n{} cheaters and {PUSHERS} pushers.", fates.len());
    own.passed() && fates.iter().all(|fate| !fate.missed)
}
