//! Files that a gateway replaces whole.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Makes the file at `path` hold `parts`, whole or not at all, and syncs that. Blocks.
pub(super) fn replace(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    let (dir, partial) = (path.parent().unwrap_or(path), path.with_extension("partial"));
    fs::create_dir_all(dir)?;
    let mut file = File::create(&partial)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.sync_data()?;
    fs::rename(partial, path)?;
    File::open(dir)?.sync_all()
}
