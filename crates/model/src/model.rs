//! The stages' weights, and their file.
//!
//! Thousands of volunteers on one machine open the same file, so weights are used where they are
//! mapped: all share one copy, and a stage that a process never runs costs it no memory.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    path::Path,
    sync::Arc,
};

use memmap2::{Mmap, MmapMut};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use safetensors::{Dtype, SafeTensorError, SafeTensors, tensor::TensorView};

use crate::{
    Block, Class, Language, STAGES_DEFAULT, STAGES_MAX, STAGES_MIN, StandIn, WIDTH_MIN, Weights,
    language::{self, Manifest},
    stand_in::WEIGHT_STEPS,
};

/// Why a model file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ModelError {
    /// It could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It is not in the safetensors format.
    #[error("not a safetensors file: {0}")]
    Format(#[from] SafeTensorError),
    /// A GGUF file or a manifest contradicts itself.
    #[error("{0}")]
    Damaged(String),
    /// It may be a sound model, but not one that can be served so.
    #[error("{0}")]
    Unsupported(String),
    /// A tensor is missing, or has the wrong type or shape.
    #[error("`{0}` must be an aligned F32 matrix, width by twice that (`down` the other way)")]
    Tensor(String),
    /// The rows are narrower than [`WIDTH_MIN`].
    #[error("its rows have {0} values, and the noise bound needs at least {WIDTH_MIN}")]
    Narrow(usize),
    /// A class would have to round a weight.
    #[error("`{0}` has a weight that {1} cannot hold; round all weights to bf16 and then to fp16")]
    Inexact(String, Class),
}

/// The stand-in or a language model, with all its stages. Cheap to clone.
#[derive(Clone)]
pub struct Model {
    id: [u8; 32],
    kind: Kind,
}

#[derive(Clone)]
enum Kind {
    StandIn(Vec<Arc<StandIn>>),
    Language(Arc<Language>),
}

/// Each matrix's name and shape, in the order in which they are hashed.
fn layout(width: usize, stages: usize) -> impl Iterator<Item = (String, [usize; 2])> {
    (1..=stages).flat_map(move |stage| {
        [("gate", [width, 2 * width]), ("up", [width, 2 * width]), ("down", [2 * width, width])]
            .map(|(name, shape)| (format!("stage{stage}.{name}"), shape))
    })
}

impl Model {
    /// [`Self::generate_stages`] with [`STAGES_DEFAULT`] stages.
    pub fn generate(seed: u64, width: usize) -> Self {
        Self::generate_stages(seed, width, STAGES_DEFAULT)
    }

    /// Draws weights: normal with deviation 1/16, in steps of 1/512 up to ±127/512.
    pub fn generate_stages(seed: u64, width: usize, stages: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let matrix_bytes = 2 * width * width * size_of::<f32>();
        let mut map = MmapMut::map_anon(3 * stages * matrix_bytes).expect("memory for the weights");
        for bytes in map.as_chunks_mut().0 {
            let steps = (rng.sample::<f32, _>(StandardNormal) * WEIGHT_STEPS / 16.0).round();
            *bytes = (steps.clamp(-127.0, 127.0) / WEIGHT_STEPS).to_le_bytes();
        }
        let id = blake3::hash(&map).into();
        let ranges: Vec<_> =
            (0..3 * stages).map(|i| i * matrix_bytes..(i + 1) * matrix_bytes).collect();
        Self::assemble(id, width, map.make_read_only().expect("the map is ours"), &ranges)
    }

    /// The built-in language model with random weights. Panics unless it can have `stages` stages.
    pub fn tiny(stages: usize) -> Self {
        Language::split_in_memory(language::tiny(), stages).expect("2 to 16 stages").into()
    }

    /// As [`Self::open`], but a GGUF file, or the word `tiny`, is split into `stages` stages.
    pub fn open_or_split(path: &Path, stages: usize) -> Result<Self, ModelError> {
        if path == Path::new("tiny") {
            return Ok(Language::split_in_memory(language::tiny(), stages)?.into());
        }
        let mut magic = [0; 4];
        let begun = File::open(path).and_then(|mut file| file.read_exact(&mut magic));
        if begun.is_ok() && magic == *b"GGUF" || path.extension().is_some_and(|it| it == "gguf") {
            return Ok(Language::split(path, stages)?.into());
        }
        Self::open(path)
    }

    /// Opens a language model's folder or manifest, or maps the stand-in's file. No file may change
    /// while it is in use.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, ModelError> {
        let path = path.as_ref();
        if path.is_dir() || path.ends_with(Manifest::FILE) {
            let folder = if path.is_dir() { path.into() } else { path.with_file_name("") };
            return Ok(Language::open(&folder)?.into());
        }
        let mut file = File::open(path)?;
        // SAFETY: `save` replaces a model file by renaming, so a mapped one never changes.
        let map = unsafe { Mmap::map(&file)? };
        let (header_bytes, header) = SafeTensors::read_metadata(&map)?;
        let start = size_of::<u64>() + header_bytes;
        let width = header.info("stage1.gate").and_then(|info| info.shape.first().copied());
        // With no width that makes sense, any will do: the loop below then refuses this tensor.
        let width = width.filter(|width| (1..=1 << 20).contains(width)).unwrap_or(1);

        let has = |stage: &usize| header.info(&format!("stage{stage}.gate")).is_some();
        let stages = (STAGES_MIN..=STAGES_MAX).rfind(has).unwrap_or(STAGES_MIN);

        let (mut hasher, mut ranges) = (blake3::Hasher::new(), Vec::new());
        for (name, shape) in layout(width, stages) {
            let info = header.info(&name).filter(|info| {
                let aligned = (start + info.data_offsets.0).is_multiple_of(align_of::<f32>());
                info.dtype == Dtype::F32 && info.shape == shape && aligned
            });
            let (from, to) = info.ok_or(ModelError::Tensor(name))?.data_offsets;
            // Hashing through the map would make all stages resident.
            file.seek(SeekFrom::Start((start + from) as u64))?;
            hasher.update_reader((&file).take((to - from) as u64))?;
            ranges.push(start + from..start + to);
        }
        if width < WIDTH_MIN {
            return Err(ModelError::Narrow(width));
        }
        Ok(Self::assemble(hasher.finalize().into(), width, map, &ranges))
    }

    /// The noise bound allows for no rounding of weights. This reads all of them, so it is done
    /// once, when a pool takes the model on.
    pub fn check_weights(&self) -> Result<(), ModelError> {
        for ((name, _), values) in layout(self.width(), self.stages()).zip(self.matrices()) {
            for class in [Class::Bf16, Class::Fp16] {
                let mut held = values.to_vec();
                class.round(&mut held);
                if held != values || held.iter().any(|weight| weight.is_infinite()) {
                    return Err(ModelError::Inexact(name, class));
                }
            }
        }
        Ok(())
    }

    /// None of a language model.
    fn stand_in(&self) -> &[Arc<StandIn>] {
        if let Kind::StandIn(stages) = &self.kind { stages } else { &[] }
    }

    fn matrices(&self) -> impl Iterator<Item = &[f32]> {
        self.stand_in().iter().flat_map(|stage| stage.weights().matrices())
    }

    fn assemble(id: [u8; 32], width: usize, map: Mmap, ranges: &[Range<usize>]) -> Self {
        let map = Arc::new(map);
        let stages = ranges.as_chunks::<3>().0.iter().map(|ranges| {
            Arc::new(StandIn::new(Weights::mapped(width, map.clone(), ranges.clone())))
        });
        Self { id, kind: Kind::StandIn(stages.collect()) }
    }

    /// `stage<n>.gate`, `.up` and `.down` as F32 safetensors.
    pub fn to_file(&self) -> Result<Vec<u8>, ModelError> {
        let views = layout(self.width(), self.stages()).zip(self.matrices()).map(
            |((name, shape), values)| {
                Ok((name, TensorView::new(Dtype::F32, shape.into(), bytemuck::cast_slice(values))?))
            },
        );
        let views = views.collect::<Result<Vec<_>, SafeTensorError>>()?;
        Ok(safetensors::serialize(views, None)?)
    }

    /// Writes [`Self::to_file`], or a language model's folder.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ModelError> {
        if let Some(language) = self.language() {
            return language.save(path.as_ref());
        }
        let partial = path.as_ref().with_extension("partial");
        std::fs::write(&partial, self.to_file()?)?;
        File::open(&partial)?.sync_all()?;
        Ok(std::fs::rename(partial, path)?)
    }

    /// The language model, unless this is the stand-in.
    pub fn language(&self) -> Option<&Language> {
        if let Kind::Language(language) = &self.kind { Some(language) } else { None }
    }

    /// The coarse classes that its volunteers may have.
    pub fn classes(&self) -> &'static [Class] {
        if self.language().is_some() { &Class::LANGUAGE } else { &Class::ALL }
    }

    /// Whether a hop of it may be in `class`.
    pub fn has_class(&self, class: Class) -> bool {
        class == Class::Exact || self.classes().contains(&class)
    }

    /// Whether the stage at `position` may be served in `class`, which must hold its usual values.
    pub fn admits(&self, position: usize, class: Class) -> bool {
        let calibration = self.language().map(|it| &it.manifest().calibration[position]);
        self.has_class(class) && calibration.is_none_or(|it| it.is_held_by(class))
    }

    /// The hash of all weights, or [`Manifest::id`].
    pub fn id(&self) -> [u8; 32] {
        self.id
    }

    /// The number of values in a row.
    pub fn width(&self) -> usize {
        self.language().map_or_else(|| self.stand_in()[0].width(), |it| it.manifest().width)
    }

    /// How many stages it has.
    pub fn stages(&self) -> usize {
        self.language().map_or(self.stand_in().len(), |it| it.manifest().stages.len())
    }

    /// The block at `position`, which counts from 0. Panics past the last, or if a language
    /// model's stage cannot be read: [`Language::stage`] says why.
    pub fn block(&self, position: usize) -> Arc<dyn Block> {
        match self.language() {
            Some(language) => Arc::new(language.stage(position).expect("a stage's file").clone()),
            None => self.stand_in()[position].clone(),
        }
    }

    /// Says why [`Self::block`] would panic for want of a file, if it would.
    pub fn load_stage(&self, position: usize) -> Result<(), ModelError> {
        self.language().map_or(Ok(()), |language| language.stage(position).map(drop))
    }

    /// The stand-in's weights at `position`, for those who search them for hard inputs.
    pub fn weights(&self, position: usize) -> &Weights {
        self.stand_in()[position].weights()
    }
}

impl From<Language> for Model {
    fn from(language: Language) -> Self {
        Self { id: language.manifest().id(), kind: Kind::Language(Arc::new(language)) }
    }
}

impl std::fmt::Debug for Model {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Model({}, width {})", blake3::Hash::from(self.id), self.width())
    }
}
