//! A gateway's health and metrics.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use axum::http::StatusCode;
use hearthmesh_protocol::{Stage, Standing};

use super::Api;
use crate::http::{Metric, Monitored};

/// The label of each [`Outcome`].
const OUTCOMES: [&str; 5] = ["audited", "unverified", "invalid", "rate_limited", "failed"];
/// The limits of the histogram of answers' times.
const WITHIN_S: [f64; 11] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

enum Outcome {
    Audited,
    Unverified,
    Invalid,
    RateLimited,
    Failed,
}

/// What became of users' requests.
#[derive(Default)]
pub struct Tally {
    outcomes: [AtomicU64; OUTCOMES.len()],
    /// By the first limit that they were within; the last is for none.
    waits: [AtomicU64; WITHIN_S.len() + 1],
    prompt_tokens: AtomicU64,
    answer_tokens: AtomicU64,
}

impl Tally {
    pub fn answered(&self, audited: bool, wait: Duration) {
        self.count(if audited { Outcome::Audited } else { Outcome::Unverified });
        let wait_s = wait.as_secs_f64();
        self.waits[WITHIN_S.partition_point(|limit_s| *limit_s < wait_s)].fetch_add(1, Relaxed);
    }

    pub fn spent(&self, prompt_tokens: usize, answer_tokens: usize) {
        self.prompt_tokens.fetch_add(prompt_tokens as u64, Relaxed);
        self.answer_tokens.fetch_add(answer_tokens as u64, Relaxed);
    }

    pub fn refused(&self, status: StatusCode) {
        self.count(match status {
            StatusCode::TOO_MANY_REQUESTS => Outcome::RateLimited,
            _ if status.is_client_error() => Outcome::Invalid,
            _ => Outcome::Failed,
        });
    }

    fn count(&self, outcome: Outcome) {
        self.outcomes[outcome as usize].fetch_add(1, Relaxed);
    }

    fn metrics(&self) -> impl Iterator<Item = Metric> {
        let outcomes = OUTCOMES.iter().zip(&self.outcomes).map(|(outcome, count)| {
            let count = count.load(Relaxed) as f64;
            Metric::new("requests_total", "Users' requests.", count).by("outcome", outcome)
        });
        let limits = WITHIN_S.iter().map(f64::to_string).chain(["+Inf".into()]);
        let waits = limits.zip(&self.waits).scan(0, |within, (limit, count)| {
            *within += count.load(Relaxed);
            let help = "Answers that took at most `le` seconds.";
            Some(Metric::new("answers_within_total", help, *within as f64).by("le", limit))
        });
        let tokens = [
            (
                "prompt_tokens_total",
                "A language model's tokens in users' prompts.",
                &self.prompt_tokens,
            ),
            ("answer_tokens_total", "And in their answers.", &self.answer_tokens),
        ];
        let tokens =
            tokens.map(|(name, help, count)| Metric::new(name, help, count.load(Relaxed) as f64));
        outcomes.chain(waits).chain(tokens)
    }
}

impl Monitored for Api {
    /// Losing the majority is no trouble here: inference goes on, so users should keep coming.
    fn trouble(&self) -> Option<&'static str> {
        self.core.health().reachable.contains(&0).then_some("some stage has no volunteer")
    }

    fn metrics(&self) -> Vec<Metric> {
        let (health, counts) = (self.core.health(), self.core.counters());
        let whole = [
            ("majority", "1 while a majority of verifiers is reached.", health.lease.into()),
            ("auditors", "Auditors that are ready.", health.auditors as u64),
            ("batches_waiting", "Batches that are not yet saved.", health.batches_waiting as u64),
            ("audits_pending", "Audits that are not yet finished.", counts.audits_pending),
            ("disk_failing", "1 while answers cannot be saved.", self.book.disk_failing().into()),
            ("trips_total", "Trips, with retries and canaries.", counts.trips),
            ("canaries_total", "Injected canaries.", counts.canaries),
            ("hops_served_total", "Hops that volunteers signed for.", counts.hops_served),
            ("hops_recomputed_total", "Hops that auditors recomputed.", counts.hops_recomputed),
        ];
        let mut metrics = Vec::from(whole.map(|(name, help, n)| Metric::new(name, help, n as f64)));
        metrics.extend(Metric::of_links(counts.bytes_sent, counts.bytes_received));
        let (help, lag_s) =
            ("The age of the oldest unfinished trip.", health.audit_lag.as_secs_f64());
        metrics.push(Metric::new("audit_lag_seconds", help, lag_s));
        metrics.extend(Stage::all(health.reachable.len()).zip(health.reachable).map(
            |(stage, count)| {
                let help = "Volunteers that can be given work.";
                Metric::new("reachable_volunteers", help, count as f64).by("stage", stage)
            },
        ));
        metrics.extend(health.quarantined.into_iter().map(|(name, speed)| {
            let help = "Who is in quarantine, and its speed there as a share of its usual one.";
            Metric::new("quarantine_speed", help, speed.into()).by("volunteer", name)
        }));
        let roster = self.core.roster();
        let flagged = roster.members.values().filter(|m| m.standing == Standing::Flagged).count();
        metrics.push(Metric::new("flagged_volunteers", "Volunteers flagged.", flagged as f64));
        metrics.extend(self.tally.metrics());
        metrics
    }

    fn is_revoked(&self, token_serial: u64) -> bool {
        self.core.roster().revoked_tokens.contains(&token_serial)
    }
}
