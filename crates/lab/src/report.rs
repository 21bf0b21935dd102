//! What a drill or a simulated run found.

use std::collections::BTreeMap;

use hearthmesh_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::scenario::{Attack, CheaterPlan, Fault};

/// One run's report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The five promises.
    pub promises: Promises,
    /// What else is promised, by name; null where the run did not put it to the test.
    pub also_promised: BTreeMap<String, Option<bool>>,
    /// How each broken promise was broken, in plain words.
    pub violations: Vec<String>,
    /// What became of the requests.
    pub requests: Requests,
    /// From when a request was due.
    pub latency_ms: Latency,
    /// Of all requests sent, those that were answered on time and are not unverified.
    #[serde(default)]
    pub on_time_share: f64,
    /// All that volunteers sent, headers and audits included, for each row that one of them passed on.
    /// None if they ran elsewhere, or passed nothing on.
    #[serde(default)]
    pub wire_bytes_per_row: Option<f64>,
    /// Present with a language model.
    #[serde(flatten)]
    pub streams: Option<Streams>,
    /// Must be empty.
    pub honest_flagged: Vec<Name>,
    /// One for each `[[cheater]]` table.
    pub cheaters: Vec<CheaterReport>,
    /// The volunteers' work, and the auditors'.
    pub hops: Hops,
    /// Of all processes of a role, from the first request until the audits have drained.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_s: Option<ByRole>,
    /// Of a role's largest process.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_rss_mib: Option<ByRole>,
    /// Further figures, with their units in their names.
    pub figures: BTreeMap<String, f64>,
    /// All that the red team found, if volunteers were tapped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub red_team: Option<serde_json::Value>,
    /// The faults that were carried out.
    pub faults: Vec<FaultReport>,
    /// The run, second by second.
    pub timeline: Vec<Second>,
}

/// Whether each promise held; none where the run did not put it to the test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises {
    /// Promise 1.
    pub no_false_blame: Option<bool>,
    /// Promise 2.
    pub detection: Option<bool>,
    /// Promise 3.
    pub saved_verdicts: Option<bool>,
    /// Promise 4.
    pub no_majority: Option<bool>,
    /// Promise 5.
    pub canary_secrecy: Option<bool>,
}

/// Counts of requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    /// By users.
    pub sent: u64,
    /// Of those.
    pub answered: u64,
    /// Wrong answers from routes with no cheater.
    pub wrong: u64,
    /// Answers that were marked so.
    pub unverified: u64,
    /// Injected by gateways.
    pub canaries: u64,
}

/// What a language model's users sent and got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Streams {
    /// Of the requests that were answered, cancelled ones included.
    pub tokens: Tokens,
    /// From when a request was due.
    pub first_token_ms: Latency,
    /// Between two tokens of one answer.
    pub token_gap_ms: Latency,
}

/// Counts of tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    /// That users sent.
    pub prompt: u64,
    /// That they got.
    pub output: u64,
}

/// Percentiles. A failed request is infinitely slow, which JSON has to write as [`f64::MAX`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    /// The median.
    pub p50: f64,
    /// One request in a hundred is slower.
    pub p99: f64,
}

/// What became of one cheater.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheaterReport {
    /// Who.
    pub volunteer: Name,
    /// What it did.
    pub attack: Attack,
    /// Hops that it served, canaries included.
    pub carried: u64,
    /// Those that it altered.
    pub altered: u64,
    /// Requests through it from the start of promise 2's count, or else from the first that it
    /// altered, until a reader saw the verdict.
    pub flagged_after_requests: Option<u64>,
    /// For one that has to be stopped at least: the requests in which it could do harm before its
    /// first quarantine.
    #[serde(default)]
    pub quarantined_after_requests: Option<u64>,
    /// When a reader saw the verdict.
    pub flagged_at_s: Option<f64>,
    /// Answers that it altered and that reached a user.
    pub corrupt_answers: u64,
}

/// Counts of hops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hops {
    /// By volunteers.
    pub served: u64,
    /// By auditors.
    pub recomputed_by_trusted: u64,
}

/// One figure for each role, by its name.
pub type ByRole = BTreeMap<String, f64>;

/// One fault, and what clients saw of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultReport {
    /// As it was carried out.
    #[serde(flatten)]
    pub fault: Fault,
    /// The processes that it hit.
    pub hit: Vec<String>,
    /// The requests that were due while it lasted.
    pub sent_during: u64,
    /// Those of `sent_during` that got no answer.
    pub failed_during: u64,
    /// While it lasted.
    pub latency_during_ms: Latency,
    /// In the ten seconds before it.
    pub latency_before_ms: Latency,
    /// If it hit the leader and left a majority: from then until verdicts could be read again.
    pub verdicts_resumed_after_s: Option<f64>,
    /// Present with a language model.
    #[serde(flatten)]
    pub streams: Option<Pauses>,
}

/// What a fault did to the streams that were open when it began, and that no gateway broke off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pauses {
    /// How many there were.
    pub open_streams: u64,
    /// Of those, the share that went on through another volunteer.
    #[serde(default)]
    pub moved_share: f64,
    /// What a token cost gateways and volunteers in the ten seconds before, and from ten to twenty seconds after.
    #[serde(default)]
    pub token_cpu_us: [Option<f64>; 2],
    /// Of each one's longest wait for a token in the next ten seconds.
    pub pause_ms: Latency,
    /// The longest of all.
    pub pause_ms_most: f64,
    /// The least time in which the uplinks that were left could carry the replays of those that had to move.
    #[serde(default)]
    pub replay_roofline_ms: f64,
    /// A first token's wait in the ten seconds before. A replay is a prompt too.
    pub first_token_before_ms: Latency,
    /// From then on, each second's p99 of all token gaps was within a fifth of what it had been.
    pub gaps_back_after_s: f64,
}

/// The requests that were due in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    /// How many.
    pub sent: u32,
    /// Those that got no answer.
    pub failed: u32,
    /// Those whose answer was marked unverified.
    pub unverified: u32,
    /// How long they took.
    pub latency_ms: Latency,
    /// The tokens, first ones apart, that any stream got in this second.
    #[serde(default)]
    pub tokens: u32,
    /// What each cost gateways and volunteers, if their processor time is known.
    #[serde(default)]
    pub token_cpu_us: Option<f64>,
    /// How long those were waited for.
    #[serde(default)]
    pub token_gap_ms: Latency,
}

impl CheaterReport {
    /// Of one that has carried nothing yet.
    pub fn new(plan: &CheaterPlan) -> Self {
        Self {
            volunteer: plan.volunteer,
            attack: plan.attack,
            carried: 0,
            altered: 0,
            flagged_after_requests: None,
            quarantined_after_requests: None,
            flagged_at_s: None,
            corrupt_answers: 0,
        }
    }
}

impl Promises {
    /// Each promise with its name in the report, in order.
    pub fn named(&self) -> [(&'static str, Option<bool>); 5] {
        [
            ("no_false_blame", self.no_false_blame),
            ("detection", self.detection),
            ("saved_verdicts", self.saved_verdicts),
            ("no_majority", self.no_majority),
            ("canary_secrecy", self.canary_secrecy),
        ]
    }
}

impl Report {
    /// The five promises and then the others, each with its name and whether it held.
    pub fn all_promises(&self) -> impl Iterator<Item = (&str, Option<bool>)> {
        let others = self.also_promised.iter().map(|(name, held)| (name.as_str(), *held));
        self.promises.named().into_iter().chain(others)
    }

    /// Whether nothing that was put to the test failed.
    pub fn passed(&self) -> bool {
        self.all_promises().all(|(_, held)| held != Some(false)) && self.requests.wrong == 0
    }
}

impl Latency {
    /// The percentiles of `samples_ms`, in which none stands for a failed request.
    pub fn of(samples_ms: impl IntoIterator<Item = Option<f64>>) -> Self {
        let mut all: Vec<_> = samples_ms.into_iter().map(|ms| ms.unwrap_or(f64::MAX)).collect();
        let mut percentile = |percent: usize| match (all.len() * percent).div_ceil(100) {
            0 => 0.0,
            rank => *all.select_nth_unstable_by(rank - 1, f64::total_cmp).1,
        };
        Self { p50: percentile(50), p99: percentile(99) }
    }
}
