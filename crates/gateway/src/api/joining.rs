//! Where volunteers ask for their stages, and say what they have given.

use std::{num::NonZero, sync::Arc};

use axum::{Router, extract::DefaultBodyLimit, http::StatusCode, routing::put};
use bytes::Bytes;
use hearthmesh_dispatch::placement::{Applicant, View};
use hearthmesh_host::{
    http::Problem,
    joining::{Application, Offer, Placed, Sizing, Told, Unplaced},
};
use hearthmesh_protocol::{Invitation, Stage, decode, encode, message::Refusal, placed::LinkUse};

use super::{
    offers::Offers,
    state::{Api, Shared},
};

const BODY_BYTES_MAX: usize = 2_048;

pub fn routes() -> Router<Arc<Api>> {
    let place = async |api: Shared, body: Bytes| -> Result<Bytes, Problem> {
        let garbled = "this is not an offer of this pool's version; update the program";
        let (offer, binding): Application =
            decode(&body).map_err(|_| Problem::bad_request(garbled))?;
        // A ledger that has lost its name would refuse it, or give it another.
        if let Some(binding) = binding
            && !api.core.members.recover(&offer.invitation.with_terms(binding.terms), binding).await
        {
            return Ok(encode(&Placed::Err(Refusal::NotYet.into())));
        }
        Ok(encode(&match place(&api, offer) {
            // It may have become a member since this gateway last heard from the ledger.
            Err(Unplaced::Refused(Refusal::Expired)) if !api.core.has_lease() => {
                Err(Refusal::NotYet.into())
            }
            placed => placed,
        }))
    };
    Router::new()
        .route("/v1/retire", put(super::draining::retire))
        .route("/v1/join/place", put(place))
        .route("/v1/join/stages", put(count_stages))
        .route("/v1/join/given", put(note_given))
        .route_layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
}

fn place(api: &Api, Offer { invitation, stages, means, is_arriving }: Offer) -> Placed {
    let (Offers { placer, started, .. }, keyring) = (&api.offers, &api.node.keyring);
    let (claim, roster) = (invitation.terms.link_use(), api.core.roster());
    let pool = keyring.pool();
    let claim = claim.filter(|_| invitation.root == pool.root).ok_or(Refusal::ForeignInvitation)?;
    if !invitation.is_from(&pool) {
        let uses = roster.register.uses_of(claim.link);
        let own = uses.filter(|(it, _)| it.numbered(0) == claim.numbered(0)).map(|(_, it)| it);
        match own.max_by_key(|it| (it.terms == invitation.terms, it.member)) {
            None if api.core.has_lease() => return Err(Refusal::ForeignInvitation.into()),
            None => return Err(Refusal::NotYet.into()),
            Some(_) if roster.register.was_issued(&pool, &invitation) => {}
            // An issuer that format 2 replaced may be on no list, and its machines then cannot move.
            Some(last) => return Ok(invitation.with_terms(last.terms)),
        }
    }
    if claim.link.cell != api.node.cell() {
        return Err(Refusal::OtherCell(claim.link.cell).into());
    }
    if usize::from(stages.get()) > api.node.pool.stages {
        return Err(Unplaced::TooManyStages(api.node.pool.stages));
    }
    let applicant = Applicant {
        claim,
        last: (claim.number > 0).then_some(invitation.terms.stage),
        size: api.offers.size_of(means, stages.get().into()),
        stages: stages.get().into(),
        is_arriving,
    };
    // The secret in a use's terms shows that it is this machine's.
    let admit = |own: LinkUse, stage| {
        let terms = own.terms(stage);
        let key = roster.register.bound.get(&terms.serial).map(|it| it.key);
        keyring.admit(&invitation.with_terms(terms), key).map(drop)
    };
    let online = || api.core.online(roster.members.keys().copied());
    let view = View {
        roster: &roster,
        online: &online,
        has_majority: api.core.has_lease(),
        now_ms: started.elapsed().as_millis() as u64,
    };
    let placed = placer.lock().handle_offer(view, applicant, admit)?;
    let (own, stage) = placed.ok_or_else(|| api.offers.lack_of(means, applicant.stages))?;
    if applicant.last == Some(stage) {
        api.core.members.leave_other_names(own.terms(stage));
    }
    Ok(invitation.with_terms(own.terms(stage)))
}

async fn count_stages(api: Shared, body: Bytes) -> Result<Bytes, Problem> {
    let (invitation, all): Sizing =
        decode(&body).map_err(|_| Problem::bad_request("this is not a machine's size"))?;
    let allowed = (1..=stages_allowed(&api, invitation)).zip(all);
    let most = allowed.filter(|(stages, means)| api.offers.fills_cards(*means, *stages)).last();
    Ok(encode(&most.and_then(|it| NonZero::new(it.0 as u8)).unwrap_or(NonZero::<u8>::MIN)))
}

/// The most for which the holder of this `invitation` could have names, at the cost of no further use of its link.
fn stages_allowed(api: &Api, invitation: Invitation) -> usize {
    let (roster, stages) = (api.core.roster(), api.node.pool.stages);
    let claim = invitation.terms.link_use();
    let Some(claim) = claim.filter(|it| roster.register.has_one_use_a_machine(it.link)) else {
        return 1;
    };
    let bindings = roster.register.bindings_of_machine(invitation.terms);
    let Some(last) = bindings.filter_map(|it| it.terms.link_use()).max_by_key(|it| it.offset())
    else {
        return stages;
    };
    let further = claim.at_offset(last.offset() + 1).numbered(last.number).terms(Stage::FIRST);
    let may_grow = api.node.keyring.admit(&invitation.with_terms(further), None).is_ok()
        && matches!(roster.admit_use(further), Ok(()) | Err(Refusal::NotYet))
        && !roster.names_of_machine(further).any(|(_, it)| it.orders.is_marked());
    if may_grow { stages } else { stages.min(last.offset() + 1) }
}

async fn note_given(api: Shared, body: Bytes) -> Result<StatusCode, Problem> {
    let (pass, given): Told =
        decode(&body).map_err(|_| Problem::bad_request("this is not a volunteer's count"))?;
    let register = api.node.keyring.register();
    let bound = register.bound.get(&pass.invitation.terms.serial).map(|it| it.key);
    let key = bound.filter(|key| pass.holder() == Some(*key));
    let key = key.ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, "this is no member"))?;
    api.offers.totals.note(key, given);
    Ok(StatusCode::NO_CONTENT)
}
