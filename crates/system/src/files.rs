//! Files and folders, where Unix and Windows differ.

use std::{
    fs::{self, File, OpenOptions},
    io,
    path::Path,
};

#[cfg(unix)]
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
#[cfg(windows)]
use std::os::windows::fs::{FileExt, MetadataExt};

/// Options that make a new file for its owner alone. On Windows it has its folder's rights.
pub fn private_file() -> OpenOptions {
    #[allow(unused_mut)]
    let mut options = File::options();
    #[cfg(unix)]
    options.mode(0o600);
    options
}

/// Makes `dir` and its parents, for their owner alone. On Windows they have their parent's rights.
pub fn create_private_folder(dir: &Path) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    builder.mode(0o700);
    builder.recursive(true).create(dir)
}

/// Shuts others out of a file or a folder. Refuses a folder that is there for all, such as `/tmp`.
pub fn make_private(path: &Path) -> io::Result<()> {
    cfg_select! {
        unix => {
            const STICKY: u32 = 0o1000;
            let found = fs::metadata(path)?;
            if found.mode() & STICKY != 0 {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let mode = if found.is_dir() { 0o700 } else { 0o600 };
            fs::set_permissions(path, fs::Permissions::from_mode(mode))
        }
        windows => fs::metadata(path).and(Err(io::ErrorKind::Unsupported.into())),
    }
}

/// A file whose lock stands for `dir`. Windows locks no folder, so there it is a file inside.
pub fn folder_lock(dir: &Path) -> io::Result<File> {
    if cfg!(windows) {
        return File::options().write(true).create(true).truncate(false).open(dir.join("lock"));
    }
    File::open(dir)
}

/// Syncs the names in `dir`. Windows has no call for that, and leaves it to its journal.
pub fn sync_folder(dir: &Path) -> io::Result<()> {
    if cfg!(windows) { Ok(()) } else { File::open(dir)?.sync_all() }
}

/// Fills `bytes` from `offset` on. Threads may share the file, but Windows moves its cursor.
pub fn read_exact_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    cfg_select! {
        unix => file.read_exact_at(bytes, offset),
        windows => {
            let mut done = 0;
            while done < bytes.len() {
                match file.seek_read(&mut bytes[done..], offset + done as u64)? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    count => done += count,
                }
            }
            Ok(())
        }
    }
}

/// What tells a file from its copies: its inode and when that last changed, or on Windows when it was made.
pub type Stamp = (u64, i64, i64);

/// The [`Stamp`] of `file`.
pub fn stamp(file: &File) -> io::Result<Stamp> {
    let found = file.metadata()?;
    cfg_select! {
        unix => Ok((found.ino(), found.ctime(), found.ctime_nsec())),
        windows => Ok((found.creation_time(), 0, 0)),
    }
}

/// Whether `path` still names the open `file`.
pub fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let open = same_file::Handle::from_file(file.try_clone()?)?;
    Ok(same_file::Handle::from_path(path).is_ok_and(|named| named == open))
}

/// Whether the open `file`, which was at `path`, has been deleted. Far cheaper than [`is_at`].
#[cfg_attr(unix, expect(unused_variables))]
pub fn is_deleted(file: &File, path: &Path) -> io::Result<bool> {
    cfg_select! {
        unix => Ok(file.metadata()?.nlink() == 0),
        windows => file.metadata().map(|_| !path.exists()),
    }
}
