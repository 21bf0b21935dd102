//! Tests somebody else's hit from its row proof alone. Whoever made the proof may be lying.

use hearthmesh_model::Model;
use hearthmesh_protocol::RowProof;

use crate::recheck;

/// Whether the volunteer signed this row, and it is beyond the bound of `model`.
pub fn is_hit(model: &Model, row_proof: &RowProof, stated_drift: f32) -> bool {
    let (hop, model) = (&row_proof.hop, model.or_former(row_proof.hop.model));
    // A stage that cannot be read is left to end the process. To say no would clear a cheater.
    let is_own = (hop.model, hop.width as usize) == (model.id(), model.width())
        && hop.stage.position() < model.stages()
        && model.has_class(hop.class);
    // Evidence that misstates it would be refused.
    let is_stated = |drift| model.language().is_some() || drift == stated_drift.min(f32::MAX);
    is_own
        && stated_drift > 1.0
        && matches!(recheck(model, row_proof), Ok(Some(drift)) if drift > 1.0 && is_stated(drift))
}
