//! The ledger's state machine: batches of findings in; orders and verdicts out.
//!
//! Invariants:
//! - The state is a function of the batches applied, bit for bit, on any processor.
//! - A batch counts once, and so does a hit or a probe, whatever batch brings it.
//! - Only a hop's own finding counts against its volunteer. What involves two separates them.
//! - A volunteer has a record from its enrolment until it is flagged or forgotten.

mod cases;
mod clock;
mod profile;
mod record;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearthmesh_protocol::{
    Audit, Batch, BatchId, Cause, Enrolment, Exhibit, Finding, Name, Outcome, Probed, Reading,
    Report, Roster, RosterUpdate, Stage, VolunteerId,
};
use serde::{Deserialize, Serialize};

pub use self::cases::Watched;
use self::{cases::Case, clock::Clock, record::Records};
use crate::{
    Budget, Enrolled, Evidence, Membership, Sign,
    baseline::Baseline,
    evidence::{Proof, Scene},
    probes::Probe,
};

/// Starts of each gateway whose last batch is remembered.
const INCARNATIONS_KEPT: usize = 256;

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
    /// Open direction cases.
    cases: BTreeMap<VolunteerId, Case>,
    /// Those who are screened with no case open.
    screened: BTreeSet<VolunteerId>,
    /// The look-backs that departures from baselines have earned and used, in checked hops.
    look_back_debt: u64,
    tally: Tally,
}

/// What a verdict says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VerdictKind {
    /// The volunteer is blamed. Escrow and separation are no verdicts: they would show open cases.
    Flagged,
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
    /// Departures from a baseline that were looked into.
    pub departures: u64,
    /// Direction cases opened.
    pub cases: u64,
    /// Those that ended without a verdict.
    pub acquittals: u64,
    /// Pairs separated.
    pub separations: u64,
    /// Verdicts.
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
                Report::Enrol(enrolment) => self.enrol(enrolment),
                Report::Leave(volunteer) => self.membership.leave(*volunteer),
                Report::RevokeInvitation(serial) => self.membership.revoke_invitation(*serial),
                Report::RevokeToken(serial) => self.membership.revoke_token(*serial),
                Report::Begun(counts) => {
                    for (volunteer, hops) in counts {
                        let Some(record) = self.records.get_mut(*volunteer) else { continue };
                        record.hits.count_begun(self.clock.now_ms, *hops);
                    }
                }
                Report::Probe(volunteer, found) => {
                    verdicts.extend(self.weigh_probe(*volunteer, found))
                }
                Report::Audit(audit) if !audit.is_well_formed() => {}
                Report::Audit(audit) if audit.cause != Cause::Injected => of_users.push(audit),
                Report::Audit(audit) => self.weigh(audit, &mut verdicts),
            }
        }
        of_users.into_iter().for_each(|audit| self.weigh(audit, &mut verdicts));
        self.tend_cases();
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

    fn enrol(&mut self, enrolment: &Enrolment) {
        match self.membership.enrol(enrolment) {
            Enrolled::Newcomer(volunteer) => {
                self.records.open(volunteer, enrolment.key, enrolment.class);
                self.give_orders(volunteer);
            }
            // Its hits and its case stay: changing class wipes no slate.
            Enrolled::Reclassed(volunteer) => {
                if let Some(record) = self.records.get_mut(volunteer) {
                    record.baseline = Baseline::of(enrolment.class);
                }
            }
            Enrolled::Known(_) | Enrolled::Refused => {}
        }
    }

    fn weigh(&mut self, audit: &Audit, verdicts: &mut Vec<Verdict>) {
        for Finding { stage, outcome } in &audit.findings.hops {
            match outcome {
                Outcome::Within(reading) => self.weigh_reading(audit, *stage, reading),
                Outcome::Beyond { drift, exhibit } => {
                    verdicts.extend(self.weigh_hit(audit, *stage, *drift, exhibit));
                }
                Outcome::Far { .. } | Outcome::Unseen => {}
            }
        }
        if !audit.findings.unopened.union(audit.findings.withheld).is_empty() {
            self.weigh_silence(audit);
        }
    }

    fn weigh_reading(&mut self, audit: &Audit, stage: Stage, reading: &Reading) {
        let volunteer = audit.route[stage.position()];
        let Some(record) = self.records.get_mut(volunteer) else { return };
        self.tally.clean_hops += 1;
        record.read(reading, audit.repeat, |sign, watch| {
            watch.upstream = stage.previous().map(|before| audit.route[before.position()]);
            self.notable.insert((volunteer, sign));
        });
        // Other causes may be about requests from before the term began.
        if audit.cause == Cause::Escrow && record.escrow.serve() {
            self.give_orders(volunteer);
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
            return self.flag(volunteer, Proof::Hits(run));
        }
        record.escrow.restart_after_hit();
        record.look_backs += 1;
        self.give_orders(volunteer);
        None
    }

    fn weigh_probe(&mut self, volunteer: VolunteerId, found: &Probed) -> Option<Verdict> {
        let hop = &found.exhibit.hop;
        let member = self.membership.member(volunteer).filter(|it| it.key == hop.volunteer)?;
        let number = self.records.get(volunteer)?.cases;
        let case = self.cases.get_mut(&volunteer)?;
        case.trial.bet(hop.request, &found.direction)?;
        let scene = Scene::of_probe(member.name, self.clock.date_ms);
        case.probes.push(Probe { found: found.clone(), scene });
        if case.trial.log_e_value() < self.budget.for_probes(volunteer, number) {
            return None;
        }
        let probes = std::mem::take(&mut case.probes);
        self.flag(volunteer, Proof::Probes { case: number, probes })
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
                record.escrow.restart();
                self.give_orders(volunteer);
            }
        }
    }

    fn flag(&mut self, volunteer: VolunteerId, proof: Proof) -> Option<Verdict> {
        let record = self.records.take(volunteer)?;
        self.cases.remove(&volunteer);
        self.membership.flag(volunteer);
        self.tally.flagged += 1;
        let member = self.membership.member(volunteer)?;
        let time_ms = self.clock.date_ms;
        let evidence = Evidence {
            budget: self.budget,
            volunteer,
            name: member.name,
            key: member.key,
            class: member.class,
            time_ms,
            clean_hops: record.readings,
            baseline: record.baseline.level,
            history: record.baseline.history(),
            proof,
        };
        Some(Verdict {
            kind: VerdictKind::Flagged,
            volunteer,
            name: member.name,
            time_ms,
            evidence,
        })
    }

    fn separate(&mut self, upstream: VolunteerId, downstream: VolunteerId) {
        let are_members = [upstream, downstream].iter().all(|id| self.records.get(*id).is_some());
        if are_members && self.membership.separate(upstream, downstream) {
            self.tally.separations += 1;
        }
    }

    fn give_orders(&mut self, volunteer: VolunteerId) {
        if let Some(record) = self.records.get(volunteer) {
            let is_probed = self.cases.contains_key(&volunteer);
            let orders = record.orders(self.screened.contains(&volunteer), is_probed);
            self.membership.set_orders(volunteer, orders);
        }
    }
}
