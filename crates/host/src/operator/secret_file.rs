//! Keys on disk: a line of 64 hexadecimal digits for each secret, which only the owner can read.
//!
//! A damaged first line gives a key that nobody lists. Nothing shows that of the further ones, so a checksum follows them.

use std::{fs, io::Write, path::Path};

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::{PublicKey, digest_of};

use crate::disk;

const CHECKSUM_PREFIX: &str = "checksum-";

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
    let words = Vec::from_iter(text.split_whitespace());
    let secrets = Vec::from_iter(words.iter().map_while(|it| hex::FromHex::from_hex(it).ok()));
    let written = words.iter().find(|it| it.contains(CHECKSUM_PREFIX));
    let is_whole = written.is_none_or(|it| *it == checksum(&secrets));
    ensure!(is_whole, "{} is damaged; copy it again", path.display());
    Ok(secrets)
}

/// Fails if the file of a node's `key` is not what it was when the node first ran. That is all that can be told
/// of one from before there were checksums. It is noted in `data_dir`, which may be lost, and beside the file,
/// where that can be written.
pub fn check_unchanged(path: &Path, key: PublicKey, data_dir: &Path) -> Result<()> {
    if fs::read_to_string(path)?.contains(CHECKSUM_PREFIX) {
        return Ok(());
    }
    let (prefix, present) = (format!("of-key-{key}-"), checksum(&read_all_secrets(path)?));
    let folders = [data_dir.to_owned(), std::path::absolute(path)?.with_file_name("")];
    for folder in &folders {
        if let Ok(Some(first)) = disk::read_mark(folder, &prefix) {
            ensure!(
                first == present,
                "{} has changed since this node first ran; copy it again, or if it was damaged then, delete {}",
                path.display(),
                folder.join(prefix + &first).display()
            );
        }
    }
    folders.iter().for_each(|folder| disk::write_mark(folder, &format!("{prefix}{present}")));
    Ok(())
}

fn checksum(secrets: &[[u8; 32]]) -> String {
    format!("{CHECKSUM_PREFIX}{:.16}", hex::encode(digest_of("hearthmesh key file", secrets)))
}

/// Writes and syncs a new file, whole or not at all. Never replaces one, since a lost key cannot be
/// made again.
pub fn write_secret(path: &Path, secrets: &[[u8; 32]]) -> Result<()> {
    let partial = path.with_added_extension(format!("{:08x}.partial", rand::random::<u32>()));
    let write = || {
        let mut file =
            hearthmesh_system::files::private_file().write(true).create_new(true).open(&partial)?;
        secrets.iter().try_for_each(|secret| writeln!(file, "{}", hex::encode(secret)))?;
        if secrets.len() > 1 {
            writeln!(file, "{}", checksum(secrets))?;
        }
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
