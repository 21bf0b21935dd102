//! The auditor: recomputes the hops of an attempt, from its tokens or else from tensors that it fetches.
//!
//! It keeps nothing that cannot be made again, so a crash costs only the audits under way, which their gateway gives to
//! another auditor. Long arithmetic runs off the runtime, so that it delays no ping.
//!
//! It may hold only some stages. The gateway then gives it a part of each audit.

mod attest;
mod baton;
mod cores;
mod displaced;
mod examine;
mod from_tokens;
mod gather;
mod hangs;
mod kept_jobs;
mod memory;
mod orphans;
mod outdated;
mod prefixes;
mod readers;
mod readiness;
mod stopping;
mod trials;
mod volunteers;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use hearthmesh_audit::{Calibrated, Expected};
use hearthmesh_dispatch::Passes;
use hearthmesh_host::{
    Courier, Trusted, Witness, courier,
    http::{self, Monitored, Registry, ReservedPort},
    operator::Role,
    stage_files,
};
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    Attestation, Finding, Outcome, Pool, PublicKey, RequestId, Stage, StageSet, decode,
    displaced::Again,
    encode,
    message::{AuditJob, AuditReply, AuditorState, Refusal, Shown, ToAuditor, Vouchers},
};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Reply};
use parking_lot::Mutex;
use serde::Serialize;

use self::{
    cores::{Cores, Lane},
    displaced::Displaced,
    hangs::Arithmetic,
    kept_jobs::KeptJobs,
    memory::{Memory, arithmetic_bytes, tensor_bytes},
    orphans::Orphans,
    prefixes::Prefixes,
    readiness::Announcement,
    stopping::Calls,
    volunteers::Volunteers,
};

const HELLO_BYTES_MAX: usize = 256;
/// Thousands of requests to open.
const VOLUNTEER_QUEUE_BYTES: usize = 1 << 20;
/// The most that a job holds, beside one for each stage: the session's two ends, and a baton's four and a bit.
const JOB_TENSORS_MAX: usize = 7;
/// With a ping's delay, gateways then stop calling answers `audited` within 2 s.
const DISK_HANGS_AFTER: Duration = Duration::from_millis(1_500);
/// After a start, volunteers need a moment to dial it.
const WARM_UP: Duration = Duration::from_secs(1);
/// What is taken to be spare where the system does not say.
const UNKNOWN_MEMORY_BYTES: usize = 8 << 30;

/// Runs an auditor of some `stages`, on the HTTP `port` that was reserved for it. Its audits share the memory that is spare.
pub async fn run(node: Trusted, port: ReservedPort, stages: StageSet) -> Result<()> {
    let spare_bytes = hearthmesh_system::spare_memory_bytes().unwrap_or(UNKNOWN_MEMORY_BYTES);
    run_in(node, port, stages, spare_bytes).await
}

/// The same, with so much memory.
pub async fn run_in(
    node: Trusted,
    port: ReservedPort,
    stages: StageSet,
    spare_bytes: usize,
) -> Result<()> {
    let queue_bytes = node.links().queue_bytes.max(2 * node.pool.max_findings_bytes());
    let links =
        Config { queue_bytes, frame_limit_bytes: node.pool.max_message_bytes(2), ..node.links() };
    let endpoint = Endpoint::bind(links).await;
    let endpoint = endpoint.with_context(|| format!("cannot listen on {}", node.listen))?;
    let held: Result<Vec<_>, _> = Stage::all(node.pool.stages)
        .filter(|it| stages.contains(*it))
        .map(|it| node.model.exact(it.position()))
        .collect();
    let (held, cores) = (held?, Cores::new());
    let auditor = Arc::new(Auditor {
        displaced: Displaced::new(
            &node.model,
            &held,
            node.pool.max_rows,
            (spare_bytes, cores.hangs.clone()),
        ),
        prefixes: Prefixes::new(&held, spare_bytes),
        readers: readers::Readers::new(&node),
        baton_key: node.secrets().first().derive("hearthmesh baton"),
        stages,
        volunteers: Volunteers::default(),
        cores,
        calls: Calls::new(node.stop.clone()),
        memory: Memory::new(spare_bytes),
        courier: Courier::start(&node, Role::Auditor, &endpoint, Box::new(|_| {}))?,
        orphans: Orphans::default(),
        passes: Default::default(),
        kept_jobs: Default::default(),
        started: Instant::now(),
        announcement: Announcement::new(),
        is_cut_off: AtomicBool::new(false),
        hops_recomputed: AtomicU64::new(0),
        rows_computed: AtomicU64::new(0),
        rows_cached: AtomicU64::new(0),
        endpoint,
        node,
    });
    stages.iter().for_each(|stage| auditor.node.model.block(stage.position()).prepare());
    auditor
        .node
        .model
        .language()
        .map(|it| it.load_ends())
        .transpose()
        .context("an auditor needs the model's head")?;
    if let Some(displaced) = &auditor.displaced {
        tokio::spawn(displaced.clone().keep_timing());
    }
    auditor.endpoint.serve(Arc::new(LinkHandler(auditor.clone())));
    let Auditor { node, endpoint, volunteers, .. } = &*auditor;
    let review = || volunteers.retain(|it, key| node.keyring.admit(it, Some(key)).is_ok());
    let router = http::monitoring(&node.keyring, auditor.clone())
        .merge(http::taking_editions(&node.keyring));
    let witness = Witness::new(&node.data_dir);
    tokio::select! {
        // It serves before it starts anything that may wait for a disk.
        biased;
        ended = http::serve(port, node, router) => ended,
        never = node.keyring.keep_members(node.data_dir.join("members")) => never,
        never = node.keyring.follow_verifiers(endpoint, review) => never,
        () = node.keyring.keep_telling(|| volunteers.any(usize::MAX)) => Ok(()),
        never = auditor.courier.keep_through_any_verifier() => never,
        () = witness.keep_through_any_verifier(auditor.courier.peers()) => Ok(()),
        never = auditor.keep_house() => never,
        never = trials::keep_trying(&auditor.cores.hangs, &held[0], node.pool.width) => never,
        () = auditor.calls.drained() => {
            auditor.courier.flush();
            Ok(())
        }
    }
}

struct Auditor {
    node: Trusted,
    endpoint: Endpoint,
    readers: readers::Readers,
    baton_key: [u8; 32],
    stages: StageSet,
    volunteers: Volunteers,
    cores: Cores,
    calls: Calls,
    memory: Memory,
    courier: Arc<Courier>,
    orphans: Orphans,
    passes: Mutex<Passes>,
    kept_jobs: Mutex<KeptJobs>,
    prefixes: Option<Prefixes>,
    /// None for the stand-in.
    displaced: Option<Arc<Displaced>>,
    started: Instant,
    announcement: Announcement,
    /// An audit has failed since no volunteer could be reached, and none has answered since.
    is_cut_off: AtomicBool,
    hops_recomputed: AtomicU64,
    /// In audits from tokens, once for each stage.
    rows_computed: AtomicU64,
    rows_cached: AtomicU64,
}

impl Auditor {
    async fn audit(self: Arc<Self>, job: Arc<AuditJob>) -> AuditReply {
        let ticket = &job.trail.ticket;
        let work = self.work(job.scope.hops.iter().count().max(1), ticket.rows as usize);
        let lane = if job.scope.is_prompt() { Lane::Due } else { Lane::Of(job.scope.user) };
        self.holds(&job.part.stages).then_some(())?;
        let Some(model) = self.model_of(&job) else { return self.pass_over(&job) };
        let (rows, own) = (ticket.rows as usize, &job.part.stages);
        let arithmetic_bytes = arithmetic_bytes(model, (own.start, own.len()), rows);
        if job.scope.from_tokens {
            let (this, job, work) = (self.clone(), job.clone(), self.work(own.len(), rows));
            let examine = move || {
                let (findings, baton) = this.examine_from_tokens(&job)?;
                Some((this.attest(&job, findings), baton))
            };
            let _room = self.memory.arithmetic.book(lane, arithmetic_bytes).await?;
            if let Some(reply) =
                self.cores.run_as(Arithmetic::of_exact(model, rows), (work, lane), examine).await?
            {
                return Some(reply);
            }
        }
        let _tensors =
            self.memory.tensors.book(lane, tensor_bytes(model, own.len() + 1, rows)).await?;
        self.volunteers.expect(tensor_bytes(model, 2, rows + 1));
        let (gathered, this) =
            (gather::gather(&self.volunteers, &job, self.node.wire.as_deref()).await, self.clone());
        self.is_cut_off.fetch_or(gathered.is_none(), Relaxed);
        let gathered = gathered?;
        if let Some(coarse) = ticket.route.iter().find(|it| it.class != Class::Exact) {
            // Threads that hang are to be seen at once, and not taken for a slow disk.
            self.cores.run(work, Lane::Due, || ()).await?;
            for position in own.clone() {
                stage_files::load(model, position, coarse.class).await?;
            }
        }
        let examine = move || {
            let (findings, baton) = this.examine(&job, gathered)?;
            Some((this.attest(&job, this.fit(&job, findings)), baton))
        };
        let _room = self.memory.arithmetic.book(lane, arithmetic_bytes).await?;
        self.cores.run(work, lane, examine).await?
    }

    /// Audits for the gateway at the other end of `link`, and notes what others must know if that goes.
    async fn audit_for(self: Arc<Self>, link: &Link, job: Arc<AuditJob>) -> AuditReply {
        self.kept_jobs.lock().keep(&job);
        let (found, end) = self.clone().audit(job.clone()).await?;
        self.orphans.note(link, &job, &found);
        if job.scope.due {
            self.passes.lock().note(job.trail.ticket.request, found.cleared());
        }
        if job.part.is_last && found.cleared() == job.scope.hops {
            self.kept_jobs.lock().forget(&job);
        }
        Some((found, end))
    }

    fn vouch_for(&self, requests: &[RequestId]) -> Vouchers {
        let jobs = self.kept_jobs.lock().of(requests, self.node.pool.max_message_bytes(1));
        Vouchers { passed: self.passes.lock().of(requests), jobs }
    }

    /// The tensors of a `job`, for an auditor that may have no way to their volunteers.
    async fn fetch(self: Arc<Self>, job: Box<AuditJob>) -> Option<Shown> {
        let (model, rows) = (&self.node.model, job.trail.ticket.rows as usize);
        let bytes = tensor_bytes(model, self.node.pool.stages + 1, rows);
        let _room = self.memory.tensors.book(Lane::Of(job.scope.user), bytes).await?;
        Some(Shown(
            gather::gather(&self.volunteers, &job, self.node.wire.as_deref()).await?.tensors,
        ))
    }

    /// What is no `hit` books nothing: that is how a gateway probes the threads.
    async fn second_opinion(self: Arc<Self>, hit: Finding) -> Option<Option<Attestation>> {
        let mut _room = None;
        if let Outcome::Beyond { row_proof, .. } = &hit.outcome
            && self.stages.contains(row_proof.hop.stage)
        {
            let (first, rows) = (row_proof.hop.stage.position(), row_proof.hop.rows as usize);
            let model = self.node.model.or_former(row_proof.hop.model);
            stage_files::load(model, first, row_proof.hop.class).await?;
            let bytes = arithmetic_bytes(&self.node.model, (first, 1), rows);
            _room = self.memory.arithmetic.book(Lane::Due, bytes).await;
        }
        let this = self.clone();
        self.cores.run(u64::MAX, Lane::Due, move || this.confirm(&hit)).await
    }

    /// The output of some `stages` for a session, by the reference alone. Rows of floats get the `f32`
    /// one, as those of a coarse route do.
    async fn reference(
        self: Arc<Self>,
        stages: Range<usize>,
        input: Tensor,
        user: Option<u64>,
    ) -> Option<Tensor> {
        self.holds(&stages).then_some(())?;
        let (work, model) = (self.work(stages.len(), input.rows()), self.node.model.clone());
        let bytes = arithmetic_bytes(&model, (stages.start, 1), input.rows());
        let class =
            if input.element() == model.exact_element() { Class::Exact } else { Class::Fp32 };
        for position in stages.clone() {
            stage_files::load(&model, position, class).await?;
        }
        let _room = self.memory.arithmetic.book(Lane::Of(user), bytes).await?;
        let output = move || {
            let mut run =
                Expected::resume(&model, stages.start, input.unpack()).for_classes([class]);
            let element =
                if class == Class::Exact { model.exact_element() } else { class.element() };
            Tensor::round(run.tensor(stages.end), element)
        };
        self.cores.run(work, Lane::Of(user), output).await
    }

    /// Computes a displaced answer a second time.
    async fn compute_again(self: Arc<Self>, again: Again) -> Option<Tensor> {
        let (model, rows, lane) =
            (&self.node.model, again.input.rows(), Lane::Of(Some(again.user)));
        self.holds(&again.stages).then_some(())?;
        if self.prefixes.is_none() {
            return self.reference(again.stages, again.input, Some(again.user)).await;
        }
        let bytes = arithmetic_bytes(model, (again.stages.start, again.stages.len()), rows);
        let (this, _room) = (self.clone(), self.memory.arithmetic.book(lane, bytes).await?);
        let compute = move || this.prefixes.as_ref()?.compute_again(&this.node.model, &again);
        self.cores.run_as(Arithmetic::of_exact(model, rows), (u64::MAX, lane), compute).await?
    }

    /// For ever, lets go of old jobs, and finds out when it is no longer cut off.
    async fn keep_house(&self) -> ! {
        loop {
            tokio::time::sleep(hangs::LOOK_EVERY).await;
            self.cores.hangs.look();
            self.kept_jobs.lock().tidy();
            if self.is_cut_off.load(Relaxed) && gather::reaches_any(&self.volunteers).await {
                self.is_cut_off.store(false, Relaxed);
            }
        }
    }

    fn holds(&self, stages: &Range<usize>) -> bool {
        let is_held = |at| Stage::at(at).is_some_and(|stage| self.stages.contains(stage));
        !stages.is_empty() && stages.clone().all(is_held)
    }

    /// What [`Cores::run`] takes for so many `hops` of so many `rows`.
    fn work(&self, hops: usize, rows: usize) -> u64 {
        // Even one row of a language model's stage reads all of its weights.
        let width = self.node.pool.width as u64;
        self.node.model.language().map_or((hops * rows) as u64 * width * width, |_| u64::MAX)
    }

    /// Why it can end no audit just now.
    fn hindrance(&self) -> Option<&'static str> {
        if hearthmesh_model::disk_stall() > DISK_HANGS_AFTER {
            return Some("the disk with this auditor's model hangs");
        }
        stage_files::trouble()
            .or(self.lacks_volunteers().then_some("volunteers have yet to dial this auditor"))
    }

    fn lacks_volunteers(&self) -> bool {
        self.started.elapsed() < WARM_UP || self.is_cut_off.load(Relaxed)
    }

    /// Does a gateway's `work` in a task of its own, which an orderly stop waits for.
    fn reply_later(&self, reply: Reply, work: impl Future<Output: Serialize> + Send + 'static) {
        let unfinished = self.calls.begin();
        tokio::spawn(async move {
            reply.send_or_close(encode(&work.await));
            drop(unfinished);
        });
    }

    fn is_gateway(&self, key: PublicKey) -> bool {
        self.node.keyring.seat(Role::Gateway, key).is_some()
    }
}

impl Monitored for Auditor {
    fn trouble(&self) -> Option<&'static str> {
        if self.node.stop.is_asked() {
            return Some("this auditor is stopping");
        }
        if self.cores.hangs.is_hung() {
            return Some("this auditor's threads hang; restart it");
        }
        if let Some(hindrance) = self.hindrance() {
            return Some(hindrance);
        }
        let gateways = self.node.keyring.pool().gateways_in(self.node.cell()).count();
        let is_known = self.announcement.has_reached(gateways);
        (!is_known).then_some("gateways have yet to hear that this auditor is ready")
    }

    fn metrics(&self, registry: &mut Registry) {
        let own = [
            ("auditor_hops_total", "Hops that it recomputed", self.hops_recomputed.load(Relaxed)),
            (
                "auditor_rows_total",
                "Stages' rows computed from tokens",
                self.rows_computed.load(Relaxed),
            ),
            (
                "auditor_cached_rows_total",
                "Those that its cache spared",
                self.rows_cached.load(Relaxed),
            ),
            self.courier.metric(),
            ("auditor_volunteers", "Volunteers with a link to it", self.volunteers.count() as u64),
        ];
        http::publish(registry, self.endpoint.traffic(), &own);
    }
}

/// A gateway's call, unless that gateway serves another model than `pool` has.
fn of_own_model(message: ToAuditor, pool: &Pool) -> Option<ToAuditor> {
    match message {
        ToAuditor::Of(model, call) => decode(&call).ok().filter(|_| model == pool.model),
        call => (pool.first_model() == pool.model).then_some(call),
    }
}

struct LinkHandler(Arc<Auditor>);

impl Handler for LinkHandler {
    fn admit(&self, peer: &PublicKey) -> Admission {
        let pool = &self.0.node.pool;
        match self.0.is_gateway(*peer) {
            true => Admission::Member {
                frame_limit_bytes: courier::CALL_BYTES_MAX
                    .max(pool.max_message_bytes(JOB_TENSORS_MAX + pool.stages)),
            },
            false => Admission::Stranger { frame_limit_bytes: HELLO_BYTES_MAX },
        }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let auditor = &self.0;
        let is_gateway = auditor.is_gateway(link.peer());
        // A volunteer's frames may be as large as an opening, but of its own accord it says only hello.
        let message = (is_gateway || body.len() <= HELLO_BYTES_MAX).then(|| decode(&body));
        let (Some(Ok(message)), Some(reply)) = (message, reply) else { return link.close() };
        let message =
            if is_gateway { of_own_model(message, &auditor.node.pool) } else { Some(message) };
        let Some(message) = message else { return link.close() };
        match (message, is_gateway) {
            (ToAuditor::Audit(job), true) => {
                let (this, link, job) = (auditor.clone(), link.clone(), Arc::from(job));
                auditor.reply_later(reply, async move { this.audit_for(&link, job).await });
            }
            (ToAuditor::Fetch(job), true) => {
                auditor.reply_later(reply, auditor.clone().fetch(job));
            }
            (ToAuditor::Passed(requests), true) => {
                reply.send(encode(&auditor.vouch_for(&requests)));
            }
            (ToAuditor::Orphans(saved), true) => {
                reply.send(encode(&auditor.orphans.hand_over(link, &saved)));
            }
            (ToAuditor::Reference(stages, mut input, rewinds, user), true)
                if input.width() == auditor.node.pool.width =>
            {
                input.rewinds = rewinds;
                auditor.reply_later(reply, auditor.clone().reference(stages, input, user));
            }
            (ToAuditor::Again(again), true)
                if again.input.width() == auditor.node.pool.width
                    && again.input.element() == auditor.node.model.exact_element()
                    && again.input.rows() <= auditor.node.pool.max_rows =>
            {
                auditor.reply_later(reply, auditor.clone().compute_again(again));
            }
            (ToAuditor::Step(step), true) if auditor.holds(&step.stages) => {
                let Some(displaced) = auditor.displaced.clone() else { return link.close() };
                let (this, gateway) = (auditor.clone(), link.peer());
                let output = async move { displaced.serve(&this.cores, gateway, step).await };
                auditor.reply_later(reply, output);
            }
            (ToAuditor::RollCall(call), true) => {
                // With no roll, a gateway takes its caches here for lost, and brings no later turn.
                let displaced =
                    auditor.displaced.as_ref().filter(|_| !auditor.node.stop.is_asked());
                let roll = displaced.map(|it| it.call_roll(link.peer(), &call));
                reply.send(encode(&roll));
            }
            (ToAuditor::Confirm(hit), true) => {
                auditor.reply_later(reply, auditor.clone().second_opinion(hit));
            }
            (ToAuditor::Outbox(call), true) => {
                let gateway = auditor.node.keyring.seat(Role::Gateway, link.peer());
                auditor.courier.answer(gateway, call, reply);
            }
            (ToAuditor::Ping, true) => {
                let is_ready = auditor.hindrance().is_none();
                reply.send(encode(&AuditorState {
                    ready: if is_ready { auditor.stages } else { StageSet::NONE },
                    spare_bytes: auditor.memory.spare_bytes as u64,
                    // Its calls stay with it, since they may only be waiting long for a GPU.
                    is_stopping: auditor.node.stop.is_asked() || auditor.cores.hangs.is_hung(),
                }));
                if is_ready {
                    auditor.announcement.note_told(link.peer());
                }
            }
            (ToAuditor::Hello(invitation), false) if link.is_stranger() => {
                if let Err(refusal) = auditor.node.keyring.admit(&invitation, Some(link.peer())) {
                    reply.send(encode(&Err::<(), _>(refusal)));
                    // Another try should cost a stranger a handshake, as it costs us a signature.
                    return link.close();
                }
                link.confine(VOLUNTEER_QUEUE_BYTES);
                link.accept(auditor.node.pool.max_message_bytes(2));
                auditor.volunteers.add(link, invitation);
                if auditor.node.keyring.has_tried_ledger() {
                    auditor.node.keyring.tell([link]);
                }
                reply.send(encode(&Ok::<_, Refusal>(())));
            }
            _ => link.close(),
        }
    }

    fn on_close(&self, link: &Link) {
        self.0.volunteers.remove(link);
    }
}
