//! What every role needs: keys, the pool's folder, files that outlast a crash, and HTTP.

pub mod checksum;
mod date;
pub mod disk;
pub mod draft_model;
pub mod http;
pub mod joining;
pub mod keeper;
pub mod keyring;
pub mod operator;
pub mod revocations;
mod setup;
pub mod spool_copies;

pub use date::date_ms;
pub use keyring::Keyring;
pub use revocations::Revocations;
pub use setup::Trusted;
