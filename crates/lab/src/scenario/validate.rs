//! Finds impossible values, and the lines that they stand on.

use std::{collections::BTreeMap, ops::RangeBounds};

use hearthmesh_model::{Class, STAGES_MAX, STAGES_MIN, WIDTH_MIN};
use hearthmesh_protocol::{CELLS_MAX, GATEWAYS_MAX, Name};
use toml::de::{DeTable, DeValue};

use super::{
    CheaterPlan, Evasion, Fault, Harm, PoolPlan, QuirkChange, Rows, Scenario, ScenarioError,
};
use super::{Node, Target, Traffic};

/// Far beyond any run, yet small enough to add and to turn into a `Duration`.
const MAX_S: f64 = 1e10;

const NEEDS_LANGUAGE: &str = "needs a language model: set `model` in [pool]";

/// An impossible value.
pub(super) struct Flaw {
    /// Keys and array indices from the top of the file, joined by dots.
    path: String,
    reason: String,
}

type Checked = Result<(), Flaw>;

impl Flaw {
    pub fn new(path: &str, reason: impl Into<String>) -> Self {
        Self { path: path.to_owned(), reason: reason.into() }
    }

    /// Names the value's line or, if the file leaves it out, that of its table.
    pub fn locate(self, source: &str) -> ScenarioError {
        ScenarioError::at(source, self.find(source).0, self.reason)
    }

    /// Whether the file has the key at all.
    pub fn is_given(&self, source: &str) -> bool {
        self.find(source).1
    }

    fn find(&self, source: &str) -> (usize, bool) {
        let root = DeTable::parse(source).map(|table| DeValue::Table(table.into_inner()));
        let (mut value, mut offset) = (root.as_ref().ok(), 0);
        for step in self.path.split('.') {
            let inner = value.and_then(|value| match step.parse::<usize>() {
                Ok(index) => value.get(index),
                Err(_) => value.get(step),
            });
            offset = inner.map_or(offset, |inner| inner.span().start);
            value = inner.map(|inner| inner.get_ref());
        }
        (offset, value.is_some())
    }
}

fn require(holds: bool, path: &str, rule: &str) -> Checked {
    let key = path.rsplit('.').next().unwrap_or(path);
    if holds { Ok(()) } else { Err(Flaw::new(path, format!("`{key}` {rule}"))) }
}

fn within(value: f64, range: impl RangeBounds<f64>, path: &str, rule: &str) -> Checked {
    require(range.contains(&value), path, rule)
}

fn not_negative(value: f64, path: &str) -> Checked {
    within(value, 0.0..MAX_S, path, "must be 0 or more, and below 1e10")
}

fn positive(value: f64, path: &str) -> Checked {
    within(value, f64::MIN_POSITIVE..MAX_S, path, "must be more than 0, and below 1e10")
}

fn share(value: f64, path: &str) -> Checked {
    within(value, 0.0..=1.0, path, "must be from 0 to 1")
}

fn count(value: usize, most: usize, path: &str) -> Checked {
    require((1..=most).contains(&value), path, &format!("must be from 1 to {most}"))
}

fn shares<K>(shares: &BTreeMap<K, f64>, path: &str) -> Checked {
    let usable = shares.values().all(|share| (0.0..MAX_S).contains(share));
    let some = shares.values().any(|share| *share > 0.0);
    require(usable && some, path, "needs shares of 0 or more, and at least one above 0")
}

fn sizes(sizes: Rows, path: &str) -> Checked {
    let Rows { median, p99, max } = sizes;
    count(max, 65_536, &format!("{path}.max"))?;
    within(median, 1.0..=max as f64, &format!("{path}.median"), "must be from 1 to `max`")?;
    within(p99, median..MAX_S, &format!("{path}.p99"), "must be at least `median`")
}

fn class(pool: &PoolPlan, class: Class, path: &str) -> Checked {
    let (has, model): (&[Class], _) = match pool.model {
        Some(_) => (&Class::LANGUAGE, "a language model"),
        None => (&Class::ALL, "the stand-in"),
    };
    require(
        class == Class::Exact || has.contains(&class),
        path,
        &format!("names {class}, which {model} does not have"),
    )
}

fn member(pool: &PoolPlan, name: Name, path: &str) -> Checked {
    let rule = format!("is {name}, but the pool has {} stages", pool.stages);
    require(name.stage.position() < pool.stages, path, &rule)?;
    let last = pool.per_stage() - 1;
    require(name.index <= last, path, &format!("is {name}, but the pool's indices end at {last}"))
}

pub(super) fn scenario(scenario: &Scenario) -> Checked {
    positive(scenario.duration_s, "duration_s")?;
    pool(&scenario.pool)?;
    traffic(&scenario.traffic)?;
    for path in [
        "traffic.output_tokens",
        "traffic.prompts",
        "traffic.cancel_share",
        "traffic.ending_share",
        "traffic.turns",
    ] {
        let is_given = Flaw::new(path, "").is_given(&scenario.source);
        require(scenario.pool.model.is_some() || !is_given, path, NEEDS_LANGUAGE)?;
    }
    let has_prompts = scenario.pool.model.is_some() || scenario.traffic.system_prompt_tokens == 0;
    require(has_prompts, "traffic.system_prompt_tokens", NEEDS_LANGUAGE)?;
    for (index, plan) in scenario.cheaters.iter().enumerate() {
        cheater(scenario, index, plan)?;
    }
    for (index, quirk) in scenario.quirks.iter().enumerate() {
        member(&scenario.pool, quirk.volunteer, &format!("quirk.{index}.volunteer"))?;
        not_negative(quirk.at_s, &format!("quirk.{index}.at_s"))?;
        if quirk.change != QuirkChange::Slow && (quirk.step_ms, quirk.opening_ms) != (0, 0) {
            let reason = "`step_ms` and `opening_ms` go with `change = \"slow\"`";
            return Err(Flaw::new(&format!("quirk.{index}.change"), reason));
        }
    }
    for (index, plan) in scenario.faults.iter().enumerate() {
        fault(&scenario.pool, index, plan)?;
    }
    if let Some(chaos) = scenario.chaos {
        positive(chaos.mean_gap_s, "chaos.mean_gap_s")?;
        positive(chaos.max_for_s, "chaos.max_for_s")?;
    }
    Ok(())
}

fn pool(pool: &PoolPlan) -> Checked {
    let rule = format!("must be from {STAGES_MIN} to {STAGES_MAX}");
    require((STAGES_MIN..=STAGES_MAX).contains(&pool.stages), "pool.stages", &rule)?;
    count(pool.pipelines as usize, 1_000_000, "pool.pipelines")?;
    require(pool.spares <= 1_000_000, "pool.spares", "must be at most 1000000")?;
    count(pool.verifiers, 63, "pool.verifiers")?;
    count(pool.gateways, GATEWAYS_MAX, "pool.gateways")?;
    count(pool.auditors, 128, "pool.auditors")?;
    let whole_cells = pool.gateways.min(pool.auditors).min(pool.pipelines as usize);
    count(pool.cells, whole_cells.min(CELLS_MAX), "pool.cells")?;
    count(pool.audit_parts, (pool.auditors / pool.cells).min(pool.stages), "pool.audit_parts")?;
    // In narrower rows a single rounding can decide a whole error, and the noise bound fails.
    let rule = format!("must be from {WIDTH_MIN} to 16384");
    require((WIDTH_MIN..=16_384).contains(&pool.width), "pool.width", &rule)?;
    require(pool.weights.is_none() || pool.model.is_some(), "pool.weights", "needs a `model`")?;
    require(
        pool.draft_model.is_none() || pool.model.is_some(),
        "pool.draft_model",
        "needs a `model`",
    )?;
    shares(&pool.classes, "pool.classes")?;
    pool.classes.keys().try_for_each(|it| class(pool, *it, "pool.classes"))?;
    let [least, most] = pool.link_delay_ms;
    not_negative(least, "pool.link_delay_ms")?;
    within(most, least..MAX_S, "pool.link_delay_ms", "must be [least, most]")?;
    for (name, delay_ms) in &pool.far_ms {
        member(pool, *name, "pool.far_ms")?;
        not_negative(*delay_ms, "pool.far_ms")?;
    }
    let [least, most] = pool.uplink_mbit;
    not_negative(least, "pool.uplink_mbit")?;
    within(most, least..MAX_S, "pool.uplink_mbit", "must be [least, most]")?;
    let [least, most] = pool.pass_ms;
    not_negative(least, "pool.pass_ms")?;
    within(most, least..MAX_S, "pool.pass_ms", "must be [least, most]")?;
    require(pool.wire_width <= 1 << 20, "pool.wire_width", "must be at most 1048576")?;
    count(pool.regions, 1_000, "pool.regions")?;
    not_negative(pool.region_delay_ms, "pool.region_delay_ms")?;
    share(pool.flip_rate, "pool.flip_rate")?;
    share(pool.quic_share, "pool.quic_share")?;
    within(pool.exact_speed, 0.01..=1.0, "pool.exact_speed", "must be from 0.01 to 1")?;
    not_negative(pool.churn_per_hour, "pool.churn_per_hour")
}

fn traffic(traffic: &Traffic) -> Checked {
    not_negative(traffic.rate, "traffic.rate")?;
    for (index, phase) in traffic.phases.iter().enumerate() {
        not_negative(phase.at_s, &format!("traffic.phases.{index}.at_s"))?;
        not_negative(phase.rate, &format!("traffic.phases.{index}.rate"))?;
    }
    if let Some(bursts) = traffic.bursts {
        positive(bursts.every_s, "traffic.bursts.every_s")?;
        let rule = "must be more than 0 and less than `every_s`";
        within(bursts.for_s, f64::MIN_POSITIVE..bursts.every_s, "traffic.bursts.for_s", rule)?;
        let rule = "must be from 1 to `every_s` / `for_s`, at which all requests come in bursts";
        within(bursts.times, 1.0..=bursts.every_s / bursts.for_s, "traffic.bursts.times", rule)?;
    }
    require(traffic.users > 0, "traffic.users", "must be at least 1")?;
    not_negative(traffic.user_skew, "traffic.user_skew")?;
    sizes(traffic.rows, "traffic.rows")?;
    let is_short = traffic.system_prompt_tokens <= 65_536;
    require(is_short, "traffic.system_prompt_tokens", "must be at most 65536")?;
    sizes(traffic.output_tokens, "traffic.output_tokens")?;
    share(traffic.cancel_share, "traffic.cancel_share")?;
    share(traffic.ending_share, "traffic.ending_share")?;
    share(traffic.exact_share, "traffic.exact_share")?;
    sizes(traffic.turns, "traffic.turns")?;
    share(traffic.repeat_share, "traffic.repeat_share")?;
    let enough = traffic.hot_inputs > 0 || traffic.repeat_share == 0.0;
    require(enough, "traffic.hot_inputs", "must be at least 1, unless `repeat_share` is 0")?;
    shares(&traffic.inputs, "traffic.inputs")
}

fn cheater(scenario: &Scenario, index: usize, plan: &CheaterPlan) -> Checked {
    let path = |key: &str| format!("cheater.{index}.{key}");
    member(&scenario.pool, plan.volunteer, &path("volunteer"))?;
    let first = scenario.cheaters[..index].iter().all(|other| other.volunteer != plan.volunteer);
    require(first, &path("volunteer"), "already has a [[cheater]] table")?;
    plan.class.map_or(Ok(()), |it| class(&scenario.pool, it, &path("class")))?;
    let has_language = scenario.pool.model.is_some();
    require(has_language || !plan.attack.needs_language(), &path("attack"), NEEDS_LANGUAGE)?;
    let rule = format!("has `hang-up`, which {NEEDS_LANGUAGE}");
    require(has_language || !plan.evades(Evasion::HangUp), &path("evade"), &rule)?;
    let rule = format!("has `only-replays`, which {NEEDS_LANGUAGE}");
    require(has_language || !plan.evades(Evasion::OnlyReplays), &path("evade"), &rule)?;
    require((2..=16).contains(&plan.bits), &path("bits"), "must be from 2 to 16")?;
    share(plan.share, &path("share"))?;
    not_negative(plan.strength, &path("strength"))?;
    not_negative(plan.from_s, &path("from_s"))?;
    not_negative(plan.ramp_s, &path("ramp_s"))?;
    if let Some(until_s) = plan.until_s {
        within(until_s, plan.from_s..MAX_S, &path("until_s"), "must not be before `from_s`")?;
    }
    let named = scenario.cheaters.iter().any(|other| other.partner == Some(plan.volunteer));
    let paired = plan.partner.is_some() || named || !plan.only_when_adjacent;
    require(paired, &path("only_when_adjacent"), "needs a `partner`")?;
    let known = |partner| partner != plan.volunteer && scenario.cheater(partner).is_some();
    let rule = "must be another volunteer, with a [[cheater]] table of its own";
    require(plan.partner.is_none_or(known), &path("partner"), rule)
}

fn fault(pool: &PoolPlan, index: usize, fault: &Fault) -> Checked {
    let path = |key: &str| format!("fault.{index}.{key}");
    not_negative(fault.at_s, &path("at_s"))?;
    not_negative(fault.for_s.unwrap_or_default(), &path("for_s"))?;
    not_negative(fault.age_s, &path("age_s"))?;
    let cut = fault.one_way.is_none() || fault.harm == Harm::CutOff;
    require(cut, &path("one_way"), "goes only with `do = \"cut-off\"`")?;
    match fault.target {
        Target::One(Node::Volunteer(name)) => member(pool, name, &path("target")),
        Target::One(node) => {
            let rule = format!("is {node}, which the pool lacks; indices count from 0");
            require(pool.trusted().any(|it| it == node), &path("target"), &rule)
        }
        Target::Region(index) => {
            let rule = format!("is region:{index}, but the regions end at {}", pool.regions - 1);
            require(index < pool.regions, &path("target"), &rule)
        }
        _ => Ok(()),
    }
}
