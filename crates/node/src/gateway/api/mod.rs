//! The gateway's HTTP API.

mod core;

pub use self::core::{Answer, CheckError, Core, Counters, Health, InferError};
