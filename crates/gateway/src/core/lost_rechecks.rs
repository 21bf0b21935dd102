//! Asks the leader for the rechecks of gateways that have gone, and has them made.

use std::time::Duration;

use futures::future::join_all;
use hearthmesh_host::date_ms;
use hearthmesh_protocol::{
    LostRecheck, StageSet, decode, encode,
    message::{AuditJob, Scope, ToVerifier},
};
use tokio::time::sleep;

use super::{
    auditing::ABSENT_AFTER,
    confirm,
    ledger::{Ledger, SUBMIT_TIMEOUT},
    liveness,
    records::Stakes,
};

const ASK_EVERY: Duration = Duration::from_secs(2);

impl Ledger {
    /// For ever.
    pub(super) async fn adopt_rechecks(&self) {
        loop {
            sleep(ASK_EVERY).await;
            let (in_reach, mut after) = (self.core.lock().dispatcher.silent_in_reach(), None);
            while !in_reach.is_empty() {
                let call = encode(&ToVerifier::LostRechecks(in_reach.clone(), after));
                let page: Vec<LostRecheck> =
                    self.leader.call(call, SUBMIT_TIMEOUT).await.unwrap_or_default();
                let Some(last) = page.last() else { break };
                after = Some(last.recheck.request);
                join_all(page.iter().map(|lost| self.recheck(lost))).await;
            }
        }
    }

    async fn recheck(&self, lost: &LostRecheck) {
        let (core, hops) = (&self.core, lost.recheck.hops);
        let Some(mut job) = read_job(&lost.recheck.job) else { return };
        let ran = StageSet::first(lost.route.len().min(job.trail.signed_hops.len()));
        let is_sound = !hops.is_empty() && hops.without(ran).is_empty();
        if !is_sound || !core.lock().dispatcher.begin_lost_recheck(lost) {
            return;
        }
        job.scope = Scope { patient: true, ..Scope::new(hops, hops, false) };
        liveness::ping(core, &lost.route, ABSENT_AFTER);
        let stakes = Stakes::of(&job);
        let turn = lost.recheck.request.0[0].into();
        let findings = confirm::audit(&core.node, &core.auditors, turn, job).await;
        // A missing tensor taints nothing here. This gateway lacks the attempt's two ends, and cannot know what was
        // shown to the first.
        if let Some(findings) = findings.as_ref().filter(|it| !it.hits().is_empty()) {
            stakes.answers.into_iter().for_each(|answer| core.book.taint(answer));
            // Ahead of the reports that end the recheck, by which the ledger knows that the hit's hops are counted.
            let (mut reporter, pool) = (self.reporter.lock(), core.node.keyring.pool());
            self.courier.change(|outbox, _| {
                reporter.handle_inherited_hits(date_ms(), findings, &pool, outbox)
            });
        }
        core.decide(|state, now_ms| state.dispatcher.end_lost_recheck(now_ms, lost, findings));
    }
}

/// A job that the log has kept. Format 2's ends before its stakes, and a zero encodes none.
fn read_job(kept: &[u8]) -> Option<AuditJob> {
    decode(kept).or_else(|_| decode(&[kept, &[0]].concat())).ok()
}
