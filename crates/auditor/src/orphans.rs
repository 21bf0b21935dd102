//! What was found for a gateway that has since gone.
//!
//! A cheater learns of a draw when it is asked to open, and might then knock out the gateway. By then an
//! auditor has the job. It ends the audit all the same, and tells any other gateway whom it doubts.
//!
//! Invariant: there are at most two entries for each volunteer and each gateway's key.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use hearthmesh_protocol::{Findings, Outcome, PublicKey, message::AuditJob};
use hearthmesh_transport::Link;
use parking_lot::Mutex;

/// A gateway that has not called for so long is taken for gone, though its link is open.
const GONE_AFTER: Duration = Duration::from_secs(2);
/// One that still calls so long after a finding has saved it, or has it on its disk.
const SAVED_AFTER: Duration = Duration::from_secs(120);

/// By volunteer and gateway, and whether that has since asked on a new link.
#[derive(Default)]
pub(super) struct Orphans(Mutex<BTreeMap<(PublicKey, PublicKey, bool), Found>>);

struct Found {
    /// The link on which the audit was asked for.
    owner: Link,
    at: Instant,
    /// The owner's latest call since.
    heard: Instant,
}

impl Orphans {
    /// Notes who had a hit in the `findings` of a due audit, or hid a tensor with its neighbour.
    pub(super) fn note(&self, owner: &Link, job: &AuditJob, findings: &Findings) {
        let doubted = findings.hops.iter().filter(|hop| match hop.outcome {
            Outcome::Beyond { .. } => job.scope.due,
            Outcome::Unseen => job.scope.due && !findings.withheld.is_empty(),
            Outcome::Within(_) => false,
        });
        for waypoint in doubted.filter_map(|hop| job.trail.ticket.route.get(hop.stage.position())) {
            let at = Instant::now();
            let found = Found { owner: owner.clone(), at, heard: at };
            let (mut all, key) = (self.0.lock(), |is_old| (waypoint.key, owner.peer(), is_old));
            if let Some(old) = all.insert(key(false), found).filter(|it| it.owner != *owner) {
                all.insert(key(true), old);
            }
        }
    }

    /// Those that `caller` is to report, now that it has `saved` some.
    pub(super) fn hand_over(&self, caller: &Link, saved: &[PublicKey]) -> Vec<PublicKey> {
        let (mut all, mut orphans) = (self.0.lock(), Vec::new());
        all.retain(|(volunteer, ..), found| {
            if found.owner == *caller {
                found.heard = Instant::now();
                return found.at.elapsed() < SAVED_AFTER;
            }
            let is_orphan = found.owner.is_closed() || found.heard.elapsed() > GONE_AFTER;
            let is_saved = is_orphan && saved.contains(volunteer);
            orphans.extend((is_orphan && !is_saved).then_some(*volunteer));
            !is_saved
        });
        orphans.dedup();
        orphans
    }
}
