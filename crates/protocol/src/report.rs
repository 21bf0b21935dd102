//! What gateways tell the ledger. A [`Batch`] is the only thing that its state machine takes.

use hearthmesh_model::Class;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Address, Audit, Exhibit, Name, Outcome, PublicKey, RequestId, Terms, VolunteerId};

/// Names a batch, so that one sent twice counts once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    /// The gateway's index in the pool file.
    pub gateway: u16,
    /// Random for each start of the gateway, so that an old or empty disk repeats no name.
    pub incarnation: u64,
    /// From 1. A batch is sent only behind all before it that are neither saved nor given up, so one
    /// that is not above the last applied is to be ignored.
    pub sequence: u64,
}

/// Some reports from one gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// Its name.
    pub id: BatchId,
    /// By the gateway's clock, since 1970. The state machine has no clock of its own.
    pub time_ms: u64,
    /// Fresh secret randomness for dealing pipelines; the state machine has none of its own.
    pub entropy: [u8; 32],
    /// Applied in order.
    pub reports: Vec<Report>,
}

impl Batch {
    /// The row proofs of its hits.
    pub fn exhibits_mut(&mut self) -> impl Iterator<Item = &mut Exhibit> {
        let hops = self.reports.iter_mut().flat_map(|report| match report {
            Report::Audit(audit) => &mut audit.findings.hops[..],
            _ => &mut [],
        });
        hops.filter_map(|hop| match &mut hop.outcome {
            Outcome::Beyond { exhibit, .. } => Some(&mut **exhibit),
            _ => None,
        })
    }
}

/// One thing that a gateway saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// A volunteer with a good invitation asks for work: a newcomer, or a member that is back or
    /// has a new address or class.
    Enrol(Enrolment),
    /// A volunteer said that it leaves, or has long been unreachable. It may enrol again.
    Leave(VolunteerId),
    /// The operator withdraws the invitation with this serial, used or not.
    RevokeInvitation(u64),
    /// The operator withdraws the user's token with this serial.
    RevokeToken(u64),
    /// How many attempts were begun through each volunteer. They are told no later than their audits.
    Begun(BTreeMap<VolunteerId, u32>),
    /// Some hops were audited.
    Audit(Audit),
    /// A volunteer has shown, late, a hop that it was reported for withholding. It had only been down.
    Shown(VolunteerId, RequestId),
    /// Something happened to an answer after its receipt's id was made.
    Sequel(Sequel),
}

/// What a receipt's id cannot say of its answer. The ledger keeps it, since a gateway may lose its disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sequel {
    /// The start of the gateway that gave the answer, and the answer's serial there.
    pub answer: (u64, u64),
    /// Those who took over in mid-answer.
    pub joined: Vec<Name>,
    /// Whether an audit found against it.
    pub is_tainted: bool,
}

/// A volunteer's application.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolment {
    /// From an invitation whose signature the gateway checked.
    pub terms: Terms,
    /// The key that its link proved.
    pub key: PublicKey,
    /// The class that it declares.
    pub class: Class,
    /// Where other volunteers can dial it.
    pub address: Address,
}

impl Report {
    /// Whether it can lead to a verdict or change who gets work. Such a report is sent at once, and
    /// is the last to be dropped from a full disk.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Audit(Audit { findings, .. }) => {
                findings.taints() || !findings.unopened.is_empty()
            }
            Self::Begun(_) => false,
            // A taint goes with its audit.
            Self::Sequel(sequel) => !sequel.joined.is_empty(),
            _ => true,
        }
    }
}
