//! What a conversion keeps on disk after each stage, so that one that is stopped goes on from there.
//!
//! Invariant: a stage is taken up again only if its file and its rows are whole, and this release made them from the same
//! source in the same way. So the result has the bytes of a conversion that never stopped.

use std::{
    fs::{self, File, TryLockError},
    io::{self, BufWriter, Read, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use bytemuck::cast_slice_mut;
use hearthmesh_system::files::folder_lock;

use super::{Options, Sessions, quality::Trial};
use crate::{Matrix, ModelError, language::Gguf};

const FOLDER: &str = "conversion.unfinished";

pub(super) struct Checkpoints {
    folder: PathBuf,
    /// The nearest folder above it that was there before.
    found: PathBuf,
    /// Of all that decides the result.
    key: [u8; 32],
    _lock: File,
}

/// The text's rows after the stages so far.
pub(super) struct Carried<'a> {
    pub calibration: &'a mut [Matrix],
    pub trial: &'a mut Trial,
}

impl Checkpoints {
    /// Within `scratch`. It reads all of the `source`.
    pub fn open(
        scratch: &Path,
        (source, stages): (&Gguf, &[Range<usize>]),
        (options, sessions): (&Options, &Sessions),
    ) -> Result<Self, ModelError> {
        let folder = std::path::absolute(scratch)?.join(FOLDER);
        let found = folder.ancestors().skip(1).find(|it| it.is_dir()).unwrap_or(scratch).into();
        fs::create_dir_all(&folder)?;
        let lock = folder_lock(&folder)?;
        if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
            let why = format!("another process is using {}", scratch.display());
            return Err(io::Error::other(why).into());
        }
        let (mut key, release) = (blake3::Hasher::new(), env!("CARGO_PKG_VERSION"));
        write!(key, "{:?}", (release, stages, options.weights, &options.without, sessions))?;
        source.write(&mut key)?;
        Ok(Self { folder, found, key: key.finalize().into(), _lock: lock })
    }

    /// The file of the stage at `position`, if it was finished. Then the `rows` become those after it.
    pub fn resume(&self, position: usize, rows: Carried) -> Option<Gguf> {
        let [file, rows_file] = self.paths(position);
        let saved = fs::read(rows_file).ok()?;
        let (hash, mut values) = saved.split_first_chunk::<32>()?;
        if self.hash(&file, values).ok()? != *hash {
            return None;
        }
        let stage = Gguf::map(&file).ok()?;
        for part in rows.into_bytes() {
            values.read_exact(part).expect("the key holds their shapes");
        }
        Some(stage)
    }

    /// Saves the `stage` at `position` and the `rows` after it, and gives the same stage from the disk.
    pub fn save(&self, position: usize, stage: Gguf, rows: Carried) -> Result<Gguf, ModelError> {
        let [file, rows_file] = self.paths(position);
        let mut to = BufWriter::new(File::create(&file)?);
        stage.write(&mut to)?;
        to.flush()?;
        let values = Vec::from_iter(rows.into_bytes().into_iter().map(|it| &*it)).concat();
        fs::write(rows_file, [&self.hash(&file, &values)?, &values[..]].concat())?;
        Gguf::map(&file)
    }

    /// Deletes them, and the folders that were made for them. Files that are mapped last while they are.
    pub fn clear(self) {
        _ = fs::remove_dir_all(&self.folder);
        for made in self.folder.ancestors().skip(1).take_while(|it| *it != self.found) {
            _ = fs::remove_dir(made);
        }
    }

    fn paths(&self, position: usize) -> [PathBuf; 2] {
        ["gguf", "rows"].map(|kind| self.folder.join(format!("stage-{}.{kind}", position + 1)))
    }

    fn hash(&self, file: &Path, rows: &[u8]) -> io::Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        Ok(hasher.update_reader(File::open(file)?)?.update(rows).finalize().into())
    }
}

impl<'a> Carried<'a> {
    fn into_bytes(self) -> Vec<&'a mut [u8]> {
        let mut all =
            Vec::from_iter(self.calibration.iter_mut().map(|it| cast_slice_mut(it.values_mut())));
        for (floats, integers) in &mut self.trial.sessions {
            all.push(cast_slice_mut(floats.values_mut()));
            all.push(cast_slice_mut(&mut integers.values));
            all.push(cast_slice_mut(&mut integers.scales));
        }
        all
    }
}
