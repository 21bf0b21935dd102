//! The description of a split model, which every role reads first.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{convert::Weights, usual::Calibration};
use crate::{ModelError, STAGES_MAX, STAGES_MIN};

/// What `manifest.json` holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The model's own name.
    pub name: String,
    /// Whether that is only the name of the folder that it came in, and so no part of its id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_named_by_folder: bool,
    /// GGUF's name for its architecture.
    pub family: String,
    /// The values in a row.
    pub width: usize,
    /// The most rows in a session.
    pub context_length: usize,
    /// What its files were converted to, if they were. Then `exact` is the integer arithmetic.
    // Left out otherwise, so that such a manifest keeps its hash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weights: Option<Weights>,
    /// Whether no coarse class may serve it. So it is with a mixture of experts: the least drift can send
    /// a row to another expert, which no noise bound could allow for and still be tight.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_exact_only: bool,
    /// The embedding, the final norm, the head and the tokenizer.
    pub ends: Part,
    /// In their order.
    pub stages: Vec<Part>,
    /// One for each stage.
    pub calibration: Vec<Arc<Calibration>>,
}

/// One file of a split model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// The layers that it holds, by their numbers in the whole model.
    pub layers: Range<usize>,
    /// Its name in the model's folder.
    pub file: String,
    /// Its size.
    pub bytes: u64,
    /// The BLAKE3 hash of its bytes.
    #[serde(with = "hex")]
    pub blake3: [u8; 32],
}

impl Manifest {
    /// Its name in the model's folder.
    pub const FILE: &str = "manifest.json";

    /// Reads one. Its files' names are checked, so they are safe to join to a folder's.
    pub fn parse(json: &[u8]) -> Result<Self, ModelError> {
        let damaged = |why| ModelError::Damaged(format!("its manifest {why}"));
        let manifest: Self = serde_json::from_slice(json)
            .map_err(|error| damaged(format!("cannot be read: {error}")))?;
        let Self { ends, stages, calibration, width, .. } = &manifest;
        calibration.iter().for_each(|it| it.assert_intact());
        let named = stages.iter().enumerate().all(|(at, it)| {
            [Part::name(Some(at)), Part::converted_name(Some(at))].contains(&it.file)
        });
        let calibrated =
            calibration.len() == stages.len() && calibration.iter().all(|it| it.fits(*width));
        if !((STAGES_MIN..=STAGES_MAX).contains(&stages.len())
            && named
            && ends.file == Part::name(None))
        {
            return Err(damaged("names the wrong files".into()));
        }
        if calibrated { Ok(manifest) } else { Err(damaged("has a faulty calibration".into())) }
    }

    /// What [`Self::parse`] reads.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("plain data")
    }

    /// The hash of all of it, which the pool file holds.
    pub fn hash(&self) -> [u8; 32] {
        blake3::hash(&self.to_json()).into()
    }

    /// The hash of all but the calibration, whose last bits depend on the processor. So the
    /// original file, split again anywhere, has the same id.
    pub fn id(&self) -> [u8; 32] {
        let name = if self.is_named_by_folder { String::new() } else { self.name.clone() };
        Self { name, calibration: Vec::new(), ..self.clone() }.hash()
    }
}

impl Part {
    /// The file of the stage at that position, or else of the ends.
    pub(super) fn name(position: Option<usize>) -> String {
        position.map_or("ends.gguf".into(), |position| format!("stage-{}.gguf", position + 1))
    }

    /// The same for a converted model. No other program can read such a stage, so the usual name is left
    /// for the file that a `--backend` loads.
    pub(super) fn converted_name(position: Option<usize>) -> String {
        position.map_or(Self::name(None), |position| format!("stage-{}.int.gguf", position + 1))
    }
}
