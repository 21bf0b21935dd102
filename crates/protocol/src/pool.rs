//! The pool file, which is public, and the pool's secret, which only trusted roles hold.

use std::fmt;

use hearthmesh_model::{KnownAnswers, STAGES_MAX, STAGES_MIN, WIDTH_MIN};
use serde::{Deserialize, Serialize};

use crate::{Address, Identity, Invitation, PublicKey, Signature, digest_of};

/// Promise 2 lets a volunteer have 150 unsettled trips in all, and each gateway needs at least one.
pub const GATEWAYS_MAX: usize = 128;

/// What anyone needs to join the pool or to recheck its verdicts. Written as TOML.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pool {
    /// Signs invitations and evidence; see [`PoolSecret::authority`].
    pub authority: PublicKey,
    /// The hash of the model's weights.
    #[serde(with = "hex")]
    pub model: [u8; 32],
    /// Volunteers in a pipeline.
    pub stages: usize,
    /// Values in a row of activations.
    pub width: usize,
    /// The most rows in one request.
    pub max_rows: usize,
    /// When false there are no receipts, canaries or audits; only for measuring their cost.
    pub verification: bool,
    /// Whether it takes only volunteers that declare `exact`.
    #[serde(default)]
    pub exact: bool,
    /// What its reference must compute.
    pub reference: KnownAnswers,
    /// The pool's own relay, for volunteers that cannot reach each other directly.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<Relay>,
    /// A gateway's index in this list is its name in tickets and batches.
    pub gateways: Vec<Peer>,
    /// The only nodes to which a volunteer opens a hop.
    pub auditors: Vec<Peer>,
    /// The ledger's replicas.
    pub verifiers: Vec<Peer>,
}

/// A trusted node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// Its node key.
    pub key: PublicKey,
    /// The `host:port` of its links.
    pub address: String,
    /// The base of its HTTP API.
    pub url: String,
}

/// The pool's relay. It carries packets that it cannot read, and holds none of the pool's secrets.
/// It is shown each volunteer's invitation, though, so it should be the operator's own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relay {
    /// Its node key.
    pub key: PublicKey,
    /// Its `host:port`, for both TCP and UDP.
    pub address: String,
}

impl Peer {
    /// Where to dial it.
    pub fn link_address(&self) -> Address {
        Address::Tcp(self.address.clone())
    }

    /// Where `key` stands in `peers`.
    pub fn index_in(peers: &[Self], key: PublicKey) -> Option<usize> {
        peers.iter().position(|peer| peer.key == key)
    }
}

/// What is wrong with a pool file.
#[derive(Debug, thiserror::Error)]
pub enum PoolError {
    /// It does not parse.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A role has no node.
    #[error("the pool has no {0}; add at least one [[{0}]] table")]
    Missing(&'static str),
    /// Promise 2 could not be kept.
    #[error("a pool may have at most {GATEWAYS_MAX} gateways")]
    TooManyGateways,
    /// There are no rows, or they are too narrow for the noise bound.
    #[error("`width` must be at least {WIDTH_MIN}, and `max_rows` at least 1")]
    SmallShape,
    /// There are too few stages, or too many.
    #[error("`stages` must be from {STAGES_MIN} to {STAGES_MAX}")]
    Stages,
    /// One key is listed twice.
    #[error("the key {0} is listed twice; give each node its own key")]
    SharedKey(PublicKey),
    /// It was fetched, and the signer of the invitation did not sign it.
    #[error("the pool that answered is not the one that this invitation is from")]
    Foreign,
}

impl Pool {
    /// Reads and checks a pool file.
    pub fn from_toml(text: &str) -> Result<Self, PoolError> {
        let pool: Self = toml::from_str(text)?;
        let roles = [
            ("gateways", &pool.gateways),
            ("auditors", &pool.auditors),
            ("verifiers", &pool.verifiers),
        ];
        if let Some((role, _)) = roles.iter().find(|(_, peers)| peers.is_empty()) {
            return Err(PoolError::Missing(role));
        }
        if pool.gateways.len() > GATEWAYS_MAX {
            return Err(PoolError::TooManyGateways);
        }
        if pool.width < WIDTH_MIN || pool.max_rows == 0 {
            return Err(PoolError::SmallShape);
        }
        if !(STAGES_MIN..=STAGES_MAX).contains(&pool.stages) {
            return Err(PoolError::Stages);
        }
        let mut keys: Vec<_> = roles.iter().flat_map(|(_, peers)| *peers).map(|p| p.key).collect();
        keys.sort_unstable();
        match keys.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(PoolError::SharedKey(pair[0])),
            None => Ok(pool),
        }
    }

    /// The file's text.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a pool is plain TOML")
    }

    /// The largest reply of an auditor: both tensors of every hop, and the hashes above them.
    pub fn max_findings_bytes(&self) -> usize {
        self.max_message_bytes(3 * self.stages)
    }

    /// The largest honest message that carries `tensors` tensors.
    pub fn max_message_bytes(&self, tensors: usize) -> usize {
        const TICKET_AND_RECEIPTS_BYTES: usize = STAGES_MAX * (2 << 10);
        tensors * self.max_rows * self.width * size_of::<f32>() + TICKET_AND_RECEIPTS_BYTES
    }
}

/// A pool file that can be fetched over any path by the holder of an invitation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedPool {
    text: String,
    /// A language model's whole manifest: the pool file's hash leaves out its calibration.
    manifest: Option<Vec<u8>>,
    signature: Signature,
}

impl SignedPool {
    const CONTEXT: &str = "hearthmesh pool file";

    /// Signs `pool` as its authority.
    pub fn new(pool: &Pool, manifest: Option<Vec<u8>>, authority: &Identity) -> Self {
        let text = pool.to_toml();
        let signature = authority.sign(&digest_of(Self::CONTEXT, &(&text, &manifest)));
        Self { text, manifest, signature }
    }

    /// The pool and its manifest, if one key signed both them and `invitation`.
    pub fn check(&self, invitation: &Invitation) -> Result<(Pool, Option<Vec<u8>>), PoolError> {
        let pool = Pool::from_toml(&self.text)?;
        let digest = digest_of(Self::CONTEXT, &(&self.text, &self.manifest));
        let signed = pool.authority.verify(&digest, &self.signature);
        let ours = signed.is_ok() && invitation.check(pool.authority).is_ok();
        ours.then(|| (pool, self.manifest.clone())).ok_or(PoolError::Foreign)
    }
}

/// The one secret that gateways, auditors, verifiers and the operator share. Every lasting secret
/// is derived from it; draws and canaries use fresh randomness instead.
#[derive(Clone)]
pub struct PoolSecret(pub [u8; 32]);

impl PoolSecret {
    /// A new secret, from the operating system's randomness.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// An independent key for each `purpose`.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.0)
    }

    /// The key that signs invitations and evidence.
    pub fn authority(&self) -> Identity {
        Identity::from_seed(self.derive("hearthmesh authority"))
    }
}

impl fmt::Debug for PoolSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PoolSecret(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pool_has_no_more_gateways_than_can_share_the_unsettled_trips() {
        let peer = || {
            let key = Identity::generate().public_key();
            Peer { key, address: String::new(), url: String::new() }
        };
        let read_back = |gateways: usize| {
            let pool = Pool {
                authority: peer().key,
                model: [0; 32],
                stages: STAGES_MIN,
                width: WIDTH_MIN,
                max_rows: 1,
                verification: true,
                exact: false,
                reference: KnownAnswers::default(),
                relay: None,
                gateways: (0..gateways).map(|_| peer()).collect(),
                auditors: vec![peer()],
                verifiers: vec![peer()],
            };
            Pool::from_toml(&pool.to_toml())
        };
        assert!(read_back(GATEWAYS_MAX).is_ok());
        assert!(matches!(read_back(GATEWAYS_MAX + 1), Err(PoolError::TooManyGateways)));
    }
}
