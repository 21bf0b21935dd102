//! What a power cut leaves of a node's disk.
//!
//! A node that may lose power copies each file as it syncs it. After the cut every file is as in its last
//! copy, or else empty, and the node's folders in shared memory are gone. Names stay as they were.
//!
//! Invariant: a copy goes by its file's inode, so it follows a rename. A hard link beside it keeps that
//! number from being given to another file.

use std::{
    ffi::{c_int, c_long},
    fs::{self, File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, linkat};

/// Names the disk of a node that may lose power.
pub const VARIABLE: &str = "HEARTHMESH_SYNCED";
const SHARED_MEMORY: &str = "/dev/shm";
const LINK: &str = "link";

/// Makes the system `call` that syncs `descriptor`, once the file is copied if it is on this node's disk.
pub fn sync(descriptor: c_int, call: c_long) -> c_int {
    static DISK: LazyLock<Option<Mutex<Disk>>> =
        LazyLock::new(|| std::env::var_os(VARIABLE).map(|dir| Disk(dir.into()).into()));
    if let Some(disk) = &*DISK {
        let file = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
        let disk = disk.lock();
        let is_own = fs::read_link(&file).is_ok_and(|path| path.starts_with(&disk.0));
        if is_own && let Err(error) = disk.note_synced(&file) {
            // SAFETY: it is this thread's own `errno`.
            unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
            return -1;
        }
    }
    // SAFETY: both calls take a descriptor alone, and refuse one that is not open.
    unsafe { libc::syscall(call, descriptor) as c_int }
}

/// A node's folder.
pub struct Disk(pub PathBuf);

impl Disk {
    /// Takes all that is there for synced, as on a disk that was just put in.
    pub fn settle(&self) -> io::Result<()> {
        walk(&self.0, &|path, kind| if kind.is_file() { self.note_synced(path) } else { Ok(()) })
    }

    /// Does to it what a power cut would. Its node must have ended.
    pub fn lose_power(&self) -> io::Result<()> {
        walk(&self.0, &|path, kind| match self.copy_of(kind) {
            _ if kind.is_symlink() => match fs::read_link(path)? {
                folder if folder.parent() == Some(SHARED_MEMORY.as_ref()) && folder.exists() => {
                    fs::remove_dir_all(folder)
                }
                _ => Ok(()),
            },
            _ if !kind.is_file() => Ok(()),
            copy if copy.exists() => fs::copy(copy, path).map(drop),
            _ => File::create(path).map(drop),
        })
    }

    fn note_synced(&self, file: &Path) -> io::Result<()> {
        let kind = fs::metadata(file)?;
        if !kind.is_file() || kind.nlink() == 0 {
            return Ok(());
        }
        let copy = self.copy_of(&kind);
        let (link, partial) = (copy.with_extension(LINK), copy.with_extension("partial"));
        if !link.exists() {
            fs::create_dir_all(self.copies())?;
            self.forget_the_deleted()?;
            linkat(CWD, file, CWD, link, AtFlags::SYMLINK_FOLLOW)?;
        }
        fs::copy(file, &partial)?;
        fs::rename(partial, copy)
    }

    fn forget_the_deleted(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.copies())? {
            let link = entry?.path();
            if link.extension().is_some_and(|it| it == LINK) && link.metadata()?.nlink() == 1 {
                // A kill may have come before its first copy.
                _ = fs::remove_file(link.with_extension(""));
                fs::remove_file(link)?;
            }
        }
        Ok(())
    }

    fn copies(&self) -> PathBuf {
        self.0.with_added_extension("synced")
    }

    fn copy_of(&self, file: &Metadata) -> PathBuf {
        self.copies().join(file.ino().to_string())
    }
}

/// Visits all below `dir` but folders, and follows no link.
fn walk(dir: &Path, visit: &impl Fn(&Path, &Metadata) -> io::Result<()>) -> io::Result<()> {
    fs::read_dir(dir)?.try_for_each(|entry| {
        let path = entry?.path();
        let kind = path.symlink_metadata()?;
        if kind.is_dir() { walk(&path, visit) } else { visit(&path, &kind) }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_file_comes_back_as_it_was_last_synced_and_shared_memory_not_at_all() {
        let (dir, memory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in(SHARED_MEMORY).unwrap());
        let disk = Disk(dir.path().join("node"));
        fs::create_dir_all(disk.0.join("hops")).unwrap();
        let write = |name: &str, text: &str, syncs: bool| {
            fs::write(disk.0.join(name), text).unwrap();
            syncs.then(|| disk.note_synced(&disk.0.join(name)).unwrap());
        };
        write("deleted", "gone", true);
        fs::remove_file(disk.0.join("deleted")).unwrap();
        write("hops/unsynced", "never", false);
        write("log", "first", true);
        write("log", "second", true);
        write("log", "third, and longer", false);
        write("partial", "whole", true);
        fs::rename(disk.0.join("partial"), disk.0.join("renamed")).unwrap();
        std::os::unix::fs::symlink(memory.path(), disk.0.join("hops/ram")).unwrap();

        disk.lose_power().unwrap();
        let left = ["hops/unsynced", "log", "renamed"]
            .map(|it| fs::read_to_string(disk.0.join(it)).unwrap());
        assert_eq!(left, ["", "second", "whole"]);
        assert!(!memory.path().exists());
        assert_eq!(fs::read_dir(disk.copies()).unwrap().count(), 4);
    }
}
