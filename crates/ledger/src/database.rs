//! Opens a redb file so that damage to it is an error, whenever that comes.
//!
//! redb checks its checksums only as it opens a file. From then on it trusts each page, and panics at a bad one.
//!
//! Invariant: while a file is open, each whole block reads as it was last written or first read, or not at all.

use std::{fs::File, io, num::NonZeroU32, ops::Bound, path::Path};

use parking_lot::Mutex;
use redb::{
    BackendError, Builder, Database, DatabaseError, StorageBackend, StorageError,
    backends::FileBackend,
};

/// redb's pages are multiples of this. Only its header is smaller, and that is never read again.
const BLOCK_BYTES: usize = 4096;

/// Settings that open a file only once its checksums hold.
pub fn builder(cache_bytes: usize) -> Builder {
    let mut builder = Builder::new();
    builder.set_cache_size(cache_bytes).set_check_integrity_on_open(true);
    builder
}

/// Opens the database at `path`, or makes an empty one. After any error it has to be opened again.
pub fn open(builder: &Builder, path: &Path) -> Result<Database, DatabaseError> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    builder
        .create_with_backend(CheckedFile { file: FileBackend::new(file), sums: Mutex::default() })
}

/// Whether a file will never open, however often that is tried.
pub fn is_damage(error: &DatabaseError) -> bool {
    match error {
        // The folder's mark has shown that no other version wrote it.
        DatabaseError::Storage(StorageError::Corrupted(_)) | DatabaseError::UpgradeRequired(_) => {
            true
        }
        DatabaseError::Storage(StorageError::Io(error)) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        }
        _ => false,
    }
}

#[derive(Debug)]
struct CheckedFile {
    file: FileBackend,
    /// The checksum of each block whose contents are known.
    sums: Mutex<Vec<Option<NonZeroU32>>>,
}

/// The number of each block that lies wholly within the `bytes` at `offset`, and its checksum.
fn sums_of(offset: u64, bytes: &[u8]) -> Vec<(usize, NonZeroU32)> {
    let first = (offset as usize).div_ceil(BLOCK_BYTES);
    let aligned = bytes.get(first * BLOCK_BYTES - offset as usize..).unwrap_or_default();
    let checksum = |block: &[u8; BLOCK_BYTES]| {
        let start = blake3::hash(block).as_bytes().as_chunks().0[0];
        NonZeroU32::MIN | u32::from_le_bytes(start)
    };
    (first..).zip(aligned.as_chunks().0.iter().map(checksum)).collect()
}

fn sum_at(sums: &mut Vec<Option<NonZeroU32>>, block: usize) -> &mut Option<NonZeroU32> {
    sums.resize(sums.len().max(block + 1), None);
    &mut sums[block]
}

impl StorageBackend for CheckedFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        let (found, mut known) = (sums_of(offset, out), self.sums.lock());
        for (block, sum) in found {
            if *sum_at(&mut known, block).get_or_insert(sum) != sum {
                let why = format!("block {block} has changed on the disk");
                return Err(io::Error::new(io::ErrorKind::InvalidData, why).into());
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.file.write(offset, data)?;
        let (written, mut known) = (sums_of(offset, data), self.sums.lock());
        let start = offset as usize;
        for touched in start / BLOCK_BYTES..(start + data.len()).div_ceil(BLOCK_BYTES) {
            *sum_at(&mut known, touched) = None;
        }
        for (block, sum) in written {
            known[block] = Some(sum);
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.sums.lock().truncate(len as usize / BLOCK_BYTES);
        self.file.set_len(len)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use redb::{ReadableDatabase, ReadableTable, TableDefinition};

    use super::*;

    const ROWS: TableDefinition<u64, [u8; 100]> = TableDefinition::new("rows");

    fn rows() -> Vec<(u64, [u8; 100])> {
        (0..400).map(|key| (key, [key as u8; 100])).collect()
    }

    fn read_all(database: &Database) -> Result<Vec<(u64, [u8; 100])>, redb::Error> {
        let table = database.begin_read()?.open_table(ROWS)?;
        let rows = table.iter()?.map(|row| row.map(|(key, value)| (key.value(), value.value())));
        Ok(rows.collect::<Result<_, _>>()?)
    }

    #[test]
    fn damage_to_any_block_of_an_open_file_gives_an_error_or_the_right_rows() {
        let (dir, uncached) = (tempfile::tempdir().unwrap(), builder(0));
        let path = dir.path().join("rows.redb");
        let database = open(&uncached, &path).unwrap();
        let transaction = database.begin_write().unwrap();
        for (key, value) in rows() {
            transaction.open_table(ROWS).unwrap().insert(key, value).unwrap();
        }
        transaction.commit().unwrap();
        assert!(matches!(open(&uncached, &path), Err(DatabaseError::DatabaseAlreadyOpen)));
        drop(database);

        let (sound, mut errors) = (fs::read(&path).unwrap(), 0);
        let harms: [fn(&mut [u8]); 2] = [|block| block.fill(0), |block| block[900] ^= 1];
        for block in 1..sound.len() / BLOCK_BYTES {
            for harm in harms {
                fs::write(&path, &sound).unwrap();
                let database = open(&uncached, &path).unwrap();
                let mut bytes = fs::read(&path).unwrap();
                bytes.chunks_mut(BLOCK_BYTES).skip(block).take(1).for_each(harm);
                fs::write(&path, bytes).unwrap();
                match read_all(&database) {
                    Ok(read) => assert!(read == rows(), "block {block} was believed"),
                    Err(_) => errors += 1,
                }
            }
        }
        assert!(errors >= 20, "only {errors} harms were met");
    }
}
