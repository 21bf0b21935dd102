//! Makes a new pool: its secret, its nodes' keys, its model file and its pool file.
//!
//! Invariant: the pool file is written last, so a folder that has one is complete.

use std::{fmt, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use hearthmesh_model::{KnownAnswers, Model, language::Manifest, text::Text};
use hearthmesh_protocol::{Identity, Peer, Pool, PoolSecret, Relay};

use super::{read_secret, write_secret};

/// The roles that the pool file lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Takes users' requests.
    Gateway,
    /// Recomputes hops.
    Auditor,
    /// A replica of the ledger.
    Verifier,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 3] = [Self::Gateway, Self::Auditor, Self::Verifier];

    /// The nodes of `pool` that have this role.
    pub fn peers(self, pool: &Pool) -> &[Peer] {
        match self {
            Self::Gateway => &pool.gateways,
            Self::Auditor => &pool.auditors,
            Self::Verifier => &pool.verifiers,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Gateway => "gateway",
            Self::Auditor => "auditor",
            Self::Verifier => "verifier",
        })
    }
}

/// Where others will find a trusted node.
#[derive(Clone, Debug)]
pub struct Addresses {
    /// The `host:port` of its links.
    pub address: String,
    /// The base of its HTTP API.
    pub url: String,
}

/// What the operator chooses.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The weights to serve.
    pub model: Model,
    /// The most rows in one request.
    pub max_rows: usize,
    /// False only for measuring what verification costs.
    pub verification: bool,
    /// Whether volunteers may declare no class but `exact`.
    pub exact: bool,
    /// The `host:port` of the pool's own relay.
    pub relay: Option<String>,
    /// One for each gateway.
    pub gateways: Vec<Addresses>,
    /// One for each auditor.
    pub auditors: Vec<Addresses>,
    /// One for each verifier.
    pub verifiers: Vec<Addresses>,
}

/// The folder that holds a pool's files.
#[derive(Clone, Debug)]
pub struct PoolDir(pub PathBuf);

impl PoolDir {
    /// Makes the files of a new pool. Refuses a folder that already has one.
    pub fn found(&self, plan: &Plan) -> Result<(Pool, PoolSecret)> {
        let shown = self.0.display();
        self.check_vacant()?;
        if let Some(language) = plan.model.language() {
            Text::of(language.ends()?)?;
        }

        let (secret, mut keys) = (PoolSecret::generate(), Vec::new());
        let relay = Identity::generate();
        keys.extend(plan.relay.is_some().then(|| (self.relay_key_file(), relay.seed())));
        let mut enlist = |role, nodes: &[Addresses]| -> Vec<Peer> {
            let peers = nodes.iter().cloned().enumerate().map(|(index, node)| {
                let identity = Identity::generate();
                keys.push((self.key_file(role, index), identity.seed()));
                Peer { key: identity.public_key(), address: node.address, url: node.url }
            });
            peers.collect()
        };
        let pool = Pool {
            authority: secret.authority().public_key(),
            model: plan.model.id(),
            stages: plan.model.stages(),
            width: plan.model.width(),
            max_rows: plan.max_rows,
            verification: plan.verification,
            exact: plan.exact,
            reference: KnownAnswers::of(&plan.model)?,
            relay: plan.relay.clone().map(|address| Relay { key: relay.public_key(), address }),
            gateways: enlist(Role::Gateway, &plan.gateways),
            auditors: enlist(Role::Auditor, &plan.auditors),
            verifiers: enlist(Role::Verifier, &plan.verifiers),
        };
        let text = pool.to_toml();
        Pool::from_toml(&text)?;

        fs::create_dir_all(self.0.join("keys")).with_context(|| format!("cannot make {shown}"))?;
        write_secret(&self.secret_file(), &secret.0)?;
        keys.iter().try_for_each(|(path, seed)| write_secret(path, seed))?;
        let is_language = plan.model.language().is_some();
        plan.model.save(if is_language { self.model_folder() } else { self.model_file() })?;
        fs::write(self.pool_file(), text)?;
        Ok((pool, secret))
    }

    /// Fails if a pool was founded here already.
    pub fn check_vacant(&self) -> Result<()> {
        let taken = self.pool_file().exists() || self.secret_file().exists();
        ensure!(!taken, "{} already holds a pool; choose another folder", self.0.display());
        Ok(())
    }

    /// Reads what [`PoolDir::found`] made.
    pub fn open(&self) -> Result<(Pool, PoolSecret)> {
        let path = self.pool_file();
        let text = fs::read_to_string(&path);
        let pool = Pool::from_toml(&text.with_context(|| format!("reading {}", path.display()))?)?;
        Ok((pool, PoolSecret(read_secret(&self.secret_file())?)))
    }

    /// Public.
    pub fn pool_file(&self) -> PathBuf {
        self.0.join("pool.toml")
    }

    /// Public: a language model's manifest if there is one, or else the stand-in's weights.
    pub fn model_file(&self) -> PathBuf {
        let manifest = self.model_folder().join(Manifest::FILE);
        if manifest.exists() { manifest } else { self.0.join("model.safetensors") }
    }

    /// Public: a language model's manifest, ends and stages.
    pub fn model_folder(&self) -> PathBuf {
        self.0.join("model")
    }

    /// For trusted machines only.
    pub fn secret_file(&self) -> PathBuf {
        self.0.join("pool.secret")
    }

    /// For the relay's machine only.
    pub fn relay_key_file(&self) -> PathBuf {
        self.0.join("keys/relay.key")
    }

    /// For that node's machine only.
    pub fn key_file(&self, role: Role, index: usize) -> PathBuf {
        self.0.join(format!("keys/{role}-{index}.key"))
    }
}
