//! A language model, split into a gateway's two [`Ends`] and the stages between them.
//!
//! Invariants:
//! - A file is opened only when it is first needed, so each role needs only its own.
//! - A file of a pool's folder is used only if it has the hash that the manifest gives it.

mod cache;
mod calibration;
mod ends;
mod family;
mod gguf;
mod layers;
mod machine;
mod manifest;
mod operators;
mod product;
mod shadow;
mod split;
mod stage;
mod tiny;

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::OnceLock,
};

pub use cache::Cache;
pub use calibration::{Calibration, Channels};
pub use ends::Ends;
pub(crate) use family::stand_in;
pub use family::{Activation, Architecture, Attention, Pairing};
pub use gguf::{Gguf, Metadata, Quantisation, Stored};
pub use layers::Layers;
pub use machine::{Exact, Machine, Op, Threads};
pub use manifest::{Manifest, Part};
pub use shadow::Shadow;
pub use split::any_stage;
pub use stage::{PASSES_MAX, Transformer};
pub use tiny::tiny;

use crate::{Block, Matrix, ModelError, STAGES_MAX, STAGES_MIN, progress::Progress};

const STAGES: RangeInclusive<usize> = STAGES_MIN..=STAGES_MAX;

/// A split language model.
///
/// A method that returns no error panics if a file that it needs cannot be used. So a role calls
/// [`ends`](Self::ends) or [`stage`](Self::stage) for its files when it starts.
pub struct Language {
    manifest: Manifest,
    source: Source,
    ends: OnceLock<Ends>,
    stages: Vec<OnceLock<Transformer>>,
}

enum Source {
    /// A pool's model folder.
    Folder(PathBuf),
    /// The original file.
    Whole(PathBuf),
    Memory(Gguf),
}

impl Language {
    /// Reads the manifest in a pool's model folder, and nothing else.
    pub fn open(folder: &Path) -> Result<Self, ModelError> {
        let manifest = Manifest::parse(&fs::read(folder.join(Manifest::FILE))?)?;
        Ok(Self::new(manifest, Source::Folder(folder.into())))
    }

    /// Splits and calibrates a GGUF file. Nothing is written until [`save`](Self::save).
    pub fn split(path: &Path, stages: usize) -> Result<Self, ModelError> {
        Ok(Self::new(split::manifest(|| Gguf::open(path), stages)?, Source::Whole(path.into())))
    }

    /// The same for a file in memory, such as [`tiny`].
    pub fn split_in_memory(whole: Gguf, stages: usize) -> Result<Self, ModelError> {
        Ok(Self::new(split::manifest(|| Ok(whole.clone()), stages)?, Source::Memory(whole)))
    }

    fn new(manifest: Manifest, source: Source) -> Self {
        let stages = manifest.stages.iter().map(|_| OnceLock::new()).collect();
        Self { manifest, source, ends: OnceLock::new(), stages }
    }

    /// Writes a pool's model folder, one file at a time and the manifest last.
    pub fn save(&self, folder: &Path) -> Result<(), ModelError> {
        fs::create_dir_all(folder)?;
        let progress = Progress::new("Writing the model", self.stages.len() as u64 + 1);
        for (done, part) in self.manifest.stages.iter().chain([&self.manifest.ends]).enumerate() {
            progress.reach(done, part.file.clone());
            let file = self.file(part)?;
            replace(&folder.join(&part.file), |to| file.write(to).map(drop))?;
        }
        Ok(replace(&folder.join(Manifest::FILE), |to| to.write_all(&self.manifest.to_json()))?)
    }

    /// Its name, its context length, and each stage's layers and file.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The folder that it was opened from, if it was.
    pub fn folder(&self) -> Option<&Path> {
        if let Source::Folder(folder) = &self.source { Some(folder) } else { None }
    }

    /// Maps one of the manifest's files. One in a folder is read through, to check its hash.
    pub fn file(&self, part: &Part) -> Result<Gguf, ModelError> {
        let whole = match &self.source {
            Source::Memory(whole) => whole.clone(),
            Source::Whole(path) => Gguf::open(path)?,
            Source::Folder(folder) => {
                let path = folder.join(&part.file);
                let named =
                    |it: io::Error| io::Error::new(it.kind(), format!("{}: {it}", path.display()));
                let mut hasher = blake3::Hasher::new();
                hasher.update_reader(File::open(&path).map_err(named)?)?;
                if hasher.finalize() != part.blake3 {
                    let why = format!("{} is not the file that the manifest names", path.display());
                    return Err(ModelError::Damaged(why));
                }
                return Gguf::open(&path);
            }
        };
        if part.layers.is_empty() {
            Ok(split::ends_of(&whole))
        } else {
            split::stage_of(&whole, part.layers.clone())
        }
    }

    /// What a gateway computes.
    pub fn ends(&self) -> Result<&Ends, ModelError> {
        load(&self.ends, || Ends::new(self.file(&self.manifest.ends)?))
    }

    /// The stage at `position`, which counts from 0. Panics past the last.
    pub fn stage(&self, position: usize) -> Result<&Transformer, ModelError> {
        load(&self.stages[position], || {
            let layers = Layers::new(&self.file(&self.manifest.stages[position])?)?;
            Ok(Transformer::new(layers, self.manifest.calibration[position].clone()))
        })
    }

    /// See [`Ends::embed`].
    pub fn embed(&self, tokens: &[u32]) -> Matrix {
        self.ends().expect("the model's ends").embed(tokens)
    }

    /// See [`Ends::logits`].
    pub fn logits(&self, y: &Matrix) -> Matrix {
        self.ends().expect("the model's ends").logits(y)
    }

    /// The last stage's exact output, for a session whose input at `position` is `x`.
    pub fn reference_from(&self, position: usize, x: &Matrix) -> Matrix {
        let stages =
            (position..self.stages.len()).map(|at| self.stage(at).expect("a stage's file"));
        stages.fold(x.clone(), |x, stage| stage.reference(&x))
    }
}

fn load<T>(cell: &OnceLock<T>, make: impl Fn() -> Result<T, ModelError>) -> Result<&T, ModelError> {
    match cell.get() {
        Some(loaded) => Ok(loaded),
        None => make().map(|made| cell.get_or_init(|| made)),
    }
}

/// Writes beside `path` and renames, so that nobody maps half a file.
fn replace(path: &Path, write: impl Fn(&mut BufWriter<File>) -> io::Result<()>) -> io::Result<()> {
    let partial = path.with_extension("partial");
    let mut to = BufWriter::new(File::create(&partial)?);
    write(&mut to)?;
    to.into_inner()?.sync_all()?;
    fs::rename(partial, path)
}
