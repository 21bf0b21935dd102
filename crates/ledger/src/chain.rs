//! The hash chain of verdicts.
//!
//! Invariant: a record's hash covers its index, its body, its evidence and every record before it,
//! so two readers who agree on one hash agree on the whole ledger up to there.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

/// A verdict as the machine decides it, before it has a place in the chain.
#[derive(Clone, Debug)]
pub struct Draft {
    /// What was decided. Small: every replica keeps all bodies in memory.
    pub body: Bytes,
    /// The evidence file. Kept on disk only.
    pub evidence: Bytes,
}

/// The end of a chain. The default is the empty chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// How many verdicts the chain holds, which is also the index of its last.
    pub count: u64,
    /// The last verdict's hash.
    pub hash: Hash,
}

/// A verdict in its place in the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Its place, from 1.
    pub index: u64,
    /// What was decided.
    pub body: Bytes,
    /// The plain BLAKE3 hash of the evidence file.
    pub evidence_hash: Hash,
    /// The hash of the chain up to and including this verdict.
    pub hash: Hash,
}

impl Head {
    /// The record that comes next, if it has this body and this evidence.
    pub fn link(&self, body: Bytes, evidence_hash: Hash) -> Record {
        let index = self.count + 1;
        let mut hasher = blake3::Hasher::new_derive_key("hearthmesh verdict chain v1");
        hasher.update(&self.hash).update(&index.to_le_bytes());
        hasher.update(&evidence_hash).update(&body);
        Record { index, body, evidence_hash, hash: hasher.finalize().into() }
    }

    /// Whether `record` is a true successor of this head.
    pub fn leads_to(&self, record: &Record) -> bool {
        self.link(record.body.clone(), record.evidence_hash) == *record
    }
}

impl Record {
    /// The head of the chain that ends with this record.
    pub fn head(&self) -> Head {
        Head { count: self.index, hash: self.hash }
    }

    /// Whether `evidence` is the file that this record commits to.
    pub fn covers(&self, evidence: &[u8]) -> bool {
        blake3::hash(evidence) == self.evidence_hash
    }
}
