//! The four roles: gateway, volunteer, auditor and verifier.

pub mod auditor;
pub mod gateway;
pub mod http;
pub mod operator;
mod setup;
pub mod verifier;
pub mod volunteer;

pub use setup::Trusted;
