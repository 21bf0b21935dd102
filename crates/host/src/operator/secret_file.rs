//! Keys on disk: a line of 64 hexadecimal digits for each secret, which only the owner can read.

use std::{fs, io::Write, path::Path};

use anyhow::{Context, Result};

use crate::disk;

/// The first secret of a file.
pub fn read_secret(path: &Path) -> Result<[u8; 32]> {
    read_secrets(path).map(|[first]| first)
}

/// The first so many. A trusted node's file has its own key, and then its role's secret.
pub fn read_secrets<const N: usize>(path: &Path) -> Result<[[u8; 32]; N]> {
    let (shown, secrets) = (path.display(), read_all_secrets(path)?.first_chunk().copied());
    secrets.with_context(|| format!("{shown} lacks a line of 64 hexadecimal digits; copy it again"))
}

pub(super) fn read_all_secrets(path: &Path) -> Result<Vec<[u8; 32]>> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.split_whitespace().map_while(|word| hex::FromHex::from_hex(word).ok()).collect())
}

/// Writes and syncs a new file, whole or not at all. Never replaces one, since a lost key cannot be
/// made again.
pub fn write_secret(path: &Path, secrets: &[[u8; 32]]) -> Result<()> {
    let partial = path.with_added_extension(format!("{:08x}.partial", rand::random::<u32>()));
    let write = || {
        let mut file =
            hearthmesh_system::files::private_file().write(true).create_new(true).open(&partial)?;
        secrets.iter().try_for_each(|secret| writeln!(file, "{}", hex::encode(secret)))?;
        file.sync_all()?;
        match fs::hard_link(&partial, path) {
            // Some file systems have no links.
            Err(_) if fs::symlink_metadata(path).is_err() => fs::rename(&partial, path),
            linked => linked,
        }
    };
    let written = write();
    _ = fs::remove_file(&partial);
    let synced = written.and_then(|()| disk::sync_name(path));
    synced.with_context(|| format!("cannot create {}", path.display()))
}
