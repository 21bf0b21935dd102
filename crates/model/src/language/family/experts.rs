//! The keys of a mixture of experts, which all such families share.

use super::{Architecture, Keys};
use crate::ModelError;

/// A layer has `count` feed-forward blocks. A row goes to the `chosen` that its router scores highest,
/// and their results are weighted by the softmax of those scores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Experts {
    /// In each layer.
    pub count: usize,
    /// For each row.
    pub chosen: usize,
    /// Whether the last stands apart, and takes every row with the sigmoid of its score.
    pub shares_last: bool,
}

impl Experts {
    /// How many there are to choose from.
    pub fn offered(self) -> usize {
        self.count - usize::from(self.shares_last)
    }
}

pub(super) fn are_named(keys: &Keys) -> bool {
    keys.number("expert_count") > Some(1.0)
}

pub(super) fn read(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    let (count, chosen) = (keys.size("expert_count")?, keys.size("expert_used_count")?);
    if chosen > count {
        return Err(keys.unusable("expert_used_count"));
    }
    // With 1 these say: a softmax, over the chosen, unscaled, and among all experts.
    for name in ["gating_func", "weights_norm", "weights_scale", "group_count", "group_used_count"]
    {
        let key = format!("expert_{name}");
        if keys.number(&key).is_some_and(|it| it != 1.0) {
            let why = format!("it routes rows in another way (`{}`)", keys.full(&key));
            return Err(ModelError::Unsupported(why));
        }
    }
    model.hidden = keys.size_or("expert_feed_forward_length", model.hidden)?;
    model.experts = Some(Experts { count, chosen, shares_last: false });
    Ok(())
}
