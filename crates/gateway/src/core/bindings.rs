//! Whom the ledger has admitted, kept here since a restore makes it forget who joined after the backup.
//! It comes from registers, from volunteers' hellos and from copies of the spool.
//!
//! Invariants:
//! - Only what the verifiers signed is kept, so no issuer's key, present or former, adds to it.
//! - No report waits for any of it: each batch carries its own [`Legend`].
//! - What the ledger will not take back holds nothing up: it is offered once for each change of the register.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use hearthmesh_protocol::{
    Batch, Binding, Legend, PublicKey, Register, Report, Terms, VolunteerId,
};
use parking_lot::Mutex;
use tokio::{sync::Notify, task::spawn_blocking, time::sleep};

use super::hashed_file::{read_checked, write_now};

const FILE: &str = "bindings";
/// Some 50 kB, which a slow link carries in time.
const CALL_MAX: usize = 256;
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The file's contents: each binding behind its invitation's serial.
type Saved = Vec<(u64, Binding)>;

pub(super) struct Bindings {
    path: PathBuf,
    /// The verifiers' key.
    evidence: PublicKey,
    known: Mutex<Known>,
    /// How many changes the disk has. Held while writing.
    written: Mutex<u64>,
    save_due: Notify,
    report_due: Notify,
}

#[derive(Default)]
struct Known {
    /// The first that was seen of each key.
    kept: BTreeMap<PublicKey, Binding>,
    /// Whom each id last stood for.
    keys: BTreeMap<VolunteerId, PublicKey>,
    changes: u64,
    /// The last that was followed, and whether it is the ledger's.
    register: Option<(Arc<Register>, bool)>,
    /// What the ledger's register lacks, and the ledger has not been given since.
    lost: Vec<Binding>,
}

impl Bindings {
    /// Picks up what an earlier start left in `data_dir`. Blocks.
    pub(super) fn open(data_dir: &Path, evidence: PublicKey) -> Self {
        let path = data_dir.join(FILE);
        let mut known = Known::default();
        for (_, binding) in read_checked::<Saved>(&path).unwrap_or_default() {
            known.kept.insert(binding.key, binding);
            known.keys.insert(binding.member, binding.key);
        }
        let (written, save_due, report_due) = Default::default();
        Self { path, evidence, known: Mutex::new(known), written, save_due, report_due }
    }

    /// Takes a register. Unless it `is_ledgers`, a thief may have made it up, so only what is signed is kept of it.
    pub(super) fn follow(&self, register: &Arc<Register>, is_ledgers: bool) {
        let known = &mut *self.known.lock();
        let before = known.register.replace((register.clone(), is_ledgers));
        if before.is_some_and(|(it, was)| Arc::ptr_eq(&it, register) && was == is_ledgers) {
            return;
        }
        for binding in register.bound.values().filter(|it| !it.is_contested()) {
            if known.keys.get(&binding.member) == Some(&binding.key) {
                continue;
            }
            // One forgery ends it, so that many cost no more.
            if !(is_ledgers || binding.is_from(self.evidence)) {
                break;
            }
            known.keys.insert(binding.member, binding.key);
            self.keep(known, binding);
        }
        known.lost = known.kept.values().filter(|it| known.is_lost(it)).copied().collect();
        known.lost.sort_by_key(|it| it.member);
        self.report_due.notify_one();
    }

    /// Takes a binding from anybody, if the verifiers signed it.
    pub(super) fn learn(&self, binding: &Binding) {
        if self.known.lock().kept.contains_key(&binding.key) || !binding.is_from(self.evidence) {
            return;
        }
        let known = &mut *self.known.lock();
        self.keep(known, binding);
        if known.is_lost(binding) {
            known.lost.push(*binding);
            self.report_due.notify_one();
        }
    }

    fn keep(&self, known: &mut Known, binding: &Binding) {
        if let Entry::Vacant(place) = known.kept.entry(binding.key) {
            place.insert(*binding);
            known.changes += 1;
            self.save_due.notify_one();
        }
    }

    /// Whether the ledger ever bound an invitation on these `terms` to this `key`.
    pub(super) fn has(&self, terms: Terms, key: PublicKey) -> bool {
        self.known.lock().kept.get(&key).is_some_and(|it| it.terms == terms)
    }

    /// Whether no id of `legend` has changed hands since it was made.
    pub(super) fn agree_with(&self, legend: &Legend) -> bool {
        let keys = &self.known.lock().keys;
        legend.keys.iter().all(|(id, key)| keys.get(id) == Some(key))
    }

    /// Adds to `batch` whom it names. The legend goes last.
    pub(super) fn explain(&self, batch: &mut Batch) {
        let Known { kept, keys, .. } = &*self.known.lock();
        let keys: BTreeMap<_, _> =
            batch.ids().into_iter().filter_map(|id| Some((id, *keys.get(&id)?))).collect();
        // The signer of a hit that came with another id or with none. Its binding goes along in any case.
        let unnamed = batch.hits().filter(|(id, signer)| keys.get(id) != Some(signer));
        let unnamed = Vec::from_iter(unnamed.map(|(_, signer)| signer));
        if !unnamed.is_empty() {
            let bindings = unnamed.iter().filter_map(|key| kept.get(key));
            batch.reports.push(Report::Bindings(bindings.copied().collect()));
        }
        if !keys.is_empty() {
            let bindings = keys.values().filter_map(|key| kept.get(key)).copied().collect();
            batch.reports.push(Report::Legend(Legend { keys, bindings }));
        }
    }

    /// Whether the ledger has yet to be given some.
    pub(super) fn are_owed(&self) -> bool {
        !self.known.lock().lost.is_empty()
    }

    /// Waits until it has, and gives the next.
    pub(super) async fn lost(&self) -> Vec<Binding> {
        while !self.are_owed() {
            self.report_due.notified().await;
        }
        self.known.lock().lost.iter().take(CALL_MAX).copied().collect()
    }

    pub(super) fn handle_told(&self, told: &[Binding]) {
        self.known.lock().lost.retain(|it| !told.contains(it));
    }

    /// Writes them, unless the disk has them all. Blocks.
    pub(super) fn keep_on_disk(&self) -> io::Result<()> {
        let mut written = self.written.lock();
        let known = self.known.lock();
        if known.changes == *written {
            return Ok(());
        }
        let saved: Saved = known.kept.values().map(|it| (it.terms.serial, *it)).collect();
        let changes = known.changes;
        drop(known);
        write_now(&self.path, &saved).map(|()| *written = changes)
    }

    /// Does that whenever they change, for ever.
    pub(super) async fn save(self: &Arc<Self>) {
        let mut is_failing = false;
        loop {
            self.save_due.notified().await;
            let bindings = self.clone();
            let written = spawn_blocking(move || bindings.keep_on_disk()).await;
            if let Ok(Err(error)) = &written {
                if !is_failing {
                    tracing::warn!(%error, "cannot save who has joined");
                }
                sleep(SAVE_AGAIN_AFTER).await;
                self.save_due.notify_one();
            }
            is_failing = matches!(written, Ok(Err(_)));
        }
    }
}

impl Known {
    fn is_lost(&self, own: &Binding) -> bool {
        let Some((register, true)) = &self.register else { return false };
        let present = register.bound.get(&own.terms.serial);
        present.is_none_or(|it| it.key != own.key && !it.is_contested())
    }
}
