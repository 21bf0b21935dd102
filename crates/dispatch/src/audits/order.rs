//! One audit of one attempt: what is asked for, and what its findings mean.
//!
//! Invariants:
//! - No hop is recomputed twice, so none counts twice.
//! - A taint is final, so a tensor that nobody showed in time is asked for once more first, in a
//!   recheck. Only the taint waits for that: the pair is reported at once, and the attempt settles.
//! - No volunteer can make a full check end with nothing said. A tensor that is not shown taints the
//!   answer, as long as it must still be held. For an older one the check fails, and says so; as it
//!   does if the holders were gone before it began, and so cannot have gone because of it.

use hearthmesh_protocol::{Cause, Findings, Outcome, StageSet, message::Scope};

use crate::attempts::{CheckError, Ended, FullCheck};

/// The audit of an open draw is made again so often. The job itself may be what auditors fail on.
const FAILURES_MAX: u8 = 2;

/// Work for an auditor. Each has to end in [`handle_findings`](crate::Dispatcher::handle_findings).
#[derive(Clone, Copy, Debug)]
pub struct AuditOrder {
    /// The attempt.
    pub serial: u64,
    /// What to do.
    pub scope: Scope,
    /// Why.
    pub cause: Cause,
    /// The hops that have to pass before the attempt's answer is released.
    pub gate: StageSet,
    /// For a recheck: those that were reported for not opening, and are cleared if their hops pass.
    pub(crate) reported: StageSet,
    /// When that was last repeated, since they had been down.
    pub(crate) repeated_ms: Option<u64>,
    /// The number of the open draw that it is to decide, if it is.
    pub(crate) draw: Option<u64>,
    /// How often no auditor could end it.
    pub(crate) failures: u8,
}

/// The kinds of audit, in the order in which they are started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// That of an open draw, which an outage broke off. Its attempt is unverified.
    Again,
    /// A second, patient request for tensors that were withheld.
    Recheck,
    /// A user's wish to have every hop recomputed, and the effect on the answer tested.
    FullCheck,
    /// One that promise 2 relies on. Its attempt is not finished without it.
    Due,
    /// A look-back on a settled attempt, or an audit that is tried again.
    Older,
}

/// What an audit means for the attempt's answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conclusion {
    /// It is to be distrusted, or, if it is still held, dropped.
    pub tainted: bool,
    /// All of its hops have now passed, and so has their effect on the answer.
    pub checked: bool,
}

impl AuditOrder {
    pub(crate) fn new(serial: u64, scope: Scope, cause: Cause) -> Self {
        Self {
            serial,
            scope,
            cause,
            gate: StageSet::NONE,
            reported: StageSet::NONE,
            repeated_ms: None,
            draw: None,
            failures: 0,
        }
    }

    /// A taint is final, so for a full check or a recheck volunteers that are only slow are waited for.
    pub(crate) fn patient(serial: u64, hops: StageSet, answer: bool, cause: Cause) -> Self {
        Self::new(serial, Scope { patient: true, answer, ..Scope::new(hops, hops, false) }, cause)
    }

    pub(crate) fn kind(&self) -> Kind {
        match self.scope {
            _ if self.cause == Cause::Asked => Kind::FullCheck,
            _ if self.failures > 0 => Kind::Again,
            Scope { due: true, .. } => Kind::Due,
            Scope { patient: true, .. } => Kind::Recheck,
            _ => Kind::Older,
        }
    }

    /// The recheck of the hops that its `findings` lack. After a hit it can only clear their volunteers,
    /// against whom a moved answer must not be held.
    pub(crate) fn recheck(&self, findings: &Findings) -> Option<Self> {
        let (hops, is_clean) = (unseen(findings), findings.hits().is_empty());
        let recheck =
            Self::patient(self.serial, hops, self.scope.answer && is_clean, Cause::LookBack);
        let is_wanted = self.scope.due && !findings.withheld.is_empty() && !hops.is_empty();
        is_wanted.then_some(Self { reported: findings.unopened, ..recheck })
    }

    /// Those that its `findings` show to withhold a tensor for good, unless it `has_recheck`.
    pub(crate) fn withholders(&self, findings: &Findings, has_recheck: bool) -> StageSet {
        let is_final = !has_recheck && !findings.withheld.is_empty();
        let silent = if is_final { findings.unopened } else { StageSet::NONE };
        silent.union(self.reported).intersection(unseen(findings))
    }

    /// Enters its `findings`, if an auditor made it, into the record of its `attempt`.
    pub(crate) fn conclude(
        &self,
        attempt: &mut Ended,
        findings: Option<&Findings>,
        has_recheck: bool,
    ) -> Conclusion {
        let (kind, ran, audits) = (self.kind(), attempt.ran(), &mut attempt.audits);
        let recomputed = findings.map_or(StageSet::NONE, Findings::recomputed);
        audits.open -= u8::from(kind == Kind::Due);
        // A full check may fail, so it claims only what it has recomputed. Any other audit that is not
        // due gives back what it has not, for a look-back to ask for again.
        audits.claimed = audits.claimed.union(recomputed);
        if kind != Kind::FullCheck && !(kind == Kind::Due && attempt.audited) {
            audits.claimed = audits.claimed.without(self.scope.hops.without(recomputed));
        }
        let (was_held, gone) = match audits.full_check {
            FullCheck::UnderWay { was_held, gone } => (was_held, gone),
            _ => (false, StageSet::NONE),
        };
        if kind == Kind::FullCheck {
            let why =
                if was_held && !gone.is_empty() { CheckError::Gone } else { CheckError::TooOld };
            audits.full_check = FullCheck::Ended(findings.map_or(CheckError::Unable, |_| why));
        }
        let Some(findings) = findings else { return Conclusion::default() };
        audits.cleared = audits.cleared.union(findings.cleared());
        audits.answer_passed |= findings.divergence.is_some() && !findings.moved_answer();

        let (cleared, answer_passed) = (audits.cleared, audits.answer_passed);
        let (checked, stages) = (attempt.is_checked(), attempt.departure.route.len());
        // The test of the answer takes the tensors at both ends.
        let lacks_end = gone.iter().any(|it| it.previous().and(it.next(stages)).is_none());
        let is_excused = StageSet::first(stages).without(cleared).without(gone).is_empty()
            && (answer_passed || lacks_end);
        let is_missing = match kind {
            Kind::Recheck => !self.scope.hops.without(cleared).is_empty(),
            // Disks do fail together, and then there is nothing to tell of the answer.
            Kind::FullCheck => {
                was_held && !is_excused && !(self.scope.hops == ran && cleared.is_empty())
            }
            Kind::Again | Kind::Due | Kind::Older => !self.gate.without(cleared).is_empty(),
        };
        // An answer that is still held can be dropped, and need not wait.
        let pending = has_recheck && self.gate.is_empty() && findings.hits().is_empty();
        let tainted = findings.taints() && !pending || is_missing;
        attempt.audits.is_tainted |= tainted;
        Conclusion { tainted, checked }
    }

    /// What makes up for it, if no auditor could end it.
    pub(crate) fn again(&self) -> Self {
        let due = self.draw.is_some() && self.failures < FAILURES_MAX;
        let again =
            Self::new(self.serial, Scope { due, answer: false, ..self.scope }, Cause::LookBack);
        if due { Self { draw: self.draw, failures: self.failures + 1, ..again } } else { again }
    }

    /// The hops of its open draw that it leaves undecided for good, with nothing else to show for that.
    pub(crate) fn erased(&self, attempt: &Ended, findings: Option<&Findings>) -> StageSet {
        match self.draw.map(|_| findings) {
            Some(Some(findings)) if self.is_excused(attempt) => unseen(findings),
            Some(None) if self.again().draw.is_none() => self.scope.hops,
            _ => StageSet::NONE,
        }
    }

    /// No quota keeps later hops from pushing an unverified attempt off the disk.
    fn is_excused(&self, attempt: &Ended) -> bool {
        self.scope.due && !attempt.audited || self.failures > 0
    }

    /// Takes out of its `findings` the silence that is no fault.
    pub(crate) fn excuse(&self, attempt: &Ended, findings: &mut Findings) {
        if self.is_excused(attempt) {
            (findings.unopened, findings.withheld) = (StageSet::NONE, StageSet::NONE);
        }
        // One that is down, or has lost its disk, hides nothing while its neighbours show its tensors.
        if findings.withheld.is_empty() {
            findings.unopened = findings.unopened.intersection(unseen(findings));
        }
    }
}

pub(crate) fn unseen(findings: &Findings) -> StageSet {
    findings.hops.iter().filter(|hop| hop.outcome == Outcome::Unseen).map(|hop| hop.stage).collect()
}
