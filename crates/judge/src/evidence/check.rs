//! Rechecking a verdict with nothing but the model: every row is measured again, and the test replayed.

use std::collections::BTreeSet;

use hearthmesh_model::Model;
use hearthmesh_protocol::{BadRowProof, RowProof};

use super::Evidence;

/// Why evidence is refused. Row proofs count from 1.
#[derive(Debug, thiserror::Error, PartialEq)]
pub enum BadEvidence {
    /// It does not parse.
    #[error("this is not an evidence file, or it is damaged, or a later release wrote it")]
    NotEvidence,
    /// The verifiers' signature is wrong.
    #[error("the pool's verifiers did not sign this; it was changed, or is from another pool")]
    Unsigned,
    /// There is nothing to check.
    #[error("this verdict blames nobody")]
    NoBlame,
    /// It was judged more loosely than promised.
    #[error("it was judged with a larger chance of false blame than the pool promises")]
    LooseBudget,
    /// A row proof's signature or proof fails.
    #[error("row proof {0}: {1}")]
    RowProof(usize, BadRowProof),
    /// A row proof is about someone else.
    #[error("row proof {0} is a hop of another volunteer, stage or model")]
    OtherHop(usize),
    /// A row proof's input rows are not those that its output row depends on.
    #[error("row proof {0} pairs its output with the wrong rows of the input")]
    OtherRows(usize),
    /// A row proof adds nothing to an earlier one.
    #[error("row proof {0} repeats an earlier one")]
    Repeated(usize),
    /// A supposed hit is none.
    #[error("row proof {0} is honest work: its drift is {1} times the noise bound")]
    InsideBound(usize, f32),
    /// What is stated of a row proof is not what recomputing it gives.
    #[error("row proof {0} does not have the drift that is stated")]
    Misstated(usize),
    /// All is true, and not enough.
    #[error("the row proofs do not add up to a verdict")]
    TooWeak,
}

impl Evidence {
    /// Whether the verdict follows from the rows that the volunteer signed. `recheck`, of the crate
    /// `audit`, gives the drift of one.
    pub fn check(
        &self,
        model: &Model,
        recheck: fn(&Model, &RowProof) -> Result<Option<f32>, BadRowProof>,
    ) -> Result<(), BadEvidence> {
        if !self.budget.is_strict(model) {
            return Err(BadEvidence::LooseBudget);
        }
        self.grounds().ok_or(BadEvidence::NoBlame)?;
        let mut requests = BTreeSet::new();
        for (hit, number) in self.proof.hits.iter().zip(1..) {
            let hop = &hit.row_proof.hop;
            let model = model.or_former(hop.model);
            let mut accused = self.accused().into_iter();
            if !accused.any(|(name, key)| (name.stage, key) == (hop.stage, hop.volunteer))
                || (hop.model, hop.width as usize) != (model.id(), model.width())
                || !model.has_class(hop.class)
            {
                return Err(BadEvidence::OtherHop(number));
            }
            let drift = recheck(model, &hit.row_proof)
                .map_err(|why| BadEvidence::RowProof(number, why))?
                .ok_or(BadEvidence::OtherRows(number))?;
            if drift <= 1.0 {
                return Err(BadEvidence::InsideBound(number, drift));
            }
            if hit.drift <= 1.0 || model.language().is_none() && hit.drift != drift {
                return Err(BadEvidence::Misstated(number));
            }
            if !requests.insert(hop.first) {
                return Err(BadEvidence::Repeated(number));
            }
        }
        let convicts = self.proof.convicts(&self.budget, self.threshold());
        convicts.then_some(()).ok_or(BadEvidence::TooWeak)
    }
}
