//! A node's folder, and files that are replaced whole.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::{VERSION, check_version};
use hearthmesh_system::files;

/// An empty file's name, which no damage to contents can change.
const MARK: &str = "format-";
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
    let (dir, partial) =
        (std::path::absolute(path)?.with_file_name(""), path.with_added_extension("partial"));
    fs::create_dir_all(&dir)?;
    let mut file = take_turn(&partial)?;
    if !is_wanted() {
        return fs::remove_file(partial);
    }
    let written = parts.iter().try_for_each(|part| file.write_all(part));
    // It would keep the last of a full disk's room.
    written.and_then(|()| file.sync_data()).inspect_err(|_| _ = fs::remove_file(&partial))?;
    // A sync can take long, and an editor takes no turn.
    if !is_wanted() {
        return fs::remove_file(partial);
    }
    fs::rename(partial, path)?;
    files::sync_folder(&dir)
}

/// An empty file at `path`, which no other writer touches until it is closed.
fn take_turn(path: &Path) -> io::Result<File> {
    loop {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        // Some file systems have no locks.
        let (is_locked, own) = (file.lock().is_ok(), file.metadata()?);
        // Whoever held the lock may have renamed it.
        if !is_locked || files::is_at(&file, path)? {
            return if own.len() == 0 { Ok(file) } else { file.set_len(0).map(|()| file) };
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
