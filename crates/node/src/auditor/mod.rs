//! The auditor: fetches the tensors of a trip, and recomputes its hops.
//!
//! It keeps nothing, so a crash costs only the audits under way, which their gateway gives to
//! another auditor. Long arithmetic runs off the runtime, so that it delays no ping.

mod cores;
mod examine;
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
use hearthmesh_judge::Reader;
use hearthmesh_model::{Class, Element, Expected, Tensor};
use hearthmesh_protocol::{
    Peer, PublicKey, Trail, decode, encode,
    message::{AuditJob, AuditReply, Refusal, ToAuditor},
};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Reply};

use self::{cores::Cores, openers::Openers};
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
    auditor
        .node
        .model
        .language()
        .map(|it| it.ends())
        .transpose()
        .context("an auditor needs the model's head")?;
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
    async fn audit(self: Arc<Self>, job: Arc<AuditJob>) -> AuditReply {
        let Trail { ticket, receipts } = &job.trail;
        let work = self.work(job.scope.hops.iter().count().max(1), ticket.rows as usize);
        let is_due = job.scope.due;
        let is_exact = ticket.route.iter().all(|it| it.class == Class::Exact);
        if is_exact && job.scope.answer && receipts.len() == ticket.route.len() {
            let (this, job) = (self.clone(), job.clone());
            if let Some(findings) =
                self.cores.run(work, is_due, move || this.examine_hashes(&job)).await?
            {
                return Some(findings);
            }
        }
        let (gathered, this) = (gather::gather(&self.openers, &job).await?, self.clone());
        self.cores.run(work, is_due, move || this.examine(&job, &gathered)).await
    }

    /// The last stage's output for a session, by the reference alone.
    async fn reference(self: Arc<Self>, input: Tensor) -> Option<Tensor> {
        let (stages, this) = (self.node.pool.stages, self.clone());
        let work = self.work(stages, input.rows());
        let output = move || {
            let mut expected = Expected::new(&this.node.model, input.unpack());
            Tensor::round(expected.tensor(stages), Element::F32)
        };
        self.cores.run(work, false, output).await
    }

    /// What [`Cores::run`] takes for so many `hops` of so many `rows`.
    fn work(&self, hops: usize, rows: usize) -> u64 {
        // Even one row of a language model's stage reads all of its weights.
        let width = self.node.pool.width as u64;
        self.node.model.language().map_or((hops * rows) as u64 * width * width, |_| u64::MAX)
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
                let audit = auditor.clone().audit(job.into());
                tokio::spawn(async move { reply.send_or_close(encode(&audit.await)) });
            }
            (ToAuditor::Reference(input), true) if input.width() == auditor.node.pool.width => {
                let output = auditor.clone().reference(input);
                tokio::spawn(async move { reply.send_or_close(encode(&output.await)) });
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
