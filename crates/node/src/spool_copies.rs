//! What an auditor or a gateway keeps of the gateways' spools, as pieces that it cannot read.
//!
//! Invariants:
//! - It holds a beginning of the list that the owner last gave. Damage only makes that shorter.
//! - No call waits for the disk. Memory has a piece at once, and one thread makes the disk follow.
//! - It answers nothing before it has read its disk, or an owner would take that for empty.

use std::{
    collections::{HashMap, HashSet},
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_protocol::{decode, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::disk;

/// Of one owner's, in memory and on disk.
pub const PIECES_MAX: usize = 4_096;
pub const BYTES_MAX: usize = 64 << 20;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// The file that lists an owner's pieces.
const ORDER: &str = "order";

/// A piece's checksum.
pub type PieceId = [u8; 8];
pub type Pieces = Vec<(PieceId, Bytes)>;

pub fn with_id(piece: Bytes) -> (PieceId, Bytes) {
    let hash = blake3::hash(&piece);
    (std::array::from_fn(|at| hash.as_bytes()[at]), piece)
}

/// What an owner asks of a keeper.
#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// To hold these and no others. Some that it lacks may come along. The reply is how many it holds.
    Hold(Vec<PieceId>, Vec<Bytes>),
    /// The reply names each that it holds.
    List,
    /// The reply is that piece.
    Give(PieceId),
}

pub struct SpoolCopies {
    /// Each gateway's, once the disk has been read.
    held: Arc<Mutex<Vec<Pieces>>>,
    changed: mpsc::SyncSender<()>,
}

impl SpoolCopies {
    pub fn start(data_dir: &Path, gateways: usize) -> io::Result<Self> {
        let (changed, changes) = mpsc::sync_channel(1);
        let dir = |owner| data_dir.join("spool-copies").join(format!("{owner}"));
        let (dirs, held) = (Vec::from_iter((0..gateways).map(dir)), Arc::default());
        let this = Self { held: Arc::clone(&held), changed };
        thread::Builder::new().name("spool-copies".into()).spawn(move || {
            follow(&dirs, &held, &changes);
        })?;
        Ok(this)
    }

    /// The reply to an errand of the gateway at `owner`.
    pub fn reply(&self, owner: usize, errand: &[u8]) -> Option<Bytes> {
        let mut all = self.held.lock();
        let held = all.get_mut(owner)?;
        Some(match decode(errand).ok()? {
            Errand::Hold(ids, new) => {
                // Copied, since a slice would keep the whole call.
                let new = new.iter().take(PIECES_MAX).map(|it| with_id(Bytes::copy_from_slice(it)));
                let (known, mut bytes) = (HashMap::<_, _>::from_iter(held.drain(..).chain(new)), 0);
                held.extend(ids.into_iter().take(PIECES_MAX).map_while(|id| {
                    let piece = known.get(&id)?;
                    bytes += piece.len();
                    (bytes <= BYTES_MAX).then(|| (id, piece.clone()))
                }));
                _ = self.changed.try_send(());
                encode(&held.len())
            }
            Errand::List => encode(&ids_of(held)),
            Errand::Give(id) => encode(&held.iter().find(|it| it.0 == id)?.1),
        })
    }
}

pub fn ids_of(pieces: &Pieces) -> Vec<PieceId> {
    pieces.iter().map(|it| it.0).collect()
}

/// Fills `held` from `dirs`, and then makes them follow it.
fn follow(dirs: &[PathBuf], held: &Mutex<Vec<Pieces>>, changes: &mpsc::Receiver<()>) {
    let found = Vec::from_iter(dirs.iter().map(|dir| persist(|| read(dir))));
    // None at first, since an earlier start may have left files, or not have synced them.
    let mut written: Vec<Option<Vec<PieceId>>> = vec![None; dirs.len()];
    *held.lock() = found;
    for () in changes {
        for (owner, (dir, written)) in dirs.iter().zip(&mut written).enumerate() {
            persist(|| {
                let (pieces, before) = (held.lock()[owner].clone(), written.take());
                if before != Some(ids_of(&pieces)) {
                    write(dir, &pieces, &HashSet::from_iter(before.into_iter().flatten()))?;
                }
                *written = Some(ids_of(&pieces));
                Ok(())
            });
        }
    }
}

fn persist<T>(mut work: impl FnMut() -> io::Result<T>) -> T {
    let mut has_failed = false;
    loop {
        match work() {
            Ok(done) => return done,
            Err(error) if !std::mem::replace(&mut has_failed, true) => {
                tracing::warn!(%error, "cannot keep copies of the gateways' findings on disk");
            }
            Err(_) => {}
        }
        thread::sleep(TRY_AGAIN_AFTER);
    }
}

fn read(dir: &Path) -> io::Result<Pieces> {
    let contents = |name: &str| match fs::read(dir.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => bytes,
    };
    let mut pieces = Pieces::new();
    for id in contents(ORDER)?.chunks(size_of::<PieceId>()).take(PIECES_MAX) {
        let piece = with_id(contents(&hex::encode(id))?.into());
        if piece.0 != id {
            break;
        }
        pieces.push(piece);
    }
    Ok(pieces)
}

/// Makes `dir` hold these `pieces` and no others. It `has` some already.
fn write(dir: &Path, pieces: &Pieces, has: &HashSet<PieceId>) -> io::Result<()> {
    if pieces.is_empty() {
        return fs::remove_dir_all(dir)
            .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) });
    }
    for (id, piece) in pieces.iter().filter(|it| !has.contains(&it.0)) {
        disk::replace(&dir.join(hex::encode(id)), &[piece])?;
    }
    if has.is_empty() {
        dir.ancestors().take(2).try_for_each(disk::sync_name)?;
    }
    disk::replace(&dir.join(ORDER), &[ids_of(pieces).as_flattened()])?;
    let names = pieces.iter().map(|it| hex::encode(it.0)).chain([ORDER.into()]);
    let wanted: HashSet<_> = names.map(|name| dir.join(name)).collect();
    let files = fs::read_dir(dir)?.flatten().map(|it| it.path());
    files.filter(|it| !wanted.contains(it)).try_for_each(fs::remove_file)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(byte: u8, len: usize) -> (PieceId, Bytes) {
        with_id(vec![byte; len].into())
    }

    #[test]
    fn the_disk_gives_back_a_beginning_and_keeps_nothing_else() {
        let (dir, all) = (tempfile::tempdir().unwrap(), [1, 2, 3, 4].map(|it| piece(it, 9)));
        let (dir, first, later) = (&dir.path().join("a/0"), all[..2].to_vec(), all[1..].to_vec());
        write(dir, &first, &HashSet::new()).unwrap();
        write(dir, &later, &HashSet::from_iter(ids_of(&first))).unwrap();
        assert_eq!((read(dir).unwrap(), fs::read_dir(dir).unwrap().count()), (later, 4));
        fs::write(dir.join(hex::encode(all[2].0)), "damage").unwrap();
        assert_eq!(read(dir).unwrap(), all[1..2]);
        write(dir, &Pieces::new(), &HashSet::new()).unwrap();
        assert!(!dir.exists());
    }

    #[test]
    fn it_holds_a_bounded_beginning_without_its_disk_but_not_before_it_has_read_that() {
        let copies = SpoolCopies { held: Arc::default(), changed: mpsc::sync_channel(1).0 };
        let hold = |all: &Pieces, new: &[usize]| {
            let errand =
                Errand::Hold(ids_of(all), new.iter().map(|at| all[*at].1.clone()).collect());
            copies.reply(0, &encode(&errand)).map(|it| decode::<usize>(&it).unwrap())
        };
        let all = vec![piece(1, 9), piece(2, 9), piece(3, 9), piece(4, BYTES_MAX - 26)];
        assert_eq!(hold(&all, &[0]), None);
        copies.held.lock().push(Pieces::new());
        assert_eq!([hold(&all, &[0, 2]), hold(&all, &[1, 2, 3])], [Some(1), Some(3)]);
    }
}
