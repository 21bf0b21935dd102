//! Identities, receipts, evidence and the messages between nodes.

mod identity;

pub use identity::{Address, BadSignature, Identity, PublicKey, Signature};
