//! The scenario file: a pool, its traffic, who cheats and what breaks.
//!
//! Invariant: a [`Scenario`] that was parsed holds no impossible value, and if one cheater names
//! another as its partner, the other names it too.

mod events;
mod language;
mod model;
mod target;
mod trace;
mod validate;

use std::{collections::BTreeMap, path::Path, path::PathBuf, sync::Arc};

pub use events::{Attack, Chaos, CheaterPlan, Evasion, Fault, Harm, Quirk, QuirkChange};
pub use events::{OneWay, Schedule};
use hearthmesh_audit::Form;
use hearthmesh_model::Class;
use hearthmesh_protocol::{Cell, Name};
pub use language::ModelSource;
pub use model::fetch;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use smart_default::SmartDefault;
pub use target::{Node, Target};
pub use trace::Trace;

/// A whole scenario file.
#[derive(Clone, Debug, SmartDefault, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Of traffic, classes and attacks; never of the pool's own secrets.
    #[default(1)]
    pub seed: u64,
    /// How long traffic lasts.
    #[default(60.0)]
    pub duration_s: f64,
    /// The nodes.
    pub pool: PoolPlan,
    /// The users' requests.
    pub traffic: Traffic,
    /// Who cheats.
    #[serde(rename = "cheater")]
    pub cheaters: Vec<CheaterPlan>,
    /// Who is odd but honest.
    #[serde(rename = "quirk")]
    pub quirks: Vec<Quirk>,
    /// What breaks; `faults::schedule` adds those of `chaos`.
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
    /// Further faults, drawn from the seed.
    // Off, so that a scenario has only the faults that it names. Turn it on to look for failures
    // that nobody thought of. No measured gain. No journal entry.
    pub chaos: Option<Chaos>,
    /// The file's text, for flaws that show only once the model is open.
    #[serde(skip)]
    pub source: Arc<str>,
}

/// The `[pool]` table.
#[derive(Clone, Debug, SmartDefault, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolPlan {
    /// Volunteers in a pipeline.
    #[default(hearthmesh_model::STAGES_DEFAULT)]
    pub stages: usize,
    /// Of one volunteer for each stage.
    #[default(4)]
    pub pipelines: u32,
    /// Further volunteers for each stage.
    #[default(1)]
    pub spares: u32,
    /// The ledger's replicas.
    #[default(5)]
    pub verifiers: usize,
    /// How many gateways.
    #[default(2)]
    pub gateways: usize,
    /// How many auditors.
    #[default(2)]
    pub auditors: usize,
    /// Gateways, auditors and pipelines are dealt over so many cells in turn.
    #[default(1)]
    pub cells: usize,
    /// Whether a hit waits for a second auditor. Only on real processes.
    // Off, as in `hearthmesh init`, which says what it gains and why. Turn it on to drill such a
    // pool. See journal/keys.md.
    pub two_auditors: bool,
    /// Into how many runs of stages audits are cut. The auditors take one each, in turn.
    #[default(1)]
    pub audit_parts: usize,
    /// Relative shares.
    #[default(Class::ALL.into_iter().zip([1.0, 1.0, 3.0, 2.0, 3.0]).collect())]
    pub classes: BTreeMap<Class, f64>,
    /// The range of a volunteer's one-way delay.
    // This, `far_ms`, `quic_share` and `churn_per_hour` describe volunteers, and have no gain to
    // measure. They are off so that a plain scenario is quick and steady. Set them to drill
    // volunteers in their homes. See journal/links.md for what QUIC costs.
    pub link_delay_ms: [f64; 2],
    /// The range of a volunteer's upload speed; 0 is unlimited.
    // This and the next four describe homes too. See journal/real-homes.md.
    pub uplink_mbit: [f64; 2],
    /// On volunteers' lines a row weighs what it would in a model this wide, if that is wider.
    pub wire_width: usize,
    /// The nodes of each role and of each stage are dealt over so many in turn.
    #[default(1)]
    pub regions: usize,
    /// Added one way between two regions.
    pub region_delay_ms: f64,
    /// The chance that one pass of an honest volunteer's hop has a flipped bit.
    pub flip_rate: f64,
    /// The range of the least time that a machine's pass over a stage takes. With it a converted model's
    /// volunteers have a card's guard, whose further passes count too.
    // Off, so that a drill runs as fast as it can. Set it to drill cards: a 70B's is [6, 16]. See journal/fewer-lines.md.
    pub pass_ms: [f64; 2],
    /// Volunteers whose delay is given, and not drawn.
    pub far_ms: BTreeMap<Name, f64>,
    /// The share of volunteers that take links over QUIC; the others have an open TCP port.
    pub quic_share: f64,
    /// In the simulator: a coarse volunteer's speed in `exact`, as a share of that in its own class.
    #[default(1.0)]
    pub exact_speed: f64,
    /// How often each volunteer leaves, on average.
    pub churn_per_hour: f64,
    /// The language model; none for the stand-in.
    pub model: Option<ModelSource>,
    /// What the language model's weights become, as in `hearthmesh init`.
    pub weights: Option<Form>,
    /// The model that gateways draft with, as in `hearthmesh init`.
    pub draft_model: Option<ModelSource>,
    /// Values in a row of the stand-in.
    #[default(256)]
    pub width: usize,
    /// When false there are no receipts, canaries or audits.
    #[default(true)]
    pub verification: bool,
}

/// The `[traffic]` table.
#[derive(Clone, Debug, SmartDefault, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traffic {
    /// Requests a second, until the first phase.
    #[default(100.0)]
    pub rate: f64,
    /// Changes of rate, in order of time.
    pub phases: Vec<Phase>,
    /// Bunches the requests without changing their mean rate.
    // This, `phases`, `prompts`, `cancel_share`, `ending_share`, `exact_share` and `trace` describe
    // users, and have no gain to measure. They are off so that plain traffic is even. Set one to
    // drill users who behave so. No journal entry.
    pub bursts: Option<Bursts>,
    /// How many users there are.
    #[default(30_000)]
    pub users: u32,
    /// The Zipf exponent of their activity.
    #[default(1.1)]
    pub user_skew: f64,
    /// The size of a request; with a language model, its prompt's tokens.
    pub rows: Rows,
    /// The tokens of a text with which every prompt begins, on top of its `rows`.
    pub system_prompt_tokens: usize,
    /// The length of a language model's answer.
    #[default(language::OUTPUT_TOKENS)]
    pub output_tokens: Rows,
    /// Texts from which prompts are made, relative to the scenario file.
    pub prompts: Option<PathBuf>,
    /// What `prompts` holds; never empty.
    #[serde(skip)]
    pub texts: Option<Arc<[String]>>,
    /// The share of requests whose user hangs up in mid-stream.
    pub cancel_share: f64,
    /// The share of answers that the model's end token ends, well before their `max_tokens`.
    pub ending_share: f64,
    /// Whether a request goes to the gateway with the fewest open, and not to any.
    // Evens out gateways of unequal speed: in one run all used 0.76 to 0.88 of a core. Off, since
    // clients with no balancer cannot do it. Turn it on to drill a pool behind one. See
    // journal/growth.md.
    pub balanced: bool,
    /// The share of requests that ask for `exact`.
    pub exact_share: f64,
    /// The requests in one conversation with a language model.
    #[default(language::TURNS)]
    pub turns: Rows,
    /// The share of requests that repeat a hot input.
    #[default(0.2)]
    pub repeat_share: f64,
    /// How many hot inputs there are.
    #[default(50)]
    pub hot_inputs: u32,
    /// Relative shares.
    #[default([(InputKind::Normal, 1.0)].into())]
    pub inputs: BTreeMap<InputKind, f64>,
    /// Recorded arrivals and sizes to follow, relative to the scenario file.
    pub trace: Option<PathBuf>,
    /// What `trace` holds.
    #[serde(skip)]
    pub recorded: Option<Arc<Trace>>,
}

/// A change of rate.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// When.
    pub at_s: f64,
    /// Requests a second from then on.
    pub rate: f64,
}

/// One burst at a random moment of each period.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    /// The period.
    pub every_s: f64,
    /// A burst's length.
    pub for_s: f64,
    /// The rate in a burst, as a multiple of the mean.
    pub times: f64,
}

/// Rows in a request: log-normal, cut at `max`.
#[derive(Clone, Copy, Debug, SmartDefault, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rows {
    /// Half of all requests are no larger.
    #[default(8.0)]
    pub median: f64,
    /// One in a hundred is larger.
    #[default(64.0)]
    pub p99: f64,
    /// None is larger.
    #[default(256)]
    pub max: usize,
}

/// What a request's values look like.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum InputKind {
    /// Standard normal.
    #[default]
    Normal,
    /// Three channels are 60 times larger.
    Outliers,
    /// Each row is times 1e-3 to 1e2.
    Scales,
    /// 2% of values are set.
    Sparse,
    /// Each row is one of 32,000, Zipf-distributed, as a language model's embeddings are.
    Tokens,
    /// Searched for, to make honest rounding error as large as possible.
    Crafted,
    /// Each channel has a mean and a scale of its own, as a trained model's activations have.
    Lopsided,
}

impl InputKind {
    /// The five kinds that the published figures on the noise bound cover.
    pub const STANDARD: [Self; 5] =
        [Self::Normal, Self::Outliers, Self::Scales, Self::Sparse, Self::Crafted];
}

/// Why a scenario cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file cannot be read.
    #[error("cannot read the scenario {}: {reason}", path.display())]
    Unreadable {
        /// Which file.
        path: PathBuf,
        /// What the system said.
        reason: std::io::Error,
    },
    /// A key is unknown or a value impossible.
    #[error("line {line} of the scenario: {reason}\n  {line} | {text}")]
    Invalid {
        /// Counted from 1.
        line: usize,
        /// What that line says.
        text: String,
        /// What is wrong with it.
        reason: String,
    },
}

impl ScenarioError {
    fn at(source: &str, offset: usize, reason: impl Into<String>) -> Self {
        let before = source.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        let text = source.lines().nth(before).unwrap_or_default().to_owned();
        Self::Invalid { line: before + 1, text, reason: reason.into() }
    }
}

impl Scenario {
    /// Reads a scenario file, and the trace and the prompts that it names.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        let source = std::fs::read_to_string(path)
            .map_err(|reason| ScenarioError::Unreadable { path: path.to_owned(), reason })?;
        Self::parse_in(&source, path.parent().unwrap_or(Path::new("")))
    }

    /// Parses a scenario's text. Files are looked for in the working directory.
    pub fn parse(source: &str) -> Result<Self, ScenarioError> {
        Self::parse_in(source, Path::new(""))
    }

    fn parse_in(source: &str, directory: &Path) -> Result<Self, ScenarioError> {
        let mut scenario: Self = toml::from_str(source).map_err(|error| {
            ScenarioError::at(source, error.span().map_or(0, |span| span.start), error.message())
        })?;
        scenario.source = source.into();
        if scenario.pool.model.is_some() {
            language::apply_defaults(&mut scenario, source);
        }
        validate::scenario(&scenario)
            .and_then(|()| language::find_files(&mut scenario, directory))
            .map_err(|flaw| flaw.locate(source))?;
        if let Some(path) = &scenario.traffic.trace {
            let path = directory.join(path);
            let text = std::fs::read_to_string(&path).map_err(|error| error.to_string());
            let trace = text.and_then(|text| text.parse()).map_err(|reason: String| {
                let reason = format!("cannot use the trace {}: {reason}", path.display());
                scenario.flaw("traffic.trace", reason)
            })?;
            scenario.traffic.recorded = Some(Arc::new(trace));
        }
        scenario.traffic.phases.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let pairs: Vec<_> =
            scenario.cheaters.iter().filter_map(|c| Some((c.volunteer, c.partner?))).collect();
        for cheater in scenario.cheaters.iter_mut().filter(|cheater| cheater.partner.is_none()) {
            cheater.partner = pairs.iter().find(|pair| pair.1 == cheater.volunteer).map(|p| p.0);
        }
        Ok(scenario)
    }

    /// An error at the line of the key at `path`, such as `pool.model`.
    pub fn flaw(&self, path: &str, reason: String) -> ScenarioError {
        validate::Flaw::new(path, reason).locate(&self.source)
    }

    /// The table of the cheater called `name`, if there is one.
    pub fn cheater(&self, name: Name) -> Option<&CheaterPlan> {
        self.cheaters.iter().find(|cheater| cheater.volunteer == name)
    }

    /// Whether none on `route` has begun to cheat by `at_s`.
    pub fn is_honest(&self, route: &[Name], at_s: f64) -> bool {
        route.iter().filter_map(|name| self.cheater(*name)).all(|plan| at_s < plan.from_s)
    }

    /// Randomness from the seed, independent for each `purpose` and `index`.
    pub fn rng(&self, purpose: &str, index: u64) -> ChaCha8Rng {
        let key =
            hearthmesh_protocol::digest_of("hearthmesh scenario", &(self.seed, purpose, index));
        ChaCha8Rng::from_seed(key)
    }
}

impl PoolPlan {
    /// Whether it has a language model that is to be converted to integers.
    pub fn is_converted(&self) -> bool {
        self.model.is_some() && self.weights != Some(Form::Original)
    }

    /// How many volunteers there are at the start.
    pub fn volunteers(&self) -> usize {
        self.stages * self.per_stage() as usize
    }

    /// Volunteers in each stage at the start, spares included.
    pub fn per_stage(&self) -> u32 {
        self.pipelines + self.spares
    }

    /// Every verifier, auditor and gateway, in the order in which they are started.
    pub fn trusted(&self) -> impl Iterator<Item = Node> + use<> {
        let verifiers = (0..self.verifiers).map(Node::Verifier);
        verifiers
            .chain((0..self.auditors).map(Node::Auditor))
            .chain((0..self.gateways).map(Node::Gateway))
    }

    /// Where `node` is. Each stage begins one region further on, so no pipeline is near by construction.
    pub fn region_of(&self, node: Node) -> usize {
        match node {
            Node::Volunteer(name) => (name.stage.position() + name.index as usize) % self.regions,
            Node::Verifier(index) | Node::Auditor(index) | Node::Gateway(index) => {
                index % self.regions
            }
        }
    }

    /// The cell that `node` works for. Verifiers serve all, and are listed in the first.
    pub fn cell_of(&self, node: Node) -> Cell {
        match node {
            Node::Volunteer(name) => Cell::in_turn(name.index as usize, self.cells),
            Node::Auditor(index) | Node::Gateway(index) => Cell::in_turn(index, self.cells),
            Node::Verifier(_) => Cell::FIRST,
        }
    }

    /// The indices of those in `cell`, among so many `nodes` of one role or one stage.
    pub fn indices_in(
        &self,
        cell: Cell,
        nodes: usize,
    ) -> impl ExactSizeIterator<Item = usize> + use<> {
        (cell.index()..nodes).step_by(self.cells)
    }

    /// The arithmetic of one row, as a multiple of that at the default width of 256.
    pub fn row_cost(&self) -> f64 {
        (self.width as f64 / 256.0).powi(2)
    }

    /// The fewest verifiers that can save a verdict.
    pub fn majority(&self) -> usize {
        self.verifiers / 2 + 1
    }
}

impl Traffic {
    /// Whether some users send inputs that were crafted against the pool.
    pub fn is_crafted(&self) -> bool {
        self.inputs.get(&InputKind::Crafted).is_some_and(|share| *share > 0.0)
    }
}
