//! Node keys, signatures and where a node can be dialled.

use std::{fmt, net::SocketAddr, str::FromStr, sync::Arc};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A node's secret key.
#[derive(Clone, derive_more::Debug)]
#[debug("Identity({})", self.public_key())]
pub struct Identity {
    seed: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
}

impl Identity {
    /// A new key, from the operating system's randomness.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// The key that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        Self { seed, pair: pair.into() }
    }

    /// The secret itself, for key files and handshakes.
    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    /// The name by which others know this node.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.pair.public_key().as_ref().try_into().expect("a key has 32 bytes"))
    }

    /// Signs a digest. Each kind of statement hashes under its own context, so that a signature
    /// on one kind can never pass for another.
    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        Signature::from_bytes(self.pair.sign(digest).as_ref()).expect("a signature has 64 bytes")
    }
}

/// An ed25519 public key. Hexadecimal in text formats.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Debug)]
#[debug("{:.10}", self)]
pub struct PublicKey(pub [u8; 32]);

/// The signature is not this key's, or not on this statement.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("the signature does not match")]
pub struct BadSignature;

impl PublicKey {
    /// Checks a signature made by [`Identity::sign`].
    pub fn verify(&self, digest: &[u8; 32], signature: &Signature) -> Result<(), BadSignature> {
        let key = UnparsedPublicKey::new(&ED25519, &self.0);
        key.verify(digest, signature.0.as_flattened()).map_err(|_| BadSignature)
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| "a key is 64 hexadecimal digits")
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            Deserialize::deserialize(from).map(Self)
        }
    }
}

/// An ed25519 signature, as its two halves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl Signature {
    /// None unless there are 64.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (halves, []) = bytes.as_chunks() else { return None };
        halves.try_into().ok().map(Self)
    }
}

/// More addresses than any machine has.
const DIRECT_MAX: usize = 256;

/// Where a node can be dialled. The key, not the address, says who answers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Address {
    /// A `host:port` that takes TLS connections: trusted roles, and volunteers with an open port.
    Tcp(String),
    /// A volunteer that may be behind a NAT.
    Quic {
        /// Tried besides the pool's relay.
        #[serde(deserialize_with = "crate::at_most::<DIRECT_MAX, _, _>")]
        direct: Vec<SocketAddr>,
        /// Random for each start. Nothing else tells a neighbour that its old link leads nowhere.
        start: u16,
    },
}
