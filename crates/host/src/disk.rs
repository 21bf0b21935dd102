//! A node's folder, and files that are replaced whole.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::{PublicKey, VERSION, check_version};
use hearthmesh_system::files;

/// An empty file's name, which no damage to contents can change.
const MARK: &str = "format-";
/// Another's, which ends with the root key of the pool that the folder belongs to.
const POOL_MARK: &str = "of-pool-";
/// Commits before the first release left this, beside files that would now be taken for damaged.
const UNRELEASED_MARK: &str = "version-1";

/// Makes `dir` this process's own until it ends, and marks it as of this program's version. Refuses
/// it, untouched, if another process has it or if its version is unknown here.
pub fn claim(dir: &Path) -> Result<()> {
    let shown = dir.display();
    let unusable = || format!("cannot make {shown}; give --data-dir a writable folder");
    let folder =
        fs::create_dir_all(dir).and_then(|()| files::folder_lock(dir)).with_context(unusable)?;
    // Some file systems have no locks.
    let is_taken = matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
    ensure!(!is_taken, "another node is using {shown}; stop it, or give --data-dir another folder");
    let version_of =
        |file: fs::DirEntry| file.file_name().to_str()?.strip_prefix(MARK)?.parse().ok();
    let found = fs::read_dir(dir)?.flatten().filter_map(version_of).max();
    found.map(check_version).transpose().with_context(|| format!("cannot use {shown}"))?;
    ensure!(
        !dir.join(UNRELEASED_MARK).exists(),
        "{shown} is from a commit before the first release, and cannot be upgraded; nothing in it \
         was changed, so go back to that program, or keep it and make a new pool"
    );
    // Its verdicts were judged by other rules, and opening it would write to it.
    let is_older = found.is_none() && dir.join("ledger.redb").exists();
    ensure!(
        !is_older,
        "{shown} holds a ledger from before version 1; keep it, and make a new pool"
    );
    if found != Some(VERSION) {
        let mark = File::create(dir.join(format!("{MARK}{VERSION}")));
        mark.and_then(|_| files::sync_folder(dir))
            .and_then(|()| sync_name(dir))
            .with_context(unusable)?;
    }
    std::mem::forget(folder);
    Ok(())
}

/// Fails if `dir` is marked as the folder of another pool than that of `root`.
pub fn check_pool(dir: &Path, root: PublicKey) -> Result<()> {
    ensure!(
        read_mark(dir, POOL_MARK)?.is_none_or(|it| it == root.to_string()),
        "{} holds the data of another pool; give --data-dir this pool's folder, or an empty one",
        dir.display()
    );
    Ok(())
}

/// Whether `dir` was used by a version that did not mark folders with their pool.
pub fn is_older_than_pool_marks(dir: &Path) -> bool {
    (1..=2).any(|version| dir.join(format!("{MARK}{version}")).exists())
}

/// Marks `dir` as a folder of the pool of `root`.
pub fn mark_pool(dir: &Path, root: PublicKey) {
    write_mark(dir, &format!("{POOL_MARK}{root}"));
}

/// The rest of the name of the mark in `dir` that begins with `prefix`, if there is one.
pub(crate) fn read_mark(dir: &Path, prefix: &str) -> io::Result<Option<String>> {
    let rest = |file: fs::DirEntry| Some(file.file_name().to_str()?.strip_prefix(prefix)?.into());
    Ok(fs::read_dir(dir)?.flatten().find_map(rest))
}

/// A node starts on a full disk too, and leaves its mark at a later start.
pub(crate) fn write_mark(dir: &Path, name: &str) {
    if !dir.join(name).exists()
        && let Err(error) = File::create(dir.join(name))
    {
        tracing::debug!(%error, dir = %dir.display(), "cannot mark this folder");
    }
}

/// Shuts others out of `dir`: a trusted node's holds users' conversations.
pub fn make_private(dir: &Path) {
    if files::make_private(dir).is_err() {
        tracing::warn!(dir = %dir.display(), "others may be able to read this folder");
    }
}

/// Syncs the folder that holds `path`. A synced file can vanish in a power cut if its name is not.
pub fn sync_name(path: &Path) -> io::Result<()> {
    match std::path::absolute(path)?.parent().map(files::sync_folder) {
        Some(Err(error)) if error.kind() != io::ErrorKind::PermissionDenied => Err(error),
        _ => Ok(()),
    }
}

/// Makes the file at `path` hold `parts`, whole or not at all, and syncs that. Blocks.
pub fn replace(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    replace_if(path, parts, || true)
}

/// The same, if that `is_wanted` once it is this writer's turn. Several processes may share the file.
pub fn replace_if(path: &Path, parts: &[&[u8]], is_wanted: impl Fn() -> bool) -> io::Result<()> {
    fs::create_dir_all(std::path::absolute(path)?.with_file_name(""))?;
    let mut next = Replacement::begin(path, File::options())?;
    if !is_wanted() {
        return Ok(());
    }
    parts.iter().try_for_each(|part| next.file.write_all(part))?;
    next.file.sync_data()?;
    // A sync can take long, and an editor takes no turn.
    if is_wanted() { next.finish() } else { Ok(()) }
}

/// One writer's turn at replacing a file. If it is dropped unfinished, nothing has changed.
pub struct Replacement {
    /// The next contents. It is empty at first, and no other writer touches it.
    pub file: File,
    partial: PathBuf,
    path: PathBuf,
    is_in_place: bool,
}

impl Replacement {
    /// Waits until nobody else is replacing the file at `path`. The new one is made with these `options`.
    pub fn begin(path: &Path, mut options: OpenOptions) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let partial = path.with_added_extension("partial");
        options.read(true).write(true).create(true).truncate(false);
        loop {
            let file = options.open(&partial)?;
            // Some file systems have no locks.
            let is_locked = file.lock().is_ok();
            // Whoever held the lock may have renamed it.
            if is_locked && !files::is_at(&file, &partial)? {
                continue;
            }
            if file.metadata()?.len() > 0 {
                file.set_len(0)?;
            }
            return Ok(Self { file, partial, path, is_in_place: false });
        }
    }

    /// Puts the new file, which its writer has synced, in the place of the old.
    pub fn finish(mut self) -> io::Result<()> {
        fs::rename(&self.partial, &self.path)?;
        self.is_in_place = true;
        files::sync_folder(&self.path.with_file_name(""))
    }
}

impl Drop for Replacement {
    /// A leftover would keep the last of a full disk's room.
    fn drop(&mut self) {
        if !self.is_in_place {
            _ = fs::remove_file(&self.partial);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_refused_untouched_if_it_is_in_use_or_of_an_unknown_version() {
        let (used, newer) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        claim(used.path()).unwrap();
        assert!(used.path().join(format!("format-{VERSION}")).exists());
        assert!(claim(used.path()).unwrap_err().to_string().contains("another node is using"));

        File::create(newer.path().join(format!("format-{}", VERSION + 1))).unwrap();
        assert!(format!("{:#}", claim(newer.path()).unwrap_err()).contains("update the program"));
        assert_eq!(fs::read_dir(newer.path()).unwrap().count(), 1);
    }

    #[test]
    fn so_is_a_ledger_from_before_there_were_versions() {
        let older = tempfile::tempdir().unwrap();
        fs::write(older.path().join("ledger.redb"), "verdicts").unwrap();
        assert!(claim(older.path()).unwrap_err().to_string().contains("before version 1"));
        assert_eq!(fs::read_dir(older.path()).unwrap().count(), 1);
    }

    #[test]
    fn an_edit_that_is_made_while_the_replacement_is_written_stays() {
        let dir = tempfile::tempdir().unwrap();
        let path = &dir.path().join("pool.toml");
        fs::write(path, "first").unwrap();
        let is_unedited = || {
            let found = fs::read_to_string(path).unwrap();
            fs::write(path, "edited").unwrap();
            found == "first"
        };
        replace_if(path, &[b"second"], is_unedited).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "edited");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }

    #[test]
    fn writers_that_share_a_file_neither_fail_nor_tear_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = &dir.path().join("pool.toml");
        std::thread::scope(|scope| {
            for byte in 1..=4 {
                scope.spawn(move || {
                    for _ in 0..20 {
                        replace(path, &[&vec![byte; byte as usize]]).unwrap();
                        let read = fs::read(path).unwrap();
                        assert_eq!(read, vec![read[0]; read[0] as usize]);
                    }
                });
            }
        });
    }
}
