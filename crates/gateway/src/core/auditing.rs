//! Sees one audit through, from the dispatcher's order to its findings.

use std::sync::Arc;

use hearthmesh_dispatch::AuditOrder;
use hearthmesh_protocol::{Finding, Outcome};

use super::state::{Core, State};
use crate::{
    audits::{confirm, first_input::job_for_log, records::Job},
    members::{
        Crew,
        liveness::{self, ABSENT_AFTER},
    },
    strands::Work,
};

impl Core {
    pub(super) fn audit(self: Arc<Self>, order: AuditOrder, job: Option<Job>) -> Work {
        Box::pin(async move {
            loop {
                let reported = self.signals.reported.notified();
                if self.lock().crew.dispatcher.may_ask(self.now_ms(), &order) {
                    break;
                }
                reported.await;
            }
            // Silence means less of one that is away, and only a ping tells that of an idle volunteer.
            let route =
                order.scope.patient.then(|| self.lock().crew.dispatcher.route_of(order.serial));
            if let Some(route) = route.flatten() {
                liveness::ping(&self.members(), &route, ABSENT_AFTER);
            }
            let findings = match job {
                Some(job) => {
                    let mut job = job.with_input(&self.node.model).await;
                    job.input = job.input.or_else(|| self.lock().recheck_inputs.get(order.serial));
                    confirm::audit(&self.node, &self.auditors, order.serial, job).await
                }
                None => None,
            };
            for Finding { outcome, .. } in findings.iter().flat_map(|it| &it.hops) {
                if let Outcome::Beyond { row_proof, .. } = outcome {
                    let (key, request) = (row_proof.hop.volunteer, row_proof.hop.request.0);
                    tracing::debug!(%key, request = %hex::encode(request), "a hit is confirmed");
                }
            }
            self.decide(
                |State {
                     crew: Crew { dispatcher, .. }, records, counters, recheck_inputs, ..
                 },
                 now_ms| {
                    counters.hops_recomputed +=
                        findings.iter().flat_map(|it| it.recomputed().iter()).count() as u64;
                    records.conclude(&order, dispatcher.handle_findings(now_ms, &order, findings));
                    let mut input = None;
                    dispatcher.keep_recheck(now_ms, &order, |is_canary, ends| {
                        let job = records.job_for_recheck(&order, ends)?;
                        input = job.input.clone().filter(|_| self.node.model.language().is_none());
                        Some(job_for_log(&self.node, job, is_canary))
                    });
                    if let Some(input) = input {
                        recheck_inputs.keep(order.serial, &input, |it| dispatcher.remembers(it));
                    }
                },
            );
        })
    }
}
