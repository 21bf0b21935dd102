//! Rechecking a verdict with nothing but the model: every row is recomputed, and the test replayed.

use std::{collections::BTreeSet, sync::Arc};

use hearthmesh_model::{Block, Matrix, Model};
use hearthmesh_protocol::{BadExhibit, Exhibit};

use super::Evidence;

/// Why evidence is refused. Exhibits count from 1.
#[derive(Debug, thiserror::Error, PartialEq)]
pub enum BadEvidence {
    /// It does not parse.
    #[error("this is not an evidence file, or it is damaged")]
    NotEvidence,
    /// The authority's signature is wrong.
    #[error("the pool's authority did not sign this; it was changed, or is from another pool")]
    Unsigned,
    /// There is nothing to check.
    #[error("this verdict blames nobody")]
    NoBlame,
    /// It was judged more loosely than promised.
    #[error("it was judged with a larger chance of false blame than the pool promises")]
    LooseBudget,
    /// An exhibit's signature or proof fails.
    #[error("exhibit {0}: {1}")]
    Exhibit(usize, BadExhibit),
    /// An exhibit is about someone else.
    #[error("exhibit {0} is a hop of another volunteer, stage or model")]
    OtherHop(usize),
    /// An exhibit's input rows are not those that its output row depends on.
    #[error("exhibit {0} pairs its output with the wrong rows of the input")]
    OtherRows(usize),
    /// An exhibit adds nothing to an earlier one.
    #[error("exhibit {0} repeats an earlier one")]
    Repeated(usize),
    /// A supposed hit is none.
    #[error("exhibit {0} is honest work: its drift is {1} times the noise bound")]
    InsideBound(usize, f32),
    /// What is stated of an exhibit is not what recomputing it gives.
    #[error("exhibit {0} does not have the drift that is stated")]
    Misstated(usize),
    /// All is true, and not enough.
    #[error("the exhibits do not add up to a verdict")]
    TooWeak,
}

/// An exhibit whose rows are those that the accused signed for.
struct Shown {
    block: Arc<dyn Block>,
    input: Matrix,
    output: Matrix,
}

impl Evidence {
    /// Whether the verdict follows from the rows that the volunteer signed.
    pub fn check(&self, model: &Model) -> Result<(), BadEvidence> {
        if !self.budget.is_strict(model) {
            return Err(BadEvidence::LooseBudget);
        }
        self.grounds().ok_or(BadEvidence::NoBlame)?;
        let mut requests = BTreeSet::new();
        for (hit, number) in self.proof.hits.iter().zip(1..) {
            let Shown { block, input, output } = self.show(&hit.exhibit, number, model)?;
            let drifts = block.drift(&input, &output, hit.exhibit.hop.class);
            let drift = drifts[input.rows() - 1].min(f32::MAX);
            if drift <= 1.0 {
                return Err(BadEvidence::InsideBound(number, drift));
            }
            if hit.drift <= 1.0 || model.language().is_none() && hit.drift != drift {
                return Err(BadEvidence::Misstated(number));
            }
            if !requests.insert(hit.exhibit.hop.request) {
                return Err(BadEvidence::Repeated(number));
            }
        }
        self.proof
            .convicts(&self.budget, self.threshold())
            .then_some(())
            .ok_or(BadEvidence::TooWeak)
    }

    fn show(&self, exhibit: &Exhibit, number: usize, model: &Model) -> Result<Shown, BadEvidence> {
        let hop = &exhibit.hop;
        let accused = (self.key, self.name.stage, model.id(), model.width());
        if (hop.volunteer, hop.stage, hop.model, hop.width as usize) != accused
            || !model.has_class(hop.class)
        {
            return Err(BadEvidence::OtherHop(number));
        }
        let block = model.block(hop.stage.position());
        let shown = exhibit.input_rows.start as usize..exhibit.input_rows.end as usize;
        if shown != block.rows_needed(exhibit.row as usize) {
            return Err(BadEvidence::OtherRows(number));
        }
        let (input, output) = exhibit.open().map_err(|why| BadEvidence::Exhibit(number, why))?;
        Ok(Shown { block: block.seeded(exhibit.seed).unwrap_or(block), input, output })
    }
}
