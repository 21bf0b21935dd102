//! The form in which a new pool serves its model.

use std::{fmt, path::Path, str::FromStr};

use hearthmesh_model::{
    Model, ModelError,
    language::{
        Gguf,
        convert::{
            Options, Quality, Weights, has_integer_shape, is_hub_folder,
            open_hub_folder_as_in_format_2,
        },
        usual_input,
    },
};
use serde::Deserialize;

use crate::{
    Calibrated,
    calibrated::{convert, is_gguf},
};

/// What `init --weights` and a scenario's `pool.weights` ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Form {
    /// Converted, so that `exact` is the integer arithmetic.
    Integers(Weights),
    /// The file's own weights, so that `exact` is the `f32` reference.
    Original,
}

/// What became of a model on its way into a pool. It displays as a sentence for the operator.
#[derive(Clone, Debug)]
pub enum Formed {
    /// It was converted, and lost so much.
    Converted(Weights, Quality),
    /// The integer arithmetic cannot compute a model of its shape, and nobody insisted.
    Misfit,
    /// That was asked for, or it is the stand-in, or a pool's folder.
    Unchanged,
}

impl Form {
    /// The model at `path` in `stages` stages. A language model is converted to W8, unless another form is `asked` for.
    pub fn open(
        asked: Option<Self>,
        path: &Path,
        stages: usize,
    ) -> Result<(Model, Formed), ModelError> {
        Self::open_with_scratch(asked, path, stages, None)
    }

    /// The same, but converted files wait in the folder `scratch`, if there is one, and not in memory.
    pub fn open_with_scratch(
        asked: Option<Self>,
        path: &Path,
        stages: usize,
        scratch: Option<&Path>,
    ) -> Result<(Model, Formed), ModelError> {
        let unconverted = |why| Ok((Model::open_or_split(path, stages)?, why));
        let weights = match asked {
            Some(Self::Integers(weights)) => weights,
            None if is_gguf(path) && !has_integer_shape(&usual_input(&Gguf::open(path)?)?.0) => {
                return unconverted(Formed::Misfit);
            }
            None if Self::is_source(path) => Weights::default(),
            None | Some(Self::Original) => return unconverted(Formed::Unchanged),
        };
        let options = Options { scratch: scratch.map(Into::into), ..weights.into() };
        let (model, quality) = Model::convert(path, stages, options)?;
        Ok((model, Formed::Converted(weights, quality)))
    }

    /// The model at `path`, in the form that has this `id` if any does. W4 is not tried, since
    /// its bytes may differ between machines.
    pub fn find(id: [u8; 32], path: &Path, stages: usize) -> Result<Model, ModelError> {
        if !Self::is_source(path) {
            return Model::open(path);
        }
        // Splitting is by far the quicker to try.
        let model = match Model::open_or_split(path, stages) {
            Ok(original) if original.id() == id => Ok(original),
            _ => Self::open(None, path, stages).map(|(model, _)| model),
        };
        if is_hub_folder(path) && !model.as_ref().is_ok_and(|it| it.id() == id) {
            let whole = open_hub_folder_as_in_format_2(path)?;
            return Ok(convert(&whole, stages, &Options::default())?.0.into());
        }
        model
    }

    /// Whether `path` is a whole language model, as its makers publish it.
    pub fn is_source(path: &Path) -> bool {
        path == Path::new("tiny") || is_hub_folder(path) || is_gguf(path)
    }
}

impl FromStr for Form {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.eq_ignore_ascii_case("original") {
            return Ok(Self::Original);
        }
        text.parse().map(Self::Integers).map_err(|_| format!("`{text}` is not w8, w4 or original"))
    }
}

impl TryFrom<String> for Form {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Formed {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Converted(weights, quality) => write!(to, "Converted to {weights}, with {quality}."),
            Self::Misfit => to.write_str(
                "Not converted, since the integer arithmetic needs rows of a multiple of 32 values and \
                 heads of a multiple of 16. So `exact` is slower, and runs on no GPU.",
            ),
            Self::Unchanged => to.write_str("The model is served as it is."),
        }
    }
}
