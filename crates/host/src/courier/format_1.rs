//! What a node of format 1 kept for the gateways: their bans, the bad news of their answers, and sealed copies of their spools. Everything here
//! blocks, and nothing is deleted.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use hearthmesh_protocol::{AnswerUpdate, Identity, Record};
use hearthmesh_trust::Answers;
use serde::de::DeserializeOwned;

use crate::{checksum::unpack, disk};

const BARS: &str = "bars";
const ANSWER_UPDATES: &str = "answer-updates";

/// The bans, and the bad news signed with this node's `key`.
pub(super) fn read_records(data_dir: &Path, key: &Identity) -> io::Result<Vec<Record>> {
    let updates: Vec<AnswerUpdate> = read_lines(&data_dir.join(ANSWER_UPDATES))?;
    let answers = Answers::from_v1(&updates).into_iter().map(|it| Record::Answers(it.sign(key)));
    Ok(read_lines(&data_dir.join(BARS))?.into_iter().map(Record::Ban).chain(answers).collect())
}

/// Keeps those from being imported again.
pub(super) fn set_records_aside(data_dir: &Path) -> io::Result<()> {
    [BARS, ANSWER_UPDATES].iter().try_for_each(|name| set_aside(&data_dir.join(name)))
}

/// The piece with this `number` of the copies of a gateway's spool, if there are so many.
pub(super) fn read_piece(
    data_dir: &Path,
    gateway: usize,
    number: u32,
) -> io::Result<Option<Bytes>> {
    let files = unless_missing(fs::read_dir(copies_of(data_dir, gateway)))?.into_iter().flatten();
    let mut paths: Vec<_> = files.map(|file| Ok(file?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.is_file());
    paths.sort();
    paths.get(number as usize).map(|path| fs::read(path).map(Bytes::from)).transpose()
}

/// Keeps those copies from being given out again.
pub(super) fn set_copies_aside(data_dir: &Path, gateway: usize) -> io::Result<()> {
    set_aside(&copies_of(data_dir, gateway))
}

/// Renames a file or folder that has been imported, if it is there.
pub fn set_aside(path: &Path) -> io::Result<()> {
    if fs::exists(path).is_ok_and(|it| it) {
        fs::rename(path, path.with_extension("imported"))?;
        disk::sync_name(path)?;
    }
    Ok(())
}

/// A torn or damaged line takes no others along.
fn read_lines<T: DeserializeOwned>(path: &Path) -> io::Result<Vec<T>> {
    let text = unless_missing(fs::read(path))?.unwrap_or_default();
    let lines = text.split(|byte| *byte == b'\n');
    Ok(lines.filter_map(|line| unpack(&hex::decode(line).ok()?)).collect())
}

fn copies_of(data_dir: &Path, gateway: usize) -> PathBuf {
    data_dir.join("spool-copies").join(gateway.to_string())
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        outcome => outcome.map(Some),
    }
}
