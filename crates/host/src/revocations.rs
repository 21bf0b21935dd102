//! Every revocation that a node has heard of, from the ledger or from the operator.
//!
//! Invariants:
//! - It only grows, though the ledger may be restored to before a revocation.
//! - A trusted node writes each to its disk at once, and confirms none to the operator before that.
//! - A line that is damaged, or another pool's, revokes nobody. What it held comes again from the ledger and the outbox.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use hearthmesh_protocol::{
    Notice, Pool, PublicKey, Register, Revoked, Serial, Signature, Terms, decode,
};
use hearthmesh_system::files::private_file;
use parking_lot::RwLock;
use tokio::{sync::watch, time::timeout};

use crate::{
    checksum::{pack, unpack},
    disk,
};

const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
const SAVE_RETRY: Duration = Duration::from_millis(500);

/// In a gateway's or an auditor's folder, and in a verifier's after a restore.
pub const FILE: &str = "revoked";

/// Revoked serials, each with the issuer's signature.
pub type Signed = Revoked;

/// The default is kept in memory alone.
#[derive(Default)]
pub struct Revocations {
    all: Arc<RwLock<Signed>>,
    /// Wakes the thread that writes, and shows how many it has synced.
    writer: Option<(mpsc::SyncSender<()>, watch::Receiver<usize>)>,
}

impl Revocations {
    /// Those in the file at `path`, where the later ones are kept too.
    pub fn open(path: PathBuf, pool: &Pool) -> io::Result<Self> {
        let found = read(&path, pool)?;
        let ((wake, woken), (synced, shown)) = (mpsc::sync_channel(1), watch::channel(found.len()));
        let all = Arc::new(RwLock::new(found));
        let (shared, root) = (all.clone(), pool.root);
        let write = move || {
            let all = shared.read().clone();
            let text = lines_of(&all, root);
            disk::replace(&path, &[text.as_bytes()]).map(|()| synced.send_replace(all.len()))
        };
        thread::Builder::new().name("revocations".into()).spawn(move || {
            for () in woken {
                let Err(error) = write() else { continue };
                tracing::error!(%error, "cannot save a revocation; make room before a restart");
                while write().is_err() {
                    thread::sleep(SAVE_RETRY);
                }
            }
        })?;
        Ok(Self { all, writer: Some((wake, shown)) })
    }

    /// Adds some, whose signatures have been checked.
    pub fn extend(&self, news: &Signed) {
        let mut all = self.all.write();
        let before = all.len();
        all.extend(news);
        if let Some((wake, _)) = self.writer.as_ref().filter(|_| all.len() > before) {
            _ = wake.try_send(());
        }
    }

    /// Every revocation that it holds.
    pub fn all(&self) -> Signed {
        self.all.read().clone()
    }

    /// How many revocations it holds.
    pub fn count(&self) -> usize {
        self.all.read().len()
    }

    /// Whether `serial` is revoked.
    pub fn contains(&self, serial: Serial) -> bool {
        self.all.read().contains_key(&serial)
    }

    /// See [`Register::puts_out`].
    pub fn put_out(&self, register: &Register, terms: Terms) -> bool {
        register.puts_out(&self.all.read(), terms)
    }

    /// Waits until all so far are on disk. False if that takes too long.
    pub async fn are_saved(&self) -> bool {
        let (count, Some((_, synced))) = (self.all.read().len(), &self.writer) else {
            return false;
        };
        let mut synced = synced.clone();
        timeout(SAVE_TIMEOUT, synced.wait_for(|it| *it >= count)).await.is_ok_and(|it| it.is_ok())
    }
}

/// Those of this `pool` in the file at `path`, if there is one.
pub fn read(path: &Path, pool: &Pool) -> io::Result<Signed> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        text => text?,
    };
    // One to a line, so that damage takes no others along.
    let lines = text.split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
    let lines = Vec::from_iter(lines.map(|line| read_line(line, pool)));
    if lines.contains(&None) {
        tracing::warn!(
            "some lines of {} are damaged or another pool's, and are passed over",
            path.display()
        );
    }
    Ok(lines.into_iter().flatten().collect())
}

/// Adds `news` to the file at `path`, which no running node may own, and syncs it.
pub fn append(path: &Path, pool: &Pool, news: &Signed) -> io::Result<()> {
    let mut file = private_file().append(true).create(true).open(path)?;
    // The last line may have been cut short.
    file.write_all(format!("\n{}", lines_of(news, pool.root)).as_bytes())?;
    file.sync_data()?;
    disk::sync_name(path)
}

fn lines_of(all: &Signed, root: PublicKey) -> String {
    all.iter().map(|it| hex::encode(pack(&(root, it))) + "\n").collect()
}

/// None if it is damaged, or not of this `pool`.
fn read_line(line: &[u8], pool: &Pool) -> Option<(Serial, Signature)> {
    let bytes = hex::decode(line).ok()?;
    let own = unpack::<(PublicKey, _)>(&bytes).filter(|(root, _)| *root == pool.root);
    own.map(|(_, revocation)| revocation).or_else(|| {
        // Lines of formats 1 and 2 have no checksum, so the signature has to stand for one.
        let (serial, signature) = decode(&bytes).ok()?;
        let mut keys = [&pool.issuer].into_iter().chain(&pool.former_keys);
        keys.any(|key| Notice::is_revocation_by(*key, serial, &signature))
            .then_some((serial, signature))
    })
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::{Identity, encode};

    use super::*;

    #[tokio::test]
    async fn neither_a_flipped_bit_nor_another_pools_file_revokes_anybody() {
        let (issuer, dir) = (Identity::generate(), tempfile::tempdir().unwrap());
        let pool = Pool { former_keys: vec![issuer.public_key()], ..Pool::default() };
        let path = dir.path().join("revoked");
        let open = || Revocations::open(path.clone(), &pool).unwrap();
        let Notice::Revoke(serial, signature) = Notice::revoke(Serial::Invitation(2), &issuer)
        else {
            unreachable!()
        };
        let (signed, first) = (Signed::from([(serial, signature)]), open());
        first.extend(&signed);
        while !first.are_saved().await {}

        let of_format_2 = hex::encode(encode(&(serial, signature))) + "\n";
        for whole in [fs::read(&path).unwrap(), of_format_2.into_bytes()] {
            fs::write(&path, &whole).unwrap();
            assert_eq!(open().all(), signed);
            let other = Pool { root: PublicKey([1; 32]), ..Pool::default() };
            assert_eq!(Revocations::open(path.clone(), &other).unwrap().count(), 0);
            for bit in 0..8 * whole.len() {
                let mut damaged = whole.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                fs::write(&path, damaged).unwrap();
                let found = open().all();
                assert!(found.is_empty() || found == signed, "bit {bit}");
            }
        }
    }
}
