//! A folder in shared memory, which spares the disk the hops: nearly all are deleted unread within minutes.
//!
//! Unlike this process's own memory it outlives a crash, so two neighbours that are killed together
//! can still show their tensors. Only a loss of power takes it, as that takes any unsynced file.

#[cfg(target_os = "linux")]
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::{
    fs, io,
    path::{Path, PathBuf},
};

#[cfg(target_os = "linux")]
const SHARED_MEMORY: &str = "/dev/shm";
#[cfg(target_os = "linux")]
const PREFIX: &str = "hearthmesh-hops-";
/// A link in it, back to the folder on disk.
#[cfg(target_os = "linux")]
const OWNER: &str = "owner";

/// Holds the folder of hops on disk. When this is dropped, the hops in memory move there.
pub struct RamFolder(PathBuf);

impl RamFolder {
    /// Its name in the folder on disk.
    pub(super) const LINK: &str = "ram";
}

/// Only Linux has such folders.
#[cfg(not(target_os = "linux"))]
impl RamFolder {
    /// Leaves the hops on disk.
    pub fn open(hops_dir: &Path) -> io::Result<Self> {
        Ok(Self(hops_dir.into()))
    }

    pub(super) fn with_room(_hops_dir: &Path) -> Option<PathBuf> {
        None
    }
}

#[cfg(target_os = "linux")]
impl RamFolder {
    /// Takes up the one that a crash has left to `hops_dir`, or makes one.
    pub fn open(hops_dir: &Path) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(hops_dir)?;
        let (hops_dir, user) = (hops_dir.canonicalize()?, rustix::process::geteuid().as_raw());
        let link = hops_dir.join(Self::LINK);
        // Anybody may have made one of its name since the machine started.
        let is_own = |path: &Path| fs::symlink_metadata(path).is_ok_and(|it| it.uid() == user);
        if !fs::read_link(&link).is_ok_and(|folder| is_own(&folder)) {
            _ = fs::remove_file(&link);
            let folder = format!("{SHARED_MEMORY}/{PREFIX}{:016x}", rand::random::<u64>());
            fs::DirBuilder::new().mode(0o700).create(&folder)?;
            symlink(&folder, &link)?;
            symlink(&hops_dir, link.join(OWNER))?;
        }
        // Those of volunteers that crashed, and were then deleted.
        for folder in fs::read_dir(SHARED_MEMORY)?.flatten().map(|entry| entry.path()) {
            let is_left =
                |owner: PathBuf| fs::read_link(owner.join(Self::LINK)).ok() != Some(folder.clone());
            let is_ours = folder.to_string_lossy().contains(PREFIX) && is_own(&folder);
            if is_ours && fs::read_link(folder.join(OWNER)).is_ok_and(is_left) {
                _ = fs::remove_dir_all(folder);
            }
        }
        Ok(Self(hops_dir))
    }

    /// That of `hops_dir`, if it has one and at most half of the shared memory is in use.
    pub(super) fn with_room(hops_dir: &Path) -> Option<PathBuf> {
        let link = hops_dir.join(Self::LINK);
        rustix::fs::statvfs(&link).is_ok_and(|it| it.f_bavail > it.f_blocks / 2).then_some(link)
    }
}

impl Drop for RamFolder {
    fn drop(&mut self) {
        let link = self.0.join(Self::LINK);
        for file in fs::read_dir(&link).into_iter().flatten().flatten() {
            _ = fs::copy(file.path(), self.0.join(file.file_name()));
        }
        _ = fs::read_link(&link).and_then(fs::remove_dir_all);
        _ = fs::remove_file(link);
    }
}
