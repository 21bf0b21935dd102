//! A verifier's health and metrics.

use std::{sync::Arc, time::Duration};

use axum::Router;
use futures::{FutureExt, future::BoxFuture};
use hearthmesh_dispatch::MAJORITY_LEASE_MS;
use hearthmesh_host::{
    Keyring,
    http::{Monitored, Registry, monitoring, publish},
};
use hearthmesh_judge::Assumptions;
use hearthmesh_ledger::{Ledger, Phase};
use hearthmesh_transport::Endpoint;

use super::StateMachine;

const NO_MAJORITY: &str = "no majority of verifiers can be reached";

struct Gauges {
    ledger: Ledger<StateMachine>,
    endpoint: Endpoint,
}

pub fn router(keyring: &Arc<Keyring>, ledger: Ledger<StateMachine>, endpoint: Endpoint) -> Router {
    monitoring(keyring, Arc::new(Gauges { ledger, endpoint }))
}

impl Monitored for Gauges {
    fn trouble(&self) -> Option<&'static str> {
        match self.ledger.status().phase {
            Phase::Surveying => Some("waiting to hear from enough of the other verifiers"),
            Phase::CatchingUp => Some("catching up with the other verifiers"),
            Phase::Failed(_) => Some("stopped on a fault; see /v1/replica"),
            _ if self.ledger.is_in_touch() => None,
            _ => Some(NO_MAJORITY),
        }
    }

    /// A leader that has lost its majority may still be heard from.
    fn probe(&self) -> BoxFuture<'_, Option<&'static str>> {
        self.ledger.read(|_, _| ()).map(|read| read.err().map(|_| NO_MAJORITY)).boxed()
    }

    fn metrics(&self, registry: &mut Registry) {
        let status = self.ledger.status();
        let leads = self.ledger.leading(Duration::from_millis(MAJORITY_LEASE_MS)).is_some();
        let has_failed = matches!(status.phase, Phase::Failed(_));
        let tally = self.ledger.peek(|state, _| state.judge.tally()).unwrap_or_default();
        let Assumptions { stray_hits, hops_since_hit } =
            self.ledger.peek(|state, _| Assumptions::of(&state.judge)).unwrap_or_default();
        let own = [
            ("ledger_leading", "1 if it leads and a majority follows", leads.into()),
            ("ledger_failed", "1 if it has stopped on a fault", has_failed.into()),
            ("ledger_term", "Grows with each election", status.term),
            ("ledger_applied_entries", "Entries of the log applied", status.applied_entries),
            ("ledger_log_entries", "Entries not yet compacted", status.log_entries as u64),
            ("ledger_verdicts", "Verdicts applied", status.head.count),
            ("judge_clean_hops_total", "Hops found inside the noise bound", tally.clean_hops),
            ("judge_hits_total", "Hops found beyond it", tally.hits),
            ("judge_exact_terms_total", "Terms of quarantine in `exact`", tally.terms),
            ("judge_separations_total", "Pairs separated", tally.separations),
            ("judge_stray_hits", "Recent hits whose cases ended with no verdict", stray_hits),
            ("judge_hops_since_hit", "The most hops begun in an open case", hops_since_hit),
        ];
        publish(registry, self.endpoint.traffic(), &own);
    }
}
