//! The one place where a label is decided: a response's, a receipt's and a list's.
//!
//! Invariant: `unverified` rises in two ways only, to `checked`, or from [`Label::NotEnded`].

use hearthmesh_protocol::{Epoch, Flag, Holder};
use serde::{Deserialize, Serialize};

use crate::{BegunIn, Fact, Receipt, Row, RunId};

/// How far an answer can be trusted. It is serialized as the word that users see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Label {
    /// It is still being given, or its gateway has not said otherwise.
    #[serde(rename = "unverified")]
    NotEnded,
    /// Sampling was not live, or nobody can now say that it was.
    Unverified,
    /// It came back under live secret sampling.
    Audited,
    /// Every hop was recomputed, and passed.
    Checked,
    /// It is older than the retention window, and nothing taints it.
    Expired,
    /// A hop failed, or a verdict blames somebody on its route.
    Tainted,
}

/// Whose word the good news of an answer is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voucher {
    /// Its run has given none yet.
    Nobody,
    /// Its own gateway's, which first spoke for the run in this epoch.
    Gateway(Option<Epoch>),
    /// That of a key which has been replaced as stolen, or which is another gateway's.
    Thief,
}

/// All that bears on one answer's label, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// What is known of the answer.
    pub row: Row,
    /// Whose word that is.
    pub voucher: Voucher,
    /// Its volunteers, first or later, whom a verdict blames.
    pub flagged: Vec<Holder>,
    /// The roster's version when any of its volunteers was last stopped, or 0.
    pub stopped_at: u64,
    /// The ledger's. None between a restore and the next entry.
    pub epoch: Option<Epoch>,
    /// The ledger's time.
    pub horizon_ms: u64,
    /// The runs that may still taint it, each with its gateway's seat: its own until it is settled, and any that has
    /// reopened it. One of those may have warned of it already, so a look-up asks them before it says `audited`.
    pub open_at: Vec<(u16, RunId)>,
}

impl Reading {
    /// The epoch that the answer with this `receipt` belongs to, if that is known.
    pub fn epoch_of(&self, receipt: &Receipt) -> Option<Epoch> {
        match (receipt.begun_in, self.voucher) {
            (BegunIn::Epoch(epoch), _) => Some(epoch),
            (BegunIn::Format1, Voucher::Gateway(imported_in)) => imported_in,
            // Its gateway may yet import it.
            (BegunIn::Format1, _) => self.epoch,
            (BegunIn::Unknown, _) => None,
        }
    }
}

/// The label of the answer that has this `receipt`. The first line that applies decides.
pub fn label(receipt: &Receipt, reading: &Reading) -> Label {
    let Reading { row, voucher, flagged, stopped_at, epoch, horizon_ms, .. } = reading;
    let own_epoch = reading.epoch_of(receipt);
    // A restored ledger may have lost a taint, and a thief can sign anything.
    let is_disowned = own_epoch.is_none() || own_epoch != *epoch || *voucher == Voucher::Thief;
    // Only its end shows whether an open answer outlives a stop.
    let is_stopped =
        row.has(Fact::Ended) && *stopped_at > receipt.roster_version.max(row.outlived_stops);
    let lines = [
        (!flagged.is_empty() || row.has(Fact::Tainted), Label::Tainted),
        // `expired` says that nobody on the route is flagged, which takes the whole route.
        (receipt.id.expires_ms < *horizon_ms && row.is_route_complete(), Label::Expired),
        (is_disowned, Label::Unverified),
        (row.has(Fact::Checked), Label::Checked),
        (row.has(Fact::Doubted) || is_stopped, Label::Unverified),
        (!row.has(Fact::Ended), Label::NotEnded),
    ];
    lines.into_iter().find(|(applies, _)| *applies).map_or(Label::Audited, |(_, label)| label)
}

/// Those of `route` against whom there are `flags`, under whatever name.
pub fn flagged_among(route: &[Holder], flags: &[Flag]) -> Vec<Holder> {
    let is_flagged = |it: &&Holder| flags.iter().any(|flag| flag.blames(it));
    route.iter().filter(is_flagged).copied().collect()
}
