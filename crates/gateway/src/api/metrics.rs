//! A gateway's metrics.

use std::{sync::atomic::AtomicU64, time::Duration};

use hearthmesh_host::http::{Problem, Registry, publish};
use hearthmesh_protocol::{Stage, Standing};
use hearthmesh_trust::Label;
use prometheus_client::metrics::{
    counter::Counter, family::Family, gauge::Gauge, histogram::Histogram,
};

use crate::core::Gateway;

const OUTCOMES: [&str; 5] = ["audited", "unverified", "invalid", "rate_limited", "failed"];
const BUCKETS_S: [f64; 11] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

/// What became of users' requests.
pub struct Tally {
    outcomes: Family<[(&'static str, &'static str); 1], Counter>,
    waits: Histogram,
    pub prompt_tokens: Counter,
    pub answer_tokens: Counter,
}

impl Tally {
    pub fn new() -> Self {
        let (outcomes, prompt_tokens, answer_tokens) = Default::default();
        let tally =
            Self { outcomes, waits: Histogram::new(BUCKETS_S), prompt_tokens, answer_tokens };
        // A rate needs a sample from before the first event.
        OUTCOMES.into_iter().for_each(|outcome| tally.count(outcome, 0));
        tally
    }

    pub fn answered(&self, label: Label, wait: Duration) {
        let is_vouched_for = matches!(label, Label::Audited | Label::Checked);
        self.count(if is_vouched_for { "audited" } else { "unverified" }, 1);
        self.waits.observe(wait.as_secs_f64());
    }

    pub fn refused(&self, problem: &Problem) {
        match problem.status.as_u16() {
            429 => self.count("rate_limited", 1),
            ..500 => self.count("invalid", 1),
            _ => self.count("failed", 1),
        }
    }

    fn count(&self, outcome: &'static str, more: u64) {
        self.outcomes.get_or_create(&[("outcome", outcome)]).inc_by(more);
    }
}

pub fn register(registry: &mut Registry, core: &Gateway, disk_failing: bool, tally: &Tally) {
    let (health, counts, roster) = (core.health(), core.counters(), core.roster());
    let flagged = roster.members.values().filter(|it| it.standing == Standing::Flagged).count();
    let (multiple, is_at_cap) = core.floor();
    let own = [
        ("majority", "1 while a majority of verifiers is reached", health.lease.into()),
        ("auditors", "Auditors that are ready", health.auditors as u64),
        ("batches_waiting", "Batches that are not yet saved", health.batches_waiting as u64),
        core.ledger.courier.metric(),
        ("audits_pending", "Audits that are not yet finished", counts.audits_pending),
        ("disk_failing", "1 while answers or findings cannot be saved", disk_failing.into()),
        ("flagged_volunteers", "Volunteers flagged", flagged as u64),
        ("attempts_total", "Attempts, with retries and canaries", counts.attempts),
        ("written_off_total", "Attempts that turned unverified", counts.written_off),
        ("replays_total", "Attempts that took over in mid-answer", counts.replays),
        ("late_replays_total", "Those begun over 2 s after the last token", counts.late_replays),
        ("canaries_total", "Sessions whose place a canary took", counts.canaries),
        ("late_canaries_total", "Those that had to wait for an auditor", counts.late_canaries),
        ("floor_at_cap", "1 while canaries are late at the highest floor", is_at_cap.into()),
        ("hops_served_total", "Hops that volunteers signed for", counts.hops_served),
        ("hops_recomputed_total", "Hops that auditors recomputed", counts.hops_recomputed),
        ("prompt_tokens_total", "Tokens in users' prompts", tally.prompt_tokens.get()),
        ("answer_tokens_total", "Tokens in their answers", tally.answer_tokens.get()),
    ];
    publish(registry, counts.traffic, &own);
    registry.register("requests", "Users' requests", tally.outcomes.clone());
    registry.register("answer_seconds", "How long answers took", tally.waits.clone());

    let mut gauges = |name, help, samples: Vec<(Option<(&'static str, String)>, f64)>| {
        let family = Family::<Vec<_>, Gauge<f64, AtomicU64>>::default();
        for (label, value) in samples {
            family.get_or_create(&Vec::from_iter(label)).set(value);
        }
        registry.register(name, help, family);
    };
    let lag = vec![(None, health.audit_lag.as_secs_f64())];
    gauges("audit_lag_seconds", "The age of the oldest unfinished attempt", lag);
    gauges("floor_multiple", "The floor, in an idle auditor's times", vec![(None, multiple)]);
    let stages = Stage::all(health.reachable.len()).map(|it| Some(("stage", it.to_string())));
    let reachable = stages.zip(core.at_work().into_iter().map(|count| count as f64));
    gauges("reachable_volunteers", "Volunteers that can be given work", reachable.collect());
    let speeds =
        health.quarantined.iter().map(|it| (Some(("volunteer", it.0.to_string())), it.1.into()));
    gauges("quarantine_speed", "Its speed there, as a share of its usual one", speeds.collect());
}
