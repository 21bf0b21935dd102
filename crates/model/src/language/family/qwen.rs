//! Qwen 2, which has the usual layer with biases, and Qwen 3, which normalises each head.

use super::{Architecture, Keys, experts};
use crate::{
    ModelError,
    language::layer::{
        ATTEND_WITH_NORMS, FEED_FORWARD, MIXTURE,
        Operator::{self, *},
    },
};

const ATTENTION: Operator =
    Residual(&[Norm("attn_norm"), ATTEND_WITH_NORMS, Product("attn_output")]);

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    match keys.family {
        "qwen3" => model.layer = &[ATTENTION, FEED_FORWARD],
        "qwen3moe" => {
            model.layer = &[ATTENTION, MIXTURE];
            experts::read(model, keys)?;
        }
        _ => {}
    }
    Ok(())
}
