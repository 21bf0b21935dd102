//! The way from a model's files to the [`Block`]s that audits use.

use std::{fs::File, io::Read, path::Path, sync::Arc};

use hearthmesh_model::{
    Language, Model, ModelError,
    language::{
        self, Architecture, Gguf,
        convert::{Options, Quality, is_hub_folder, name_of_folder, open_hub_folder},
    },
};

use crate::{
    Block, StandIn, Transformer, calibration, conversions::Conversions, converted::Converted,
};

/// What a [`Model`] can do with the help of shadows. Splitting one measures each stage's usual error.
pub trait Calibrated: Sized {
    /// The built-in language model with random weights. Panics unless it can have `stages` stages.
    fn tiny(stages: usize) -> Self;

    /// Splits a language model's file that is in memory into `stages` stages.
    fn split(whole: Gguf, stages: usize) -> Result<Self, ModelError>;

    /// As [`Model::open`], but a GGUF file, or the word `tiny`, is split into `stages` stages.
    fn open_or_split(path: &Path, stages: usize) -> Result<Self, ModelError>;

    /// Converts a GGUF file, a folder of safetensors, or the word `tiny`, to integers in `stages` stages.
    /// The result is cached for this user.
    fn convert(
        path: &Path,
        stages: usize,
        options: impl Into<Options>,
    ) -> Result<(Self, Quality), ModelError>;

    /// The block at `position`, which counts from 0. Panics past the last, or if a language
    /// model's stage cannot be read: [`Model::exact`] says why.
    fn block(&self, position: usize) -> Arc<dyn Block>;

    /// A language model's stage in `f32`, with what only such blocks have.
    fn transformer(&self, position: usize) -> Transformer;
}

impl Calibrated for Model {
    fn tiny(stages: usize) -> Self {
        Self::split(language::tiny(), stages).expect("2 to 16 stages")
    }

    fn split(whole: Gguf, stages: usize) -> Result<Self, ModelError> {
        Ok(Language::split(move || Ok(whole.clone()), stages, calibration::measure)?.into())
    }

    fn open_or_split(path: &Path, stages: usize) -> Result<Self, ModelError> {
        if path == Path::new("tiny") {
            return Self::split(language::tiny(), stages);
        }
        if is_hub_folder(path) {
            let why = "a folder of safetensors is only served converted, as w8 or w4";
            return Err(ModelError::Unsupported(why.into()));
        }
        if is_gguf(path) {
            Architecture::of(&Gguf::open(path)?)?.warn_of_less_context();
            let path = path.to_owned();
            return Ok(
                Language::split(move || Gguf::open(&path), stages, calibration::measure)?.into()
            );
        }
        Self::open(path)
    }

    fn convert(
        path: &Path,
        stages: usize,
        options: impl Into<Options>,
    ) -> Result<(Self, Quality), ModelError> {
        let whole = match path {
            _ if path == Path::new("tiny") => language::tiny(),
            _ if is_hub_folder(path) => open_hub_folder(path)?,
            _ if is_gguf(path) || !path.exists() => Gguf::open(path)?,
            _ => {
                return Err(ModelError::Unsupported(
                    "only a GGUF file or a folder of safetensors can be converted".into(),
                ));
            }
        };
        Architecture::of(&whole)?.warn_of_less_context();
        let (mut language, quality) = convert(&whole, stages, &options.into())?;
        if is_hub_folder(path) {
            language = language.named_by_folder(name_of_folder(path)?);
        }
        Ok((language.into(), quality))
    }

    fn block(&self, position: usize) -> Arc<dyn Block> {
        match self.language() {
            Some(_) if self.is_converted() => Arc::new(Converted::new(self.clone(), position)),
            Some(_) => Arc::new(self.transformer(position)),
            None => Arc::new(StandIn::new(self.weights(position).clone())),
        }
    }

    fn transformer(&self, position: usize) -> Transformer {
        Transformer::of(self, position)
    }
}

/// `whole` in integers, from this user's cache if it is there.
pub(crate) fn convert(
    whole: &Gguf,
    stages: usize,
    options: &Options,
) -> Result<(Language, Quality), ModelError> {
    let anew = || {
        Language::convert(whole, stages, options, hearthmesh_text::sessions, calibration::measure)
    };
    match Conversions::for_source(whole) {
        Some(cache) => cache.get(whole, (stages, options.weights), anew),
        None => anew(),
    }
}

pub(crate) fn is_gguf(path: &Path) -> bool {
    let mut magic = [0; 4];
    let begun = File::open(path).and_then(|mut file| file.read_exact(&mut magic));
    begun.is_ok() && magic == *b"GGUF" || path.extension().is_some_and(|it| it == "gguf")
}
