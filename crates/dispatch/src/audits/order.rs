//! One audit of one attempt: what is asked for, and what its findings mean.
//!
//! Invariants:
//! - No hop is reported twice, so none counts twice.
//! - Silence never taints an answer that is out: it leads to a [recheck](super::postponed), which tests the answer's
//!   [ends](super::ends). Only the label waits for that. The holders are reported at once, and the attempt settles.
//! - No volunteer can make a full check end with nothing said. If it does not show a tensor that it must
//!   still hold, it is reported and the answer is unverified. For an older one the check only fails, and
//!   says so; as it does if the holders were gone before it began, and so cannot have gone because of it.

use hearthmesh_protocol::{Cause, Findings, Outcome, Stage, StageSet, message::Scope};

use super::{ends::Ends, recheck::Recheck};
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
    /// Set if it is a recheck.
    pub(crate) recheck: Option<Recheck>,
    /// The number of the open draw that it is to decide, if it is.
    pub(crate) draw: Option<u64>,
    /// How often no auditor could end it.
    pub(crate) failures: u8,
    /// If it is a sequel: the hop at which the audit from tokens stopped.
    pub(crate) behind: Option<Stage>,
    /// Its scope is due only so that silence behind a hit is noted. Its attempt does not wait for it.
    pub(crate) is_after_settling: bool,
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
            recheck: None,
            draw: None,
            failures: 0,
            behind: None,
            is_after_settling: false,
        }
    }

    /// In a full check or a recheck, volunteers that are only slow are waited for.
    pub(crate) fn patient(serial: u64, hops: StageSet, answer: bool, cause: Cause) -> Self {
        Self::new(serial, Scope { patient: true, answer, ..Scope::new(hops, hops, false) }, cause)
    }

    pub(crate) fn recheck_of(serial: u64, hops: StageSet, answer: bool, recheck: Recheck) -> Self {
        Self { recheck: Some(recheck), ..Self::patient(serial, hops, answer, Cause::LookBack) }
    }

    /// Those that were reported for not opening, if it is their recheck.
    pub(crate) fn reported(&self) -> StageSet {
        self.recheck.map_or(StageSet::NONE, |it| it.reported)
    }

    /// Whether promise 2 relies on it.
    pub fn is_due(&self) -> bool {
        self.scope.due && !self.is_after_settling
    }

    pub(crate) fn kind(&self) -> Kind {
        match self.scope {
            _ if self.cause == Cause::Asked => Kind::FullCheck,
            _ if self.failures > 0 => Kind::Again,
            _ if self.is_due() => Kind::Due,
            Scope { patient: true, .. } => Kind::Recheck,
            _ => Kind::Older,
        }
    }

    /// The recheck of the hops that its `findings` lack. After a hit it can only clear their volunteers,
    /// against whom a moved answer must not be held.
    pub(crate) fn next_recheck(&self, attempt: &Ended, findings: &Findings) -> Option<Self> {
        let is_wanted = match self.kind() {
            Kind::Again | Kind::Due | Kind::Older => {
                self.scope.due && !findings.withheld.is_empty()
            }
            Kind::FullCheck => !findings.unopened.is_empty(),
            Kind::Recheck => false,
        };
        let (hops, answer) =
            (unseen(findings), Ends::of(attempt, findings.unopened).is_to_be_tested());
        let recheck = Recheck::new(findings.unopened, self.cause);
        (is_wanted && !hops.is_empty())
            .then(|| Self::recheck_of(self.serial, hops, answer, recheck))
    }

    /// Enters its `findings`, if an auditor made it, into the record of its `attempt`.
    pub(crate) fn conclude(&self, attempt: &mut Ended, findings: Option<&Findings>) -> Conclusion {
        let (kind, audits) = (self.kind(), &mut attempt.audits);
        let recomputed = findings.map_or(StageSet::NONE, Findings::recomputed);
        audits.open -= u8::from(kind == Kind::Due);
        // A full check may fail, so it claims only what it has recomputed. Any other audit that is not
        // due gives back what it has not, for a look-back to ask for again.
        audits.claimed = audits.claimed.union(recomputed);
        if kind != Kind::FullCheck && !(kind == Kind::Due && attempt.audited) {
            audits.claimed = audits.claimed.without(self.scope.hops.without(recomputed));
        }
        if let Some(findings) = findings {
            audits.cleared = audits.cleared.union(findings.cleared());
            audits.hits = audits.hits.union(findings.hits());
            audits.unopened = audits.unopened.union(findings.unopened);
            audits.answer_passed |= findings.divergence.is_some() && !findings.moved_answer();
            audits.answer_is_wrong |= findings.moved_answer();
        }
        if kind == Kind::FullCheck {
            let why = findings.map_or(CheckError::Unable, |_| why_unchecked(attempt));
            attempt.audits.full_check = FullCheck::Ended(why);
        }
        let Some(findings) = findings else { return Conclusion::default() };
        // An answer that is still held can be dropped, and need not wait for a recheck.
        let is_dropped = !self.gate.is_empty()
            && !self.gate.without(attempt.audits.cleared).union(findings.withheld).is_empty();
        let tainted = findings.taints() || is_dropped;
        attempt.audits.is_tainted |= tainted;
        Conclusion { tainted, checked: attempt.is_checked() }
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

    /// Leaves in its `findings` just the silence that volunteers have to answer for.
    pub(crate) fn weigh_silence(&self, attempt: &Ended, findings: &mut Findings) {
        if self.is_excused(attempt) {
            (findings.unopened, findings.withheld) = (StageSet::NONE, StageSet::NONE);
        }
        // An auditor does not know that a settled hop must still be held. One report for each is
        // enough, or a user could start a term over with every check.
        if let (Kind::FullCheck, FullCheck::UnderWay { was_held: true, gone }) =
            (self.kind(), attempt.audits.full_check)
        {
            let silent = unseen(findings).without(gone).without(attempt.audits.unopened);
            findings.unopened = findings.unopened.union(silent);
        }
        // One that is down, or has lost its disk, hides nothing while its neighbours show its tensors.
        let stages = attempt.departure.route.len();
        let receivers = findings.withheld.iter().filter_map(|it| it.next(stages)).collect();
        let holders = unseen(findings).union(findings.withheld).union(receivers);
        findings.unopened = findings.unopened.intersection(holders).union(findings.unconfirmed);
    }
}

/// Why a full check that an auditor has just made leaves its `attempt` unchecked, if it does.
fn why_unchecked(attempt: &Ended) -> CheckError {
    let (audits, stages) = (&attempt.audits, attempt.departure.route.len());
    let FullCheck::UnderWay { was_held: true, gone } = audits.full_check else {
        return CheckError::TooOld;
    };
    // The test of the answer takes the tensors at both ends.
    let lacks_end = gone.iter().any(|it| it.previous().and(it.next(stages)).is_none());
    let is_excused = StageSet::first(stages).without(audits.cleared).without(gone).is_empty()
        && (audits.answer_passed || lacks_end);
    if is_excused { CheckError::Gone } else { CheckError::NotShown }
}

pub(crate) fn unseen(findings: &Findings) -> StageSet {
    findings.hops.iter().filter(|hop| hop.outcome == Outcome::Unseen).map(|hop| hop.stage).collect()
}
