//! The four roles: gateway, volunteer, auditor and verifier.

mod setup;

pub use setup::Trusted;
