//! Where a replica's database lives, and what can go wrong with it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use hearthmesh_system::files;
use redb::{Builder, Database};
use tokio::sync::oneshot;

use crate::{Pin, Seat, database, rejoin::Incarnation};

/// A place for one redb database.
pub trait Disk: Send + Sync + 'static {
    /// Opens the database with `builder`'s settings, or makes an empty one. May block.
    fn open(&self, builder: &Builder) -> Result<Database, Fault>;

    /// Moves a corrupt database out of the way, so that `open` makes an empty one. May block.
    fn set_aside(&self) -> io::Result<()>;

    /// The last that [`Disk::pin`] was given, or the default. May block.
    fn pinned(&self) -> Pin;

    /// Notes how far the chain has come, somewhere that need not share the database's fate. That is
    /// the only way to see that all replicas have gone back together. Best effort; may block.
    fn pin(&self, pin: Pin);

    /// Runs work that blocks on this disk, somewhere that it holds up no heartbeat.
    fn spawn(&self, work: Box<dyn FnOnce() + Send>);
}

/// Why a replica had to stop and start again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// There is no room to write.
    #[error("the disk is full; nothing saved is lost, and the replica resumes once there is room")]
    Full,
    /// The disk refuses for another reason.
    #[error("the disk cannot be used: {0}")]
    Unusable(String),
    /// A write has not ended. The replica carries on when it does.
    #[error("the disk hangs; nothing saved is lost, and the replica resumes once it answers")]
    Hung,
    /// The disk holds something other than what was written.
    #[error("the database is corrupt: {0}")]
    Corrupt(String),
    /// The machine cannot read a command or a snapshot.
    #[error("the ledger cannot be read: {0}")]
    Unreadable(String),
    /// The pool file lists more or fewer verifiers than the ledger was founded with.
    #[error("this ledger has {0} seats; the pool file must list exactly that many verifiers")]
    OtherPool(usize),
    /// Peers know of a later life than this disk does.
    #[error("the disk is empty or old: peers have seen start number {} of this seat", .0.count)]
    Outlived(Incarnation),
    /// Two replicas, or two runs of one, made different verdicts from the same log.
    #[error("the chain differs at verdict {0}: do all verifiers run the same version?")]
    Forked(u64),
    /// The peer at this seat has a saved verdict that the majority has lost. The replica stays stopped.
    #[error("verifier {0} holds a verdict {1} that the others have lost: see the runbook")]
    Lost(Seat, u64),
    /// A witness was shown this verdict, and the majority has lost it. The replica stays stopped.
    #[error(
        "an auditor or a gateway has seen a verdict {0} that the verifiers have lost: see the runbook"
    )]
    Witnessed(u64),
    /// The leader's log lacks what this replica has applied, as after a restore. The replica stays stopped.
    #[error("this disk is from a history that the others have left: see the runbook")]
    Parted,
    /// Raft gave up.
    #[error("Raft stopped: {0}")]
    Raft(String),
    /// An earlier fault has closed the database.
    #[error("the database is closed")]
    Closed,
}

impl Fault {
    /// Whether it shows that verdicts are lost, so that starting again is for the operator to decide.
    pub(crate) fn is_lasting(&self) -> bool {
        matches!(self, Self::Lost(..) | Self::Witnessed(_) | Self::Parted)
    }
}

impl<E: Into<redb::Error>> From<E> for Fault {
    fn from(error: E) -> Self {
        use redb::Error::*;
        match error.into() {
            Io(error) => match error.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                    Self::Full
                }
                ErrorKind::InvalidData | ErrorKind::UnexpectedEof => {
                    Self::Corrupt(error.to_string())
                }
                _ => Self::Unusable(error.to_string()),
            },
            error @ (Corrupted(_) | UpgradeRequired(_) | TableTypeMismatch(_)) => {
                Self::Corrupt(error.to_string())
            }
            error => Self::Unusable(error.to_string()),
        }
    }
}

impl From<Fault> for io::Error {
    fn from(fault: Fault) -> Self {
        Self::other(fault)
    }
}

pub(super) async fn run<T: Send + 'static>(
    disk: &dyn Disk,
    work: impl FnOnce() -> Result<T, Fault> + Send + 'static,
) -> Result<T, Fault> {
    let (done, result) = oneshot::channel();
    disk.spawn(Box::new(move || drop(done.send(work()))));
    result.await.map_err(|_| Fault::Closed)?
}

/// A verifier's data directory.
#[derive(Clone, Debug)]
pub struct Directory {
    path: PathBuf,
    pin_file: Option<PathBuf>,
}

impl Directory {
    /// The directory at `path`, which is made when first needed. `pin_file` should lie outside it.
    pub fn new(path: &Path, pin_file: Option<PathBuf>) -> Self {
        Self { path: path.to_owned(), pin_file }
    }

    fn file(&self) -> PathBuf {
        self.path.join("ledger.redb")
    }

    /// Has `fill` write a new database, which takes the place of the present one only when whole.
    pub(super) fn replace<T, E: From<Fault>>(
        &self,
        fill: impl FnOnce(&Database) -> Result<T, E>,
    ) -> Result<T, E> {
        let partial = self.file().with_extension("partial");
        let make = || -> Result<_, Fault> {
            open_private(&partial)?.set_len(0)?;
            Ok(Database::create(&partial)?)
        };
        let filled = fill(&make()?)?;
        fs::rename(&partial, self.file()).and_then(|()| self.sync_names()).map_err(Fault::from)?;
        Ok(filled)
    }

    /// A synced file can still vanish in a power cut if the names that lead to it are not.
    fn sync_names(&self) -> io::Result<()> {
        self.path
            .canonicalize()?
            .ancestors()
            .take(2)
            .try_for_each(|name| File::open(name)?.sync_all())
    }
}

/// For the owner alone, since hits hold users' conversations.
fn open_private(path: &Path) -> io::Result<File> {
    let file =
        files::private_file().read(true).write(true).create(true).truncate(false).open(path)?;
    // It may have been copied here. Some file systems have no modes.
    _ = files::make_private(path);
    Ok(file)
}

impl Disk for Directory {
    fn open(&self, builder: &Builder) -> Result<Database, Fault> {
        fs::create_dir_all(&self.path)?;
        open_private(&self.file())?;
        let database = database::open(builder, &self.file())?;
        self.sync_names()?;
        Ok(database)
    }

    fn set_aside(&self) -> io::Result<()> {
        fs::rename(self.file(), self.file().with_extension("corrupt"))
    }

    fn pinned(&self) -> Pin {
        let read = |path: &PathBuf| {
            let pin = String::from_utf8_lossy(&fs::read(path).ok()?).trim().parse();
            pin.inspect_err(|()| tracing::error!(path = %path.display(), "the pin is damaged")).ok()
        };
        self.pin_file.as_ref().and_then(read).unwrap_or_default()
    }

    fn pin(&self, pin: Pin) {
        let Some(path) = &self.pin_file else { return };
        let partial = path.with_added_extension("partial");
        let write = || {
            let mut file = File::create(&partial)?;
            file.write_all(format!("{pin}\n").as_bytes())?;
            file.sync_all().and_then(|()| fs::rename(&partial, path))?;
            File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
        };
        if let Err(error) = write() {
            tracing::warn!(%error, path = %path.display(), "cannot pin the chain");
        }
    }

    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }
}
