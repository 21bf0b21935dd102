//! What one run of a gateway tells the ledger, sorted by whether it has to outlive the run.
//!
//! Findings become signed records in the [`Outbox`]. All else goes in the run's numbered batches, from memory and one
//! at a time: draws, clean audits, counts, and who joins or leaves.
//!
//! Invariants:
//! - A finding has the run's total of hops at its volunteers, so no hit is ever counted without its hops.
//! - A batch is sent unchanged until it is committed.
//! - A dispatcher's batch is saved only once all that came of it and of the earlier ones is committed.
//! - In a long outage only clean audits are given up, which do no more than teach baselines.

mod format_1;
mod served;

use std::collections::{BTreeSet, VecDeque};

use hearthmesh_protocol::{
    Attestation, Author, Batch, BatchId, DrawNews, Epoch, Findings, Found, FromRun, Identity,
    Observation, Outcome, Parcel, Pool, PublicKey, Record, RecordId, Report, Roster, Subject,
    encode,
};

pub use self::format_1::{SpooledBatch, import_spool};
use self::served::{Served, is_finding};
use crate::outbox::{CALL_BYTES, Outbox, Repair, bare_hit, of_stage};

/// Clean audits are kept only for a short outage, so that catching up takes a few calls.
const CLEAN_BYTES_MAX: usize = 32 * CALL_BYTES;
/// Counts that the ledger has lacked for this long go to disk, and again as often.
const KEEP_COUNTS_EVERY_MS: u64 = 5_000;

/// One run's.
pub struct Reporter {
    gateway: u16,
    run: u64,
    key: Identity,
    /// The latest that it has heard of, and that in which the dispatcher's next batch was begun.
    epoch: Option<Epoch>,
    batch_epoch: Option<Epoch>,
    served: Served,
    next_finding: u64,

    queue: VecDeque<Queued>,
    clean_bytes: usize,
    draws: Option<DrawNews>,
    /// The volunteers whose totals have grown since a batch last had them.
    grown: BTreeSet<PublicKey>,
    /// The record that has the totals which the ledger lacks, and its date.
    kept_counts: Option<(RecordId, u64)>,
    sequence: u64,
    sent: Option<Sent>,

    /// The dispatcher's batches that are not saved yet, each with the number of the first finding after it.
    unsaved: VecDeque<(BatchId, u64)>,
    /// The last of them whose other reports are committed, and the roster's version after that.
    committed: (u64, u64),
    /// How many findings the saved ones had.
    findings_saved: u64,
}

enum Queued {
    Report {
        report: Box<Report>,
        bytes: usize,
        /// That of the ledger which gave out its ids.
        epoch: Option<Epoch>,
    },
    /// The dispatcher's batch with this number has no more.
    End(u64),
}

struct Sent {
    batch: Batch,
    /// Whose totals it has.
    counted: BTreeSet<PublicKey>,
    /// The last of the dispatcher's batches that it completes.
    completes: Option<u64>,
}

/// A numbered batch to submit.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The batch.
    pub batch: Batch,
    /// Whether it has been given before, so that the ledger may have it.
    pub is_repeat: bool,
}

impl Reporter {
    /// For this `run` of the `gateway` that has this `key`.
    pub fn new(gateway: u16, run: u64, key: Identity) -> Self {
        Self {
            gateway,
            run,
            key,
            epoch: None,
            batch_epoch: None,
            served: Served::default(),
            next_finding: 0,
            queue: VecDeque::new(),
            clean_bytes: 0,
            draws: None,
            grown: BTreeSet::new(),
            kept_counts: None,
            sequence: 0,
            sent: None,
            unsaved: VecDeque::new(),
            committed: (0, 0),
            findings_saved: 0,
        }
    }

    /// The leader has answered in this `epoch`. Gives whether the ledger has been restored since the last answer, so
    /// that the versions of its roster have begun anew.
    pub fn handle_epoch(&mut self, epoch: Epoch) -> bool {
        self.batch_epoch.get_or_insert(epoch);
        let is_restored = self.epoch.replace(epoch).is_some_and(|before| before != epoch);
        if is_restored {
            self.committed.1 = 0;
        }
        is_restored
    }

    /// The gateway's `roster` is about to be replaced, by one that may lack volunteers who have yet to be reported.
    pub fn remember_members(&mut self, roster: &Roster) {
        roster.members.keys().for_each(|id| self.served.look_up(*id, roster));
    }

    /// Takes the dispatcher's next `batch`, with its `roster` and the `edition` of the gateway's pool file.
    /// False if the outbox had no room for a finding.
    pub fn handle_batch(
        &mut self,
        batch: Batch,
        (roster, edition): (&Roster, u64),
        outbox: &mut Outbox,
    ) -> bool {
        batch.ids().into_iter().for_each(|id| self.served.look_up(id, roster));
        let (findings_before, mut has_room) = (self.next_finding, true);
        for mut report in batch.reports {
            if let Report::Begun(counts) = &mut report {
                for (id, hops) in counts.iter_mut().filter(|(_, hops)| hops.begun > 0) {
                    self.grown.extend(self.served.count(*id, std::mem::take(&mut hops.begun)));
                }
                counts.retain(|_, hops| hops.ended > 0);
                if counts.is_empty() {
                    continue;
                }
            }
            if !is_finding(&report) {
                self.enqueue(report);
            } else if let Some(finding) = self.served.describe(report) {
                has_room &= outbox.add(self.sign(batch.time_ms, edition, finding));
            }
        }
        self.queue.pop_back_if(|it| matches!(it, Queued::End(_)));
        self.queue.push_back(Queued::End(batch.id.sequence));
        self.unsaved.push_back((batch.id, self.next_finding));
        self.batch_epoch = self.epoch;
        self.give_up_clean_audits();

        let waits_since_ms = self.sent.as_ref().map(|sent| match self.kept_counts {
            Some((_, kept_ms)) => kept_ms,
            None => sent.batch.time_ms,
        });
        let is_overdue = |since_ms: u64| batch.time_ms.abs_diff(since_ms) >= KEEP_COUNTS_EVERY_MS;
        if waits_since_ms.is_some_and(|ms| is_overdue(ms) || self.next_finding > findings_before) {
            self.keep_counts(batch.time_ms, outbox);
        }
        has_room
    }

    /// Takes the dispatcher's `news` of draws, which go ahead of all that waits.
    pub fn handle_draws(&mut self, news: DrawNews) {
        self.draws = Some(news);
    }

    /// Puts the totals that the ledger may lack in the `outbox`, in place of earlier ones. For a run that is about
    /// to end, or in an outage.
    pub fn keep_counts(&mut self, time_ms: u64, outbox: &mut Outbox) {
        let none = BTreeSet::new();
        let sent = self.sent.as_ref().map_or(&none, |it| &it.counted);
        let counts = self.served.counts(self.run, self.grown.union(sent));
        if counts.0.is_empty() {
            return;
        }
        let record = Record::Counts(FromRun::sign(self.author(time_ms), counts, &self.key));
        if let Some((earlier, _)) = self.kept_counts.replace((record.id(), time_ms)) {
            outbox.withdraw(earlier);
        }
        outbox.add(record);
    }

    /// The batch to submit now: the same as before, until that is committed. A new one gets this date and `entropy`.
    pub fn poll_batch(&mut self, time_ms: u64, entropy: [u8; 32]) -> Option<Submission> {
        if let Some(sent) = &self.sent {
            return Some(Submission { batch: sent.batch.clone(), is_repeat: true });
        }
        if self.queue.is_empty() && self.draws.is_none() {
            return None;
        }
        let mut epoch = self.draws.is_some().then_some(self.epoch);
        let mut reports = Vec::from_iter(self.draws.take().map(Report::Draws));
        let counted = std::mem::take(&mut self.grown);
        if !counted.is_empty() {
            reports.push(Report::Counts(self.served.counts(self.run, counted.iter())));
        }
        let (mut batch_bytes, mut completes) = (0, None);
        while let Some(next) = self.queue.pop_front_if(|next| match next {
            Queued::Report { bytes, epoch: own, .. } => {
                (batch_bytes == 0 || batch_bytes + *bytes <= CALL_BYTES)
                    && epoch.get_or_insert(*own) == own
            }
            Queued::End(_) => true,
        }) {
            self.clean_bytes -= next.clean_bytes();
            match next {
                Queued::Report { report, bytes, .. } => {
                    batch_bytes += bytes;
                    reports.push(*report);
                }
                Queued::End(sequence) => completes = Some(sequence),
            }
        }
        reports.extend(epoch.map(Report::Epoch));
        let id = self.next_batch();
        self.sequence = id.sequence;
        let batch = Batch { id, time_ms, entropy, reports };
        self.sent = Some(Sent { batch: batch.clone(), counted, completes });
        Some(Submission { batch, is_repeat: false })
    }

    /// The batch that it will make next. If the ledger has that already, this run was resumed from a snapshot of its
    /// memory, and has to end: its batches and findings would be taken for repeats.
    pub fn next_batch(&self) -> BatchId {
        BatchId { gateway: self.gateway, incarnation: self.run, sequence: self.sequence + 1 }
    }

    /// That batch is committed, and the roster had this version afterwards. Gives whether it had news of draws.
    pub fn handle_committed(&mut self, roster_version: u64) -> bool {
        let Some(Sent { batch, completes, .. }) = self.sent.take() else { return false };
        self.committed = (completes.unwrap_or(self.committed.0), roster_version);
        self.kept_counts = None;
        matches!(batch.reports.first(), Some(Report::Draws(_)))
    }

    /// The latest of the dispatcher's batches that has become saved, with all before it, and the version of a
    /// roster that shows what came of them.
    pub fn poll_saved(&mut self, outbox: &Outbox) -> Option<(BatchId, u64)> {
        let (sequence, mut version) = self.committed;
        self.unsaved.front().filter(|(id, _)| id.sequence <= sequence)?;
        let first_waiting = outbox.first_waiting(self.run).unwrap_or(u64::MAX);
        let is_saved =
            |(id, next): &(BatchId, u64)| id.sequence <= sequence && *next <= first_waiting;
        let (id, findings) =
            self.unsaved.drain(..self.unsaved.partition_point(is_saved)).next_back()?;
        if std::mem::replace(&mut self.findings_saved, findings) < findings {
            version = version.max(outbox.roster_version());
        }
        Some((id, version))
    }

    /// How many of the dispatcher's batches are not saved yet, with the findings of other runs that wait in `outbox`.
    pub fn backlog(&self, outbox: &Outbox) -> usize {
        let findings = outbox.waiting().filter_map(Record::finding);
        self.unsaved.len() + findings.filter(|it| it.author.run != self.run).count()
    }

    /// Takes the confirmed hits among the `findings` of a draw or a recheck whose own gateway has gone.
    pub fn handle_inherited_hits(
        &mut self,
        time_ms: u64,
        findings: &Findings,
        pool: &Pool,
        outbox: &mut Outbox,
    ) {
        for hit in &findings.hops {
            if let Outcome::Beyond { row_proof, .. } = &hit.outcome {
                let attestations = of_stage(&findings.attestations, hit.stage);
                let finding = bare_hit((hit, &row_proof.hop), attestations, None, pool.stages);
                outbox.add(self.sign(time_ms, pool.edition, finding));
            }
        }
    }

    /// Ends a `repair`, with the `attestations` that count in `pool` for the hits that have been confirmed.
    pub fn handle_repair(
        &mut self,
        time_ms: u64,
        (repair, attestations): (&Repair, &[Attestation]),
        pool: &Pool,
        outbox: &mut Outbox,
    ) {
        outbox.withdraw(repair.id);
        if repair.is_own {
            let again = repair.signed_again(attestations, pool, &self.key);
            again.into_iter().for_each(|parcel| _ = outbox.add(parcel));
        } else {
            for finding in repair.salvaged(attestations, pool) {
                outbox.add(self.sign(time_ms, pool.edition, finding));
            }
        }
    }

    fn sign(
        &mut self,
        time_ms: u64,
        edition: u64,
        (subjects, observation): (Vec<Option<Subject>>, Observation),
    ) -> Parcel {
        let found = Found { number: self.next_finding, edition, subjects, observation };
        self.next_finding += 1;
        Parcel::of_finding(self.author(time_ms), found, &self.key)
    }

    fn author(&self, time_ms: u64) -> Author {
        Author { gateway: self.gateway, run: self.run, time_ms }
    }

    fn enqueue(&mut self, report: Report) {
        let (bytes, epoch) = (encode(&report).len(), self.batch_epoch);
        let queued = Queued::Report { report: report.into(), bytes, epoch };
        self.clean_bytes += queued.clean_bytes();
        self.queue.push_back(queued);
    }

    /// Drops the oldest, if there are too many.
    fn give_up_clean_audits(&mut self) {
        if self.clean_bytes > CLEAN_BYTES_MAX {
            self.queue.retain(|it| {
                let is_given_up = self.clean_bytes > CLEAN_BYTES_MAX && it.clean_bytes() > 0;
                self.clean_bytes -= if is_given_up { it.clean_bytes() } else { 0 };
                !is_given_up
            });
        }
    }
}

impl Queued {
    /// Its size if it is a clean audit, and otherwise 0.
    fn clean_bytes(&self) -> usize {
        match self {
            Self::Report { report, bytes, .. } if matches!(**report, Report::Audit(_)) => *bytes,
            _ => 0,
        }
    }
}
