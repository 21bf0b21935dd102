//! A copy of each kept response on the gateway's disk, so that a restart loses none.
//!
//! Invariants:
//! - A file shows nothing without the gateways' secret, and a damaged one is dropped.
//! - One thread does all the I/O, so a disk that hangs holds up no answer.

use std::{
    fs,
    io::{self, Write},
    path::PathBuf,
};

use aes_siv::{KeyInit, siv::Aes128Siv};
use hearthmesh_host::operator::UserId;
use hearthmesh_protocol::{RoleSecret, decode, encode};
use hearthmesh_system::files::{create_private_folder, private_file};

const NO_HEADERS: [&[u8]; 0] = [];

pub struct Files {
    folder: PathBuf,
    key: [u8; 32],
}

impl Files {
    pub fn new(folder: PathBuf, secret: &RoleSecret) -> Self {
        Self { folder, key: secret.derive("hearthmesh kept responses") }
    }

    /// Each one's user, id and JSON, the oldest first.
    pub(super) fn read_all(&self) -> impl Iterator<Item = (UserId, String, String)> {
        let listed = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut paths = Vec::from_iter(listed.map(|it| it.path()));
        paths.sort_by_cached_key(|it| it.metadata().and_then(|it| it.modified()).ok());
        paths.into_iter().filter_map(|path| {
            let opened = self.cipher().decrypt(NO_HEADERS, &fs::read(&path).ok()?);
            let entry = opened.ok().and_then(|it| decode(&it).ok());
            if entry.is_none() {
                _ = fs::remove_file(path);
            }
            entry
        })
    }

    /// Saves the `json` that a `user`'s `id` stands for, or removes it if there is none.
    pub(super) fn write(&self, user: UserId, id: &str, json: Option<&str>) -> io::Result<()> {
        let path = self.folder.join(blake3::hash(&encode(&(user, id))).to_hex().as_str());
        let Some(json) = json else { return fs::remove_file(path) };
        let sealed = self.cipher().encrypt(NO_HEADERS, &encode(&(user, id, json)));
        create_private_folder(&self.folder)?;
        let mut file = private_file().write(true).create(true).truncate(true).open(path)?;
        file.write_all(&sealed.expect("it has no headers"))
    }

    fn cipher(&self) -> Aes128Siv {
        Aes128Siv::new(&self.key.into())
    }
}
