//! gpt-oss: experts with a clamped activation, a sink for each head, and a window in every other layer.

use super::{Activation, Architecture, Keys, WINDOW, experts};
use crate::{
    ModelError,
    language::layer::{ATTENTION, EXPERTS, Operator::*},
};

pub(super) const NAME: &str = "gpt-oss";

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    model.layer = &[ATTENTION, Residual(&[Norm("post_attention_norm"), EXPERTS])];
    model.activation = Activation::Clamped;
    model.has_sinks = true;
    experts::read(model, keys)?;
    model.alternate(2).global.window = Some(keys.size(WINDOW)?);
    Ok(())
}
