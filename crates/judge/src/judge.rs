//! The ledger's state machine: batches of findings in; orders and verdicts out.
//!
//! Invariants:
//! - The state is a function of the batches applied, bit for bit, on any processor.
//! - A batch counts once, whenever it comes, and so does a hit, whatever batch brings it.
//! - A hit that overtakes an earlier batch is still counted among that batch's hops, and what came of a
//!   silence counts even if it overtakes that.
//! - Only a hop's own hit is evidence against its volunteer. All else ends in quarantine at most.
//! - A machine with several stages is one node. Each of its names has all its hops and hits, and a case or a term
//!   falls on all. Each name serves that out in requests of its own, so it lasts no less in the machine's.
//! - Orders follow from a volunteer's record, and are given when a batch ends.
//! - A volunteer has a record from its enrolment until it is flagged or forgotten.

use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Attachment, Audit, Batch, BatchId, Cause, Change, Finding, Hops, Identity, Name, Notice,
    Orders, Outcome, PublicKey, Reading, Report, RequestId, Roster, RosterUpdate, Rules, Stage,
    VolunteerId, Whose, placed::PROBATION_HOPS,
};
use serde::{Deserialize, Serialize};

use crate::{
    Budget, Enrolled, Evidence, Membership, Sign, VerdictKind,
    applied::{Applied, Arrival},
    clock::Clock,
    hits::{Hit, Run},
    places::{self, TURN_HOPS},
    record::{Record, Records},
    watch,
};

const DAY_MS: u64 = 24 * 3_600_000;
/// A hit holds part of a user's conversation, so one that leads to no verdict is not kept for ever.
const HITS_KEPT_MS: u64 = 30 * DAY_MS;

/// Decides who is checked, who is kept apart and who is blamed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Judge {
    pub(crate) budget: Budget,
    pub(crate) membership: Membership,
    applied: Applied,
    clock: Clock,
    pub(crate) records: Records,
    /// By all volunteers together: the clock for turns in `exact`.
    hops_begun: u64,
    tally: Tally,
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

    /// Goes by these `rules` from now on. A judge that is new, or has just been decoded, goes by the latest.
    pub fn follow(&mut self, rules: Rules) {
        self.membership.follow(rules);
    }

    /// Those that it goes by.
    pub fn rules(&self) -> Rules {
        self.membership.rules()
    }

    /// Takes the next entry of the log, once [`vet`](crate::vet) has been through it.
    pub fn apply(&mut self, batch: &Batch) -> Vec<Verdict> {
        if self.has_applied(batch.id) {
            return Vec::new();
        }
        let day = self.clock.now_ms / DAY_MS;
        self.clock.advance(batch);
        let arrival = self.note_applied(batch);
        self.weigh_batch(batch, arrival, day)
    }

    /// The same for what comes of a record. The caller sees to it that each counts once, and that no audit's hops
    /// were counted before its `begun_after_ms`.
    pub fn apply_unnumbered(&mut self, batch: &Batch) -> Vec<Verdict> {
        let day = self.clock.now_ms / DAY_MS;
        self.clock.advance_by_record(batch);
        self.weigh_batch(batch, Arrival::default(), day)
    }

    /// Takes only the number of a batch that has nothing for it.
    pub fn pass_over(&mut self, batch: &Batch) {
        self.note_applied(batch);
    }

    /// Its time when it first heard from this `run` of a `gateway`, or else now.
    pub fn first_heard_ms(&self, gateway: u16, run: u64) -> u64 {
        self.applied.heard_ms(gateway, run).unwrap_or(self.clock.now_ms)
    }

    /// The batch before this one came on that `day`.
    fn weigh_batch(&mut self, batch: &Batch, arrival: Arrival, day: u64) -> Vec<Verdict> {
        let Arrival { heard_ms, mut sequels, .. } = arrival;
        if self.clock.now_ms / DAY_MS > day {
            self.records.forget_hits_before(self.clock.date_ms.saturating_sub(HITS_KEPT_MS));
        }
        for forgotten in self.membership.advance(self.clock.now_ms, &batch.entropy) {
            self.records.forget(forgotten, self.rules());
        }
        let ended_after_ms = batch.reports.iter().fold(u64::MAX, |ms, report| match report {
            Report::EndedAfter(told_ms) => ms.min(*told_ms),
            _ => ms,
        });
        // Canaries go first, so that evidence publishes their rows rather than users'.
        let (mut verdicts, mut of_users) = (Vec::new(), Vec::new());
        for report in &batch.reports {
            match report {
                Report::Enrol(enrolment) => {
                    let enrolled = self.membership.enrol(enrolment, &batch.entropy);
                    verdicts.extend(self.note_enrolled(enrolled, (enrolment.key, enrolment.class)));
                }
                Report::Bound(lost) => {
                    let (enrolled, older) = self.membership.take_back_v1(lost);
                    older.into_iter().for_each(|id| self.records.forget(id, self.rules()));
                    verdicts.extend(self.note_enrolled(enrolled, (lost.key, lost.class)));
                }
                Report::Leave(volunteer) => self.membership.leave(*volunteer),
                Report::Notice(notice) => self.take_notice(notice),
                Report::Begun(counts) => {
                    counts.iter().for_each(|(id, hops)| self.count(*id, *hops, ended_after_ms))
                }
                Report::Erased(volunteer) => self.note_erased(*volunteer),
                Report::Shown(..)
                | Report::Withheld(_)
                | Report::Spoilt(_)
                | Report::Absent(_)
                | Report::AnswerUpdates(..)
                | Report::Edition(_)
                | Report::Bindings(_)
                | Report::Dated(_)
                | Report::Draws(_)
                | Report::Counts(_)
                | Report::Epoch(_)
                | Report::Recheck(..)
                | Report::EndedAfter(_)
                | Report::Follows(..) => {}
                Report::Audit(audit) if !audit.is_well_formed() => {}
                Report::Audit(audit) if audit.cause != Cause::Injected => of_users.push(audit),
                Report::Audit(audit) => self.weigh(audit, heard_ms, &mut verdicts),
            }
        }
        of_users.into_iter().for_each(|audit| self.weigh(audit, heard_ms, &mut verdicts));
        sequels.retain(|it| is_sequel(it, batch));
        // After the audits, since one of those may be what it makes up for.
        batch.reports.iter().chain(&sequels).for_each(|report| self.weigh_sequel(report));
        self.act_on_signs();
        self.give_places();
        self.publish_stops(&mut verdicts);
        self.records.close(|id, orders, clean_hops| {
            let is_on_probation = clean_hops < PROBATION_HOPS
                && self.membership.terms(id).is_some_and(|it| it.is_shared());
            let drawn = orders.drawn || is_on_probation;
            self.membership.set_orders(id, Orders { drawn, ..orders });
        });
        verdicts
    }

    /// Takes what came of a silence, if `report` tells of that.
    fn weigh_sequel(&mut self, report: &Report) {
        let (Report::Shown(id, _) | Report::Withheld(id) | Report::Spoilt(id) | Report::Absent(id)) =
            *report
        else {
            return;
        };
        // Up to version 3, silence was proof enough.
        let is_spoilt = matches!(report, Report::Spoilt(_)) || self.rules() < Rules::V4;
        self.records.update(&self.membership.present_names(id), |id, Record { quarantine, .. }| {
            let is_stopped = match *report {
                Report::Shown(silent, request) => {
                    quarantine.handle_shown(hop_in_record(id, silent, request));
                    false
                }
                Report::Absent(_) => quarantine.handle_absent(),
                _ => quarantine.handle_withheld(is_spoilt),
            };
            if is_stopped {
                self.membership.stop(id, self.clock.date_ms);
            }
        });
    }

    /// The ledger was restored from a backup, and may have given out more ids than it knows of.
    pub fn handle_loss(&mut self) {
        self.membership.reserve_ids();
    }

    /// Puts new bindings, and the flags among `verdicts`, on the roster, signed with the pool's `evidence` key.
    pub fn sign(&mut self, verdicts: &[Verdict], evidence: &Identity) {
        self.membership.sign_bindings(evidence);
        let flags = verdicts.iter().filter(|it| it.kind == VerdictKind::Flagged);
        flags.for_each(|it| self.membership.sign_flag(it.volunteer, evidence));
        self.membership.sign_missing_flags(evidence);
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

    /// The same for the register, unless those changes are no longer kept.
    pub fn register_since(&self, version: u64) -> Option<Vec<Change>> {
        self.membership.register_since(version)
    }

    /// Those of the hits that may yet lead to a verdict.
    pub fn attachments(&self) -> impl Iterator<Item = &Attachment> {
        let hits = self.records.all().flat_map(|record| &record.hits.latest.hits);
        hits.flat_map(|hit| &hit.row_proof.attachments)
    }

    /// What it has seen and done so far.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Whether it has taken this batch, or knows it for given up.
    pub fn has_applied(&self, id: BatchId) -> bool {
        self.applied.has(id)
    }

    fn note_applied(&mut self, batch: &Batch) -> Arrival {
        let follows = batch.reports.iter().find_map(|report| match report {
            Report::Follows(sequence, begun) => Some((*sequence, begun)),
            _ => None,
        });
        let now_ms = self.clock.now_ms;
        let arrival = self.applied.add(batch, follows.map_or(0, |it| it.0), now_ms);
        let placed_ms = audits(batch).map(|it| it.begun_after_ms).fold(arrival.heard_ms, u64::max);
        // They count again if those batches come, which only makes a run longer.
        for (id, begun) in follows.filter(|_| arrival.is_early).into_iter().flat_map(|it| it.1) {
            let Some(record) = self.records.get_mut(*id) else { continue };
            let begun = record.hits.bring_along(batch.id, *begun, placed_ms..now_ms);
            self.count(*id, Hops { begun, ended: 0 }, 0);
        }
        arrival
    }

    pub(crate) fn note_enrolled(
        &mut self,
        enrolled: Enrolled,
        (key, class): (PublicKey, Class),
    ) -> Option<Verdict> {
        let rules = self.rules();
        if let Enrolled::Newcomer(id) | Enrolled::Readmitted(id, _) = enrolled {
            self.records.add(id, (key, class), &self.budget, rules);
            self.records.join_machine(id, self.membership.names(id));
        }
        match enrolled {
            Enrolled::Readmitted(id, former) => {
                let verdict = self.verdict(VerdictKind::Readmitted, id, Run::default())?;
                return Some(Verdict { formerly: Some(former), ..verdict });
            }
            Enrolled::Reclassed(id) => {
                self.records.get_mut(id)?.signs.handle_class(class, &self.budget, rules);
            }
            Enrolled::Newcomer(_) | Enrolled::Known(_) | Enrolled::Refused => {}
        }
        None
    }

    fn take_notice(&mut self, notice: &Notice) {
        let model = |it: &Self| it.roster().register.pool.as_ref().map(|pool| pool.model);
        let before = model(self);
        self.membership.take_notice(notice);
        if self.rules() >= Rules::V3 && model(self) != before {
            self.records.handle_new_model();
        }
    }

    fn count(&mut self, id: VolunteerId, hops: Hops, ended_after_ms: u64) {
        let Some(record) = self.records.get_mut(id) else { return };
        record.hits.count_hops(self.clock.now_ms, hops);
        record.hits.count_requests(hops.ended, ended_after_ms);
        self.hops_begun += hops.begun;
        for other in self.membership.names(id).skip(1) {
            let Some(record) = self.records.get_mut(other) else { continue };
            record.hits.count_hops(self.clock.now_ms, Hops { ended: 0, ..hops });
        }
    }

    /// Only an auditor's word is left, so it blames nobody and holds no answer back.
    fn note_erased(&mut self, id: VolunteerId) {
        self.records.update(&self.membership.present_names(id), |_, record| {
            record.quarantine.look_backs += u32::from(record.hits.handle_erased(self.clock.now_ms));
        });
    }

    /// A gateway that starts in an outage does not know the judge's time. But none of its hops was
    /// counted before it was first heard from, at `heard_ms`.
    fn weigh(&mut self, audit: &Audit, heard_ms: u64, verdicts: &mut Vec<Verdict>) {
        let counted_ms = audit.begun_after_ms.max(heard_ms);
        for Finding { stage, outcome } in &audit.findings.hops {
            match *outcome {
                Outcome::Within(ref reading) => self.weigh_clean_hop(audit, *stage, reading),
                Outcome::Beyond { drift, ref row_proof } => {
                    let (row_proof, date_ms) = ((**row_proof).clone(), self.clock.date_ms);
                    let hit = Hit::new(drift, row_proof, audit, self.roster(), date_ms);
                    verdicts.extend(self.weigh_hit(audit, *stage, (counted_ms, hit)));
                }
                Outcome::Unseen => {}
            }
        }
        self.weigh_silence(audit);
    }

    fn weigh_clean_hop(&mut self, audit: &Audit, stage: Stage, reading: &Reading) {
        let rules = self.rules();
        let Some(record) = self.records.get_mut(audit.route[stage.position()]) else { return };
        self.tally.clean_hops += 1;
        record.clean_hops += 1;
        let is_exact = audit.exact.contains(stage) || rules == Rules::V2 && record.signs.is_exact();
        if audit.findings.is_witnessed(stage) {
            record.quarantine.handle_witnessed();
        }
        record.quarantine.serve(audit, is_exact, record.hits.is_drawn());
        if !is_exact {
            record.signs.observe(audit, stage, reading, &self.budget);
        }
    }

    fn weigh_hit(
        &mut self,
        audit: &Audit,
        stage: Stage,
        (counted_ms, hit): (u64, Hit),
    ) -> Option<Verdict> {
        let id = audit.route[stage.position()];
        let (rules, names) = (self.rules(), self.membership.present_names(id));
        let (now_ms, hits) = (self.clock.now_ms, &mut self.records.get_mut(id)?.hits);
        // An echo is no evidence, but the hops after it may be.
        if hits.has_echo(audit) {
            self.records.update(&names, |_, record| record.handle_hit(now_ms));
            return None;
        }
        hits.add(counted_ms, hit.clone()).then(|| self.tally.hits += 1)?;
        // A hit comes with the count of its own name alone, so each name may have its untold hops.
        let untold = |told: u64, since_ms| match rules {
            Rules::V2 => 0,
            Rules::V3 | Rules::V4 => {
                let told = told.saturating_mul(names.len() as u64);
                self.budget.untold_hops(told, self.applied.processes_since(since_ms))
            }
        };
        let Some(proof) = hits.proof(&self.budget, self.budget.for_hits(id), untold) else {
            self.records.update(&names, |_, record| {
                if !record.hits.has_echo(audit) {
                    record.hits.add(counted_ms, hit.clone());
                }
                record.handle_hit(now_ms);
            });
            return None;
        };
        self.membership.flag(id, proof.grounds());
        self.tally.flagged += 1;
        let verdict = self.verdict(VerdictKind::Flagged, id, proof);
        names.into_iter().for_each(|id| drop(self.records.take(id)));
        verdict
    }

    /// Failing to open is never blame: honest disks die too.
    fn weigh_silence(&mut self, audit: &Audit) {
        let rules = self.rules();
        let mut silent = audit.findings.unopened.union(audit.findings.withheld);
        for stage in audit.findings.withheld.iter() {
            if let Some(next) = stage.next(audit.route.len()) {
                silent.insert(next);
                self.separate(audit.route[stage.position()], audit.route[next.position()]);
            }
        }
        for stage in silent.iter() {
            let (silent, findings) = (audit.route[stage.position()], &audit.findings);
            let is_witnessed =
                findings.is_witnessed(stage) && !findings.recomputed().contains(stage);
            self.records.update(&self.membership.present_names(silent), |id, record| {
                record.quarantine.handle_unopened(
                    hop_in_record(id, silent, audit.request),
                    is_witnessed && id == silent,
                    rules,
                );
            });
        }
    }

    fn act_on_signs(&mut self) {
        let rules = self.rules();
        let notable = (self.records.open()).flat_map(|(id, it)| {
            it.signs.notable().map(move |(sign, e_value)| (e_value, (id, sign)))
        });
        for (id, sign) in watch::discoveries(notable.collect(), self.roster().members.len()) {
            let Some(record) = self.records.get_mut(id) else { continue };
            self.tally.departures += u64::from(sign == Sign::Level);
            let Some(users) = record.signs.spend(sign) else {
                // It may still have crossed the bound where the draw did not look.
                record.quarantine.look_backs += 1;
                continue;
            };
            let seen_on = match users.chiefly() {
                Whose::Only(_) if rules == Rules::V2 => Whose::Nobodys,
                users => users,
            };
            self.records.update(&self.membership.present_names(id), |_, record| {
                let is_new = record.quarantine.send_to_exact(seen_on, self.hops_begun);
                self.tally.terms += u64::from(is_new);
            });
        }
    }

    fn give_places(&mut self) {
        let (now, turn) = (self.hops_begun, TURN_HOPS * self.membership.seated() as u64);
        let with_terms = self.records.open().filter(|(_, it)| it.quarantine.has_term());
        let with_terms: Vec<_> = with_terms.map(|(id, _)| id).collect();
        // Those who are away need no place, and keep their orders: leaving is no way out.
        let serving = with_terms.into_iter().filter(|id| self.membership.is_serving(*id));
        let queue = serving.filter_map(|id| {
            let (queued_at, claim) = self.records.get_mut(id)?.quarantine.queue(now, turn)?;
            Some((queued_at, id, claim))
        });
        for (id, has_place) in places::deal(queue.collect(), self.membership.roster()) {
            let Some(record) = self.records.get_mut(id) else { continue };
            record.quarantine.handle_place(has_place, now);
        }
    }

    fn publish_stops(&mut self, verdicts: &mut Vec<Verdict>) {
        for id in Vec::from_iter(self.records.open().map(|(id, _)| id)) {
            if self.records.get_mut(id).is_some_and(|it| it.quarantine.stops.poll()) {
                verdicts.extend(self.verdict(VerdictKind::Stopped, id, Run::default()));
            }
        }
    }

    fn verdict(&self, kind: VerdictKind, volunteer: VolunteerId, proof: Run) -> Option<Verdict> {
        let (record, member) = (self.records.get(volunteer)?, self.membership.member(volunteer)?);
        let (name, time_ms) = (member.name, self.clock.date_ms);
        let signed = |key| proof.hits.iter().any(|hit| hit.row_proof.hop.volunteer == key);
        let terms = self.membership.terms(volunteer).filter(|_| self.rules() >= Rules::V4);
        let own = terms.into_iter().flat_map(|it| self.roster().register.bindings_of_machine(it));
        let others = own.filter(|it| it.key != member.key && signed(it.key));
        let evidence = Evidence {
            other_stages: others.map(|it| (it.name, it.key)).collect(),
            kind,
            budget: self.budget,
            volunteer,
            name,
            key: member.key,
            class: member.class,
            time_ms,
            clean_hops: record.clean_hops,
            baseline: record.signs.baseline.level,
            history: record.signs.baseline.history(),
            proof,
        };
        Some(Verdict { kind, volunteer, name, formerly: None, time_ms, evidence })
    }

    fn separate(&mut self, upstream: VolunteerId, downstream: VolunteerId) {
        let are_members = [upstream, downstream].iter().all(|id| self.records.get(*id).is_some());
        if are_members && self.membership.separate(upstream, downstream) {
            self.tally.separations += 1;
        }
    }
}

/// What stands for the hop of `silent` in `request`, in the record of `own`, a name of the same machine. Each stage's
/// hop has an entry of its own, since a gateway may say more than once that one was shown.
fn hop_in_record(own: VolunteerId, silent: VolunteerId, request: RequestId) -> RequestId {
    let mark = if own == silent { 0 } else { (u128::from(silent.0) + 1) << 64 };
    RequestId((u128::from_le_bytes(request.0) ^ mark).to_le_bytes())
}

fn audits(batch: &Batch) -> impl Iterator<Item = &Audit> {
    batch.reports.iter().filter_map(|report| match report {
        Report::Audit(audit) => Some(audit),
        _ => None,
    })
}

/// Whether `report` may tell what came of a silence in `batch`.
fn is_sequel(report: &Report, batch: &Batch) -> bool {
    let (Report::Shown(volunteer, _) | Report::Withheld(volunteer) | Report::Spoilt(volunteer)) =
        report
    else {
        return false;
    };
    audits(batch).any(|Audit { route, findings, .. }| {
        route.contains(volunteer) && !findings.unopened.union(findings.withheld).is_empty()
    })
}
