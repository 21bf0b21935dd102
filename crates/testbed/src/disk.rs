//! A disk in memory that can lose power in the middle of a write, fill up, lag, hang and rot.

use std::{io, sync::Arc, time::Duration};

use hearthmesh_ledger::{Disk, Fault, Pin, restore_into};
use parking_lot::Mutex;
use rand::Rng;
use redb::{BackendError, Builder, Database, StorageBackend};

use crate::process::Process;

const PAGE_BYTES: usize = 4096;

/// A file. Copies share their pages, so they are cheap.
#[derive(Clone, Debug, Default)]
pub struct File {
    /// Its length.
    pub bytes: usize,
    pages: Vec<Option<Arc<[u8; PAGE_BYTES]>>>,
}

impl File {
    /// The database that `hearthmesh restore` makes of a `backup`.
    pub fn restored_from(backup: &[u8]) -> Self {
        let mount = Mount { drive: Arc::default(), process: Arc::default() };
        let database = mount.open(&Builder::new()).expect("the drive is healthy");
        restore_into(&database, backup).expect("the backup is whole");
        drop(database);
        mount.drive.lock().cached.clone()
    }

    fn resize(&mut self, bytes: usize) {
        self.bytes = bytes;
        self.pages.resize(bytes.div_ceil(PAGE_BYTES), None);
    }

    /// The pieces of a range, as a page, a place in that page, and a place in the range.
    fn pieces(offset: usize, bytes: usize) -> impl Iterator<Item = [usize; 4]> {
        (offset / PAGE_BYTES..(offset + bytes).div_ceil(PAGE_BYTES)).map(move |page| {
            let start = offset.max(page * PAGE_BYTES);
            let end = (offset + bytes).min((page + 1) * PAGE_BYTES);
            [page, start % PAGE_BYTES, start - offset, end - start]
        })
    }

    /// Writes `data` at `offset`, and grows to hold it.
    pub fn write(&mut self, offset: usize, data: &[u8]) {
        self.resize(self.bytes.max(offset + data.len()));
        for [page, in_page, in_data, bytes] in Self::pieces(offset, data.len()) {
            let page = self.pages[page].get_or_insert_with(|| Arc::new([0; PAGE_BYTES]));
            Arc::make_mut(page)[in_page..][..bytes].copy_from_slice(&data[in_data..][..bytes]);
        }
    }

    /// What `cp` makes of a file that is being written: its start is older than its end.
    pub fn torn_copy(&self, later: &Self, rng: &mut impl Rng) -> Self {
        let mut copy = later.clone();
        let early_pages = rng.random_range(0..=self.pages.len().min(later.pages.len()));
        copy.pages[..early_pages].clone_from_slice(&self.pages[..early_pages]);
        copy
    }

    /// Cuts the file short, or changes some of the bytes that were written.
    pub fn rot(&mut self, rng: &mut impl Rng) {
        if rng.random_ratio(1, 4) {
            return self.resize(rng.random_range(0..=self.bytes));
        }
        let share = rng.random_range(0.0..0.5);
        for page in self.pages.iter_mut().flatten() {
            if rng.random_bool(share) {
                Arc::make_mut(page)[rng.random_range(0..256)] ^= rng.random_range(1..=255);
            }
        }
    }
}

/// What outlives a process.
#[derive(Debug, Default)]
pub struct Drive {
    /// What the operating system would read.
    pub cached: File,
    /// What is sure to survive a power cut.
    pub synced: File,
    /// Every write fails for lack of room.
    pub is_full: bool,
    /// How long each piece of work waits for the disk.
    pub lag: Duration,
    /// No work ends meanwhile, and none fails.
    pub hangs: bool,
    /// None where no pin is kept. A replica that had lost a verdict then shows it, for the check to see.
    pub pin: Option<Pin>,
    /// Counts down with each write and sync; at zero the disk is dead.
    pub operations_left: Option<u32>,
    /// The known bug: a sync returns at once, and takes effect only with the next.
    pub late_sync: Option<File>,
}

impl Drive {
    /// Each page that was not synced may or may not have reached the platter.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        let mut survivor = self.synced.clone();
        for (page, cached) in survivor.pages.iter_mut().zip(&self.cached.pages) {
            if rng.random() {
                page.clone_from(cached);
            }
        }
        self.replace(survivor);
    }

    /// Leaves `file` on a healthy drive, in place of what it had.
    pub fn replace(&mut self, file: File) {
        self.late_sync = self.late_sync.as_ref().map(|_| file.clone());
        (self.cached, self.synced, self.operations_left) = (file.clone(), file, None);
    }
}

/// A drive, as one process sees it. Once that process is killed, it does nothing more.
#[derive(Clone, Debug)]
pub struct Mount {
    pub drive: Arc<Mutex<Drive>>,
    pub process: Arc<Process>,
}

impl Mount {
    fn change(&self, change: impl FnOnce(&mut Drive)) -> Result<(), BackendError> {
        let mut drive = self.drive.lock();
        drive.operations_left = drive.operations_left.map(|left| left.saturating_sub(1));
        if !self.process.is_alive() || drive.operations_left == Some(0) {
            return Err(io::Error::other("no power").into());
        }
        if drive.is_full {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        change(&mut drive);
        Ok(())
    }
}

impl StorageBackend for Mount {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.drive.lock().cached.bytes as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let file = &self.drive.lock().cached;
        if !self.process.is_alive() {
            return Err(io::Error::other("no power").into());
        }
        if offset as usize + out.len() > file.bytes {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        for [page, in_page, in_out, bytes] in File::pieces(offset as usize, out.len()) {
            let page = file.pages[page].as_deref().unwrap_or(&[0; PAGE_BYTES]);
            out[in_out..][..bytes].copy_from_slice(&page[in_page..][..bytes]);
        }
        Ok(())
    }

    fn set_len(&self, bytes: u64) -> Result<(), BackendError> {
        self.change(|drive| drive.cached.resize(bytes as usize))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.change(|drive| drive.cached.write(offset as usize, data))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.change(|drive| match &mut drive.late_sync {
            Some(late) => drive.synced = std::mem::replace(late, drive.cached.clone()),
            None => drive.synced.clone_from(&drive.cached),
        })
    }
}

impl Disk for Mount {
    fn open(&self, builder: &Builder) -> Result<Database, Fault> {
        Ok(builder.create_with_backend(self.clone())?)
    }

    fn set_aside(&self) -> io::Result<()> {
        self.change(|drive| drive.replace(File::default())).map_err(io::Error::other)
    }

    fn pinned(&self) -> Pin {
        self.drive.lock().pin.unwrap_or_default()
    }

    fn pin(&self, pin: Pin) {
        if self.process.is_alive() {
            self.drive.lock().pin.iter_mut().for_each(|kept| *kept = pin);
        }
    }

    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        let (lag, Self { drive, process }) = (self.drive.lock().lag, self.clone());
        tokio::spawn(async move {
            tokio::time::sleep(lag).await;
            while drive.lock().hangs {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            process.scheduled().await;
            work();
        });
    }
}
