//! A copy of each kept response on the gateway's disk, so that a restart loses none.
//!
//! Invariants:
//! - A file shows nothing without the gateways' secret, and a damaged one is dropped.
//! - A file begins with the number of its secret. One whose secret this gateway has yet to hear of is left alone.
//! - Once the ledger has saved a new secret, each file is sealed anew.
//! - One thread does all the I/O, so a disk that hangs holds up no answer.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use aes_siv::{KeyInit, siv::Aes128Siv};
use hearthmesh_host::{disk, keyring::RoleSecrets, operator::UserId};
use hearthmesh_protocol::{RoleSecret, decode, encode};
use hearthmesh_system::files::{create_private_folder, private_file};

const NO_HEADERS: [&[u8]; 0] = [];

/// A response's user, id and JSON.
type Contents = (UserId, String, String);

pub struct Files {
    folder: PathBuf,
    pub(super) secrets: RoleSecrets,
}

impl Files {
    pub fn new(folder: PathBuf, secrets: RoleSecrets) -> Self {
        Self { folder, secrets }
    }

    /// The secret that seals files now, behind its number.
    pub(super) fn present_secret(&self) -> (u16, [u8; 32]) {
        let (present, all) = (self.secrets.present(), self.secrets.all());
        let number = present.min(all.len() - 1);
        (number as u16, all[number].0)
    }

    /// All that it can open, the oldest first, each with whether another secret than the present has sealed it.
    pub(super) fn read_all(&self) -> impl Iterator<Item = (Contents, bool)> {
        let listed = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut paths = Vec::from_iter(listed.map(|it| it.path()));
        paths.sort_by_cached_key(|it| it.metadata().and_then(|it| it.modified()).ok());
        paths.into_iter().filter_map(|path| self.read(&path))
    }

    fn read(&self, path: &Path) -> Option<(Contents, bool)> {
        let (bytes, secrets) = (fs::read(path).ok()?, self.secrets.all());
        let (number, sealed) = bytes.split_first_chunk().unwrap_or((&[0; 2], &[]));
        let number = u16::from_le_bytes(*number);
        let opened = cipher(secrets.get(usize::from(number))?).decrypt(NO_HEADERS, sealed);
        let contents = opened.ok().and_then(|it| decode(&it).ok());
        let contents = contents.filter(|(user, id, _): &Contents| self.path(*user, id) == path);
        if contents.is_none() {
            _ = fs::remove_file(path);
        }
        Some((contents?, number != self.present_secret().0))
    }

    /// Saves the `json` that a `user`'s `id` stands for, or removes it if there is none.
    pub(super) fn write(&self, user: UserId, id: &str, json: Option<&str>) -> io::Result<()> {
        let path = self.path(user, id);
        let Some(json) = json else { return fs::remove_file(path) };
        create_private_folder(&self.folder)?;
        let mut file = private_file().write(true).create(true).truncate(true).open(path)?;
        file.write_all(&self.seal(user, id, json))
    }

    /// The same for one that is saved already, and which no crash may therefore lose.
    pub(super) fn seal_anew(&self, user: UserId, id: &str, json: &str) -> io::Result<()> {
        disk::replace(&self.path(user, id), &[&self.seal(user, id, json)])
    }

    fn seal(&self, user: UserId, id: &str, json: &str) -> Vec<u8> {
        let (number, secret) = self.present_secret();
        let sealed = cipher(&RoleSecret(secret)).encrypt(NO_HEADERS, &encode(&(user, id, json)));
        [&number.to_le_bytes()[..], &sealed.expect("it has no headers")].concat()
    }

    fn path(&self, user: UserId, id: &str) -> PathBuf {
        self.folder.join(blake3::hash(&encode(&(user, id))).to_hex().as_str())
    }
}

fn cipher(secret: &RoleSecret) -> Aes128Siv {
    Aes128Siv::new(&secret.derive("hearthmesh kept responses").into())
}
