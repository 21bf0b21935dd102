//! The auditor: fetches the tensors of a trip, recomputes its hops, and runs escorts.
//!
//! It keeps nothing, so a crash costs only the audits under way, which their gateway gives to
//! another auditor. Long arithmetic runs off the runtime, so that it delays no ping.

mod cores;
mod escorts;
mod gather;
mod openers;
mod seconds;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use hearthmesh_judge::Reader;
use hearthmesh_model::STAGES;
use hearthmesh_protocol::{
    BadSignature, Finding, Findings, Outcome, Peer, PublicKey, StageSet, Ticket, decode, encode,
    message::{AuditJob, AuditReply, Refusal, ToAuditor},
};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Reply};

use self::{cores::Cores, escorts::Escorts, gather::Gathered, openers::Openers};
use crate::{
    Trusted,
    http::{self, Metric, Monitored},
};

const HELLO_BYTES_MAX: usize = 256;
/// After a start, volunteers need a moment to dial it.
const WARM_UP: Duration = Duration::from_secs(1);

/// Runs an auditor until it cannot listen.
pub async fn run(node: Trusted) -> Result<()> {
    let links = Config { frame_limit_bytes: node.pool.max_message_bytes(2), ..node.links() };
    let endpoint = Endpoint::bind(links).await;
    let endpoint = endpoint.with_context(|| format!("cannot listen on {}", node.listen))?;
    let auditor = Arc::new(Auditor {
        reader: Reader::new(&node.secret, node.pool.width),
        openers: Openers::default(),
        escorts: Escorts::new(node.clone()),
        cores: Cores::new(),
        started: Instant::now(),
        hops_recomputed: AtomicU64::new(0),
        endpoint,
        node,
    });
    (0..STAGES).for_each(|position| auditor.node.model.block(position).prepare());
    auditor.endpoint.serve(Arc::new(Door(auditor.clone())));
    let routes = http::monitoring(&auditor.node.secret, auditor.clone());
    tokio::select! {
        served = http::serve(&auditor.node, routes) => served,
        never = auditor.escorts.keep() => never,
    }
}

struct Auditor {
    node: Trusted,
    endpoint: Endpoint,
    reader: Reader,
    openers: Openers,
    escorts: Escorts,
    cores: Cores,
    started: Instant,
    hops_recomputed: AtomicU64,
}

impl Auditor {
    async fn audit(self: Arc<Self>, job: Box<AuditJob>) -> AuditReply {
        let gathered = gather::gather(&self.openers, &job).await?;
        let said = seconds::ask(&self.openers, &job, &gathered).await;
        let hops = job.scope.hops.without(said.cleared(&job));
        let Ticket { rows, width, .. } = job.trail.ticket;
        let work = hops.iter().count() as u64 * u64::from(rows) * u64::from(width).pow(2);
        let this = self.clone();
        let examine = move || {
            let findings = this.examine(&job, hops, &gathered);
            let opinions = said.judge(&job, &findings);
            (findings, opinions)
        };
        self.cores.run(work, examine).await
    }

    fn examine(&self, job: &AuditJob, hops: StageSet, gathered: &Gathered) -> Findings {
        let (AuditJob { trail, scope, .. }, mut before) = (job, None);
        let (unopened, withheld) = (gathered.unopened, gathered.withheld);
        let mut findings = Findings { hops: Vec::with_capacity(STAGES), unopened, withheld };
        for stage in hops.iter() {
            let previous = before.take().filter(|(earlier, _)| Some(*earlier) == stage.previous());
            let mut seen = gathered.tensors_of(stage);
            // Such an input has no reference. An honest stage sends it back, and signs nothing.
            if seen.take_if(|(input, _)| !input.is_finite()).is_some() {
                stage.previous().into_iter().for_each(|sender| findings.doubt_pair(sender));
            }
            let claim = trail.ticket.claim(self.node.pool.model, stage, &trail.receipts);
            let examined = seen.zip(claim).map(|(tensors, (hop, receipt))| {
                self.hops_recomputed.fetch_add(1, Relaxed);
                let (block, signed) =
                    (self.node.model.block(stage.position()), (&hop, receipt.signature));
                let previous = previous.as_ref().map(|(_, residual)| residual);
                self.reader.examine(
                    &*block,
                    signed,
                    tensors,
                    scope.probes.contains(stage),
                    previous,
                )
            });
            let outcome = match examined {
                Some(Ok((outcome, residual))) => {
                    before = residual.map(|residual| (stage, residual));
                    outcome
                }
                // Its seal held, so it sent a bad signature and the next stage let that pass.
                Some(Err(BadSignature)) => {
                    findings.doubt_pair(stage);
                    Outcome::Unseen
                }
                None => Outcome::Unseen,
            };
            findings.hops.push(Finding { stage, outcome });
        }
        findings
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
            (ToAuditor::Ping(escorts), true) => {
                auditor.escorts.want(escorts);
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
