//! An answer that is to be compared with the reference.

use hearthmesh_model::{Class, Element, Tensor};
use hearthmesh_protocol::{Roster, StageSet};
use serde::Deserialize;

/// Honest coarse volunteers move a token's logit by less than this, in nats.
const COARSE_TOLERANCE: f32 = 1.0;

/// An answer, as its user gives it back.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Given {
    /// Its tokens.
    pub token_ids: Vec<u32>,
    /// Their log-probabilities, to be compared too.
    pub logprobs: Option<Vec<f32>>,
    /// Its response's `created`, which a template may have written into its prompt.
    pub created: Option<u32>,
    /// Which of its request's choices it was.
    #[serde(default)]
    pub choice: usize,
    /// Whether its request says all that its picks depended on.
    #[serde(skip)]
    pub can_replay: bool,
    /// Its response's `exact`: whether it is to be the reference's bit for bit.
    pub exact: Option<bool>,
}

impl Given {
    /// How far a logit may be from the reference's, in nats.
    pub fn tolerance(&self) -> f32 {
        if self.exact == Some(true) { 0.0 } else { COARSE_TOLERANCE }
    }

    /// The session's `rows`, once for each reference that its tokens may have come by. A converted pool
    /// has a second one, in `f32`, if its `roster` allows a coarse route. An answer can move between the two.
    pub fn inputs(&self, rows: Tensor, roster: &Roster) -> Vec<Tensor> {
        let coarse = roster.members.values().filter(|it| it.class != Class::Exact);
        let stages: StageSet = coarse.map(|it| it.name.stage).collect();
        let may_be_coarse =
            self.exact != Some(true) && stages == StageSet::first(roster.stages_joined());
        match may_be_coarse && rows.element() == Element::Int8 {
            true => vec![Tensor::round(&rows.unpack(), Element::F32), rows],
            false => vec![rows],
        }
    }
}
