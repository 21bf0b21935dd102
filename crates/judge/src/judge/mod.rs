//! The ledger's state machine: batches of findings in; orders and verdicts out.
//!
//! Invariants:
//! - The state is a function of the batches applied, bit for bit, on any processor.
//! - A batch counts once, and so does a hit, whatever batch brings it.
//! - Only a hop's own hit is evidence against its volunteer. All else ends in quarantine at most.
//! - A volunteer has a record from its enrolment until it is flagged or forgotten.

mod clock;
mod places;
mod profile;
mod record;
mod signs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearthmesh_protocol::{
    Audit, Batch, BatchId, Cause, Enrolment, Exhibit, Finding, Name, Outcome, Report, Roster,
    RosterUpdate, Stage, VolunteerId,
};
use serde::{Deserialize, Serialize};

pub use self::signs::Watched;
use self::{clock::Clock, record::Records};
use crate::{
    Budget, Enrolled, Evidence, Membership, Sign,
    baseline::Baseline,
    budget::SPAN_HOPS,
    coverage::enough_bad,
    evidence::Scene,
    hits::{BLOCK_HOPS, Run, convicts},
    quarantine::Claim,
};

/// Starts of each gateway whose last batch is remembered.
const INCARNATIONS_KEPT: usize = 256;

/// Fewer hits never send a case to `exact` at once. A few of a plain cheater's are on far inputs by
/// chance, and must not save it from its verdict.
const STALEMATE_HITS_MIN: u32 = 8;

/// Decides who is checked, who is kept apart and who is blamed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Judge {
    budget: Budget,
    membership: Membership,
    /// For each gateway, the last batch of each incarnation, the most recently heard first.
    applied: BTreeMap<u16, VecDeque<BatchId>>,
    clock: Clock,
    records: Records,
    /// Signs whose e-values may be large enough for the watch list.
    notable: BTreeSet<(VolunteerId, Sign)>,
    /// Those who have a term in `exact` to serve.
    with_terms: BTreeSet<VolunteerId>,
    /// By all volunteers together: the clock for turns in `exact`.
    hops_begun: u64,
    tally: Tally,
}

/// What a verdict says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VerdictKind {
    /// The volunteer is blamed. No other kind is blame.
    Flagged,
    /// It had hits that prove nothing, and now serves in `exact`. It may have been framed.
    Stopped,
    /// It is one that was flagged on drift alone, whom the operator has invited back in `exact`.
    Readmitted,
}

/// A decision for the ledger.
#[derive(Clone, Debug, PartialEq)]
pub struct Verdict {
    /// What it says.
    pub kind: VerdictKind,
    /// Of whom.
    pub volunteer: VolunteerId,
    /// That volunteer's public name.
    pub name: Name,
    /// The name that it had before, if it is readmitted.
    pub formerly: Option<Name>,
    /// The date on the batch that decided it.
    pub time_ms: u64,
    /// Why. [`Evidence::sign`] makes the file.
    pub evidence: Evidence,
}

/// Counts since the pool began, for operators and experiments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Hops found inside the bound.
    pub clean_hops: u64,
    /// Hops found beyond it, until their volunteers were flagged.
    pub hits: u64,
    /// Those on far inputs, which are not counted above.
    pub far_hits: u64,
    /// Departures from a baseline that were looked into.
    pub departures: u64,
    /// Terms in `exact` that were called for.
    pub terms: u64,
    /// Pairs separated.
    pub separations: u64,
    /// Volunteers flagged.
    pub flagged: u64,
}

impl Judge {
    /// An empty pool. The default has the stand-in's budget.
    pub fn new(budget: Budget) -> Self {
        Self { budget, ..Self::default() }
    }

    /// Takes the next entry of the log. Exhibits are not opened here: auditors are trusted.
    pub fn apply(&mut self, batch: &Batch) -> Vec<Verdict> {
        if !self.is_new(batch.id) {
            return Vec::new();
        }
        self.clock.advance(batch);
        for forgotten in self.membership.advance(self.clock.now_ms, &batch.entropy) {
            self.records.forget(forgotten);
        }
        // Canaries go first, so that evidence publishes their rows rather than users'.
        let (mut verdicts, mut of_users) = (Vec::new(), Vec::new());
        for report in &batch.reports {
            match report {
                Report::Enrol(enrolment) => verdicts.extend(self.enrol(enrolment)),
                Report::Leave(volunteer) => self.membership.leave(*volunteer),
                Report::RevokeInvitation(serial) => self.membership.revoke_invitation(*serial),
                Report::RevokeToken(serial) => self.membership.revoke_token(*serial),
                Report::Begun(counts) => {
                    for (volunteer, hops) in counts {
                        let Some(record) = self.records.get_mut(*volunteer) else { continue };
                        record.hits.count_begun(self.clock.now_ms, *hops);
                        self.hops_begun += u64::from(*hops);
                    }
                }
                Report::Shown(..) | Report::Sequel(_) => {}
                Report::Audit(audit) if !audit.is_well_formed() => {}
                Report::Audit(audit) if audit.cause != Cause::Injected => of_users.push(audit),
                Report::Audit(audit) => self.weigh(audit, &mut verdicts),
            }
        }
        of_users.into_iter().for_each(|audit| self.weigh(audit, &mut verdicts));
        // After the audits, since one of those may be what it makes up for.
        for report in &batch.reports {
            if let Report::Shown(volunteer, request) = *report
                && let Some(record) = self.records.get_mut(volunteer)
            {
                record.quarantine.handle_shown(request);
                self.give_orders(volunteer);
            }
        }
        self.act_on_signs();
        self.give_places(&mut verdicts);
        verdicts
    }

    /// Its time, which no batch that is yet to come is applied before.
    pub fn now_ms(&self) -> u64 {
        self.clock.now_ms
    }

    /// The roster as it stands.
    pub fn roster(&self) -> &Roster {
        self.membership.roster()
    }

    /// What a gateway that has `version` of the roster lacks.
    pub fn roster_since(&self, version: u64) -> RosterUpdate {
        self.membership.since(version)
    }

    /// Takes out each exhibit that another key signed than that of the member that it is held against.
    /// A ledger that was restored gives ids out again, and a gateway's batch may be from before.
    pub fn set_aside_strays(&self, batch: &mut Batch) {
        for report in &mut batch.reports {
            let Report::Audit(Audit { route, findings, .. }) = report else { continue };
            findings.hops.retain(|Finding { stage, outcome }| {
                let key = || Some(self.membership.member(*route.get(stage.position())?)?.key);
                !matches!(outcome, Outcome::Beyond { exhibit, .. } if Some(exhibit.hop.volunteer) != key())
            });
        }
    }

    /// What it has seen and done so far.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    fn is_new(&mut self, id: BatchId) -> bool {
        let lasts = self.applied.entry(id.gateway).or_default();
        if let Some(known) = lasts.iter().position(|last| last.incarnation == id.incarnation) {
            if id.sequence <= lasts[known].sequence {
                return false;
            }
            lasts.remove(known);
        }
        lasts.push_front(id);
        lasts.truncate(INCARNATIONS_KEPT);
        true
    }

    fn enrol(&mut self, enrolment: &Enrolment) -> Option<Verdict> {
        match self.membership.enrol(enrolment) {
            Enrolled::Newcomer(volunteer) => {
                self.records.open(volunteer, enrolment.key, enrolment.class, &self.budget);
                // It may be back after it was forgotten, with a term to finish.
                self.with_terms.insert(volunteer);
                self.give_orders(volunteer);
            }
            Enrolled::Readmitted(volunteer, former) => {
                self.records.open(volunteer, enrolment.key, enrolment.class, &self.budget);
                let verdict = self.verdict(VerdictKind::Readmitted, volunteer, None)?;
                return Some(Verdict { formerly: Some(former), ..verdict });
            }
            // Its hits and its case stay: changing class wipes no slate.
            Enrolled::Reclassed(volunteer) => {
                if let Some(record) = self.records.get_mut(volunteer) {
                    (record.class, record.baseline) =
                        (enrolment.class, Baseline::of(enrolment.class, &self.budget));
                }
            }
            Enrolled::Known(_) | Enrolled::Refused => {}
        }
        None
    }

    fn weigh(&mut self, audit: &Audit, verdicts: &mut Vec<Verdict>) {
        self.weigh_readings(audit);
        for Finding { stage, outcome } in &audit.findings.hops {
            match *outcome {
                Outcome::Beyond { drift, ref exhibit } => {
                    verdicts.extend(self.weigh_hit(audit, *stage, drift, exhibit));
                }
                // A plain cheater's old hops would otherwise take it to `exact`, past its verdict.
                Outcome::Far { is_measured: false, .. } if audit.cause == Cause::LookBack => {}
                Outcome::Far { departed, .. } => self.weigh_far_hit(audit, *stage, departed),
                Outcome::Within(_) | Outcome::Unseen => {}
            }
        }
        if !audit.findings.unopened.union(audit.findings.withheld).is_empty() {
            self.weigh_silence(audit);
        }
    }

    fn weigh_hit(
        &mut self,
        audit: &Audit,
        stage: Stage,
        drift: f32,
        exhibit: &Exhibit,
    ) -> Option<Verdict> {
        let volunteer = audit.route[stage.position()];
        let scene = Scene::of(audit, self.membership.roster(), self.clock.date_ms);
        let record = self.records.get_mut(volunteer)?;
        if !record.hits.add(audit.begun_after_ms, drift, exhibit, scene) {
            return None;
        }
        self.tally.hits += 1;
        if let Some(run) = record.hits.proof(&self.budget, self.budget.for_hits(volunteer)) {
            return self.flag(volunteer, run);
        }
        self.add_to_case(volunteer, audit, true);
        None
    }

    /// It is no evidence, since an honest kernel can be framed there. Who made the input far may be
    /// the framer or an accomplice, or only have passed on a user's odd prompt.
    fn weigh_far_hit(&mut self, audit: &Audit, stage: Stage, departed: Option<Stage>) {
        let volunteer = audit.route[stage.position()];
        self.tally.far_hits += 1;
        self.add_to_case(volunteer, audit, false);
        if let Some(departed) = departed.filter(|departed| *departed < stage) {
            self.weigh_departure(audit, departed);
            if stage.previous() == Some(departed) {
                self.separate(audit.route[departed.position()], volunteer);
            }
        }
    }

    /// Takes a hit that did not convict, and sends to `exact` what drift cannot decide.
    fn add_to_case(&mut self, volunteer: VolunteerId, audit: &Audit, is_near: bool) {
        let Some(record) = self.records.get_mut(volunteer) else { return };
        let begun = record.hits.latest.begun;
        record.look_backs += u32::from(is_near || record.quarantine.case.is_none());
        let case = record.quarantine.handle_hit(begun, is_near);
        case.users.note(audit);
        let claim = Claim { is_widely_seen: case.users.are_several(), has_hits: true };
        // Hits that are diluted by other attempts are waited for if, at their pace, a window's worth convicts.
        let (hops, whole) = (begun - case.opened_at_hop, enough_bad());
        let in_the_end = |count: u64| count * u64::from(whole) / u64::from(case.hits);
        let span = (case.opened_at_hop / BLOCK_HOPS, case.opened_at_hop + in_the_end(hops));
        let (near_hits, threshold) =
            (in_the_end(case.near_hits.into()) as u32, self.budget.for_hits(volunteer));
        let is_worth_waiting = hops > SPAN_HOPS
            && case.hits < whole
            && convicts(near_hits, span, &self.budget, threshold);
        let is_stalemate =
            case.hits >= self.budget.hits_needed().max(STALEMATE_HITS_MIN) && !is_worth_waiting;
        if is_stalemate {
            record.quarantine.give_up_on_drift();
        }
        if is_stalemate || !is_near {
            self.send_to_exact(volunteer, claim);
        }
        self.give_orders(volunteer);
    }

    /// Failing to open is never blame: honest disks die too.
    fn weigh_silence(&mut self, audit: &Audit) {
        let mut silent = audit.findings.unopened;
        for stage in audit.findings.withheld.iter() {
            silent.insert(stage);
            if let Some(next) = stage.next(audit.route.len()) {
                silent.insert(next);
                self.separate(audit.route[stage.position()], audit.route[next.position()]);
            }
        }
        for volunteer in silent.iter().map(|stage| audit.route[stage.position()]) {
            if let Some(record) = self.records.get_mut(volunteer) {
                record.quarantine.handle_unopened(audit.request);
                self.give_orders(volunteer);
            }
        }
    }

    fn flag(&mut self, volunteer: VolunteerId, proof: Run) -> Option<Verdict> {
        self.membership.flag(volunteer, proof.grounds());
        let verdict = self.verdict(VerdictKind::Flagged, volunteer, Some(proof));
        self.records.take(volunteer);
        self.tally.flagged += 1;
        verdict
    }

    fn verdict(&self, kind: VerdictKind, id: VolunteerId, proof: Option<Run>) -> Option<Verdict> {
        let (record, member) = (self.records.get(id)?, self.membership.member(id)?);
        let (name, time_ms) = (member.name, self.clock.date_ms);
        let evidence = Evidence {
            kind,
            budget: self.budget,
            volunteer: id,
            name,
            key: member.key,
            class: member.class,
            time_ms,
            clean_hops: record.readings,
            baseline: record.baseline.level,
            history: record.baseline.history(),
            proof: proof.unwrap_or_default(),
        };
        Some(Verdict { kind, volunteer: id, name, formerly: None, time_ms, evidence })
    }

    fn separate(&mut self, upstream: VolunteerId, downstream: VolunteerId) {
        let are_members = [upstream, downstream].iter().all(|id| self.records.get(*id).is_some());
        if are_members && self.membership.separate(upstream, downstream) {
            self.tally.separations += 1;
        }
    }

    fn give_orders(&mut self, volunteer: VolunteerId) {
        if let Some(record) = self.records.get(volunteer) {
            self.membership.set_orders(volunteer, record.orders());
        }
    }
}
