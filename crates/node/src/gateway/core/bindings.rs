//! Whom the ledger has admitted, kept here since a restore makes it forget who joined after the backup.
//!
//! Invariants:
//! - Only what the verifiers signed is kept, so no issuer's key, present or former, adds to it.
//! - What the ledger lacks goes to it before any other report, lowest id first. So each member gets its id
//!   back before a newcomer can take it, and before the hits that name it.
//! - A binding that has a successor is kept until the ledger has been given it, since waiting hits may name its id.
//! - What the ledger will not take back holds nothing up: it is offered once for each change of the register.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use hearthmesh_protocol::{Binding, PublicKey, Register, Terms};
use parking_lot::Mutex;
use tokio::{sync::Notify, task::spawn_blocking, time::sleep};

use super::spool::{read_checked, write_now};

const FILE: &str = "bindings";
/// Some 50 kB, which a slow link carries in time.
const CALL_MAX: usize = 256;
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Bindings {
    path: PathBuf,
    /// The verifiers' key.
    evidence: PublicKey,
    known: Mutex<Known>,
    /// How many changes the disk has. Held while writing.
    written: Mutex<u64>,
    save_due: Notify,
}

#[derive(Default)]
struct Known {
    /// By their invitations' serials.
    kept: BTreeMap<u64, Binding>,
    changes: u64,
    /// The last that was followed, if it is the ledger's, and what it lacks that the ledger has not been given since.
    register: Option<Arc<Register>>,
    lost: Vec<Binding>,
}

impl Bindings {
    /// Picks up what an earlier start left in `data_dir`. Blocks.
    pub(super) fn open(data_dir: &Path, evidence: PublicKey, register: &Arc<Register>) -> Self {
        let path = data_dir.join(FILE);
        let known = Known { kept: read_checked(&path).unwrap_or_default(), ..Known::default() };
        let bindings = Self {
            path,
            evidence,
            known: Mutex::new(known),
            written: Mutex::new(0),
            save_due: Notify::new(),
        };
        bindings.follow(register, false);
        bindings
    }

    /// Takes a register, and says whether that lacks any. Unless it `is_ledgers`, a thief may have made it up,
    /// so only what is new and signed is kept of it.
    pub(super) fn follow(&self, register: &Arc<Register>, is_ledgers: bool) -> bool {
        let Known { kept, changes, register: before, lost } = &mut *self.known.lock();
        let before = std::mem::replace(before, is_ledgers.then(|| register.clone()));
        if before.is_some_and(|it| Arc::ptr_eq(&it, register)) {
            return false;
        }
        for (serial, theirs) in &register.bound {
            let replaces = |own| is_ledgers && own != theirs && !differ_in_id(own, theirs);
            if kept.get(serial).is_none_or(replaces) {
                // One forgery ends it, so that many cost no more.
                if !(is_ledgers || *serial == theirs.terms.serial && theirs.is_from(self.evidence))
                {
                    break;
                }
                kept.insert(*serial, *theirs);
                *changes += 1;
                self.save_due.notify_one();
            }
        }
        let is_lost = |own: &&Binding| {
            register.bound.get(&own.terms.serial).is_none_or(|it| differ_in_id(own, it))
        };
        *lost = kept.values().filter(is_lost).copied().collect();
        lost.sort_by_key(|it| it.member);
        !lost.is_empty()
    }

    /// Whether the ledger ever bound an invitation on these `terms` to this `key`.
    pub(super) fn has(&self, terms: Terms, key: PublicKey) -> bool {
        self.known
            .lock()
            .kept
            .get(&terms.serial)
            .is_some_and(|it| (it.terms, it.key) == (terms, key))
    }

    /// The next that the ledger is to be given.
    pub(super) fn lost(&self) -> Vec<Binding> {
        self.known.lock().lost.iter().take(CALL_MAX).copied().collect()
    }

    pub(super) fn handle_told(&self, told: &[Binding]) {
        let Known { kept, changes, register, lost } = &mut *self.known.lock();
        lost.retain(|it| !told.contains(it));
        for own in told {
            let theirs = register.as_ref().and_then(|it| it.bound.get(&own.terms.serial));
            if let Some(theirs) = theirs.filter(|it| it.succeeds(own)) {
                kept.insert(own.terms.serial, *theirs);
                *changes += 1;
                self.save_due.notify_one();
            }
        }
    }

    /// Writes them, unless the disk has them all. Blocks.
    pub(super) fn keep_on_disk(&self) -> io::Result<()> {
        let mut written = self.written.lock();
        let known = self.known.lock();
        if known.changes == *written {
            return Ok(());
        }
        let (changes, kept) = (known.changes, known.kept.clone());
        drop(known);
        write_now(&self.path, &kept).map(|()| *written = changes)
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

/// Whether they give one key two ids.
fn differ_in_id(one: &Binding, other: &Binding) -> bool {
    one.succeeds(other) || other.succeeds(one)
}
