//! Sees through what gateways that have gone had begun: their rechecks, and the audits of their draws.

use std::{sync::Arc, time::Duration};

use hearthmesh_host::date_ms;
use hearthmesh_protocol::{
    Findings, LostRecheck, StageSet, decode, encode,
    message::{AuditJob, Scope, ToVerifier, Vouchers},
};
use hearthmesh_trust::{AnswerId, RunId};
use tokio::time::sleep;

use super::client::{Ledger, SUBMIT_TIMEOUT};
use crate::{
    audits::{confirm, first_input, records::Stakes},
    members::liveness::{self, ABSENT_AFTER},
};

const ASK_EVERY: Duration = Duration::from_secs(2);

impl Ledger {
    /// For ever.
    pub(super) async fn adopt_rechecks(self: &Arc<Self>) {
        loop {
            sleep(ASK_EVERY).await;
            let (in_reach, mut after) = (self.members.lock().dispatcher.silent_in_reach(), None);
            while !in_reach.is_empty() {
                let call = encode(&ToVerifier::LostRechecks(in_reach.clone(), after));
                let page: Vec<LostRecheck> =
                    self.leader.call(call, SUBMIT_TIMEOUT).await.unwrap_or_default();
                let Some(last) = page.last() else { break };
                after = Some(last.recheck.request);
                page.into_iter().for_each(|lost| self.begin_recheck(lost));
            }
        }
    }

    /// None waits for another, in which a volunteer may stall.
    fn begin_recheck(self: &Arc<Self>, lost: LostRecheck) {
        let (this, hops) = (self.clone(), lost.recheck.hops);
        let Some(job) = read_job(&lost.recheck.job) else { return };
        let ran = StageSet::first(lost.route.len().min(job.trail.signed_hops.len()));
        let is_sound = !hops.is_empty() && hops.without(ran).is_empty();
        if is_sound && self.members.lock().dispatcher.begin_lost_recheck(&lost) {
            tokio::spawn(async move { this.recheck(&lost, job).await });
        }
    }

    async fn recheck(&self, lost: &LostRecheck, mut job: AuditJob) {
        let hops = lost.recheck.hops;
        let stakes = inherited_stakes(&job);
        let answer = stakes.ends.is_to_be_tested();
        job.scope = Scope { patient: true, answer, ..Scope::new(hops, hops, false) };
        liveness::ping(&self.members, &lost.route, ABSENT_AFTER);
        job.input = first_input::of_logged(&self.node, &job).await;
        let turn = lost.recheck.request.0[0].into();
        let findings = confirm::audit(&self.node, &self.auditors, turn, job).await;
        findings.iter().for_each(|it| self.report_inherited_hits(it, &stakes));
        self.members.decide(|it, now_ms| {
            it.dispatcher.end_lost_recheck(now_ms, lost, stakes.ends, findings)
        });
    }

    /// Takes what an auditor knows of the draws of gateways that have gone, and sees their audits through.
    pub(super) fn take_vouchers(self: &Arc<Self>, Vouchers { passed, jobs }: Vouchers) {
        let dispatcher = &mut self.members.lock().dispatcher;
        dispatcher.handle_passed(&passed);
        for mut job in jobs {
            let (this, request) = (self.clone(), job.trail.ticket.request);
            let Some(hops) = dispatcher.begin_takeover(request) else { continue };
            job.scope = Scope { hops, answer: false, ..job.scope };
            tokio::spawn(async move {
                let stakes = inherited_stakes(&job);
                let findings =
                    confirm::audit(&this.node, &this.auditors, request.0[0].into(), job).await;
                findings.iter().for_each(|it| this.report_inherited_hits(it, &stakes));
                let passed = findings.map_or(StageSet::NONE, |it| it.cleared());
                this.members.lock().dispatcher.end_takeover(request, passed);
            });
        }
    }

    /// It has to come before the draw or the recheck is ended, by which the ledger knows that a hit's hops are counted.
    fn report_inherited_hits(&self, findings: &Findings, stakes: &Stakes) {
        if let Some((own, later)) = stakes.answers.split_first().filter(|_| findings.taints()) {
            self.book.taint(*own);
            later.iter().for_each(|answer| self.book.taint_later_turn(*answer));
        }
        if !findings.hits().is_empty() {
            let (mut reporter, pool) = (self.reporter.lock(), self.node.keyring.pool());
            self.courier.change(|outbox, _| {
                reporter.handle_inherited_hits(date_ms(), findings, &pool, outbox)
            });
        }
    }
}

/// Those that a `job` names, and its caches, which may have gone to another gateway since it was made.
fn inherited_stakes(job: &AuditJob) -> Stakes {
    let (mut stakes, run) = (Stakes::of(job), RunId::of_caches(job.trail.ticket.request));
    stakes.answers.extend(stakes.answers.first().map(|it| AnswerId { run, number: 0, ..*it }));
    stakes
}

/// A job that the log has kept. Format 2's ends before its stakes, and a zero encodes none.
fn read_job(kept: &[u8]) -> Option<AuditJob> {
    decode(kept).or_else(|_| decode(&[kept, &[0]].concat())).ok()
}
