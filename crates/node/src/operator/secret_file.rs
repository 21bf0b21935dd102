//! Node keys and the pool's secret on disk: 64 hexadecimal digits that only the owner can read.

use std::{
    fs::{self, OpenOptions},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result};

/// Reads what [`write_secret`] wrote.
pub fn read_secret(path: &Path) -> Result<[u8; 32]> {
    let shown = path.display();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {shown}"))?;
    let secret = hex::FromHex::from_hex(text.trim()).ok();
    secret.with_context(|| format!("{shown} does not hold 64 hexadecimal digits; copy it again"))
}

/// Writes and syncs a new file. Never replaces one, since a lost key cannot be made again.
pub fn write_secret(path: &Path, secret: &[u8; 32]) -> Result<()> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(format!("{}\n", hex::encode(secret)).as_bytes())?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}
