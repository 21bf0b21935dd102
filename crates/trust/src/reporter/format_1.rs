//! Turns the batches that format 1 left in a gateway's spool, or in copies of it, into records.
//!
//! Invariant: a finding's number follows from its batch's, so it counts once however often it is imported.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hearthmesh_protocol::{
    Author, Ban, Batch, Binding, Found, FromRun, Identity, Notice, Parcel, Record, Report,
    VolunteerId,
};

use super::served::{Served, is_finding};

/// No batch had 2^20 reports.
const REPORT_BITS: u32 = 20;

/// A batch as format 1 stored it, with the pieces of its proofs behind their hashes.
pub type SpooledBatch = (Batch, Vec<([u8; 32], Bytes)>);

/// The records that say what these `batches` did, signed with the gateway's `key` under this `edition` of the pool
/// file. Their ids are read by the `bindings`, of which a later one overrides an earlier one.
pub fn import_spool(
    mut batches: Vec<SpooledBatch>,
    bindings: &[Binding],
    (key, edition): (&Identity, u64),
) -> Vec<Parcel> {
    batches.sort_by_key(|(batch, _)| batch.id);
    batches.dedup_by_key(|(batch, _)| batch.id);
    let runs = batches.chunk_by(|(a, _), (b, _)| a.id.incarnation == b.id.incarnation);
    runs.flat_map(|run| import_run(run, bindings, (key, edition))).collect()
}

fn import_run(
    batches: &[SpooledBatch],
    bindings: &[Binding],
    (key, edition): (&Identity, u64),
) -> Vec<Parcel> {
    let (mut served, mut counted) = (Served::default(), BTreeSet::new());
    let (mut parcels, mut last_author) = (Vec::new(), None);
    bindings.iter().for_each(|it| served.name(it.member, it.key, Some(it)));
    for spooled in batches {
        let Batch { id, time_ms, reports, .. } = with_whole_proofs(spooled);
        let author = Author { gateway: id.gateway, run: id.incarnation, time_ms };
        last_author = Some(author);
        counted.extend(hops_begun(&reports, &served).filter_map(|(id, it)| served.count(id, it)));
        for (at, report) in (0..).zip(reports) {
            if let Report::Notice(Notice::Revoke(serial, signature)) = report {
                parcels.push(Record::Ban(Ban::Revocation(serial, signature)).into());
            } else if is_finding(&report)
                && let Some((subjects, observation)) = served.describe(report)
            {
                let number = id.sequence << REPORT_BITS | at;
                let found = Found { number, edition, subjects, observation };
                parcels.push(Parcel::of_finding(author, found, key));
            }
        }
    }
    parcels.extend(last_author.map(|author| {
        let counts = served.counts(author.run, counted.iter());
        Record::Counts(FromRun::sign(author, counts, key)).into()
    }));
    parcels
}

/// The hops that these `reports` tell of beyond those `served` so far: their own, and those of lost batches before them.
fn hops_begun(
    reports: &[Report],
    served: &Served,
) -> impl Iterator<Item = (VolunteerId, u64)> + use<> {
    let mut begun = Vec::new();
    for report in reports {
        match report {
            Report::Begun(counts) => begun.extend(counts.iter().map(|(id, it)| (*id, it.begun))),
            Report::Follows(_, before) => begun.extend(
                before.iter().map(|(id, hops)| (*id, hops.saturating_sub(served.begun(*id)))),
            ),
            _ => {}
        }
    }
    begun.into_iter()
}

fn with_whole_proofs((batch, pieces): &SpooledBatch) -> Batch {
    let (mut batch, pieces) = (batch.clone(), BTreeMap::from_iter(pieces.iter().cloned()));
    for row_proof in batch.row_proofs_mut() {
        let own = row_proof.attachments.iter().filter_map(|it| pieces.get(&it.hash).cloned());
        row_proof.attach(&mut &Vec::from_iter(own).concat()[..]);
    }
    batch
}
