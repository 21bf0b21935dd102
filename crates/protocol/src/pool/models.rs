//! The models that a pool has served. Hits and evidence outlast a change of model, so the pool file keeps them all.

use hearthmesh_model::KnownAnswers;
use serde::{Deserialize, Serialize};

use crate::{Pool, Stage, Trail};

/// The fields of a [`Pool`] that change with its model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolModel {
    /// As [`Pool::manifest`].
    #[serde(with = "hex")]
    pub manifest: Vec<u8>,
    /// As [`Pool::model`].
    #[serde(with = "hex")]
    pub model: [u8; 32],
    /// As [`Pool::width`].
    pub width: usize,
    /// As [`Pool::max_rows`].
    pub max_rows: usize,
    /// As [`Pool::reference`].
    pub reference: KnownAnswers,
}

impl Pool {
    /// The model that it serves.
    pub fn present_model(&self) -> PoolModel {
        let Self { manifest, model, width, max_rows, reference, .. } = self.clone();
        PoolModel { manifest, model, width, max_rows, reference }
    }

    /// Whether it has changed to this `model`, which was not converted. A node starts afresh on that with its old
    /// options, and those for integers must not stop it.
    pub fn has_left_integers(&self, model: &hearthmesh_model::Model) -> bool {
        !self.former_models.is_empty() && !model.is_converted()
    }

    /// The id of the model that it was founded with.
    pub fn first_model(&self) -> [u8; 32] {
        self.former_models.first().map_or(self.model, |it| it.model)
    }

    /// The former model for which the hops of `trail` were signed, if any.
    pub fn former_model_of(&self, trail: &Trail) -> Option<[u8; 32]> {
        let is_signed =
            |id: &[u8; 32]| trail.ticket.check(*id, Stage::FIRST, &trail.signed_hops).is_ok();
        self.former_models.iter().map(|it| it.model).filter(|id| *id != self.model).find(is_signed)
    }

    /// The same pool with `next` in the place of its model, unsigned.
    pub fn serving(&self, next: PoolModel) -> Self {
        let PoolModel { manifest, model, width, max_rows, reference } = next;
        let mut pool = Self { manifest, model, width, max_rows, reference, ..self.clone() };
        pool.former_models.push(self.present_model());
        pool
    }

    /// As it was while it served the model with this `id`, or else as it is.
    pub fn while_serving(&self, id: [u8; 32]) -> Self {
        let former = self.former_models.iter().rfind(|it| it.model == id && id != self.model);
        former.map_or_else(|| self.clone(), |it| self.serving(it.clone()))
    }
}
