//! The key for an operator's daily work, and the list of what it has issued.
//!
//! Tokens and invitations are made offline, so that list is a file beside the key, and no node has it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_model::STAGES_MAX;
use hearthmesh_protocol::{Cell, Identity, Name, Pool, Serial, Stage, Terms};
use hearthmesh_system::files::{self, Stamp, stamp};
use serde::{Deserialize, Serialize};

use super::{Grant, Rights, read_secret};
use crate::{date_ms, disk};

/// A token is checked as its request begins, so this is only room for clocks that differ.
const COMMAND_LASTS_S: u64 = 600;
const COUNT_FILE: &str = "names.json";
/// Far above any index that is counted from 0.
const UNCOUNTED: Range<u32> = 1 << 20..1 << 29;
/// A pool's founders are counted from 0. No later image of the disk has a count to go on with.
const COUNT_LASTS_MS: u64 = 3_600_000;

/// The indices for a new pool's names. Two copies of it would give one name to two volunteers, so it holds
/// only beside the very file of the key that it was last written with.
#[derive(Serialize, Deserialize)]
struct Count {
    next: [u32; STAGES_MAX],
    began_ms: u64,
    key_stamp: Stamp,
}

/// The holder of a pool's issuer key.
#[derive(Clone)]
pub struct Issuer {
    /// That key.
    pub key: Identity,
    key_file: PathBuf,
    list: PathBuf,
}

/// One line of the list. It does not hold the token or the invitation itself.
#[derive(Serialize, Deserialize)]
pub struct Issued {
    /// Which.
    pub serial: Serial,
    /// For whom.
    pub name: String,
    /// What it allows, in words.
    pub terms: String,
    /// When a token expires, or an invitation that is unused, in seconds since 1970.
    pub expires_s: Option<u64>,
    /// The start of the key that signed it.
    pub issuer: String,
}

impl Issuer {
    /// Reads the key at `path`, if `pool` lists it.
    pub fn open(path: &Path, pool: &Pool) -> Result<Self> {
        let key = Identity::from_seed(read_secret(path)?);
        ensure!(key.public_key() == pool.issuer, "{} is not this pool's issuer", path.display());
        Ok(Self { key, key_file: path.into(), list: path.with_file_name("issued.jsonl") })
    }

    /// Has a new pool's names counted from 0.
    pub(super) fn begin_count(key_file: &Path) -> io::Result<()> {
        let key_stamp = stamp(&File::open(key_file)?)?;
        let count = Count { next: [0; STAGES_MAX], began_ms: date_ms(), key_stamp };
        disk::replace(&key_file.with_file_name(COUNT_FILE), &[&serde_json::to_vec(&count)?])
    }

    /// The terms of the next invitation to `stage`, in the cell that `cell_for` gives for its name's index.
    /// A counted name settles the serial, so a clone of this very disk issues the same invitation again,
    /// which serves one key, and no second one for that name.
    pub fn next_terms(
        &self,
        stage: Stage,
        formerly: Option<u32>,
        cell_for: impl FnOnce(usize) -> Cell,
    ) -> Result<Terms> {
        let name = Name { stage, index: self.take_indices(stage, 1)? };
        let serial = match UNCOUNTED.contains(&name.index) {
            true => rand::random(),
            false => name.counted_serial(),
        };
        Ok(Terms { formerly, ..Terms::named(serial, name, cell_for(name.index as usize)) })
    }

    /// Gives out the next `wanted` indices for names at `stage`, and returns the first. An invitation
    /// carries its index, so that a ledger which has gone back cannot give the name to another.
    /// Without a [`Count`] that holds, they are drawn at random.
    pub fn take_indices(&self, stage: Stage, wanted: u32) -> Result<u32> {
        let (path, key) = (self.list.with_file_name(COUNT_FILE), File::open(&self.key_file)?);
        // Some file systems have no locks.
        _ = key.lock();
        let key_stamp = stamp(&key)?;
        let holds = |it: &Count| {
            it.key_stamp == key_stamp && date_ms().abs_diff(it.began_ms) < COUNT_LASTS_MS
        };
        let count = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        // This changes the stamp, so that the count does not hold if it is put back.
        let touch = |_: &Count| key.set_modified(SystemTime::now()).is_ok();
        let Some(mut count) = count.filter(holds).filter(touch) else {
            return Ok(rand::random_range(UNCOUNTED));
        };
        let first = count.next[stage.position()];
        count.next[stage.position()] = first.saturating_add(wanted);
        count.key_stamp = stamp(&key)?;
        disk::replace(&path, &[&serde_json::to_vec(&count)?])
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(first)
    }

    /// An operator's token for one command, which it names in logs. No list has it, so it expires.
    pub fn token_for(&self, command: &str) -> Result<String> {
        let expires_s = Some(date_ms() / 1000 + COMMAND_LASTS_S);
        let grant = Grant {
            rights: Rights::Operator,
            expires_s,
            ..Grant::unlimited(command, rand::random())
        };
        Ok(grant.sign(&self.key)?)
    }

    /// Adds to the list. Comes before anything is handed out, so that all of it can be revoked.
    pub fn note(
        &self,
        serial: Serial,
        name: &str,
        terms: String,
        expires_s: Option<u64>,
    ) -> Result<()> {
        let (name, issuer) = (name.into(), format!("{:.16}", self.key.public_key()));
        let line = serde_json::to_string(&Issued { serial, name, terms, expires_s, issuer })?;
        let append = || {
            let mut file =
                files::private_file().read(true).append(true).create(true).open(&self.list)?;
            _ = file.lock();
            let mut last = *b"\n";
            if let Some(end) = file.metadata()?.len().checked_sub(1) {
                files::read_exact_at(&file, &mut last, end)?;
            }
            let ending = if last == *b"\n" { "" } else { "\n" };
            file.write_all(format!("{ending}{line}\n").as_bytes())?;
            file.sync_data()?;
            disk::sync_name(&self.list)
        };
        append().with_context(|| format!("cannot add to {}", self.list.display()))
    }

    /// The list, oldest first. Nothing was handed out for a line that is cut short, as by a full disk.
    pub fn issued(&self) -> Result<Vec<Issued>> {
        let text = match fs::read(&self.list) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        let lines = text.split(|it| *it == b'\n').map(serde_json::from_slice).zip(1..);
        let whole = lines.filter(|(it, _)| !it.as_ref().is_err_and(serde_json::Error::is_eof));
        let list = self.list.display();
        whole
            .map(|(it, number)| {
                it.ok().with_context(|| {
                    format!("line {number} of {list} is damaged; mend or delete that line")
                })
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commands_token_lasts_less_than_an_hour() {
        let issuer =
            Issuer { key: Identity::generate(), key_file: PathBuf::new(), list: PathBuf::new() };
        let token = issuer.token_for("backup").unwrap();
        let expires_s = Grant::claimed_by(&token).unwrap().expires_s;
        assert!(expires_s.is_some_and(|it| it < date_ms() / 1000 + 3_600));
    }
}
