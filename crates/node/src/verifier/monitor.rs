//! A verifier's health and metrics.

use std::{sync::Arc, time::Duration};

use axum::Router;
use hearthmesh_dispatch::MAJORITY_LEASE_MS;
use hearthmesh_ledger::{Ledger, Phase};
use hearthmesh_protocol::PoolSecret;
use hearthmesh_transport::Endpoint;

use super::Court;
use crate::http::{Metric, Monitored, monitoring};

struct Gauges {
    ledger: Ledger<Court>,
    endpoint: Endpoint,
}

pub fn router(secret: &PoolSecret, ledger: Ledger<Court>, endpoint: Endpoint) -> Router {
    monitoring(secret, Arc::new(Gauges { ledger, endpoint }))
}

impl Monitored for Gauges {
    fn trouble(&self) -> Option<&'static str> {
        match self.ledger.status().phase {
            Phase::Surveying => Some("waiting to hear from enough of the other verifiers"),
            Phase::CatchingUp => Some("catching up with the other verifiers"),
            Phase::Failed(_) => Some("stopped on a fault; see /v1/replica"),
            _ if self.ledger.is_in_touch() => None,
            _ => Some("no majority of verifiers can be reached"),
        }
    }

    fn metrics(&self) -> Vec<Metric> {
        let (status, traffic) = (self.ledger.status(), self.endpoint.traffic());
        let leads = self.ledger.leading(Duration::from_millis(MAJORITY_LEASE_MS)).is_some();
        let has_failed = matches!(status.phase, Phase::Failed(_));
        let tally = self.ledger.peek(|court, _| court.judge.tally()).unwrap_or_default();
        let own = [
            ("ledger_leading", "1 if it leads and a majority follows.", leads.into()),
            (
                "ledger_failed",
                "1 if it has stopped on a fault, such as a full disk.",
                has_failed.into(),
            ),
            ("ledger_term", "Grows with each election.", status.term),
            ("ledger_applied_entries", "Entries of the log applied.", status.applied_entries),
            ("ledger_log_entries", "Entries not yet compacted.", status.log_entries as u64),
            ("ledger_verdicts", "Verdicts applied.", status.head.count),
            ("judge_clean_hops_total", "Hops found inside the noise bound.", tally.clean_hops),
            ("judge_hits_total", "Hops found beyond it.", tally.hits),
            ("judge_cases_total", "Terms of quarantine in `exact`.", tally.terms),
            ("judge_separations_total", "Pairs separated.", tally.separations),
        ];
        let own = own.map(|(name, help, value)| Metric::new(name, help, value as f64));
        own.into_iter()
            .chain(Metric::of_links(traffic.sent_bytes, traffic.received_bytes))
            .collect()
    }

    fn is_revoked(&self, serial: u64) -> bool {
        let revoked =
            self.ledger.peek(|court, _| court.judge.roster().revoked_tokens.contains(&serial));
        revoked.unwrap_or_default()
    }
}
