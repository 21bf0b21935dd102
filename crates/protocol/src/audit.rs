//! What an auditor found in one request, in the form that the judge is given.

use serde::{Deserialize, Serialize};

use crate::{
    Identity, PublicKey, RequestId, Route, RowProof, Signature, Stage, StageSet, digest_of,
};

/// Values in the sketch of a hop's error.
pub const SKETCH_LEN: usize = 32;

/// An answer has moved if the KL divergence of any token's distribution from the reference's is
/// above this, in nats.
pub const DIVERGENCE_MAX: f32 = 0.3;

/// Why hops were audited. Volunteers never see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A real request, picked by the secret draw after every hop had signed.
    Drawn,
    /// An injected canary.
    Injected,
    /// A volunteer of its route is in quarantine, whether or not the draw picked it too. Only such a request
    /// counts towards the end of a term.
    Quarantine,
    /// The volunteer's case looks back over hops that it had signed before.
    LookBack,
    /// A user asked for this answer to be checked in full.
    Asked,
    /// The attempt ended in values that are not finite; or, in quarantine, was broken off or unverified.
    Unfinished,
}

/// The audit of some hops of one request. No hop of a request is ever audited twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    /// The attempt.
    pub request: RequestId,
    /// The attempt that began its KV caches: itself, or an earlier turn's.
    pub first: RequestId,
    /// Who served it.
    pub route: Route,
    /// The stages that were asked for `exact`.
    pub exact: StageSet,
    /// Stands for the user who sent it, or whose request a canary took the place of.
    pub user: Option<u64>,
    /// Why it was audited.
    pub cause: Cause,
    /// A user had sent this input before, so it is no fresh evidence of direction. Nothing that a volunteer does
    /// makes an attempt a repeat.
    pub repeat: bool,
    /// It was audited, and ended with its answer's last token: a request that promise 2 surely counts.
    pub is_whole: bool,
    /// The judge's time as the gateway knew it when `first` began. It was counted no earlier.
    pub begun_after_ms: u64,
    /// What the auditor found.
    pub findings: Findings,
}

/// An auditor's answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// One for each hop asked about, in order of stage. An audit from tokens ends with its first hit.
    pub hops: Vec<Finding>,
    /// Those that were asked to open a hop that they must still hold, and did not. Never blame.
    pub unopened: StageSet,
    /// Those whose output neither they nor the next stage would show, though both must hold it.
    pub withheld: StageSet,
    /// Those that kept the audit waiting. For the gateway's routing alone.
    pub late: StageSet,
    /// The largest KL divergence of a token's distribution from the reference's, if that was tested. It is
    /// `f32::MAX` for an answer that is wrong otherwise: in `exact` by a bit, or on the stand-in beyond its route's bound.
    pub divergence: Option<f32>,
    /// The ledger counts no hit without these.
    pub attestations: Vec<Attestation>,
    /// The same on hops that are no hits. It publishes no stop without one: see [`Self::bears_on_stop`].
    pub witnessed: Vec<Attestation>,
    /// Whether an auditor had the first rows in its cache. For the gateway's forecasts alone.
    #[serde(skip)]
    pub was_cached: bool,
    /// See [`PartEnd::lost`](crate::message::PartEnd::lost). For the gateway alone.
    #[serde(skip)]
    pub lost: StageSet,
    /// Nobody could have computed those again, since the model has changed or `max_rows` was lowered.
    #[serde(skip)]
    pub is_outdated: bool,
    /// Those with an auditor's hit that nobody could recompute. They count as unopened, whatever excuses silence.
    #[serde(skip)]
    pub unconfirmed: StageSet,
}

/// An auditor's signature on one finding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attestation {
    /// Which hop.
    pub stage: Stage,
    /// Who signed.
    pub auditor: PublicKey,
    signature: Signature,
}

impl Attestation {
    const CONTEXT: &str = "hearthmesh finding";

    /// Signs a `hit` on the hop of `volunteer` in `request`. That covers a row proof whole, in the
    /// form that the ledger keeps: see [`RowProof::detach`].
    pub fn new(
        auditor: &Identity,
        hit: &Finding,
        request: RequestId,
        volunteer: PublicKey,
    ) -> Self {
        let mut hit = hit.clone();
        if let Outcome::Beyond { row_proof, .. } = &mut hit.outcome {
            row_proof.detach();
        }
        let signature = auditor.sign(&digest_of(Self::CONTEXT, &(&hit, request, volunteer)));
        Self { stage: hit.stage, auditor: auditor.public_key(), signature }
    }

    /// Whether it was made of these.
    pub fn covers(&self, hit: &Finding, request: RequestId, volunteer: PublicKey) -> bool {
        let digest = digest_of(Self::CONTEXT, &(hit, request, volunteer));
        self.auditor.verify(&digest, &self.signature).is_ok()
    }
}

/// What became of one hop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    /// Which hop.
    pub stage: Stage,
    /// What recomputing it showed.
    pub outcome: Outcome,
}

/// What recomputing a hop from the input that it signed for showed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Every row is inside the noise bound.
    Within(Reading),
    /// A hit: a row is beyond the noise bound.
    Beyond {
        /// The worst row's drift, as a multiple of the bound.
        drift: f32,
        /// That row.
        row_proof: Box<RowProof>,
    },
    /// Its input or its output could not be had.
    Unseen,
}

/// A summary of an error that is inside the bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// The hop's typical drift.
    pub level: f32,
    /// Whether its worst row drifts more than next to any honest one.
    pub has_loud_row: bool,
    /// The error's direction, under a secret projection.
    pub sketch: [i8; SKETCH_LEN],
    /// The cosine between this error and that of the hop before it, times 127, if both were seen.
    pub alignment: Option<i8>,
    /// Whether this error and those of the one or two hops before it, if they were seen, are together
    /// beyond one noise bound, as no one of them would be among honest neighbours.
    pub excess: bool,
}

impl Audit {
    /// Of a whole attempt in coarse classes, on a fresh input from no known user.
    pub fn new(request: RequestId, route: Route, cause: Cause, findings: Findings) -> Self {
        let (exact, user, repeat, is_whole, begun_after_ms) =
            (StageSet::NONE, None, false, true, 0);
        let first = request;
        Self {
            request,
            first,
            route,
            exact,
            user,
            cause,
            repeat,
            is_whole,
            begun_after_ms,
            findings,
        }
    }

    /// Whether every stage that its findings name is on its route.
    pub fn is_well_formed(&self) -> bool {
        let Findings { hops, unopened, withheld, late, .. } = &self.findings;
        let mut named =
            hops.iter().map(|hop| hop.stage).chain(unopened.union(*withheld).union(*late).iter());
        named.all(|stage| stage.position() < self.route.len())
    }
}

impl Outcome {
    /// The summary of the hop, if it was recomputed and is inside the bound.
    pub fn reading(&self) -> Option<&Reading> {
        match self {
            Self::Within(reading) => Some(reading),
            Self::Beyond { .. } | Self::Unseen => None,
        }
    }
}

impl Findings {
    /// Adds those of the next stages of the same audit.
    pub fn append(&mut self, later: Self) {
        let Self {
            hops,
            unopened,
            withheld,
            late,
            divergence,
            attestations,
            witnessed,
            was_cached,
            lost,
            is_outdated,
            unconfirmed,
        } = later;
        self.is_outdated |= is_outdated;
        self.unconfirmed = self.unconfirmed.union(unconfirmed);
        self.lost = self.lost.union(lost);
        self.was_cached |= was_cached;
        self.attestations.extend(attestations);
        self.witnessed.extend(witnessed);
        self.hops.extend(hops);
        self.unopened = self.unopened.union(unopened);
        self.withheld = self.withheld.union(withheld);
        self.late = self.late.union(late);
        if !self.moved_answer() {
            self.divergence = divergence;
        }
    }

    /// The stages with a hit.
    pub fn hits(&self) -> StageSet {
        self.stages_where(|outcome| matches!(outcome, Outcome::Beyond { .. }))
    }

    /// The stages that were recomputed, whatever came of it.
    pub fn recomputed(&self) -> StageSet {
        self.stages_where(|outcome| *outcome != Outcome::Unseen)
    }

    /// Whether some token's distribution is further from the reference's than an answer's may be.
    pub fn moved_answer(&self) -> bool {
        self.divergence.is_some_and(|nats| nats > DIVERGENCE_MAX)
    }

    /// The stages that were recomputed and are inside the bound.
    pub fn cleared(&self) -> StageSet {
        self.stages_where(|outcome| outcome.reading().is_some())
    }

    /// Whether the answer that came of these hops is to be distrusted. Silence is no proof of that.
    pub fn taints(&self) -> bool {
        !self.hits().is_empty() || self.moved_answer()
    }

    /// Whether `hop` was asked for and not shown, or else is clean and in `exact`, as a pusher's in its term.
    pub fn bears_on_stop(&self, hop: &Finding, is_exact: bool) -> bool {
        match hop.outcome {
            Outcome::Unseen => self.unopened.contains(hop.stage),
            Outcome::Within(_) => is_exact,
            Outcome::Beyond { .. } => false,
        }
    }

    /// Whether an auditor has signed for that.
    pub fn is_witnessed(&self, stage: Stage) -> bool {
        self.witnessed.iter().any(|it| it.stage == stage)
    }

    /// Notes that what `first` passed on cannot be judged, just as if both holders withheld it.
    pub fn doubt_pair(&mut self, first: Stage, stages: usize) {
        self.withheld.insert(first);
        self.unopened =
            self.unopened.union([first].into_iter().chain(first.next(stages)).collect());
    }

    fn stages_where(&self, test: impl Fn(&Outcome) -> bool) -> StageSet {
        self.hops.iter().filter(|hop| test(&hop.outcome)).map(|hop| hop.stage).collect()
    }
}
