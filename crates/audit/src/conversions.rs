//! A cache of converted models, since converting a real one takes minutes.
//!
//! Invariants:
//! - An entry is named by the hash of its source, of the options and of the converter's code.
//! - It is used only if each of its files has the hash that its manifest gives.
//! - Of several processes that want one conversion, one makes it and the others wait.

use std::{
    cmp::Reverse,
    env,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use hearthmesh_model::{
    Language, ModelError,
    language::{
        Gguf,
        convert::{Comparison, Quality, Weights},
    },
};
use serde::{Deserialize, Serialize};

/// What all entries may take together. A larger source is not cached at all.
const BYTES_MAX: u64 = 4 << 30;
/// A smaller source is converted in about a second.
const SOURCE_BYTES_MIN: u64 = 16 << 20;
/// Written last, and touched at each use.
const RECORD: &str = "conversion.json";

type Conversion = (Language, Quality);

/// What is kept beside an entry's model.
#[derive(Serialize, Deserialize)]
struct Record {
    manifest: [u8; 32],
    comparisons: Vec<(f64, bool)>,
}

/// The folder of all entries.
pub(crate) struct Conversions(PathBuf);

impl Conversions {
    /// In the user's cache folder, if there is one, and `source` is worth a place there.
    pub fn for_source(source: &Gguf) -> Option<Self> {
        let bytes: u64 = source.tensors.values().map(|it| it.byte_count() as u64).sum();
        (SOURCE_BYTES_MIN..=BYTES_MAX).contains(&bytes).then_some(())?;
        let named = env::var_os("XDG_CACHE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let cache = named.or_else(|| Some(env::home_dir()?.join(".cache")))?;
        Some(Self(cache.join("hearthmesh/converted")))
    }

    /// What `convert` makes of `source` with these options. A cache that cannot be written costs only time.
    pub fn get(
        &self,
        source: &Gguf,
        options: (usize, Weights),
        convert: impl FnOnce() -> Result<Conversion, ModelError>,
    ) -> Result<Conversion, ModelError> {
        let Ok((entry, _lock)) = self.lock(source, options) else { return convert() };
        if let Some(found) = read(&entry) {
            return Ok(found);
        }
        let made = convert()?;
        if write(&entry, &made).is_err() {
            _ = fs::remove_dir_all(&entry);
        }
        _ = self.prune();
        Ok(made)
    }

    /// An entry's folder, which is this process's alone while the file is open.
    fn lock(
        &self,
        source: &Gguf,
        (stages, weights): (usize, Weights),
    ) -> io::Result<(PathBuf, File)> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(concat!(env!("CARGO_PKG_VERSION"), env!("HEARTHMESH_CONVERTER")).as_bytes());
        source.write(&mut hasher)?;
        let entry = self.0.join(format!("{}-{stages}-{weights}", hasher.finalize()));
        fs::create_dir_all(&self.0)?;
        let lock = File::create(entry.with_extension("lock"))?;
        lock.lock()?;
        Ok((entry, lock))
    }

    /// Removes the entries that have gone unused for longest, until the rest fit.
    fn prune(&self) -> io::Result<()> {
        let used = |entry: &Path| {
            fs::metadata(entry.join(RECORD)).or_else(|_| entry.metadata())?.modified()
        };
        let mut entries = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?.path();
            if entry.is_dir() {
                entries.push((Reverse(used(&entry)?), entry));
            }
        }
        entries.sort();
        let mut bytes = 0;
        for (_, entry) in entries {
            for file in fs::read_dir(&entry)? {
                bytes += file?.metadata()?.len();
            }
            let lock = File::create(entry.with_extension("lock"))?;
            if bytes > BYTES_MAX && lock.try_lock().is_ok() {
                fs::remove_dir_all(entry)?;
            }
        }
        Ok(())
    }
}

/// None if the entry is missing or damaged.
fn read(entry: &Path) -> Option<Conversion> {
    let record: Record = serde_json::from_slice(&fs::read(entry.join(RECORD)).ok()?).ok()?;
    let language = Language::read_whole(entry).ok()?;
    (language.manifest().hash() == record.manifest).then_some(())?;
    _ = File::open(entry.join(RECORD)).and_then(|it| it.set_modified(SystemTime::now()));
    let comparisons = record.comparisons.into_iter();
    let comparisons = comparisons.map(|(divergence, agrees)| Comparison { divergence, agrees });
    Some((language, Quality(comparisons.collect())))
}

fn write(entry: &Path, (model, quality): &Conversion) -> Result<(), ModelError> {
    model.save(entry)?;
    let record = Record {
        manifest: model.manifest().hash(),
        comparisons: quality.0.iter().map(|it| (it.divergence, it.agrees)).collect(),
    };
    Ok(fs::write(entry.join(RECORD), serde_json::to_vec(&record).expect("plain data"))?)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use hearthmesh_model::language::tiny;

    use super::*;
    use crate::calibration;

    #[test]
    fn a_source_is_converted_again_only_if_it_or_its_entry_has_changed() {
        let (folder, conversions) = (tempfile::tempdir().unwrap(), Cell::new(0));
        let (cache, mut source) = (Conversions(folder.path().into()), tiny());
        let get = |cache: &Conversions, source: &Gguf, stages| {
            let convert = || {
                conversions.set(conversions.get() + 1);
                let (options, sessions) = (Weights::W8.into(), hearthmesh_text::sessions);
                Language::convert(&tiny(), stages, &options, sessions, calibration::measure)
            };
            let (model, quality) = cache.get(source, (stages, Weights::W8), convert).unwrap();
            (model.manifest().hash(), quality.to_string())
        };
        let first = get(&cache, &source, 2);
        assert_eq!((get(&cache, &source, 2), conversions.get()), (first.clone(), 1));

        let ends = cache.lock(&source, (2, Weights::W8)).unwrap().0.join("ends.gguf");
        fs::write(&ends, "damaged").unwrap();
        assert_eq!((get(&cache, &source, 2), conversions.get()), (first.clone(), 2));
        assert_eq!((get(&cache, &source, 2), conversions.get()), (first.clone(), 2));

        let unwritable = Conversions(ends.join("below a file"));
        assert_eq!((get(&unwritable, &source, 2), conversions.get()), (first.clone(), 3));
        assert_ne!(get(&cache, &source, 4), first);
        source.tensors.retain(|name, _| name != "output.weight");
        get(&cache, &source, 2);
        assert_eq!(conversions.get(), 5);
    }
}
