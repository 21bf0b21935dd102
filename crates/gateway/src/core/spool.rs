//! Batches that the ledger has not saved yet, in order.
//!
//! Invariants:
//! - A batch that could lead to a verdict goes to disk at once, whatever the network is doing, and is
//!   sent again after a restart. Nothing that the ledger's client calls waits for the disk.
//! - No count of attempts is lost while a later hit is kept, and none is told twice.
//! - A batch names the last before it that must not be lost, so the ledger takes them in any order.
//! - A batch is cut into parts that a slow link carries in time. Each is a batch to the ledger.
//! - A batch with a hit or a silence says which pool file its signers were looked up in, and is saved under no other.
//! - A batch keeps its legend while it waits, on disk and in copies too. Only a digest of that is sent, unless the
//!   ledger reads the ids otherwise.
//! - The spool is bounded. Batches of clean findings are given up first: they only teach baselines.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    fs, io,
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use hearthmesh_protocol::{
    Attestation, Audit, Batch, BatchId, Finding, Findings, LegendDigest, Outcome, Pool, Report,
    RowProof, VolunteerId, decode, encode, message::ToVerifier,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    bindings::Bindings,
    confirm::{Unsigned, that_count},
    hashed_file::{read_checked, write_now},
};

/// Clean batches are kept only for a short outage, so that catching up takes a few calls.
const CLEAN_MAX: usize = 32;
/// No part and no call holds more, unless a single report does. One batch to a call, a backlog would cost
/// two wide-area round trips for each; much more, and a call would hold up the lease on a slow link.
const CALL_BYTES: usize = 64 << 10;
/// Above any single report or attachment.
const PART_BYTES_MAX: usize = 8 << 20;
/// A few hits for each cheater wait here, and one in a long session takes many megabytes. Past this
/// the newest are given up.
const BYTES_MAX: usize = 2 << 30;

pub(super) struct Spool {
    dir: PathBuf,
    pub(super) bindings: Arc<Bindings>,
    queue: Mutex<Queue>,
    /// Held while adding, and while writing.
    adding: Mutex<()>,
    disk: Mutex<()>,
    /// Changes whenever a hit is added.
    pub(super) hits: watch::Sender<()>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waiting>,
    /// How many of the oldest have been sent. The ledger may have them, so they stay as they are.
    sent: usize,
    /// Whether those go with their whole legends.
    sends_legends: bool,
    /// That of the latest part.
    sequence: u64,
    /// Of all that wait, with their attachments.
    bytes: usize,
    /// The files of batches that have been saved since.
    stale: Vec<PathBuf>,
}

pub(super) type Attached = ([u8; 32], Bytes);

/// The oldest batches, ready to be submitted.
pub(super) struct Call {
    pub(super) message: Bytes,
    /// What they name, and the ledger must be given first.
    pub(super) attachments: Vec<Attached>,
    /// Their names, if they have been sent before.
    pub(super) repeats: Option<Vec<BatchId>>,
    pub(super) has_edition: bool,
    /// Those that go in place of legends, each with its batch's ids.
    pub(super) digests: Vec<(BTreeSet<VolunteerId>, LegendDigest)>,
}

struct Waiting {
    batch: Batch,
    /// What was taken out of it, each with its hash.
    attachments: Vec<Attached>,
    /// Of its reports alone.
    bytes: usize,
    /// The dispatcher's batch of which it is the last part.
    completes: Option<BatchId>,
    urgent: bool,
    /// With its number.
    file: Option<(u64, PathBuf)>,
}

impl Spool {
    /// Picks up what an earlier start left in `dir`, even if that was killed before it had synced it. Blocks.
    pub(super) fn open(dir: PathBuf, bindings: Arc<Bindings>) -> Self {
        let paths = fs::read_dir(&dir).into_iter().flatten().flatten().map(|file| file.path());
        let number = |path: PathBuf| Some((path.file_stem()?.to_str()?.parse().ok()?, path));
        let mut files: Vec<(u64, _)> = paths.filter(|it| it.is_file()).filter_map(number).collect();
        files.sort();
        let mut queue = Queue::default();
        for (number, path) in files {
            let Some((batch, attachments)) = read_checked::<(Batch, _)>(&path) else {
                tracing::warn!(path = %path.display(), "dropping a damaged batch");
                queue.stale.push(path);
                continue;
            };
            queue.take_back(batch, attachments, Some((number, path)), &bindings);
        }
        let (adding, disk, hits) = Default::default();
        Self { dir, bindings, queue: Mutex::new(queue), adding, disk, hits }
    }

    pub(super) fn len(&self) -> usize {
        self.queue.lock().waiting.len()
    }

    /// The batches that must not be lost, with their sizes.
    pub(super) fn urgent(&self) -> Vec<(BatchId, usize)> {
        let queue = self.queue.lock();
        queue
            .waiting
            .iter()
            .filter(|it| it.urgent)
            .map(|it| (it.batch.id, it.all_bytes()))
            .collect()
    }

    pub(super) fn copy(&self, id: BatchId) -> Option<Bytes> {
        let queue = self.queue.lock();
        queue
            .waiting
            .iter()
            .find(|it| it.batch.id == id)
            .map(|it| encode(&(&it.batch, &it.attachments)))
    }

    /// Adds a [`copy`](Self::copy) that an earlier start of this `gateway` made.
    pub(super) fn take_back(&self, copy: &[u8], gateway: u16, pool: &Pool) -> Option<()> {
        let (batch, attachments): (Batch, Vec<_>) = decode(copy).ok()?;
        (batch.id.gateway == gateway && can_be_saved(&batch, &attachments, pool)).then_some(())?;
        self.queue.lock().take_back(batch, attachments, None, &self.bindings);
        Some(())
    }

    /// Adds the batch that `poll` gives, if any. Two callers cannot put theirs out of order.
    pub(super) fn extend(&self, poll: impl FnOnce() -> Option<Batch>) {
        let _adding = self.adding.lock();
        let Some(mut batch) = poll() else { return };
        let has_hit = batch.row_proofs_mut().next().is_some();
        self.queue.lock().extend(batch, &self.bindings);
        self.hits.send_if_modified(|()| has_hit);
    }

    /// The same as before, until that is saved. Not to be sent while it has an
    /// [`unsigned_hit`](Self::unsigned_hit) in the pool file of this `edition`.
    pub(super) fn next_call(&self, edition: u64) -> Option<Call> {
        let Queue { waiting, sent, sends_legends, .. } = &mut *self.queue.lock();
        let repeats = (*sent > 0).then(|| waiting.range(..*sent).map(|it| it.batch.id).collect());
        if repeats.is_none() {
            let mut bytes = waiting.front()?.bytes;
            let others = waiting.iter().skip(1).take_while(|it| {
                bytes += it.bytes;
                // A hit of one start may have to be signed again, which should not hold up another's.
                bytes <= CALL_BYTES && it.batch.id.incarnation == waiting[0].batch.id.incarnation
            });
            *sent = 1 + others.count();
        }
        let mut batches = Vec::from_iter(waiting.range(..*sent).map(|it| it.batch.clone()));
        let (mut has_edition, mut digests) = (false, Vec::new());
        for batch in &mut batches {
            if !*sends_legends && let Some(legend) = batch.take_legend() {
                let digest = legend.digest();
                digests.push((batch.ids(), digest));
                batch.reports.push(Report::LegendDigest(digest));
            }
            if batch.row_proofs_mut().next().is_some() || batch.reports.iter().any(has_silence) {
                batch.reports.push(Report::Edition(edition));
                has_edition = true;
            }
        }
        let attachments = waiting.range(..*sent).flat_map(|it| it.attachments.clone()).collect();
        Some(Call {
            message: encode(&ToVerifier::Submit(batches)),
            attachments,
            repeats,
            has_edition,
            digests,
        })
    }

    /// The ledger has other keys for some ids of that call, so it goes with its legends from now on.
    pub(super) fn send_legends(&self) {
        self.queue.lock().sends_legends = true;
    }

    /// The first hit of that call that has too few good signatures in `pool`.
    pub(super) fn unsigned_hit(&self, pool: &Pool) -> Option<Unsigned> {
        let mut queue = self.queue.lock();
        let (findings, at, attached) = queue.unsigned(pool)?;
        let hit = findings.hops[at].clone();
        let (signed, attached) =
            (that_count(pool, &hit, &findings.attestations), attached.to_vec());
        drop(queue);
        Some(Unsigned { whole: made_whole(hit.clone(), &attached), hit, signed })
    }

    /// Gives that hit these good signatures instead, or gives it up if they are too few. Its file stays as it is.
    pub(super) fn replace_signatures(&self, pool: &Pool, signed: Vec<Attestation>) {
        if let Some((findings, at, _)) = self.queue.lock().unsigned(pool) {
            let stage = findings.hops[at].stage;
            findings.hops.retain(|it| it.stage != stage || signed.len() >= pool.auditors_needed());
            findings.attestations.retain(|it| it.stage != stage);
            findings.attestations.extend(signed);
        }
    }

    /// The ledger has saved the last call. Gives the dispatcher's batches that are now saved whole.
    pub(super) fn take_saved(&self) -> Vec<BatchId> {
        let mut queue = self.queue.lock();
        queue.sends_legends = false;
        (0..std::mem::take(&mut queue.sent)).filter_map(|_| queue.remove(0)?.completes).collect()
    }

    /// Whether the disk has what it should, and no more.
    pub(super) fn is_on_disk(&self) -> bool {
        let queue = self.queue.lock();
        queue.stale.is_empty() && !queue.waiting.iter().any(Waiting::lacks_file)
    }

    /// Makes it so. A file that outlives its batch is ignored by the ledger as a repeat. Blocks.
    pub(super) fn keep_on_disk(&self) -> io::Result<()> {
        let _disk = self.disk.lock();
        loop {
            let mut queue = self.queue.lock();
            let next = queue.waiting.iter().find(|it| it.lacks_file());
            let next = next.map(|it| (it.batch.clone(), it.attachments.clone()));
            let last = queue.waiting.iter().filter_map(|it| it.file.as_ref()).max();
            let number = last.map_or(0, |(last, _)| last + 1);
            let stale = std::mem::take(&mut queue.stale);
            drop(queue);
            stale.into_iter().for_each(|path| _ = fs::remove_file(path));
            let Some(contents) = next else { return Ok(()) };
            let path = self.dir.join(number.to_string());
            write_now(&path, &contents)?;
            let Queue { waiting, stale, .. } = &mut *self.queue.lock();
            match waiting.iter_mut().find(|it| it.batch.id == contents.0.id) {
                Some(written) => written.file = Some((number, path)),
                None => stale.push(path),
            }
        }
    }
}

impl Queue {
    fn extend(&mut self, mut batch: Batch, bindings: &Bindings) {
        if self.bytes > BYTES_MAX {
            tracing::error!("the spool is full; findings are lost until a majority is back");
            batch.reports.retain(is_count);
        }
        self.move_counts_to(&mut batch, bindings);
        let is_urgent = batch.reports.iter().any(Report::is_urgent);
        for mut part in cut(batch) {
            self.sequence += 1;
            part.batch.id.sequence = self.sequence;
            part.batch.reports.extend(self.precedes(&part.batch));
            bindings.explain(&mut part.batch);
            self.push(part);
        }
        if is_urgent {
            self.waiting.iter_mut().for_each(|it| it.urgent |= it.has_counts());
        }
        let unsent = self.waiting.iter().enumerate().skip(self.sent).rev();
        let clean = unsent.filter(|(_, it)| !it.urgent && !it.has_counts()).map(|(at, _)| at);
        Vec::from_iter(clean.skip(CLEAN_MAX)).into_iter().for_each(|at| drop(self.remove(at)));
    }

    /// What the ledger has to know if the `new` batch should overtake those that wait.
    fn precedes(&self, new: &Batch) -> Option<Report> {
        let kept = self.waiting.iter().filter(|it| it.urgent || it.has_counts());
        let kept = kept.map(|it| &it.batch).filter(|it| it.id.incarnation == new.id.incarnation);
        let mut begun = BTreeMap::new();
        for report in &new.reports {
            let Report::Audit(Audit { route, findings, .. }) = report else { continue };
            begun.extend(
                findings.hits().iter().filter_map(|it| Some((*route.get(it.position())?, 0))),
            );
        }
        let mut last = None;
        for batch in kept {
            last = last.max(Some(batch.id.sequence));
            let Some(Report::Begun(counts)) = batch.reports.first() else { continue };
            begun.iter_mut().for_each(|(id, sum)| *sum += counts.get(id).map_or(0, |it| it.begun));
        }
        Some(Report::Follows(last?, begun))
    }

    /// Takes them out of the batches that may yet be given up, unless an id has changed hands since.
    fn move_counts_to(&mut self, batch: &mut Batch, bindings: &Bindings) {
        let agrees = |old: &Waiting| old.batch.legend().is_none_or(|it| bindings.agree_with(it));
        let clean = self.waiting.range_mut(self.sent..);
        let clean = clean.filter(|old| !old.urgent && old.has_counts() && agrees(old));
        let (mut begun, mut times_ms) = (BTreeMap::new(), Vec::new());
        let mut take_counts = |batch: &mut Batch| {
            for report in batch.reports.extract_if(.., |it| is_count(it)) {
                if let Report::EndedAfter(ms) = report {
                    times_ms.push(ms);
                }
                let Report::Begun(counts) = report else { continue };
                counts.into_iter().for_each(|(id, hops)| *begun.entry(id).or_default() += hops);
            }
        };
        for Waiting { batch: old, .. } in clean {
            take_counts(old);
            old.take_legend();
            bindings.explain(old);
        }
        take_counts(batch);
        batch.reports.splice(..0, times_ms.into_iter().min().map(Report::EndedAfter));
        batch.reports.splice(..0, (!begun.is_empty()).then_some(Report::Begun(begun)));
    }

    fn unsigned(&mut self, pool: &Pool) -> Option<(&mut Findings, usize, &[Attached])> {
        self.waiting.range_mut(..self.sent).find_map(|Waiting { batch, attachments, .. }| {
            batch.reports.iter_mut().find_map(|report| {
                let Report::Audit(Audit { findings, .. }) = report else { return None };
                // The ledger counts none of those, and two hits of one stage would undo each other's.
                findings.hops.is_sorted_by(|a, b| a.stage < b.stage).then_some(())?;
                let at = findings.hops.iter().position(|it| {
                    matches!(it.outcome, Outcome::Beyond { .. })
                        && that_count(pool, it, &findings.attestations).len()
                            < pool.auditors_needed()
                })?;
                Some((findings, at, &attachments[..]))
            })
        })
    }

    /// Puts an earlier start's batch ahead of that start's later ones, if it can still go first.
    fn take_back(
        &mut self,
        mut batch: Batch,
        attachments: Vec<Attached>,
        file: Option<(u64, PathBuf)>,
        bindings: &Bindings,
    ) {
        let legend = batch.take_legend();
        let (id, bytes) = (batch.id, encode(&batch.reports).len());
        match legend {
            Some(legend) => batch.reports.push(Report::Legend(legend)),
            // Format 1 had none. Its ids are those of the bindings that were saved beside it.
            None => bindings.explain(&mut batch),
        }
        if self.waiting.iter().any(|it| it.batch.id == id) {
            return self.stale.extend(file.map(|(_, path)| path));
        }
        let new = Waiting { batch, attachments, bytes, completes: None, urgent: true, file };
        let is_later = |it: &Waiting| {
            it.batch.id.incarnation == id.incarnation && it.batch.id.sequence > id.sequence
        };
        let later = self.waiting.range(self.sent..).position(is_later);
        self.bytes += new.all_bytes();
        self.waiting.insert(later.map_or(self.waiting.len(), |at| self.sent + at), new);
    }

    fn push(&mut self, new: Waiting) {
        self.bytes += new.all_bytes();
        self.waiting.push_back(new);
    }

    fn remove(&mut self, at: usize) -> Option<Waiting> {
        let mut old = self.waiting.remove(at)?;
        self.bytes -= old.all_bytes();
        self.stale.extend(old.file.take().map(|(_, path)| path));
        Some(old)
    }
}

impl Waiting {
    fn has_counts(&self) -> bool {
        self.batch.reports.first().is_some_and(is_count)
    }

    fn lacks_file(&self) -> bool {
        self.urgent && self.file.is_none()
    }

    fn all_bytes(&self) -> usize {
        self.bytes + self.attachments.iter().map(|(_, piece)| piece.len()).sum::<usize>()
    }
}

/// A finding with its attachments put back.
fn made_whole(mut finding: Finding, attached: &[Attached]) -> Finding {
    if let Outcome::Beyond { row_proof, .. } = &mut finding.outcome {
        attach(row_proof, &attached.iter().cloned().collect());
    }
    finding
}

fn attach(row_proof: &mut RowProof, attached: &BTreeMap<[u8; 32], Bytes>) {
    let pieces = row_proof.attachments.iter().filter_map(|it| attached.get(&it.hash).cloned());
    row_proof.attach(&mut &Vec::from_iter(pieces).concat()[..]);
}

/// The batch in a [`copy`](Spool::copy), with its hits whole. None if it could never be saved.
pub(super) fn whole_batch(copy: &[u8], pool: &Pool) -> Option<Batch> {
    let (mut batch, attached): (Batch, Vec<_>) = decode(copy).ok()?;
    can_be_saved(&batch, &attached, pool).then_some(())?;
    let attached = BTreeMap::from_iter(attached);
    batch.row_proofs_mut().for_each(|it| attach(it, &attached));
    Some(batch)
}

fn is_count(report: &Report) -> bool {
    matches!(report, Report::Begun(_) | Report::EndedAfter(_))
}

fn has_silence(report: &Report) -> bool {
    matches!(report, Report::Audit(audit) if !audit.findings.unopened.is_empty())
}

/// A copy may have been left by the thief of a key since replaced. One that the ledger or an auditor would
/// never answer would hold up all later batches for ever.
fn can_be_saved(batch: &Batch, attached: &[Attached], pool: &Pool) -> bool {
    let is_small = |bytes: &[u8]| bytes.len() <= PART_BYTES_MAX;
    let hashes = HashSet::<_>::from_iter(attached.iter().map(|it| it.0));
    let is_fit = |hop: &Finding| {
        let Outcome::Beyond { row_proof, .. } = &hop.outcome else { return true };
        let named = row_proof.attachments.iter();
        let bytes = encode(hop).len() + named.clone().map(|it| it.bytes as usize).sum::<usize>();
        hop.stage.position() < pool.stages
            && bytes <= pool.max_message_bytes(4)
            && named.map(|it| it.hash).all(|it| hashes.contains(&it))
    };
    is_small(&encode(batch))
        && attached.iter().all(|(hash, piece)| is_small(piece) && blake3::hash(piece) == *hash)
        && batch.reports.iter().all(|report| match report {
            Report::Audit(audit) => audit.findings.hops.iter().all(is_fit),
            report => !matches!(report, Report::Edition(_) | Report::LegendDigest(_)),
        })
}

/// Gives at least one part. They have yet to be numbered.
fn cut(Batch { id, time_ms, reports, .. }: Batch) -> Vec<Waiting> {
    let of = |reports| Batch { id, time_ms, entropy: rand::random(), reports };
    let empty = || {
        let (attachments, bytes, completes, urgent, file) = Default::default();
        Waiting { batch: of(Vec::new()), attachments, bytes, completes, urgent, file }
    };
    let (mut parts, mut part) = (Vec::new(), empty());
    for mut report in reports {
        let mut attachments = Vec::new();
        for row_proof in report.row_proofs_mut() {
            let pieces = row_proof.detach();
            attachments.extend(row_proof.attachments.iter().map(|it| it.hash).zip(pieces));
        }
        let bytes = encode(&report).len();
        if part.bytes > 0 && part.bytes + bytes > CALL_BYTES && !is_count(&report) {
            parts.push(std::mem::replace(&mut part, empty()));
        }
        (part.bytes, part.urgent) = (part.bytes + bytes, part.urgent || report.is_urgent());
        part.attachments.extend(attachments);
        part.batch.reports.push(report);
    }
    parts.push(Waiting { completes: Some(id), ..part });
    parts
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use hearthmesh_model::{Class, Matrix, Tensor};
    use hearthmesh_protocol::{
        Binding, BindingState, Cause, Digest, Hop, Hops, Identity, Legend, Name, Register,
        RequestId, Stage, Terms,
    };

    use super::*;

    const LEAVE: Report = Report::Leave(VolunteerId(u32::MAX));

    fn open(dir: PathBuf) -> Spool {
        Spool::open(dir, Bindings::open(Path::new(""), Default::default()).into())
    }

    fn add(spool: &Spool, sequence: u64, reports: Vec<Report>) {
        let id = BatchId { gateway: 0, incarnation: 7, sequence };
        spool.extend(|| Some(Batch { id, time_ms: 0, entropy: [0; 32], reports }));
    }

    fn begun(begun: u64) -> Report {
        Report::Begun([(VolunteerId(0), Hops { begun, ..Hops::default() })].into())
    }

    /// Saves all. Gives each call's batches, and the dispatcher's that it completed.
    fn drain(spool: &Spool) -> Vec<(Vec<Batch>, Vec<BatchId>)> {
        let save = |Call { message, .. }| {
            assert!(message.len() < CALL_BYTES * 9 / 8, "a call of {} bytes", message.len());
            let Ok(ToVerifier::Submit(batches)) = decode(&message) else { panic!("no submission") };
            (batches, spool.take_saved())
        };
        std::iter::from_fn(|| spool.next_call(1).map(save)).collect()
    }

    fn reports(spool: &Spool) -> Vec<Report> {
        told(drain(spool).into_iter().flat_map(|it| it.0)).collect()
    }

    /// What the dispatcher had put in them.
    fn told(batches: impl IntoIterator<Item = Batch>) -> impl Iterator<Item = Report> {
        let all = batches.into_iter().flat_map(|it| it.reports);
        all.filter(|it| !matches!(it, Report::Follows(..) | Report::Bindings(_)))
    }

    #[test]
    fn a_backlog_outlives_a_restart_and_goes_in_order_in_a_few_calls() {
        let dir = tempfile::tempdir().unwrap();
        let spool = open(dir.path().into());
        (1..=100).for_each(|sequence| add(&spool, sequence, vec![LEAVE; 180]));
        spool.keep_on_disk().unwrap();
        // As if it had been killed in the last sync.
        fs::rename(dir.path().join("99"), dir.path().join("99.partial")).unwrap();

        let spool = open(dir.path().into());
        let calls = drain(&spool);
        assert_eq!(calls.len(), 2);
        assert!(calls.iter().flat_map(|it| &it.0).map(|batch| batch.id.sequence).eq(1..=100));
        spool.keep_on_disk().unwrap();
        assert_eq!(open(dir.path().into()).len(), 0);
    }

    #[test]
    fn counts_that_are_merged_keep_the_earliest_of_their_times() {
        let dir = tempfile::tempdir().unwrap();
        let spool = open(dir.path().into());
        (1..=3).for_each(|at| add(&spool, at, vec![begun(3), Report::EndedAfter(at)]));
        assert_eq!(reports(&spool), [begun(9), Report::EndedAfter(1)]);
    }

    #[test]
    fn counts_of_attempts_outlive_the_clean_batches_that_held_them_and_a_crash() {
        let dir = tempfile::tempdir().unwrap();
        let spool = open(dir.path().into());
        (1..100).for_each(|sequence| add(&spool, sequence, vec![begun(3)]));
        add(&spool, 100, vec![begun(3), LEAVE]);
        spool.keep_on_disk().unwrap();
        assert_eq!(reports(&open(dir.path().into())), [begun(300), LEAVE]);
    }

    #[test]
    fn counts_that_the_ledger_may_have_are_kept_under_the_name_that_it_knows() {
        let dir = tempfile::tempdir().unwrap();
        let spool = open(dir.path().into());
        add(&spool, 1, vec![begun(3)]);
        let first = spool.next_call(1).unwrap();
        (2..100).for_each(|sequence| add(&spool, sequence, vec![begun(1)]));
        add(&spool, 100, vec![LEAVE]);
        let again = spool.next_call(1).unwrap();
        assert!(first.repeats.is_none() && again.repeats.is_some());
        assert_eq!(first.message, again.message);
        spool.keep_on_disk().unwrap();
        assert_eq!(reports(&open(dir.path().into())), [begun(3), begun(98), LEAVE]);
    }

    #[test]
    fn copies_come_back_once_and_in_order_and_share_no_call_with_another_start() {
        let (lost, dir) = (open(PathBuf::new()), tempfile::tempdir().unwrap());
        (1..=3).for_each(|sequence| add(&lost, sequence, vec![LEAVE]));
        let spool = open(dir.path().into());
        let id = BatchId { gateway: 0, incarnation: 8, sequence: 1 };
        spool.extend(|| Some(Batch { id, time_ms: 0, entropy: [0; 32], reports: vec![LEAVE] }));
        for at in [2, 0, 2, 1] {
            spool.take_back(&lost.copy(lost.urgent()[at].0).unwrap(), 0, &Pool::default()).unwrap();
            spool.keep_on_disk().unwrap();
        }
        for spool in [open(dir.path().into()), spool] {
            let id = |it: &Batch| (it.id.incarnation, it.id.sequence);
            let calls = drain(&spool).into_iter().map(|it| Vec::from_iter(it.0.iter().map(id)));
            assert_eq!(Vec::from_iter(calls), [vec![(8, 1)], vec![(7, 1), (7, 2), (7, 3)]]);
        }
    }

    fn hit(stage: usize, proof_bytes: usize) -> Report {
        let (key, tensor) = (Identity::generate(), Tensor::pack(&Matrix::zeros(1, 1)));
        let (request, stage, digest) =
            (RequestId(rand::random()), Stage::at(stage).unwrap(), Digest::of(&tensor));
        let hop = Hop {
            rewinds: None,
            request,
            first: request,
            model: [0; 32],
            stage,
            volunteer: key.public_key(),
            class: Class::Exact,
            rows: 1,
            width: 1,
            input: digest,
            output: digest,
        };
        let mut row_proof =
            RowProof::of_input(&hop.check(hop.sign(&key).signature).unwrap(), &tensor);
        row_proof.input_proof = vec![7; proof_bytes].into();
        let outcome = Outcome::Beyond { drift: 2.0, row_proof: row_proof.into() };
        let findings = Findings { hops: vec![Finding { stage, outcome }], ..Findings::default() };
        let route = (0..2).map(VolunteerId).collect();
        Report::Audit(Audit::new(request, route, Cause::Drawn, findings))
    }

    #[test]
    fn a_batch_names_the_last_that_must_not_be_lost_and_a_hit_the_hops_before_it() {
        let spool = open(PathBuf::new());
        add(&spool, 1, vec![begun(3)]);
        spool.next_call(1);
        add(&spool, 2, vec![begun(20)]);
        add(&spool, 3, vec![begun(100), hit(0, 9)]);
        add(&spool, 4, vec![begun(1)]);
        add(&spool, 5, vec![hit(0, 9)]);
        let mut batches = Vec::from_iter(drain(&spool).into_iter().flat_map(|it| it.0));
        add(&spool, 6, vec![hit(0, 9)]);
        batches.extend(drain(&spool).remove(0).0);
        let follows = batches.iter().map(|batch| {
            batch.reports.iter().find_map(|it| match it {
                Report::Follows(last, begun) => Some((*last, begun.values().sum::<u64>())),
                _ => None,
            })
        });
        let expected = [None, Some((1, 0)), Some((1, 3)), Some((3, 0)), Some((3, 123)), None];
        assert_eq!(Vec::from_iter(follows), expected);
    }

    /// A register in which a fresh key has the id 0.
    fn register() -> (Arc<Register>, Binding) {
        let (stage, key) = (Stage::FIRST, Identity::generate().public_key());
        let binding = Binding {
            terms: Terms { serial: rand::random(), stage, index: None, formerly: None },
            key,
            member: VolunteerId(0),
            name: Name { stage, index: 0 },
            class: Class::Exact,
            state: BindingState::Unsigned,
        };
        let bound = [(binding.terms.serial, binding)].into();
        (Register { bound, ..Register::default() }.into(), binding)
    }

    fn legend_of(binding: Binding) -> Legend {
        Legend { keys: [(binding.member, binding.key)].into(), bindings: vec![binding] }
    }

    #[test]
    fn a_legend_is_kept_with_its_batch_and_sent_only_when_its_digest_will_not_do() {
        let (dir, (register, binding)) = (tempfile::tempdir().unwrap(), register());
        let spool = open(dir.path().into());
        spool.bindings.follow(&register, true);
        add(&spool, 1, vec![begun(3), LEAVE]);
        spool.keep_on_disk().unwrap();
        let (copied, legend) = (open(PathBuf::new()), legend_of(binding));
        copied.take_back(&spool.copy(spool.urgent()[0].0).unwrap(), 0, &Pool::default()).unwrap();
        assert_eq!(reports(&spool), [begun(3), LEAVE, Report::LegendDigest(legend.digest())]);
        for spool in [open(dir.path().into()), copied] {
            spool.send_legends();
            assert_eq!(reports(&spool), [begun(3), LEAVE, Report::Legend(legend.clone())]);
        }
    }

    #[test]
    fn counts_are_not_merged_once_their_id_has_changed_hands() {
        let (spool, holders) = (open(PathBuf::new()), [register(), register()]);
        for (register, _) in &holders {
            spool.bindings.follow(register, true);
            (0..2).for_each(|_| add(&spool, 1, vec![begun(3)]));
        }
        let told = |(_, binding)| [begun(6), Report::Legend(legend_of(binding))];
        spool.send_legends();
        assert_eq!(reports(&spool), holders.map(told).concat());
    }

    #[test]
    fn a_batch_of_format_1_gets_its_legend_from_the_bindings_beside_it() {
        let (dir, (_, binding)) = (tempfile::tempdir().unwrap(), register());
        let unnamed = open(dir.path().join("spool"));
        add(&unnamed, 1, vec![begun(3), LEAVE]);
        unnamed.keep_on_disk().unwrap();
        let saved = BTreeMap::from([(binding.terms.serial, binding)]);
        write_now(&dir.path().join("bindings"), &saved).unwrap();

        let bindings = Bindings::open(dir.path(), Default::default());
        let spool = Spool::open(dir.path().join("spool"), bindings.into());
        spool.send_legends();
        assert_eq!(reports(&spool), [begun(3), LEAVE, Report::Legend(legend_of(binding))]);
    }

    #[test]
    fn a_copy_that_could_never_be_saved_is_not_taken_back() {
        let pool = Pool { stages: 2, max_rows: 64, width: 256, ..Pool::default() };
        let is_taken = |report, edit: fn(&mut Batch, &mut Vec<Attached>)| {
            let lost = open(PathBuf::new());
            add(&lost, 1, vec![report]);
            let mut copy: (_, _) = decode(&lost.copy(lost.urgent()[0].0).unwrap()).unwrap();
            edit(&mut copy.0, &mut copy.1);
            open(PathBuf::new()).take_back(&encode(&copy), 0, &pool).is_some()
        };
        assert!(is_taken(hit(1, 3 << 16), |_, _| {}));
        assert!(!is_taken(hit(2, 9), |_, _| {}) && !is_taken(hit(1, 1 << 20), |_, _| {}));
        assert!(!is_taken(hit(1, 3 << 16), |_, attached| attached.clear()));
        assert!(!is_taken(hit(1, 3 << 16), |_, attached| attached[0].1.truncate(1)));
        assert!(!is_taken(LEAVE, |batch, _| batch.id.gateway = 1));
        assert!(!is_taken(LEAVE, |batch, _| batch.reports.push(Report::Edition(0))));
    }

    #[test]
    fn a_silence_waits_for_the_ledger_to_know_its_auditor() {
        let (spool, mut silence) = (open(PathBuf::new()), hit(0, 9));
        let Report::Audit(Audit { findings, .. }) = &mut silence else { unreachable!() };
        findings.unopened = findings.hits();
        findings.hops[0].outcome = Outcome::Unseen;
        add(&spool, 1, vec![silence.clone()]);
        assert_eq!(reports(&spool), [silence, Report::Edition(1)]);
    }

    #[test]
    fn a_large_batch_goes_in_small_calls_and_is_saved_only_with_the_last() {
        let spool = open(PathBuf::new());
        let all: Vec<_> = (0..200_000).map(|id| Report::Leave(VolunteerId(id))).collect();
        add(&spool, 1, all.clone());
        add(&spool, 2, vec![LEAVE]);
        let (batches, saved): (Vec<_>, Vec<_>) = drain(&spool).into_iter().unzip();
        let (batches, (last, others)) = (batches.concat(), saved.split_last().unwrap());
        assert!(batches.is_sorted_by(|a, b| a.id.sequence < b.id.sequence));
        assert!(told(batches).eq(all.into_iter().chain([LEAVE])));
        assert!(others.concat().is_empty() && last.iter().map(|id| id.sequence).eq([1, 2]));
    }
}
