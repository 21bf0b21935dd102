//! The four roles: gateway, volunteer, auditor and verifier.

pub mod operator;
mod setup;

pub use setup::Trusted;
