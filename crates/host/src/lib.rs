//! What every role needs: keys, the pool's folder, files that outlast a crash, and HTTP.

pub mod checksum;
mod client;
pub mod copies;
pub mod courier;
mod date;
pub mod disk;
pub mod draft_model;
pub mod http;
pub mod joining;
pub mod keyring;
mod missed_editions;
pub mod operator;
pub mod revocations;
mod setup;
mod sighting;
pub mod stage_files;
mod stop;
mod witness;

pub use client::Client;
pub use courier::Courier;
pub use date::date_ms;
pub use keyring::{Keyring, ask_for_edition};
pub use revocations::Revocations;
pub use setup::Trusted;
pub use sighting::Sighting;
pub use stop::{Stop, Unfinished};
pub use witness::Witness;
