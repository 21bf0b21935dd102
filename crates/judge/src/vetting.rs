//! What the ledger does not take a gateway's word for.
//!
//! Invariant: whatever blames, publishes a stop, admits or revokes reaches the judge only with the signature of a key
//! that the pool file in the ledger lists for that, and no gateway holds such a key. A verifier
//! checks its own revocations, which may be of an issuer since replaced, and a silence may be signed by
//! an auditor since replaced. So may a hit on a former model, if that was as a routine.

use hearthmesh_protocol::{
    Attestation, Audit, Batch, BatchId, Finding, Notice, Outcome, Peer, Pool, PublicKey, Report,
    Roster, Rules,
};

/// Whether a `batch` of version 1 is not to be applied until its gateway has sent it anew. So it is if the signers of its hits
/// were looked up in another pool file than the ledger's, since [`vet`] would take out what a present auditor
/// can sign again.
pub fn must_wait(roster: &Roster, batch: &Batch) -> bool {
    batch.reports.iter().any(|report| match *report {
        Report::Edition(edition) => {
            roster.register.pool.as_ref().is_some_and(|it| it.edition != edition)
        }
        _ => false,
    })
}

/// Takes out of `batch` all that lacks its signatures, in the pool that has this `root`.
pub fn vet(root: PublicKey, roster: &Roster, batch: &mut Batch) {
    let (register, batch_id) = (&roster.register, batch.id);
    // The log of version 1 has only the gateway's date.
    let date_ms = batch.reports.iter().fold(batch.time_ms, |date_ms, report| match report {
        Report::Dated(median_ms) => *median_ms,
        _ => date_ms,
    });
    batch.reports.retain_mut(|report| match (report, &register.pool) {
        (Report::Notice(Notice::Pool(next)), _) => next.root == root,
        (Report::Notice(_), _) if batch_id.gateway == BatchId::VERIFIER => true,
        (_, None) => false,
        (Report::Notice(notice), Some(pool)) => notice.is_from(pool),
        (Report::Enrol(it), Some(pool)) => {
            register.admit(pool, (&it.invitation, Some(it.key)), date_ms).is_ok()
        }
        (Report::Bound(binding), Some(pool)) => binding.is_from(pool.evidence),
        (Report::Audit(audit), Some(pool)) => {
            let mut hops = std::mem::take(&mut audit.findings.hops);
            // Once for each stage, or one hit could be listed many times over.
            let is_in_order = hops.is_sorted_by(|a, b| a.stage < b.stage);
            hops.retain(|hop| is_in_order && stands(pool, roster, audit, hop));
            audit.findings.witnessed =
                hops.iter().filter_map(|it| witness(pool, roster, audit, it)).collect();
            audit.findings.hops = hops;
            true
        }
        _ => true,
    });
}

/// Whether a finding is no hit, or one that enough auditors signed against that very member's key.
fn stands(pool: &Pool, roster: &Roster, audit: &Audit, hop: &Finding) -> bool {
    let needed = match hop.outcome {
        Outcome::Within(_) | Outcome::Unseen => return true,
        Outcome::Beyond { .. } => pool.auditors_needed(),
    };
    let member = audit.route.get(hop.stage.position()).and_then(|id| roster.members.get(id));
    let Some(member) = member.filter(|it| it.name.stage == hop.stage) else { return false };
    if let Outcome::Beyond { row_proof, .. } = &hop.outcome
        && (row_proof.hop.volunteer, row_proof.hop.first) != (member.key, audit.first)
    {
        return false;
    }
    let signers = pool.auditors.iter().map(|it| it.key).filter(|auditor| {
        let mut all = audit.findings.attestations.iter();
        all.find(|it| (it.stage, it.auditor) == (hop.stage, *auditor))
            .is_some_and(|it| it.covers(hop, audit.request, member.key))
    });
    signers.take(needed).count() == needed
        || roster.register.rules >= Rules::V3
            && hop.is_attested_by_retired(pool, &audit.findings.attestations)
}

/// An auditor's signature on a finding that bears on a stop, against that very member's key.
/// Nobody can sign again for a silence, so a replaced key will do for one. That gives no thief anything: an honest
/// gateway got the signature while the key was listed, and a stolen one can have a true one for the asking.
fn witness(pool: &Pool, roster: &Roster, audit: &Audit, hop: &Finding) -> Option<Attestation> {
    let signed = *audit.findings.witnessed.iter().find(|it| it.stage == hop.stage)?;
    let member = roster.members.get(audit.route.get(hop.stage.position())?)?;
    let is_listed = Peer::index_in(&pool.auditors, signed.auditor).is_some();
    let was_listed = roster.register.auditors_ever.contains(&signed.auditor);
    let is_good = audit.findings.bears_on_stop(hop, audit.exact.contains(hop.stage))
        && (is_listed || hop.outcome == Outcome::Unseen && was_listed)
        && signed.covers(hop, audit.request, member.key);
    is_good.then_some(signed)
}
