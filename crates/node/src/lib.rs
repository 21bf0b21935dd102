//! The four roles: gateway, volunteer, auditor and verifier.

pub mod auditor;
mod checksum;
mod date;
pub mod disk;
pub mod draft_model;
pub mod gateway;
pub mod http;
pub mod joining;
mod keeper;
mod keyring;
pub mod operator;
mod revocations;
mod setup;
mod spool_copies;
pub mod verifier;
pub mod volunteer;

pub use date::date_ms;
pub use keyring::Keyring;
pub use revocations::Revocations;
pub use setup::Trusted;
