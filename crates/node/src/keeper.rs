//! An auditor's or a verifier's own copies of what gateways may lose with their disks. They need no majority.
//!
//! Invariants:
//! - It confirms only what it has synced.
//! - A torn or damaged line takes no others along.
//! - A disk that hangs holds one thread, and no caller for longer than [`WAIT_MAX`].

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::mpsc,
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_protocol::{AnswerUpdate, AnswerUpdates, encode, message::ToKeeper};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    checksum::{pack, unpack},
    disk,
};

/// Less than a gateway waits, which would take silence for a stalled link.
const WAIT_MAX: Duration = Duration::from_millis(1_400);
const CALLS_WAITING_MAX: usize = 64;
/// Above any page of updates.
pub const CALL_BYTES_MAX: usize = 4 << 20;

type Call = (ToKeeper, oneshot::Sender<Vec<AnswerUpdate>>);

pub struct Keeper(mpsc::SyncSender<Call>);

impl Keeper {
    /// Its file in `dir` is first read when a call comes.
    pub fn start(dir: &Path) -> io::Result<Self> {
        let (calls, called) = mpsc::sync_channel::<Call>(CALLS_WAITING_MAX);
        let (path, mut open) = (dir.join("answer-updates"), None);
        std::thread::Builder::new().name("keeper".into()).spawn(move || {
            // Those who have stopped waiting call again.
            for (call, reply) in called.iter().filter(|(_, reply)| !reply.is_closed()) {
                open = open.take().or_else(|| Copies::read(path.clone()).ok());
                if let Some(Ok(page)) = open.as_mut().map(|it| it.handle(call)) {
                    _ = reply.send(page);
                }
            }
        })?;
        Ok(Self(calls))
    }

    pub fn answer(&self, call: ToKeeper) -> impl Future<Output = Bytes> + use<> {
        let (reply, replied) = oneshot::channel();
        _ = self.0.try_send((call, reply));
        async { encode(&timeout(WAIT_MAX, replied).await.ok().and_then(Result::ok)) }
    }
}

struct Copies {
    path: PathBuf,
    kept: AnswerUpdates,
    /// Those of the file, which has one for each update as it came.
    lines: usize,
}

impl Copies {
    fn read(path: PathBuf) -> io::Result<Self> {
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        let (mut kept, lines) = (AnswerUpdates::default(), text.split(|byte| *byte == b'\n'));
        let updates = lines.clone().filter_map(|line| unpack(&hex::decode(line).ok()?));
        updates.for_each(|update| kept.add(&[update], 0));
        Ok(Self { path, kept, lines: lines.count() })
    }

    fn handle(&mut self, call: ToKeeper) -> io::Result<Vec<AnswerUpdate>> {
        let (updates, recent_from) = match call {
            ToKeeper::Page(after) => return Ok(self.kept.page(after)),
            ToKeeper::Keep(updates, recent_from) => (updates, recent_from),
        };
        let count = self.kept.iter().len();
        if !self.path.exists() || self.lines > 2 * count + AnswerUpdates::PAGE {
            // With no room for a second file it adds to the first, and tries again as much later.
            disk::replace(&self.path, &[text_of(self.kept.iter()).as_bytes()])
                .or_else(|_| disk::sync_name(&self.path))?;
            self.lines = count;
        }
        let mut file = File::options().append(true).open(&self.path)?;
        self.lines += updates.len();
        file.write_all(text_of(updates.iter()).as_bytes())?;
        file.sync_data()?;
        self.kept.add(&updates, recent_from);
        Ok(Vec::new())
    }
}

/// Each begins its own line, whatever came before.
fn text_of<'a>(updates: impl Iterator<Item = &'a AnswerUpdate>) -> String {
    updates.map(|it| "\n".to_owned() + &hex::encode(pack(it))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_it_confirmed_outlives_a_crash_a_torn_write_and_the_files_compaction() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("copies");
        let start = || Copies::read(path.clone()).unwrap();
        let taints = [1, 2, 3].map(|it| AnswerUpdate {
            answer: (it, 7),
            is_tainted: true,
            ..Default::default()
        });
        let keep = |at: usize, times| ToKeeper::Keep(vec![taints[at].clone(); times], 0);
        start().handle(keep(0, 1)).unwrap();
        File::options().append(true).open(&path).unwrap().write_all(b"\n0a1").unwrap();
        start().handle(keep(1, 2 * AnswerUpdates::PAGE)).unwrap();
        start().handle(keep(2, 1)).unwrap();
        assert_eq!(start().handle(ToKeeper::Page((0, 0))).unwrap(), taints);
        assert!(fs::metadata(&path).unwrap().len() < 1_000);
    }

    #[test]
    fn a_file_that_cannot_be_compacted_takes_no_more_room_and_still_takes_copies() {
        let dir = tempfile::tempdir().unwrap();
        let (path, partial) = (dir.path().join("copies"), dir.path().join("copies.partial"));
        let mut copies = Copies::read(path.clone()).unwrap();
        let keep = |serial, times| {
            let update = AnswerUpdate { answer: (serial, 7), ..Default::default() };
            ToKeeper::Keep(vec![update; times], 0)
        };
        copies.handle(keep(1, 2 * AnswerUpdates::PAGE)).unwrap();
        std::os::unix::fs::symlink("/dev/full", &partial).unwrap();
        copies.handle(keep(2, 1)).unwrap();
        assert!(!partial.is_symlink());
        assert_eq!(Copies::read(path).unwrap().kept.iter().len(), 2);
    }
}
