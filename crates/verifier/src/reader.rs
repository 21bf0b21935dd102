//! A reader that pins the chain. No I/O.
//!
//! Invariant: it passes on a verdict only if the verdict extends all that it passed on before, and a
//! checkpoint signed by one of the pool's verifiers covers it.

use hearthmesh_protocol::Pool;

use super::{Checkpoint, Verdict};

/// Promise 3 is broken, or somebody on the way is lying.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    /// The signature is wrong, or its key is not listed.
    #[error(
        "no verifier in the pool file signed the checkpoint; if one was replaced, fetch the file again"
    )]
    Unsigned,
    /// Verdicts have gone.
    #[error("the ledger has shrunk from {pinned} verdicts to {shown}")]
    Shrank {
        /// How many were seen before.
        pinned: u64,
        /// How many there are now.
        shown: u64,
    },
    /// Verdicts have changed.
    #[error("the ledger has forked: it does not continue from the {0} verdicts seen before")]
    Forked(u64),
}

/// Follows one pool's ledger.
#[derive(Debug, Default)]
pub struct Reader {
    /// The latest checkpoint that it has checked.
    pub pinned: Option<Checkpoint>,
}

impl Reader {
    /// How many verdicts it has passed on.
    pub fn count(&self) -> u64 {
        self.pinned.as_ref().map_or(0, |pinned| pinned.count)
    }

    /// Pins `checkpoint`, and returns the verdicts that are new under it. `later` are the verdicts
    /// after [`Self::count`], read after the checkpoint was.
    pub fn advance<'a>(
        &mut self,
        pool: &Pool,
        checkpoint: Checkpoint,
        later: &'a [Verdict],
    ) -> Result<&'a [Verdict], Alarm> {
        if !checkpoint.is_from(pool) {
            return Err(Alarm::Unsigned);
        }
        let (pinned, shown) = (self.count(), checkpoint.count);
        let added = shown.checked_sub(pinned).ok_or(Alarm::Shrank { pinned, shown })?;
        let listed = pinned + later.len() as u64;
        let new =
            later.get(..added as usize).ok_or(Alarm::Shrank { pinned: shown, shown: listed })?;
        let start = self.pinned.as_ref().map(Checkpoint::head).unwrap_or_default();
        let end = new
            .iter()
            .map(Verdict::record)
            .try_fold(start, |head, record| head.leads_to(&record).then(|| record.head()));
        if end != Some(checkpoint.head()) {
            return Err(Alarm::Forked(pinned));
        }
        self.pinned = Some(checkpoint);
        Ok(new)
    }
}
