//! An auditor's or a verifier's own copies of what gateways may lose with their disks. They need no majority.
//!
//! Invariants:
//! - It confirms only what it has synced.
//! - Any start may be on an old disk. So it has [caught up](Runs) only once a gateway has said so since.
//! - A torn or damaged line takes no others along.
//! - A disk that hangs holds one thread, and no caller for longer than [`WAIT_MAX`].

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::mpsc,
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_protocol::{
    AnswerUpdate, AnswerUpdates, encode,
    message::{KeeperRun, ToKeeper},
};
use serde::{Serialize, de::DeserializeOwned};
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

type Call = (ToKeeper, oneshot::Sender<Bytes>);

/// For each gateway, the run of this keeper that it has caught up. Never saved.
#[derive(Default)]
pub struct Runs(HashMap<u16, u64>);

impl Runs {
    /// The reply of the run with this `id` to [`ToKeeper::Run`].
    pub fn reply(&mut self, id: u64, gateway: u16, caught_up: Option<u64>) -> KeeperRun {
        self.0.extend(caught_up.filter(|it| *it == id).map(|it| (gateway, it)));
        KeeperRun { id, has_caught_up: self.0.get(&gateway) == Some(&id) }
    }
}

/// Holds copies of gateways' answers.
pub struct Keeper(mpsc::SyncSender<Call>);

impl Keeper {
    /// Its files in `dir` are first read when a call comes.
    pub fn start(dir: &Path) -> io::Result<Self> {
        let (calls, called) = mpsc::sync_channel::<Call>(CALLS_WAITING_MAX);
        let (path, mut open) = (dir.join("answer-updates"), None);
        let (run, mut runs) = (rand::random(), Runs::default());
        std::thread::Builder::new().name("keeper".into()).spawn(move || {
            // Those who have stopped waiting call again.
            for (call, reply) in called.iter().filter(|(_, reply)| !reply.is_closed()) {
                open = open.take().or_else(|| Copies::read(path.clone()).ok());
                _ = reply.send(match call {
                    ToKeeper::Keep(updates, recent_from) => {
                        encode(&open.as_mut().and_then(|it| it.keep(&updates, recent_from).ok()))
                    }
                    ToKeeper::Page(after) => encode(&open.as_ref().map(|it| it.kept.page(after))),
                    ToKeeper::Run(gateway, it) => encode(&Some(runs.reply(run, gateway, it))),
                });
            }
        })?;
        Ok(Self(calls))
    }

    /// The reply to a gateway's call.
    pub fn answer(&self, call: ToKeeper) -> impl Future<Output = Bytes> + use<> {
        let (reply, replied) = oneshot::channel();
        _ = self.0.try_send((call, reply));
        async {
            let reply = timeout(WAIT_MAX, replied).await.ok().and_then(Result::ok);
            reply.unwrap_or_else(|| encode(&None::<()>))
        }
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
        let (mut kept, updates) = (AnswerUpdates::default(), lines_of::<AnswerUpdate>(&path)?);
        let lines = updates.len();
        updates.into_iter().flatten().for_each(|update| kept.add(&[update], 0));
        Ok(Self { path, kept, lines })
    }

    fn keep(&mut self, updates: &[AnswerUpdate], recent_from: u64) -> io::Result<()> {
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
        self.kept.add(updates, recent_from);
        Ok(())
    }
}

/// None for each that is torn or damaged.
fn lines_of<T: DeserializeOwned>(path: &Path) -> io::Result<Vec<Option<T>>> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        text => text?,
    };
    Ok(text.split(|byte| *byte == b'\n').map(|line| unpack(&hex::decode(line).ok()?)).collect())
}

/// Each begins its own line, whatever came before.
fn text_of<'a, T: Serialize + 'a>(items: impl Iterator<Item = &'a T>) -> String {
    items.map(|it| "\n".to_owned() + &hex::encode(pack(it))).collect()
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
        let keep = |at: usize, times| start().keep(&vec![taints[at].clone(); times], 0).unwrap();
        keep(0, 1);
        File::options().append(true).open(&path).unwrap().write_all(b"\n0a1").unwrap();
        keep(1, 2 * AnswerUpdates::PAGE);
        keep(2, 1);
        assert_eq!(start().kept.page((0, 0)), taints);
        assert!(fs::metadata(&path).unwrap().len() < 1_000);
    }

    #[test]
    fn a_file_that_cannot_be_compacted_takes_no_more_room_and_still_takes_copies() {
        let dir = tempfile::tempdir().unwrap();
        let (path, partial) = (dir.path().join("copies"), dir.path().join("copies.partial"));
        let mut copies = Copies::read(path.clone()).unwrap();
        let mut keep = |serial, times| {
            let update = AnswerUpdate { answer: (serial, 7), ..Default::default() };
            copies.keep(&vec![update; times], 0).unwrap();
        };
        keep(1, 2 * AnswerUpdates::PAGE);
        std::os::unix::fs::symlink("/dev/full", &partial).unwrap();
        keep(2, 1);
        assert!(!partial.is_symlink());
        assert_eq!(Copies::read(path).unwrap().kept.iter().len(), 2);
    }
}
