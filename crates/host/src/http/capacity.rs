//! How many connections this machine can bear.

use std::sync::LazyLock;

const CONNECTIONS_MIN: usize = 8_192;
const CONNECTIONS_MAX: usize = 32_768;
/// About three times what a hostile client can make its connection hold.
const SPARE_BYTES_FOR_EACH: usize = 384 << 10;
/// One part in so many of the open files is left to links and the disk.
const OTHER_FILES_PART: usize = 8;
const CLOSABLE_MIN: usize = 2_048;
const CLOSABLE_PART: usize = 8;

/// By the memory that was spare at the start, and the limit on open files.
pub(super) fn connections_max() -> usize {
    static MOST: LazyLock<usize> = LazyLock::new(|| {
        let files = rlimit::increase_nofile_limit(2 * CONNECTIONS_MAX as u64).unwrap_or(0) as usize;
        let by_memory = hearthmesh_system::spare_memory_bytes().unwrap_or(0) / SPARE_BYTES_FOR_EACH;
        by_memory.min(files - files / OTHER_FILES_PART).clamp(CONNECTIONS_MIN, CONNECTIONS_MAX)
    });
    *MOST
}

/// How many may wait in [`keep_open`](super::keep_open) at once, so that others are left to be closed.
pub fn kept_open_max() -> usize {
    connections_max() - CLOSABLE_MIN.max(connections_max() / CLOSABLE_PART)
}
