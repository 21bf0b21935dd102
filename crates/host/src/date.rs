//! The wall clock, for dates that outlive a process.

use std::time::SystemTime;

/// Milliseconds since 1970.
pub fn date_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
