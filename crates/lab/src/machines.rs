//! Who the volunteers of a scenario are, and when they leave.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_emulator::Arithmetic;
use hearthmesh_model::Class;
use hearthmesh_protocol::{Name, Stage, Terms};
use rand::{Rng, seq::IndexedRandom};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use crate::scenario::{Node, Scenario, Target};

/// An uplink that is drawn from a range with 0 in it still carries something.
const SLOWEST_MBIT: f64 = 0.01;

/// One volunteer's machine and line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// The name that it asks for.
    pub name: Name,
    /// How it computes; this holds its class.
    pub arithmetic: Arithmetic,
    /// Its one-way delay.
    pub delay_ms: f64,
    /// Its upload speed, if that has a limit.
    #[serde(default)]
    pub uplink_bytes_per_s: Option<f64>,
    /// Whether it takes links over QUIC, as one behind a NAT would.
    pub quic: bool,
    /// The least that a pass over a stage takes.
    #[serde(default)]
    pub pass_ms: f64,
}

/// A volunteer leaves for good, and a newcomer joins its stage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Departure {
    /// When.
    pub at_s: f64,
    /// Who leaves: a founder or an earlier newcomer.
    pub leaver: Name,
    /// Who comes.
    pub newcomer: Machine,
}

/// The volunteers at the start, pipeline by pipeline, spares last.
pub fn founders(scenario: &Scenario) -> Vec<Machine> {
    let (indices, stages) = (0..scenario.pool.per_stage(), scenario.pool.stages);
    let names =
        indices.flat_map(|index| Stage::all(stages).map(move |stage| Name { stage, index }));
    names.map(|name| machine(scenario, name)).collect()
}

/// The machine of the volunteer called `name`. It depends on nobody else's.
pub fn machine(scenario: &Scenario, name: Name) -> Machine {
    let mut rng = scenario.rng("machine", number_of(name));
    let drawn = pick(&scenario.pool.classes, &mut rng);
    let class = scenario.cheater(name).and_then(|cheater| cheater.class).unwrap_or(drawn);
    let [least, most] = scenario.pool.link_delay_ms;
    let drawn_ms = rng.random_range(least..=most);
    let delay_ms = scenario.pool.far_ms.get(&name).copied().unwrap_or(drawn_ms);
    let arithmetic = Arithmetic::draw(class, &mut rng);
    let quic = rng.random_bool(scenario.pool.quic_share);
    let [least, most] = scenario.pool.uplink_mbit;
    let uplink_bytes_per_s =
        (most > 0.0).then(|| rng.random_range(least..=most).max(SLOWEST_MBIT) * 1e6 / 8.0);
    let [least, most] = scenario.pool.pass_ms;
    let pass_ms = scenario.rng("pass", number_of(name)).random_range(least..=most);
    Machine { name, arithmetic, delay_ms, uplink_bytes_per_s, quic, pass_ms }
}

/// For each stage, the noisiest class that served it on `route`. The ledger names newcomers itself, so
/// only a founder's name tells its class; the others are taken to have the noisiest. Among coarse hops,
/// an exact one may seem to err as `fp32` does.
pub fn noisiest_classes(scenario: &Scenario, route: &[Name]) -> Vec<Class> {
    let mut classes = vec![Class::Fp32; scenario.pool.stages];
    for name in route {
        let is_founder = name.index < scenario.pool.per_stage();
        let class =
            if is_founder { machine(scenario, *name).arithmetic.class } else { Class::Bf16 };
        let worst = &mut classes[name.stage.position()];
        *worst = if class.roundoff() > worst.roundoff() { class } else { *worst };
    }
    classes
}

/// The churn, in order of time. Those whom the scenario names stay, or it would not test what it
/// says.
pub fn departures(scenario: &Scenario) -> impl Iterator<Item = Departure> + '_ {
    let cheaters = scenario.cheaters.iter().map(|cheater| cheater.volunteer);
    let quirky = scenario.quirks.iter().map(|quirk| quirk.volunteer);
    let targets = scenario.faults.iter().filter_map(|fault| match fault.target {
        Target::One(Node::Volunteer(name)) => Some(name),
        _ => None,
    });
    let named: BTreeSet<_> = cheaters.chain(quirky).chain(targets).collect();
    let mut present: Vec<_> = founders(scenario).iter().map(|machine| machine.name).collect();
    present.retain(|name| !named.contains(name));

    let rate = present.len() as f64 * scenario.pool.churn_per_hour / 3600.0;
    // By stage and cell. A newcomer's index puts it in its leaver's cell.
    let (pool, mut last_index) = (&scenario.pool, BTreeMap::new());
    for Machine { name, .. } in founders(scenario) {
        last_index.insert((name.stage, pool.cell_of(Node::Volunteer(name))), name.index);
    }
    let (mut rng, mut at_s) = (scenario.rng("churn", 0), 0.0);
    std::iter::from_fn(move || {
        at_s += rng.sample::<f64, _>(Exp1) / rate;
        (at_s < scenario.duration_s).then(|| {
            let place = rng.random_range(0..present.len());
            let (leaver, stage) = (present[place], present[place].stage);
            let index =
                last_index.entry((stage, pool.cell_of(Node::Volunteer(leaver)))).or_default();
            *index += pool.cells as u32;
            present[place] = Name { stage, index: *index };
            Departure { at_s, leaver, newcomer: machine(scenario, present[place]) }
        })
    })
}

/// Those of the invitation of the volunteer called `name`.
pub fn terms(scenario: &Scenario, name: Name) -> Terms {
    Terms::named(number_of(name), name, scenario.pool.cell_of(Node::Volunteer(name)))
}

/// A different number for each name.
pub fn number_of(name: Name) -> u64 {
    u64::from(name.index) << 8 | name.stage.position() as u64
}

/// Draws a key by its relative share.
pub(crate) fn pick<K: Copy>(shares: &BTreeMap<K, f64>, rng: &mut impl Rng) -> K {
    let shares: Vec<_> = shares.iter().collect();
    *shares.choose_weighted(rng, |entry| *entry.1).expect("the scenario was validated").0
}
