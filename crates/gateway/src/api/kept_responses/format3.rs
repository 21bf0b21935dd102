//! Reads the stored responses of format 3: a file for each id, with the number of its secret, and then its sealed user,
//! id and JSON.

use std::{fs, io, path::Path};

use anyhow::Result;
use hearthmesh_host::operator::UserId;
use hearthmesh_protocol::{RoleSecret, decode};

use super::sealing::cipher;

const NO_HEADERS: [&[u8]; 0] = [];

/// Has `take` sync each that one of the `secrets` opens, given that secret's number, the id and the JSON. A file is
/// removed if that says it has, or if it is damaged. One of a later secret is left alone. Blocks.
pub(super) fn take_each(
    folder: &Path,
    secrets: &[RoleSecret],
    take: impl Fn(usize, &str, &str) -> Result<bool>,
) -> Result<()> {
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        files => files?,
    };
    for file in files {
        let path = file?.path();
        let bytes = fs::read(&path)?;
        let (number, sealed) = bytes.split_first_chunk().unwrap_or((&[0; 2], &[]));
        let number = usize::from(u16::from_le_bytes(*number));
        let Some(secret) = secrets.get(number) else { continue };
        let opened = cipher(secret).decrypt(NO_HEADERS, sealed).ok();
        let is_done = match opened.and_then(|it| decode::<(UserId, String, String)>(&it).ok()) {
            Some((_, id, json)) => take(number, &id, &json)?,
            None => true,
        };
        if is_done {
            fs::remove_file(path)?;
        }
    }
    // That fails if any is left.
    _ = fs::remove_dir(folder);
    Ok(())
}
