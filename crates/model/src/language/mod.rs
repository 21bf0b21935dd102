//! A language model, split into a gateway's two [`Ends`] and the stages between them.
//!
//! Invariants:
//! - A file is opened only when it is first needed, so each role needs only its own.
//! - A converted model is computed in integers. Its `f32` reference is made only for whoever asks for that.
//! - A file of a pool's folder is used only if it has the hash that the manifest gives it.

pub mod convert;
mod ends;
mod exact_stage;
mod family;
mod gguf;
mod integers;
mod layer;
mod manifest;
mod parts;
mod reference;
mod split;
pub mod splitters;
mod tiny;
mod usual;
mod weights;

use std::{
    collections::HashMap,
    fmt::Display,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
pub use ends::Ends;
pub use exact_stage::{ExactSession, ExactStage};
pub use family::{Activation, Architecture, Attention, Pairing};
pub use gguf::{Gguf, Metadata, Quantisation, Stored};
pub use integers::{Compute, IntegerStage};
pub(crate) use layer::FEED_FORWARD;
pub use layer::{Chain, Operator};
pub use manifest::{Manifest, Part};
pub use parts::{stage_of, usual_input};
pub use reference::{Cache, Exact, Layers, Machine, Op, Threads, activate, softmax};
pub use split::Calibrate;
pub use tiny::tiny;
pub use usual::{Calibration, Channels};
pub use weights::LayerWeights;

use self::{
    convert::{BuiltIn, Options, Quality},
    integers::IntegerEnds,
};
use crate::{
    Class, Embedding, Matrix, ModelError, Tensor, Tokens, progress::Progress, sealed, stalls,
};

/// A split language model.
///
/// A method that returns no error panics if a file that it needs cannot be used. So a role calls
/// [`load_ends`](Self::load_ends) or [`exact`](Self::exact) for its files when it starts.
pub struct Language {
    manifest: Manifest,
    source: Source,
    ends: OnceLock<Ends>,
    stages: Vec<OnceLock<Arc<Layers>>>,
    compute: OnceLock<Compute>,
    embedding: OnceLock<Arc<Embedding>>,
    integer_ends: OnceLock<IntegerEnds>,
    integer_stages: Vec<OnceLock<Arc<IntegerStage>>>,
}

enum Source {
    /// A pool's model folder.
    Folder(PathBuf),
    /// What gives the original file.
    Whole(Box<dyn Fn() -> Result<Gguf, ModelError> + Send + Sync>),
    /// The files that conversion has just made, by their names.
    Converted(HashMap<String, Gguf>),
}

impl Language {
    /// Reads the manifest in a pool's model folder, and nothing else.
    pub fn open(folder: &Path) -> Result<Self, ModelError> {
        let manifest = Manifest::parse(&fs::read(folder.join(Manifest::FILE))?)?;
        Ok(Self::new(manifest, Source::Folder(folder.into())))
    }

    /// Reads all of a converted model's folder, which is not needed afterwards.
    pub fn read_whole(folder: &Path) -> Result<Self, ModelError> {
        let manifest = Self::open(folder)?.manifest;
        let mut files = HashMap::new();
        for part in manifest.stages.iter().chain([&manifest.ends]) {
            files.insert(part.file.clone(), read(&folder.join(&part.file), part)?);
        }
        Ok(Self::new(manifest, Source::Converted(files)))
    }

    /// Splits the file that `open` gives. Nothing is written until [`save`](Self::save).
    pub fn split(
        open: impl Fn() -> Result<Gguf, ModelError> + Send + Sync + 'static,
        stages: usize,
        calibrate: Calibrate,
    ) -> Result<Self, ModelError> {
        Ok(Self::new(split::manifest(&open, stages, calibrate)?, Source::Whole(Box::new(open))))
    }

    /// Converts `whole` to integers and splits it, and says how near to it the result is. Nothing is
    /// written until [`save`](Self::save).
    pub fn convert(
        whole: &Gguf,
        stages: usize,
        options: &Options,
        built_in: BuiltIn,
        calibrate: Calibrate,
    ) -> Result<(Self, Quality), ModelError> {
        let made = split::converted(whole, stages, options, built_in, calibrate)?;
        Ok((Self::new(made.manifest, Source::Converted(made.files)), made.quality))
    }

    /// The same model, shown under the name of the folder that it came in.
    pub fn named_by_folder(mut self, name: String) -> Self {
        self.manifest = Manifest { name, is_named_by_folder: true, ..self.manifest };
        self
    }

    fn new(manifest: Manifest, source: Source) -> Self {
        Self {
            stages: manifest.stages.iter().map(|_| OnceLock::new()).collect(),
            integer_stages: manifest.stages.iter().map(|_| OnceLock::new()).collect(),
            ends: OnceLock::new(),
            embedding: OnceLock::new(),
            integer_ends: OnceLock::new(),
            compute: OnceLock::new(),
            manifest,
            source,
        }
    }

    /// Says where a converted model is to be computed, if not on one thread of the processor. Panics
    /// if any of it is loaded already.
    pub fn compute_on(&self, compute: Compute) {
        assert!(self.compute.set(compute).is_ok(), "the device is chosen before it is used");
    }

    fn compute(&self) -> &Compute {
        self.compute.get_or_init(|| Compute::plain(self.manifest.context_length))
    }

    /// Writes a pool's model folder, one file at a time and the manifest last.
    pub fn save(&self, folder: &Path) -> Result<(), ModelError> {
        fs::create_dir_all(folder)?;
        let progress = Progress::new("Writing the model", self.stages.len() as u64 + 1);
        for (done, part) in self.manifest.stages.iter().chain([&self.manifest.ends]).enumerate() {
            progress.reach(done, part.file.clone());
            let file = match &self.source {
                Source::Whole(open) => split::part_of(&open()?, part)?,
                Source::Folder(_) | Source::Converted(_) => self.file(part)?,
            };
            replace(&folder.join(&part.file), |to| file.write(to).map(drop))?;
        }
        Ok(replace(&folder.join(Manifest::FILE), |to| to.write_all(&self.manifest.to_json()))?)
    }

    /// Sees that its `folder` has the stage at `position` as an ordinary model's file, and gives that file's path.
    pub fn export(&self, position: usize, folder: &Path) -> Result<PathBuf, ModelError> {
        let (part, name) = (&self.manifest.stages[position], Part::name(Some(position)));
        let path = folder.join(&name);
        if part.file != name {
            let file = self.float_file(part)?;
            // Volunteers on one machine may share the folder.
            let turn = hearthmesh_system::files::folder_lock(folder)?;
            turn.lock()?;
            replace(&path, |to| file.write(to).map(drop))?;
        }
        Ok(path)
    }

    /// Its name, its context length, and each stage's layers and file.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The folder that it was opened from, if it was.
    pub fn folder(&self) -> Option<&Path> {
        if let Source::Folder(folder) = &self.source { Some(folder) } else { None }
    }

    /// One of the manifest's files, read into memory and checked against its hash.
    pub fn file(&self, part: &Part) -> Result<Gguf, ModelError> {
        match &self.source {
            Source::Folder(folder) => read(&folder.join(&part.file), part),
            Source::Converted(files) => Ok(files[&part.file].clone()),
            Source::Whole(open) => {
                let file = split::part_of(&open()?, part)?;
                let copy =
                    sealed::fill(part.bytes as usize, |mut to| file.write(&mut to).map(drop));
                seal(copy?, part, format_args!("the model file's part {}", part.file))
            }
        }
    }

    /// That file as an ordinary model's, which the `f32` reference and the coarse classes read.
    fn float_file(&self, part: &Part) -> Result<Gguf, ModelError> {
        let file = self.file(part)?;
        match self.manifest.weights {
            Some(_) if part.layers.is_empty() => convert::ordinary(&file, Quantisation::F32),
            Some(_) => convert::ordinary(&file, Quantisation::Q8_0).map(|mut stage| {
                stage.tensors.values_mut().for_each(Stored::seal);
                stage
            }),
            None => Ok(file),
        }
    }

    /// The ends in `f32`.
    pub fn ends(&self) -> Result<&Ends, ModelError> {
        load(&self.ends, || Ends::new(self.float_file(&self.manifest.ends)?))
    }

    /// None unless it was converted.
    fn integer_ends(&self) -> Result<Option<&IntegerEnds>, ModelError> {
        let make = || IntegerEnds::load(self.file(&self.manifest.ends)?, self.compute());
        self.manifest.weights.map(|_| load(&self.integer_ends, make)).transpose()
    }

    /// What its file says of its tokenizer and the like. Loads the ends. None unless it was converted.
    pub fn converted_metadata(&self) -> Result<Option<&Metadata>, ModelError> {
        Ok(self.integer_ends()?.map(|ends| &ends.metadata))
    }

    /// The shape of its layers. Loads the ends.
    pub fn architecture(&self) -> Result<&Architecture, ModelError> {
        match self.integer_ends()? {
            Some(ends) => Ok(&ends.architecture),
            None => Ok(self.ends()?.architecture()),
        }
    }

    /// Without the head, for a node that only embeds. None unless it was converted.
    pub fn embedding(&self) -> Result<Option<&Arc<Embedding>>, ModelError> {
        let read = || convert::read_embedding(&self.file(&self.manifest.ends)?);
        let make = || read().map(|rows| Arc::new(Embedding::new(rows)));
        self.manifest.weights.map(|_| load(&self.embedding, make)).transpose()
    }

    /// Loads what [`embed`](Self::embed) and [`logits`](Self::logits) need.
    pub fn load_ends(&self) -> Result<(), ModelError> {
        self.embedding()?;
        self.integer_ends()?.map_or_else(|| self.ends().map(drop), |_| Ok(()))
    }

    /// The stage at `position` in the class `exact`. Panics past the last.
    pub fn exact(&self, position: usize) -> Result<ExactStage, ModelError> {
        if self.manifest.weights.is_none() {
            return Ok(ExactStage::Floats(self.layers(position)?.clone()));
        }
        let file = || self.file(&self.manifest.stages[position]);
        let make = || IntegerStage::load(file()?, self.compute()).map(Arc::new);
        Ok(ExactStage::Integers(load(&self.integer_stages[position], make)?.clone()))
    }

    /// The same, but it takes memory only while the caller holds it.
    pub(crate) fn exact_in_passing(&self, position: usize) -> Result<ExactStage, ModelError> {
        if self.has_loaded(position, Class::Exact) {
            return self.exact(position);
        }
        let file = self.file(&self.manifest.stages[position])?;
        Ok(match self.manifest.weights {
            Some(_) => ExactStage::Integers(IntegerStage::load(file, self.compute())?.into()),
            None => ExactStage::Floats(Layers::new(&file)?.into()),
        })
    }

    /// The stage at `position` in `f32`. Positions count from 0. Panics past the last.
    pub fn layers(&self, position: usize) -> Result<&Arc<Layers>, ModelError> {
        let file = || self.float_file(&self.manifest.stages[position]);
        load(&self.stages[position], || Layers::new(&file()?).map(Arc::new))
    }

    /// Whether a hop in `class` of the stage at `position` can be computed with no further read of its file.
    pub fn has_loaded(&self, position: usize, class: Class) -> bool {
        match class {
            Class::Exact if self.manifest.weights.is_some() => {
                self.integer_stages[position].get().is_some()
            }
            _ => self.stages[position].get().is_some(),
        }
    }

    /// See [`Ends::embed`].
    pub fn embed(&self, tokens: &[u32]) -> Matrix {
        self.input(tokens).unpack()
    }

    /// The same as the first stage is sent it. It remembers its [tokens](Tensor::tokens).
    pub fn input(&self, tokens: &[u32]) -> Tensor {
        self.try_input(tokens).expect("some of the vocabulary's tokens")
    }

    /// The same, unless some token is not of this model.
    pub fn try_input(&self, tokens: &[u32]) -> Option<Tensor> {
        if let Some(embedding) = self.embedding().expect("the model's ends") {
            return embedding.embed(tokens);
        }
        let ends = self.ends().expect("the model's ends");
        tokens
            .iter()
            .all(|it| (*it as usize) < ends.vocabulary())
            .then(|| Tensor::from(ends.embed(tokens)).with_tokens(tokens))
    }

    /// The input that `tokens` stand for. None if they are not of this model.
    pub fn input_of(&self, tokens: &Tokens) -> Option<Tensor> {
        tokens.to_input(|ids| self.try_input(ids))
    }

    /// See [`Ends::logits`].
    pub fn logits(&self, y: &Matrix) -> Matrix {
        match self.integer_ends().expect("the model's ends") {
            Some(ends) => ends.logits(y),
            None => self.ends().expect("the model's ends").logits(y),
        }
    }

    /// The last stage's exact output, for a session whose input at `position` is `x`.
    pub fn reference_from(&self, position: usize, x: &Matrix) -> Matrix {
        let stages =
            (position..self.stages.len()).map(|at| self.exact(at).expect("a stage's file"));
        stages.fold(x.clone(), |x, stage| stage.reference(&x))
    }
}

fn read(path: &Path, part: &Part) -> Result<Gguf, ModelError> {
    // The standard library has no kind for being out of open files, in the system or in the process.
    let kind = |it: &io::Error| match it.raw_os_error() {
        Some(23 | 24) => io::ErrorKind::QuotaExceeded,
        _ => it.kind(),
    };
    let named = |it: io::Error| io::Error::new(kind(&it), format!("{}: {it}", path.display()));
    let file = stalls::timed(|| File::open(path)).map_err(named)?;
    let bytes = sealed::read(&file, 0..file.metadata()?.len() as usize).map_err(named)?;
    seal(bytes, part, path.display())
}

fn seal(bytes: Bytes, part: &Part, name: impl Display) -> Result<Gguf, ModelError> {
    let mut parsed = Gguf::parse(bytes.clone());
    // Before the hash, so that there is no moment at which a bit could flip unseen.
    parsed.iter_mut().flat_map(|it| it.tensors.values_mut()).for_each(Stored::seal);
    if blake3::hash(&bytes) != part.blake3 {
        return Err(ModelError::Damaged(format!("{name} is not the file that the manifest names")));
    }
    parsed
}

fn load<T>(cell: &OnceLock<T>, make: impl Fn() -> Result<T, ModelError>) -> Result<&T, ModelError> {
    match cell.get() {
        Some(loaded) => Ok(loaded),
        None => make().map(|made| cell.get_or_init(|| made)),
    }
}

/// Writes beside `path` and renames, so that nobody maps half a file.
pub(crate) fn replace(
    path: &Path,
    write: impl Fn(&mut BufWriter<File>) -> io::Result<()>,
) -> io::Result<()> {
    let partial = path.with_extension("partial");
    let mut to = BufWriter::new(File::create(&partial)?);
    write(&mut to)?;
    to.into_inner()?.sync_all()?;
    fs::rename(partial, path)
}
