//! The auditor: fetches the tensors of a trip, and recomputes its hops.
//!
//! It keeps nothing, so a crash costs only the audits under way, which their gateway gives to
//! another auditor. Long arithmetic runs off the runtime, so that it delays no ping.

mod cores;
mod gather;
mod openers;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use hearthmesh_judge::{Reader, Residual};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    BadSignature, Finding, Findings, Outcome, Peer, PublicKey, Stage, StageSet, Ticket, decode,
    encode,
    message::{AuditJob, AuditReply, Refusal, ToAuditor},
};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Reply};

use self::{cores::Cores, gather::Gathered, openers::Openers};
use crate::{
    Trusted,
    http::{self, Metric, Monitored},
};

const HELLO_BYTES_MAX: usize = 256;
/// After a start, volunteers need a moment to dial it.
const WARM_UP: Duration = Duration::from_secs(1);

/// Runs an auditor until it cannot listen.
pub async fn run(node: Trusted) -> Result<()> {
    let queue_bytes = node.links().queue_bytes.max(2 * node.pool.max_findings_bytes());
    let links =
        Config { queue_bytes, frame_limit_bytes: node.pool.max_message_bytes(2), ..node.links() };
    let endpoint = Endpoint::bind(links).await;
    let endpoint = endpoint.with_context(|| format!("cannot listen on {}", node.listen))?;
    let auditor = Arc::new(Auditor {
        reader: Reader::new(&node.secret, &node.model),
        openers: Openers::default(),
        cores: Cores::new(),
        started: Instant::now(),
        hops_recomputed: AtomicU64::new(0),
        endpoint,
        node,
    });
    (0..auditor.node.pool.stages).for_each(|position| auditor.node.model.block(position).prepare());
    auditor.endpoint.serve(Arc::new(Door(auditor.clone())));
    let routes = http::monitoring(&auditor.node.secret, auditor.clone());
    http::serve(&auditor.node, routes).await
}

struct Auditor {
    node: Trusted,
    endpoint: Endpoint,
    reader: Reader,
    openers: Openers,
    cores: Cores,
    started: Instant,
    hops_recomputed: AtomicU64,
}

impl Auditor {
    async fn audit(self: Arc<Self>, job: Box<AuditJob>) -> AuditReply {
        let gathered = gather::gather(&self.openers, &job).await?;
        let hops = job.scope.hops;
        let Ticket { rows, width, .. } = job.trail.ticket;
        let work = hops.iter().count() as u64 * u64::from(rows) * u64::from(width).pow(2);
        // Even one row of a language model's stage reads all of its weights.
        let work = if self.node.model.language().is_some() { u64::MAX } else { work };
        let this = self.clone();
        self.cores.run(work, move || this.examine(&job, hops, &gathered)).await
    }

    /// Recomputes those of `hops` whose tensors were had.
    fn examine(&self, job: &AuditJob, hops: StageSet, gathered: &Gathered) -> Findings {
        let (unopened, withheld) = (gathered.unopened, gathered.withheld);
        let stages = self.node.pool.stages;
        let mut findings =
            Findings { unopened, withheld, late: gathered.late, ..Findings::default() };
        let mut last_error: Option<(Stage, Residual)> = None;
        for stage in hops.iter() {
            let mut tensors = gathered.tensors_of(stage);
            // Such an input has no reference. An honest stage sends it back, and signs nothing.
            if tensors.take_if(|(input, _)| !input.is_finite()).is_some()
                && let Some(sender) = stage.previous()
            {
                findings.doubt_pair(sender, stages);
            }
            let before =
                last_error.take().filter(|(earlier, _)| stage.previous() == Some(*earlier));
            let before = before.as_ref().map(|(_, residual)| residual);
            let outcome = match tensors.and_then(|it| self.recompute(job, stage, it, before)) {
                Some(Ok((outcome, residual))) => {
                    last_error = residual.map(|residual| (stage, residual));
                    outcome
                }
                // Its seal held, so it sent a bad signature and the next stage let that pass.
                Some(Err(BadSignature)) => {
                    findings.doubt_pair(stage, stages);
                    Outcome::Unseen
                }
                None => Outcome::Unseen,
            };
            findings.hops.push(Finding { stage, outcome });
        }
        findings
    }

    /// What [`Reader::examine`] makes of one hop; none if the trail has no receipt for it.
    fn recompute(
        &self,
        job: &AuditJob,
        stage: Stage,
        tensors: (&Tensor, &Tensor),
        before: Option<&Residual>,
    ) -> Option<Result<(Outcome, Option<Residual>), BadSignature>> {
        let (hop, receipt) =
            job.trail.ticket.claim(self.node.pool.model, stage, &job.trail.receipts)?;
        self.hops_recomputed.fetch_add(1, Relaxed);
        let block = self.node.model.block(stage.position());
        Some(self.reader.examine(&*block, (&hop, receipt.signature), tensors, before))
    }

    fn is_gateway(&self, key: PublicKey) -> bool {
        Peer::index_in(&self.node.pool.gateways, key).is_some()
    }
}

impl Monitored for Auditor {
    fn trouble(&self) -> Option<&'static str> {
        (self.started.elapsed() < WARM_UP).then_some("volunteers have yet to dial this auditor")
    }

    fn metrics(&self) -> Vec<Metric> {
        let (traffic, hops) = (self.endpoint.traffic(), self.hops_recomputed.load(Relaxed));
        let mut metrics = vec![
            Metric::new("auditor_hops_total", "Hops that this auditor recomputed.", hops as f64),
            Metric::new(
                "auditor_volunteers",
                "Volunteers with a link to it.",
                self.openers.count() as f64,
            ),
        ];
        metrics.extend(Metric::of_links(traffic.sent_bytes, traffic.received_bytes));
        metrics
    }
}

struct Door(Arc<Auditor>);

impl Handler for Door {
    fn admit(&self, peer: &PublicKey) -> Admission {
        match self.0.is_gateway(*peer) {
            true => Admission::Member { frame_limit_bytes: self.0.node.pool.max_message_bytes(2) },
            false => Admission::Stranger { frame_limit_bytes: HELLO_BYTES_MAX },
        }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let auditor = &self.0;
        let (Ok(message), Some(reply)) = (decode(&body), reply) else { return link.close() };
        match (message, auditor.is_gateway(link.peer())) {
            (ToAuditor::Audit(job), true) => {
                let audit = auditor.clone().audit(job);
                tokio::spawn(async move { reply.send(encode(&audit.await)) });
            }
            (ToAuditor::Ping, true) => {
                reply.send(encode(&auditor.trouble().is_none()));
            }
            (ToAuditor::Hello(invitation), false) => {
                let Ok(terms) = invitation.check(auditor.node.pool.authority) else {
                    reply.send(encode(&Err::<(), _>(Refusal::ForeignInvitation)));
                    // Another try should cost a stranger a handshake, as it costs us a signature.
                    return link.close();
                };
                link.accept(auditor.node.pool.max_message_bytes(2));
                auditor.openers.add(link, terms.serial);
                reply.send(encode(&Ok::<_, Refusal>(())));
            }
            _ => link.close(),
        }
    }

    fn on_close(&self, link: &Link) {
        self.0.openers.remove(link);
    }
}
