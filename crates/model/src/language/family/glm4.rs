//! GLM 4, where it is dense: a norm after each branch.

use super::{Architecture, Keys, Pairing};
use crate::{
    ModelError,
    language::layer::{ATTEND, GATE, Operator::*},
};

pub(super) fn depart(model: &mut Architecture, _: &Keys) -> Result<(), ModelError> {
    model.pairing = Pairing::Adjacent;
    model.layer = &[
        Residual(&[Norm("attn_norm"), ATTEND, Product("attn_output"), Norm("post_attention_norm")]),
        Residual(&[Norm("ffn_norm"), GATE, Product("ffn_down"), Norm("post_ffw_norm")]),
    ];
    Ok(())
}
