//! The pool file, which is public. It is the pool's one certificate: the root key signs it, and
//! whatever else is signed counts only if the file lists its signer for that purpose.

mod cells;
mod lineage;
mod models;
mod regions;
mod secrets;
mod succession;

use std::{collections::BTreeMap, sync::Arc};

use hearthmesh_model::{KnownAnswers, Model, STAGES_MAX, STAGES_MIN, WIDTH_MIN};
use serde::{Deserialize, Serialize};

use self::{lineage::Lineage, secrets::LaterSecrets};
pub use self::{models::PoolModel, secrets::RoleSecret};
use crate::{Address, Cell, Identity, PublicKey, STEP_ROWS_MAX, Signature, digest_of};

/// Promise 2 lets a volunteer have 150 unsettled attempts in all, and each gateway needs at least one.
pub const GATEWAYS_MAX: usize = 128;

/// Several times the file of the largest pool. Hostile TOML takes 500 times its size in memory.
const FILE_BYTES_MAX: usize = 128 << 10;

/// What anyone needs to join the pool or to recheck its verdicts. Written as TOML.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pool {
    /// Names the pool. It signs only what is in this file, so it can be kept offline.
    pub root: PublicKey,
    /// Grows each time that the file is signed. A node takes a later edition, and never an earlier.
    pub edition: u64,
    /// The editions before it.
    #[serde(default, skip_serializing_if = "Lineage::is_empty")]
    pub lineage: Lineage,
    /// Signs invitations, tokens and their revocations. No node holds it.
    pub issuer: PublicKey,
    /// Signs evidence files. The verifiers share it, so that all write the same bytes.
    pub evidence: PublicKey,
    /// The hash of a language model's whole manifest, since `model` leaves out its calibration.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub manifest: Vec<u8>,
    /// The hash of the model's weights.
    #[serde(with = "hex")]
    pub model: [u8; 32],
    /// Volunteers in a pipeline.
    pub stages: usize,
    /// Values in a row of activations.
    pub width: usize,
    /// The most rows in one request.
    pub max_rows: usize,
    /// When false there are no signed hops, canaries or audits; only for measuring their cost.
    pub verification: bool,
    /// Whether it takes only volunteers that declare `exact`.
    // On in a new converted pool. `init --exact` and `--coarse`, in crates/hearthmesh/src/commands/init.rs,
    // say what each choice gains and when to make it, and name the journal entry.
    #[serde(default)]
    pub exact: bool,
    /// Whether the operator lets users reach a gateway in the clear over a network.
    // Off by default. `init --plain-http`, in crates/hearthmesh/src/commands/init.rs, says what it
    // gains, why it is off and when to turn it on, and names the journal entry.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plain_http: bool,
    /// Whether a hit counts only once two auditors have signed it. Otherwise the gateway stands in for
    /// a second that is away.
    // Off by default. `init --two-auditors`, in crates/hearthmesh/src/commands/init.rs, says what
    // it gains, why it is off and when to turn it on, and names the journal entry.
    #[serde(default)]
    pub two_auditors: bool,
    /// A site with copies of the model's folders, from which volunteers fetch their stages.
    // Off by default. `init --mirror`, in crates/hearthmesh/src/commands/init.rs, says what it
    // gains, why it is off and when to turn it on, and names the journal entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror: Option<String>,
    /// The directory of the authority from which gateways get their certificates.
    // Off by default. `init --acme`, in crates/hearthmesh/src/commands/init.rs, says what it
    // gains, why it is off and when to turn it on, and names the journal entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acme: Option<String>,
    /// The keys that auditors had before. They count only on a silence, which nobody can sign for again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_auditors: Vec<PublicKey>,
    /// The keys that all others had before.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_keys: Vec<PublicKey>,
    /// Those among them that were the issuer's. What they signed for members, and what they revoked, still holds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_issuers: Vec<PublicKey>,
    /// Those among the former keys that were verifiers'. Format 2 did not note them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_verifiers: Vec<PublicKey>,
    /// Those among the former keys that were replaced as routine. All others count as stolen.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routine_keys: Vec<PublicKey>,
    /// What `evidence` was before each theft of a verifier's key, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_evidence: Vec<PublicKey>,
    /// The root's signature on a later `evidence` than the first. Evidence files carry it, for readers of older editions.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub endorsement: Vec<u8>,
    /// What its reference must compute.
    pub reference: KnownAnswers,
    /// The models that it served before, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_models: Vec<PoolModel>,
    /// The pool's own relay, for volunteers that cannot reach each other directly.
    // Off by default. `init --relay`, in crates/hearthmesh/src/commands/init.rs, says what it
    // gains, why it is off and when to turn it on, and names the journal entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<Relay>,
    /// A gateway's index in this list is its name in tickets and batches.
    pub gateways: Vec<Peer>,
    /// The only nodes to which a volunteer opens a hop.
    pub auditors: Vec<Peer>,
    /// The ledger's replicas.
    pub verifiers: Vec<Peer>,
    /// Where the gateways are: for each region's name, the indices of its gateways. Each pipeline then lies in one.
    // Empty by default. `init --regions`, in crates/hearthmesh/src/commands/init.rs, says what it
    // gains, why it is off and when to turn it on, and names the journal entry.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub regions: BTreeMap<String, Vec<usize>>,
    /// By role, those that have replaced a stolen one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub secrets: BTreeMap<String, LaterSecrets>,
    /// The file as it was read. Its first line is the root's signature on the rest.
    #[serde(skip)]
    pub text: String,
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
    /// A gateway's or an auditor's cell. Verifiers serve all.
    #[serde(default, skip_serializing_if = "Cell::is_first")]
    pub cell: Cell,
}

/// The pool's relay. It carries packets that it cannot read, and holds none of the pool's secrets.
/// It can cut volunteers off, though, so it should be the operator's own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relay {
    /// Its node key.
    pub key: PublicKey,
    /// Its `host:port`, for both TCP and UDP.
    pub address: String,
    /// Those of further machines that run it, with the same key. Any one of them will do.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_addresses: Vec<String>,
}

impl Relay {
    /// On the machines at these `addresses`, which have commas between them.
    pub fn new(key: PublicKey, addresses: &str) -> Self {
        let mut all = addresses.split(',').map(|it| it.trim().to_owned());
        Self { key, address: all.next().unwrap_or_default(), other_addresses: all.collect() }
    }

    /// One for each machine that runs it.
    pub fn addresses(&self) -> impl Iterator<Item = &String> + Clone {
        [&self.address].into_iter().chain(&self.other_addresses)
    }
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
    /// No pool has so much to say.
    #[error("a pool file has at most {FILE_BYTES_MAX} bytes")]
    TooLong,
    /// No hit could ever count.
    #[error("`two_auditors` takes at least two auditors")]
    OneAuditor,
    /// A cell could not serve or audit by itself.
    #[error(
        "cell {cell} needs a gateway and {auditors} auditor(s); cells are numbered from 0, with no gap"
    )]
    ShortCell {
        /// Which.
        cell: Cell,
        /// How many have to sign a hit.
        auditors: usize,
    },
    /// A verifier was given a cell.
    #[error("verifiers serve all cells; take `cell` out of [[verifiers]]")]
    VerifierInCell,
    /// The table of regions does not fit the gateways.
    #[error(
        "in [regions], {0:?} needs a name and the numbers of its gateways, which count from 0; each can be in one region only"
    )]
    Region(String),
    /// Its root's signature is missing or wrong.
    #[error("the pool file was changed after it was signed; run `hearthmesh publish --offline`")]
    Unsigned,
}

impl Pool {
    const CONTEXT: &str = "hearthmesh pool file";

    /// Reads a pool file, signed or not, and checks that it makes sense.
    pub fn from_toml(text: &str) -> Result<Self, PoolError> {
        if text.len() > FILE_BYTES_MAX {
            return Err(PoolError::TooLong);
        }
        let pool = Self { text: text.into(), ..toml::from_str(split(text).1)? };
        let roles = pool.roles();
        if let Some((role, _)) = roles.iter().find(|(_, peers)| peers.is_empty()) {
            return Err(PoolError::Missing(role));
        }
        if pool.gateways.len() > GATEWAYS_MAX {
            return Err(PoolError::TooManyGateways);
        }
        if pool.auditors.len() < pool.auditors_needed() {
            return Err(PoolError::OneAuditor);
        }
        pool.check_cells()?;
        pool.check_regions()?;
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

    /// Its next edition.
    pub fn sign(&self, root: &Identity) -> Result<SignedPool, PoolError> {
        let mut next =
            Self { edition: self.edition + 1, lineage: self.next_lineage(), ..self.clone() };
        next.seal_secrets(root);
        let body = toml::to_string(&next).expect("a pool is plain TOML");
        let signature = root.sign(&digest_of(Self::CONTEXT, &body));
        format!("signature = \"{}\"\n{body}", hex::encode(signature.0.as_flattened())).try_into()
    }

    /// Whether `root` signed this file. It is not parsed, so a stranger's costs next to nothing.
    pub fn is_signed(text: &str, root: PublicKey) -> bool {
        let (signature, body) = split(text);
        signature.is_some_and(|it| root.verify(&digest_of(Self::CONTEXT, body), &it).is_ok())
    }

    /// How many auditors have to sign a hit before it counts.
    pub fn auditors_needed(&self) -> usize {
        1 + usize::from(self.two_auditors)
    }

    /// Whether `key` was once the pool's, and is no longer.
    pub fn is_replaced(&self, key: PublicKey) -> bool {
        self.replaced().any(|it| *it == key)
    }

    /// The issuer's key, and those that it is known to have had.
    pub fn issuers_ever(&self) -> impl Iterator<Item = PublicKey> {
        [&self.issuer].into_iter().chain(&self.former_issuers).copied()
    }

    /// Whether `key` has been replaced, and not as routine. What it vouched for is then in doubt.
    pub fn is_stolen(&self, key: PublicKey) -> bool {
        self.is_replaced(key) && !self.routine_keys.contains(&key)
    }

    /// Whether `key` was replaced as routine, and is not known to have been another role's than a gateway's.
    pub fn is_retired_gateway(&self, key: PublicKey) -> bool {
        self.routine_keys.contains(&key)
            && !self.former_auditors.contains(&key)
            && !self.former_verifiers.contains(&key)
    }

    fn roles(&self) -> [(&'static str, &[Peer]); 3] {
        [("gateways", &self.gateways), ("auditors", &self.auditors), ("verifiers", &self.verifiers)]
    }

    fn replaced(&self) -> impl Iterator<Item = &PublicKey> {
        self.former_auditors.iter().chain(&self.former_keys)
    }

    /// The largest reply of an auditor: both tensors of every hop, and the hashes above them.
    pub fn max_findings_bytes(&self) -> usize {
        self.max_message_bytes(3 * self.stages)
    }

    /// The largest honest message that carries `tensors` tensors. A hit on a former model may still be on its way.
    pub fn max_message_bytes(&self, tensors: usize) -> usize {
        let former =
            self.former_models.iter().map(|it| (it.max_rows * it.width).div_ceil(self.width));
        self.message_bytes(tensors * former.fold(self.max_rows, usize::max))
    }

    /// The largest job for a volunteer of `model`. A language model's sessions come in steps.
    pub fn max_job_bytes(&self, model: &Model) -> usize {
        self.message_bytes(model.language().map_or(self.max_rows, |_| STEP_ROWS_MAX as usize))
    }

    fn message_bytes(&self, rows: usize) -> usize {
        const TICKET_AND_HOPS_BYTES: usize = STAGES_MAX * (2 << 10);
        rows * self.width * size_of::<f32>() + TICKET_AND_HOPS_BYTES
    }
}

/// A pool file that its own `root` signed, so that it can come by any path. It is sent as its text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, derive_more::Deref)]
#[serde(try_from = "String", into = "String")]
pub struct SignedPool(Arc<Pool>);

impl TryFrom<String> for SignedPool {
    type Error = PoolError;

    fn try_from(text: String) -> Result<Self, PoolError> {
        let pool = Pool::from_toml(&text)?;
        let is_signed = Pool::is_signed(&text, pool.root);
        is_signed.then(|| Self(pool.into())).ok_or(PoolError::Unsigned)
    }
}

impl From<SignedPool> for String {
    fn from(pool: SignedPool) -> Self {
        pool.text.clone()
    }
}

/// A pool file's signature, and the rest of it.
fn split(text: &str) -> (Option<Signature>, &str) {
    let first = text.strip_prefix("signature = \"").and_then(|rest| rest.split_once("\"\n"));
    let signature = |digits| Signature::from_bytes(&hex::decode(digits).ok()?);
    first.map_or((None, text), |(digits, body)| (signature(digits), body))
}

#[cfg(test)]
mod tests {
    use super::*;

    pub(super) fn signed(root: &Identity, gateways: usize) -> Result<SignedPool, PoolError> {
        let peer = || {
            let key = Identity::generate().public_key();
            Peer { key, address: String::new(), url: String::new(), cell: Default::default() }
        };
        let pool = Pool {
            root: root.public_key(),
            stages: STAGES_MIN,
            width: WIDTH_MIN,
            max_rows: 1,
            gateways: (0..gateways).map(|_| peer()).collect(),
            auditors: vec![peer()],
            verifiers: vec![peer()],
            ..Pool::default()
        };
        pool.sign(root)
    }

    #[test]
    fn a_pool_has_no_more_gateways_than_can_share_the_unsettled_attempts() {
        let root = Identity::generate();
        assert!(signed(&root, GATEWAYS_MAX).is_ok());
        assert!(matches!(signed(&root, GATEWAYS_MAX + 1), Err(PoolError::TooManyGateways)));
    }

    #[test]
    fn a_cell_is_added_whole_and_no_node_ever_moves_to_another() {
        let root = Identity::generate();
        let (first, spare) = (signed(&root, 1).unwrap(), signed(&root, 1).unwrap());
        assert!(!first.text.contains("cell") && first.cells().count() == 1);
        let (mut next, cell) = (Pool::clone(&first), Cell::in_turn(1, 2));
        next.gateways.push(Peer { cell, ..spare.gateways[0].clone() });
        assert!(matches!(next.sign(&root), Err(PoolError::ShortCell { .. })));
        next.auditors.push(Peer { cell, ..spare.auditors[0].clone() });
        let second = next.sign(&root).unwrap();
        assert!(second.succeeds(&first) && second.cells().count() == 2);
        next.gateways.swap(0, 1);
        assert!(!next.sign(&root).unwrap().succeeds(&first));
    }

    #[test]
    fn a_replaced_key_counts_as_stolen_unless_that_was_routine() {
        let root = Identity::generate();
        let first = signed(&root, 1).unwrap();
        let [stolen, routine] = [(); 2].map(|()| Identity::generate().public_key());
        let (former_keys, routine_keys) = (vec![stolen, routine], vec![routine]);
        let pool = Pool { former_keys, routine_keys, ..Pool::clone(&first) }.sign(&root).unwrap();
        let keys = [stolen, routine, pool.gateways[0].key];
        assert_eq!(keys.map(|it| pool.is_stolen(it)), [true, false, false]);
    }

    #[test]
    fn only_the_root_makes_a_later_edition() {
        let (root, thief) = (Identity::generate(), Identity::generate());
        let first = signed(&root, 1).unwrap();
        let second = first.sign(&root).unwrap();
        assert!(second.succeeds(&first) && !first.succeeds(&second) && !first.succeeds(&first));
        assert!(matches!(first.sign(&thief), Err(PoolError::Unsigned)));
        let own = Pool { root: thief.public_key(), ..Pool::clone(&first) }.sign(&thief).unwrap();
        assert!(!own.succeeds(&first));
        let edited = first.text.replace("edition = 1", "edition = 9");
        assert!(matches!(SignedPool::try_from(edited), Err(PoolError::Unsigned)));
    }
}
