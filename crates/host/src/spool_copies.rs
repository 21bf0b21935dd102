//! What an auditor or a gateway keeps of the gateways' spools, as pieces that it cannot read.
//!
//! Invariants:
//! - It gives up nothing that it has found on its disk before the owner has asked what it holds.
//! - A file that it cannot read is left alone and tried again, and costs no other.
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
use hex::FromHex;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::disk;

/// Of one owner's, in memory and on disk.
pub const PIECES_MAX: usize = 4_096;
/// Of one owner's pieces.
pub const BYTES_MAX: usize = 64 << 20;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// A piece's checksum.
pub type PieceId = [u8; 8];
/// Pieces, with their ids.
pub type Pieces = Vec<(PieceId, Bytes)>;

/// A piece, with its id.
pub fn with_id(piece: Bytes) -> (PieceId, Bytes) {
    let hash = blake3::hash(&piece);
    (std::array::from_fn(|at| hash.as_bytes()[at]), piece)
}

/// What an owner asks of a keeper.
#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// To hold these and no others. Some that it lacks may come along. The reply is how many of
    /// the first it holds, or none if it has to be asked for its list again.
    Hold(Vec<PieceId>, Vec<Bytes>),
    /// The reply names each that it holds.
    List,
    /// The reply is that piece.
    Give(PieceId),
}

/// Copies of gateways' spools.
pub struct SpoolCopies {
    /// Each gateway's, once the disk has been read.
    held: Arc<Mutex<Vec<Held>>>,
    changed: mpsc::SyncSender<()>,
}

#[derive(Default)]
struct Held {
    pieces: Pieces,
    /// Some have been read from the disk since the owner last asked.
    has_news: bool,
}

/// Where one owner's pieces are kept, each in a file that is named for it.
#[derive(Default)]
struct Folder {
    dir: PathBuf,
    /// Those that have been read or written. No others are ever removed.
    has: HashSet<PieceId>,
    is_read: bool,
    /// An earlier start may not have synced its names.
    is_synced: bool,
}

impl SpoolCopies {
    /// Opens the copies in `data_dir`.
    pub fn start(data_dir: &Path, gateways: usize) -> io::Result<Self> {
        let (changed, changes) = mpsc::sync_channel(1);
        let dirs = (0..gateways).map(|it| data_dir.join("spool-copies").join(format!("{it}")));
        let folders = dirs.map(|dir| Folder { dir, ..Folder::default() }).collect();
        let held = Arc::default();
        let this = Self { held: Arc::clone(&held), changed };
        thread::Builder::new().name("spool-copies".into()).spawn(move || {
            follow(folders, &held, &changes);
        })?;
        Ok(this)
    }

    /// The reply to an errand of the gateway at `owner`.
    pub fn reply(&self, owner: usize, errand: &[u8]) -> Option<Bytes> {
        let mut all = self.held.lock();
        let Held { pieces: held, has_news } = all.get_mut(owner)?;
        Some(match decode(errand).ok()? {
            Errand::Hold(..) if *has_news => encode(&None::<usize>),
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
                encode(&Some(held.len()))
            }
            Errand::List => {
                *has_news = false;
                encode(&ids_of(held))
            }
            Errand::Give(id) => encode(&held.iter().find(|it| it.0 == id)?.1),
        })
    }
}

/// The ids of these pieces.
pub fn ids_of(pieces: &Pieces) -> Vec<PieceId> {
    pieces.iter().map(|it| it.0).collect()
}

/// Fills `held` from `folders`, and then makes them follow it.
fn follow(mut folders: Vec<Folder>, held: &Mutex<Vec<Held>>, changes: &mpsc::Receiver<()>) {
    let mut has_failed = false;
    loop {
        let mut failure = None;
        let found = Vec::from_iter(folders.iter_mut().map(|it| it.read(&mut failure)));
        let mut all = held.lock();
        all.resize_with(folders.len(), Held::default);
        for (held, found) in all.iter_mut().zip(found).filter(|it| !it.1.is_empty()) {
            // First, since a list is cut short, and the owner still has the others.
            held.pieces.splice(..0, found);
            held.has_news = true;
        }
        drop(all);
        for (owner, folder) in folders.iter_mut().enumerate() {
            let pieces = held.lock()[owner].pieces.clone();
            folder.write(&pieces, &mut failure);
        }
        if let Some(error) = failure.as_ref().filter(|_| !has_failed) {
            tracing::warn!(%error, "cannot keep all copies of the gateways' findings on disk");
        }
        has_failed = failure.is_some();
        let wait = if has_failed { TRY_AGAIN_AFTER } else { Duration::MAX };
        if changes.recv_timeout(wait) == Err(mpsc::RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

/// What came of some work on a file, unless that is not there. Any other error becomes the `failure`.
fn noted<T>(outcome: io::Result<T>, failure: &mut Option<io::Error>) -> Option<T> {
    match outcome {
        Err(error) if error.kind() != ErrorKind::NotFound => failure.replace(error).and(None),
        outcome => outcome.ok(),
    }
}

impl Folder {
    /// The pieces that it has not given before.
    fn read(&mut self, failure: &mut Option<io::Error>) -> Pieces {
        let (mut found, mut own) = (Pieces::new(), None);
        let files = (!self.is_read).then(|| noted(fs::read_dir(&self.dir), &mut own));
        for file in files.flatten().into_iter().flatten() {
            let Some(path) = noted(file, &mut own).map(|it| it.path()) else { continue };
            let id = path.file_name().and_then(|it| PieceId::from_hex(it.as_encoded_bytes()).ok());
            if id.is_some_and(|it| self.has.contains(&it)) {
                continue;
            }
            match noted(fs::read(&path), &mut own).map(|it| with_id(it.into())) {
                Some(piece) if Some(piece.0) == id => found.push(piece),
                Some(_damaged) => _ = fs::remove_file(path),
                None => {}
            }
        }
        self.has.extend(ids_of(&found));
        self.is_read = own.is_none();
        *failure = own.or(failure.take());
        found
    }

    /// Makes it hold these `pieces`, and no others that it has.
    fn write(&mut self, pieces: &Pieces, failure: &mut Option<io::Error>) {
        let (wanted, path) =
            (HashSet::<_>::from_iter(ids_of(pieces)), |id| self.dir.join(hex::encode(id)));
        // A file that stays is read at the next start, and its batch is ignored as a repeat.
        self.has.extract_if(|id| !wanted.contains(id)).for_each(|id| _ = fs::remove_file(path(id)));
        if pieces.is_empty() {
            self.is_synced &= fs::remove_dir(&self.dir).is_err();
            return;
        }
        for (id, piece) in pieces {
            if !self.has.contains(id) {
                let written = disk::replace(&path(*id), &[piece]);
                self.has.extend(written.is_ok().then_some(id));
                *failure = written.err().or(failure.take());
            }
        }
        let sync = || path(pieces[0].0).ancestors().take(3).try_for_each(disk::sync_name);
        self.is_synced = self.is_synced || noted(sync(), failure).is_some();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(byte: u8, len: usize) -> (PieceId, Bytes) {
        with_id(vec![byte; len].into())
    }

    #[test]
    fn the_disk_gives_back_all_that_is_whole_and_keeps_nothing_else() {
        let (dir, all) = (tempfile::tempdir().unwrap(), [1, 2, 3, 4].map(|it| piece(it, 9)));
        let (dir, first, later) = (&dir.path().join("a/0"), all[..2].to_vec(), all[1..].to_vec());
        let start = || {
            let mut folder = Folder { dir: dir.clone(), ..Folder::default() };
            let mut found = folder.read(&mut None);
            found.sort_by_key(|it| it.1.clone());
            (folder, found)
        };
        start().0.write(&first, &mut None);
        start().0.write(&later, &mut None);
        assert_eq!((fs::read_dir(dir).unwrap().count(), start().1), (3, later));
        fs::write(dir.join(hex::encode(all[2].0)), "damage").unwrap();
        assert_eq!(start().1, [all[1].clone(), all[3].clone()]);
        start().0.write(&Pieces::new(), &mut None);
        assert!(!dir.exists());
    }

    #[test]
    fn a_file_that_cannot_be_read_costs_no_other_and_is_given_back_once_it_can() {
        let (data, [hidden, old, new]) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|it| piece(it, 9)));
        let path =
            |it: &(PieceId, Bytes)| data.path().join("spool-copies/0").join(hex::encode(it.0));
        let (behind, aside) = (data.path().join("behind"), data.path().join("aside"));
        disk::replace(&path(&old), &[&old.1]).unwrap();
        fs::create_dir(&behind).unwrap();
        std::os::unix::fs::symlink(&behind, path(&hidden)).unwrap();
        let copies = SpoolCopies::start(data.path(), 1).unwrap();
        let until = |what, is_so: &dyn Fn() -> bool| {
            let mut waits = (0..3_000).map(|_| thread::sleep(Duration::from_millis(10)));
            assert!(waits.any(|()| is_so()), "{what}");
        };
        let list = || copies.reply(0, &encode(&Errand::List));
        let hold = || {
            let reply = copies.reply(0, &encode(&Errand::Hold(vec![new.0], vec![new.1.clone()])));
            decode::<Option<usize>>(&reply.unwrap()).unwrap()
        };
        until("it answers", &|| list() == Some(encode(&vec![old.0])));
        assert_eq!(hold(), Some(1));
        until("the disk follows", &|| path(&new).exists() && !path(&old).exists());

        fs::write(&aside, &hidden.1).unwrap();
        fs::rename(aside, path(&hidden)).unwrap();
        until("it has news", &|| hold().is_none());
        assert_eq!(list(), Some(encode(&vec![hidden.0, new.0])));
    }

    #[test]
    fn it_holds_a_bounded_beginning_without_its_disk_but_not_before_it_has_read_that() {
        let copies = SpoolCopies { held: Arc::default(), changed: mpsc::sync_channel(1).0 };
        let hold = |all: &Pieces, new: &[usize]| {
            let errand =
                Errand::Hold(ids_of(all), new.iter().map(|at| all[*at].1.clone()).collect());
            copies
                .reply(0, &encode(&errand))
                .map(|it| decode::<Option<usize>>(&it).unwrap().unwrap())
        };
        let all = vec![piece(1, 9), piece(2, 9), piece(3, 9), piece(4, BYTES_MAX - 26)];
        assert_eq!(hold(&all, &[0]), None);
        copies.held.lock().push(Held::default());
        assert_eq!([hold(&all, &[0, 2]), hold(&all, &[1, 2, 3])], [Some(1), Some(3)]);
    }
}
