//! Everything that crosses a link, but for the verifiers' traffic among themselves. Each enum is
//! named for its receiver; a variant that is a call names its reply.

mod claims;

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use hearthmesh_model::{Class, Rewinds, STAGES_MAX, Tensor, Tokens};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Batch, BatchId, Binding, Convoy, Finding, Findings, Invitation, MacKey, MacTicket,
    Name, Progress, PublicKey, RequestId, SignedHop, StageSet, Standing, ToLeader, ToOutbox, Trail,
    VolunteerId, at_most,
};

/// To a volunteer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToVolunteer {
    /// From the ticket's gateway for the first stage, or else from the stage before.
    Job(Box<Job>),
    /// A call from a gateway or an auditor; the reply is empty.
    Ping,
    /// A call from an auditor; the reply is an [`Opening`].
    Open(Open),
    /// A call from a gateway whose step is late; the reply says whether the step that ends at this
    /// row was passed on.
    Trace(RequestId, u32),
    /// From the attempt's gateway: it has no more steps.
    Close(RequestId),
    /// From a gateway or an auditor: the latest pool file's text, if it is not the first edition.
    Pool(String),
    /// From a gateway: it is in quarantine for this reason, or is no longer.
    Quarantine(Option<String>),
    /// The same, but a later turn may want its KV cache, if there is room to keep that.
    Park(RequestId),
    /// A call from a gateway, ahead of an attempt's first step; the reply, if any, is empty.
    Resume(Resume),
    /// A call from a gateway that has begun so many attempts with it: these hops are to be kept as if
    /// they had just taken a step. The reply, if they will be, is empty.
    Keep(u64, Vec<RequestId>),
    /// In place of [`Pool`](Self::Pool), if that is the very file that the ledger has saved.
    SavedPool(String),
    /// In place of a [`Job`](Self::Job), from a gateway to a first stage that [takes tokens](Line::takes_tokens).
    Tokens(Box<(MacTicket, Tokens)>),
    /// A call from a gateway, about a declared prefix.
    Prefix(crate::PrefixCall),
    /// A call from an auditor; the reply is an [`Opening`] with the output alone.
    Redo(Box<Redo>),
    /// From a gateway: its neighbours cannot dial it, or can again.
    Unreachable(bool),
    /// A call that a gateway times, to learn how near it is. The reply is this number.
    Echo(u64),
    /// In place of several [`Job`](Self::Job)s from the stage before.
    Jobs(Convoy<MacTicket>),
}

impl ToVolunteer {
    /// Its jobs in order, be it one or a convoy. Any other message has none.
    pub fn into_jobs(self) -> Vec<Job> {
        match self {
            Self::Job(job) => vec![*job],
            Self::Jobs(convoy) => convoy.into_jobs().unwrap_or_default(),
            _ => Vec::new(),
        }
    }
}

/// Asks a volunteer to compute a hop again, since both holders of its output have lost that. It signs nothing: the
/// result counts only if it has the digest that was signed the first time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Redo {
    /// That of the attempt's last step.
    pub ticket: crate::Ticket,
    /// The seed of the dither that the volunteer used.
    pub dither: u64,
    /// As in [`AuditJob`].
    pub answer_from: u32,
    /// All that it was given.
    pub input: Tensor,
}

/// Opens an attempt with the first rows of a parked one, just as if it had computed them itself. Its
/// digests run over those rows too, so it signs for them again, and an audit covers them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Resume {
    /// The parked attempt, whose KV cache this takes over.
    pub earlier: RequestId,
    /// The new one.
    pub request: RequestId,
    /// How many rows, which is the position of its first step.
    pub rows: u32,
    /// How many attempts the gateway has begun with this volunteer, as in a ticket.
    pub begun: u64,
}

/// One step of one hop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// The gateway's order.
    pub ticket: MacTicket,
    /// Of the stages so far; empty when verification is off.
    #[serde(deserialize_with = "at_most::<STAGES_MAX, _, _>")]
    pub signed_hops: Vec<SignedHop>,
    /// What the stage before passed on.
    pub input: Tensor,
}

impl Convoy<MacTicket> {
    /// None if it is malformed.
    pub fn into_jobs(self) -> Option<Vec<Job>> {
        self.unpack(|ticket, signed_hops, input| Job { ticket, signed_hops, input })
    }
}

impl Convoy<RequestId> {
    /// None if it is malformed.
    pub fn into_returns(self) -> Option<Vec<Return>> {
        self.unpack(|request, signed_hops, output| Return { request, signed_hops, output })
    }
}

/// Asks for the tensors of a hop. It does not say why.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Open {
    /// The attempt.
    pub request: RequestId,
    /// How many of its first rows. A step ends there.
    pub rows: u32,
    /// Whether the input is wanted.
    pub input: bool,
    /// Whether the output is wanted.
    pub output: bool,
}

/// An audit gives a volunteer the time that its tensors take at this speed.
pub const OPENING_BYTES_PER_S: f64 = 1e6;

/// Those of the tensors asked for that the volunteer has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opening {
    /// What it was given.
    pub input: Option<Tensor>,
    /// What it passed on.
    pub output: Option<Tensor>,
}

/// To a gateway, from a volunteer unless it says otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToGateway {
    /// A call, first on every link, and again to learn one's standing; the reply is a
    /// `Result<Welcome, Refusal>`.
    Hello(Hello),
    /// From the last stage, or from any that was given a tensor which matches its signed hop but is
    /// not finite, or too large for its class: that one sends back all that it was given, from the session's first row.
    Return(Return),
    /// The attempt ends here. This is only the sender's word, so it is never blame.
    Failure(RequestId, Failure),
    /// A call from another gateway, about its users' answers; the HTTP API reads it and replies.
    Question(Bytes),
    /// A call: send no more work. The empty reply comes once none is in flight or awaits audit.
    /// [`Refusal::NotYet`] asks it to serve on, and to call again.
    Leave,
    /// The sender has lately fallen behind, and each attempt keeps it busy for so many microseconds.
    Behind(#[serde(deserialize_with = "claims::attempt_cost_us")] u32),
    /// Sent after each welcome, and whenever it changes.
    Line(Line),
    /// A call that a volunteer times, to learn its line's speed; the reply is empty.
    Probe(Bytes),
    /// A call from any trusted node.
    Outbox(ToOutbox),
    /// A call from one that the relay does not let in, as after a restore that has lost its binding. The reply is empty.
    Binding(Box<(Invitation, Binding)>),
    /// A call from another gateway, about conversations whose caches one of the two has.
    Turns(Bytes),
    /// A call from the relay or an auditor that has yet to hear from the ledger. The reply is a set of members' hashes.
    Members,
    /// Whether the sender is too slow to show tensors in an audit's time, and so asks to serve in `exact`,
    /// where none are wanted. Sent before each [`Line`].
    NeedsExact(bool),
    /// In place of several [`Return`](Self::Return)s from the last stage.
    Returns(Convoy<RequestId>),
}

impl ToGateway {
    /// Its returns in order, be it one or a convoy. Any other message has none.
    pub fn into_returns(self) -> Vec<Return> {
        match self {
            Self::Return(step) => vec![step],
            Self::Returns(convoy) => convoy.into_returns().unwrap_or_default(),
            _ => Vec::new(),
        }
    }
}

/// A volunteer introduces itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// Its leave to join.
    pub invitation: Invitation,
    /// From an earlier welcome, for a ledger that has lost it in a restore.
    pub binding: Option<Box<Binding>>,
    /// The class that it declares.
    pub class: Class,
    /// Where other volunteers can dial it.
    pub address: Address,
    /// Random for each link; see [`Waypoint::link`](crate::Waypoint::link).
    pub link: u32,
    /// The hash of the weights that it has.
    pub model: [u8; 32],
    /// The key for the MACs of its signed hops.
    pub mac_key: MacKey,
    /// How many sessions it can keep open, for all gateways together.
    pub sessions_max: u32,
    /// Its speed in `exact`, as a share of that in its declared class.
    #[serde(deserialize_with = "claims::share")]
    pub exact_speed: f32,
}

/// A volunteer's word on how work can travel through it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    /// How long it takes to send a row on. Zero if its upload has no limit.
    #[serde(deserialize_with = "claims::row_time")]
    pub row_time: Duration,
    /// Whether it has the embedding.
    pub takes_tokens: bool,
}

/// The volunteer is enrolled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Welcome {
    /// Its public name.
    pub name: Name,
    /// Its public standing.
    pub standing: Standing,
    /// To keep, and to show in each later hello.
    pub binding: Option<Binding>,
}

/// Why a volunteer gets no work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The only one that is worth another try.
    #[error("the ledger has not recorded this volunteer yet; trying again")]
    NotYet,
    /// Another key signed the invitation.
    #[error(
        "the invitation is not from this pool, or its issuer's key was replaced; ask its operator for one"
    )]
    ForeignInvitation,
    /// The invitation is bound to another key, or this key to another invitation.
    #[error("the invitation was used with another key; restore that key, or ask for a new one")]
    SpentInvitation,
    /// The operator withdrew the invitation.
    #[error("the operator withdrew the invitation")]
    Revoked,
    /// It has other weights.
    #[error("the model file is not this pool's; fetch it again")]
    OtherModel,
    /// A verdict blames it.
    #[error("this volunteer was flagged as {0}; see that verdict's evidence")]
    Flagged(Name),
    /// The model lacks its class, the stage's values overflow that, or the pool or the invitation takes
    /// only `exact`.
    #[error("this pool does not take that class; try --class exact")]
    OtherClass,
    /// Nobody used the invitation in time.
    #[error("the invitation has expired; ask the operator for a new one")]
    Expired,
    /// Learnt from a handshake, since the two have no message in common.
    #[error("the pool no longer speaks this program's version; update the program")]
    Outdated,
    /// A restored ledger bound the invitation to a second key, and has since heard of the first.
    #[error(
        "the invitation was used with two keys, so it is good for neither, which is no blame; ask the operator for a new one"
    )]
    Contested,
    /// Its uses are taken, or too many of its machines were flagged.
    #[error("this link is used up or closed; ask the operator for a new one")]
    LinkClosed,
    /// The invitation is to this cell, and the gateway is in another.
    #[error("the invitation is to cell {0}; join through one of that cell's gateways")]
    OtherCell(crate::Cell),
    /// It invites back somebody who cannot be.
    #[error(
        "the invitation is for the return of a volunteer that is back already, or that the ledger has not flagged on drift alone; ask the operator for a new one"
    )]
    NoReturn,
}

/// A step that has come back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Return {
    /// The attempt.
    pub request: RequestId,
    /// Of the stages that ran; empty when verification is off.
    #[serde(deserialize_with = "at_most::<STAGES_MAX, _, _>")]
    pub signed_hops: Vec<SignedHop>,
    /// What the last of them passed on.
    pub output: Tensor,
}

/// Why a volunteer ended an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The signed hop before it is missing, forged or about other bytes.
    BadHop,
    /// The next stage cannot be reached.
    NextUnreachable,
    /// Its own queue is full, or its backend failed.
    Unable,
    /// Its KV caches have no room for the step.
    Full,
}

/// To an auditor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToAuditor {
    /// A volunteer's first call on a link; the reply is a `Result<(), Refusal>`.
    Hello(Invitation),
    /// A gateway's regular call; the reply is an [`AuditorState`].
    Ping,
    /// A gateway's call; the reply is an [`AuditReply`].
    Audit(Box<AuditJob>),
    /// A gateway's call, with the input of the first of these stages; the reply is an `Option<Tensor>`,
    /// the output of the last by the reference alone. It waits in the share of this user, if one asked.
    Reference(Range<usize>, Tensor, Rewinds, Option<u64>),
    /// A gateway's call about another auditor's hit. The reply is an
    /// `Option<Option<Attestation>>`: none if it failed, and no attestation if it does not agree.
    Confirm(Finding),
    /// A gateway's regular call, with those of the last reply that it has saved. The reply is a
    /// `Vec<PublicKey>`: volunteers against whom something was found for a gateway that has since gone.
    Orphans(Vec<PublicKey>),
    /// A gateway's call about the draws of one that has gone. The reply is a [`Vouchers`].
    Passed(Vec<RequestId>),
    /// A gateway's call.
    Outbox(ToOutbox),
    /// A gateway's call, to gather this job's tensors for another auditor, and recompute nothing. The reply
    /// is an `Option<Shown>`.
    Fetch(Box<AuditJob>),
    /// Any call of a gateway that serves this model, which is not the one that the pool was founded with. While
    /// a pool's model changes, an auditor must do nothing for a gateway that has the other one.
    Of([u8; 32], Bytes),
    /// A gateway's call, for an answer that a canary displaced. The reply is an `Option<Tensor>`.
    Step(crate::displaced::AnswerStep),
    /// A gateway's regular call, in a pool that has canaries. The reply is an `Option<Roll>`.
    RollCall(crate::displaced::RollCall),
    /// A gateway's call, for the check of a displaced answer. The reply is an `Option<Tensor>`.
    Again(crate::displaced::Again),
}

/// What an auditor knows of some attempts whose gateway has gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vouchers {
    /// The hops that have passed here.
    pub passed: Vec<(RequestId, StageSet)>,
    /// Audits [from tokens](Scope::from_tokens) that began here and are not known to have passed.
    pub jobs: Vec<AuditJob>,
}

/// None if the auditor could not reach any volunteer, which says nothing about those of the route.
pub type AuditReply = Option<(Findings, PartEnd)>;

/// What an auditor says of its [`Part`], beside its findings.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartEnd {
    /// The next part's [`Part::baton`].
    pub baton: Bytes,
    /// The first rows that it took from its cache of prefixes.
    pub cached_rows: u32,
    /// In a recheck: the stages whose outputs were sought, and were neither shown nor computed again.
    pub lost: StageSet,
}

/// One auditor's share of an audit. The parts are done in order, from the first stage on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    /// The positions of its stages.
    pub stages: Range<usize>,
    /// What the auditor of the part before handed on.
    pub baton: Bytes,
    /// What another auditor has fetched. Each tensor counts only if it has the signed digest.
    pub shown: Shown,
    /// Whether no part follows, so that no baton is needed.
    pub is_last: bool,
    /// In place of [`AuditJob::input`], for the first part of an audit from tokens.
    pub tokens: Option<Tokens>,
}

/// Some of an attempt's tensors, by position, from the session's input on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shown(#[serde(deserialize_with = "at_most::<SHOWN_MAX, _, _>")] pub Vec<Option<Tensor>>);

const SHOWN_MAX: usize = STAGES_MAX + 1;

/// Which hops of an attempt to recompute, and how to go about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The hops to recompute.
    pub hops: StageSet,
    /// Those to ask first. Neighbours are asked for what these do not show.
    pub openers: StageSet,
    /// Whether the attempt is so recent that its volunteers must still hold it.
    pub due: bool,
    /// Whether to wait long for them, as for volunteers that may be paused.
    pub patient: bool,
    /// Whether to test the route's effect on the answer too.
    pub answer: bool,
    /// Whether it is for a quarantine, so that clean hops in `exact` are to be signed for.
    pub witness: bool,
    /// Stands for the user in whose share of the auditor it waits, if it was asked for or is long.
    pub user: Option<u64>,
    /// Whether the route was all in `exact`, and is to be recomputed from the session's input, with nobody
    /// asked. The findings then end with the first hit, which may be of an earlier hop than `hops`.
    pub from_tokens: bool,
    /// Stands for the session's user. A cached prefix serves no other, or its timing would give a prompt away.
    pub owner: Option<u64>,
    /// The first rows that are a declared prefix, and so serve every user.
    pub shared_rows: u32,
}

impl Scope {
    /// With the usual time to open.
    pub fn new(hops: StageSet, openers: StageSet, due: bool) -> Self {
        Self { hops, openers, due, ..Self::default() }
    }

    /// Whether it asks again for tensors that their holders had to show, and did not.
    pub fn is_recheck(&self) -> bool {
        self.patient && self.user.is_none()
    }

    /// Whether it waits behind nothing that one user can pile up.
    pub fn is_prompt(&self) -> bool {
        self.due && self.user.is_none()
    }
}

/// An attempt to audit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditJob {
    /// What was signed.
    pub trail: Trail,
    /// For each stage, its [`MacKey::dither`].
    pub dithers: Vec<u64>,
    /// What to do.
    pub scope: Scope,
    /// Which stages' share of that.
    pub part: Part,
    /// The first row from which a token was picked; every later one gave a token too.
    pub answer_from: u32,
    /// The first stage's input, if the gateway holds it.
    pub input: Option<Tensor>,
    /// The output of the last stage that ran, if the gateway holds it and it is needed.
    pub output: Option<Tensor>,
    /// For a gateway that takes the job over: which answers stand on the attempt. No auditor reads it.
    pub stakes: Bytes,
}

/// Calls to a verifier, from a gateway. Each reply is a `Result<_, Unavailable>`. A follower passes
/// on those for the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToVerifier {
    /// For the leader. Gives [`Settled`](crate::Settled), and the leader's index, a `u16`.
    Progress(Progress),
    /// For the leader. Once the batches are saved, gives the roster's version after them, a `u64`.
    Submit(Vec<Batch>),
    /// For the leader, from an auditor too.
    Leader(ToLeader),
    /// For any replica, with or without a majority.
    Outbox(ToOutbox),
    /// For the leader, with the volunteers in a term for silence who are in reach, in order. Gives a
    /// `Vec<LostRecheck>`: the next few after this attempt.
    LostRechecks(Vec<VolunteerId>, Option<RequestId>),
    /// For the leader. Gives its index, a `u16`, if it has a majority.
    Ping,
    /// For any replica: a linearizable read, as the path and query of its HTTP API. Gives a
    /// [`Page`]. An auditor may read only as a witness.
    Read(String),
    /// For any replica, from auditors and the relay. Gives an `Option<RegisterUpdate>`:
    /// none if it still has this version.
    Register(u64),
    /// For the leader, before batches are sent again. Gives an `Option<u64>`: the roster's version, if
    /// all of these are saved.
    HasSaved(Vec<BatchId>),
    /// For the leader. Gives the median of the verifiers' dates, a `u64` of milliseconds since 1970.
    Date,
    /// For the leader. Gives a `trust::Commit` once the record is saved.
    Answers(crate::SignedAnswers),
    /// For the leader: the serving volunteers that have no link to this gateway. Gives a `Vec<VolunteerId>`:
    /// those of them that no other live gateway has a link to either.
    Absent(Vec<VolunteerId>),
}

/// An answer of a verifier's HTTP API.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The HTTP status.
    pub status: u16,
    /// The media type.
    pub content_type: String,
    /// The body.
    pub body: Bytes,
}

/// A verifier cannot be sure, or is out of touch with the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("no majority of verifiers can be reached")]
pub struct Unavailable;

/// What an auditor says of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AuditorState {
    /// The stages that it is ready to audit.
    pub ready: StageSet,
    /// The memory that it had to spare at its start.
    pub spare_bytes: u64,
    /// It finishes what it has, and wants no more.
    pub is_stopping: bool,
}
