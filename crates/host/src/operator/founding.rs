//! Makes a new pool: its root's, its issuer's and its nodes' keys, its model file and its pool file.
//!
//! Invariants:
//! - The pool file gets its name last, so a folder that has one is complete. Until then it tells the next
//!   try which keys belong to no pool.
//! - Nothing that was in the folder is lost.

use std::{
    fmt,
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use hearthmesh_model::{KnownAnswers, Model, language::Manifest};
use hearthmesh_protocol::{Cell, Identity, Peer, Pool, PublicKey, Relay, RoleSecret};
use hearthmesh_text::Text;

use super::{Issuer, read_secret, write_secret};
use crate::disk;

const UNFINISHED_POOL: &str = "pool.toml.unfinished";
/// Says that the stand-in's file is the unfinished pool's own.
const UNFINISHED_MODEL: &str = "model.unfinished";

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

    /// A new node's key, and the lines of its key file.
    pub fn new_key(self, root: &Identity) -> (PublicKey, Vec<[u8; 32]>) {
        let identity = Identity::generate();
        let of_copies = super::CopySecrets::new(root, identity.public_key()).own;
        (identity.public_key(), vec![identity.seed(), self.secret(root).0, of_copies])
    }

    /// What its nodes share at first. It follows from the `root`, which so can make a new node's key file.
    pub fn secret(self, root: &Identity) -> RoleSecret {
        RoleSecret::first(root, &format!("{self}s"))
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
    /// Whether users may reach a gateway in the clear over a network.
    pub plain_http: bool,
    /// Whether a hit waits for a second auditor.
    pub two_auditors: bool,
    /// The `host:port` of each of the pool's own relays, with commas between them.
    pub relay: Option<String>,
    /// As [`Pool::mirror`].
    pub mirror: Option<String>,
    /// As [`Pool::acme`].
    pub acme: Option<String>,
    /// Gateways and auditors are dealt over so many cells in turn.
    pub cells: usize,
    /// The name of each gateway's region, or none at all.
    pub regions: Vec<String>,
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
    pub fn found(&self, plan: &Plan) -> Result<(Pool, Issuer)> {
        let shown = self.0.display();
        fs::create_dir_all(&self.0).with_context(|| format!("cannot make {shown}"))?;
        // Another try may still be running. Some file systems have no locks.
        let folder = File::open(&self.0)?;
        let is_taken = matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
        self.check_vacant()?;
        ensure!(!is_taken, "another process is using {shown}; choose another folder");
        self.clear_unfinished()?;
        self.check_vacant()?;
        self.check_room_for(&plan.model)?;
        if let Some(language) = plan.model.language() {
            Text::load(language)?;
        }

        let [root, issuer, relay] = [(); 3].map(|()| Identity::generate());
        let mut keys =
            vec![(self.root_file(), vec![root.seed()]), (self.issuer_file(), vec![issuer.seed()])];
        keys.extend(plan.relay.is_some().then(|| (self.relay_key_file(), vec![relay.seed()])));
        let mut enlist = |role: Role, nodes: &[Addresses]| -> Vec<Peer> {
            let peers = nodes.iter().cloned().enumerate().map(|(index, node)| {
                let (key, secrets) = role.new_key(&root);
                let cell =
                    Cell::in_turn(index, if role == Role::Verifier { 1 } else { plan.cells });
                keys.push((self.key_file(role, index), secrets));
                Peer { key, address: node.address, url: node.url, cell }
            });
            peers.collect()
        };
        let manifest = plan.model.language().map(|it| it.manifest().hash());
        let mut pool = Pool {
            root: root.public_key(),
            issuer: issuer.public_key(),
            evidence: Role::Verifier.secret(&root).signer().public_key(),
            manifest: manifest.map(Vec::from).unwrap_or_default(),
            model: plan.model.id(),
            stages: plan.model.stages(),
            width: plan.model.width(),
            max_rows: plan.max_rows,
            verification: plan.verification,
            exact: plan.exact || plan.model.classes().is_empty(),
            plain_http: plan.plain_http,
            two_auditors: plan.two_auditors,
            mirror: plan.mirror.clone(),
            acme: plan.acme.clone(),
            reference: KnownAnswers::of(&plan.model)?,
            relay: plan.relay.as_ref().map(|addresses| Relay::new(relay.public_key(), addresses)),
            gateways: enlist(Role::Gateway, &plan.gateways),
            auditors: enlist(Role::Auditor, &plan.auditors),
            verifiers: enlist(Role::Verifier, &plan.verifiers),
            ..Pool::default()
        };
        pool.place_gateways(0, &plan.regions);
        let pool = pool.sign(&root)?;

        fs::create_dir_all(self.0.join("keys")).with_context(|| format!("cannot make {shown}"))?;
        let write = || {
            let unfinished = self.0.join(UNFINISHED_POOL);
            disk::replace(&unfinished, &[pool.text.as_bytes()])?;
            keys.iter().try_for_each(|(path, seed)| write_secret(path, seed))?;
            Issuer::begin_count(&self.issuer_file())?;
            self.save_model(&plan.model)?;
            fs::rename(unfinished, self.pool_file())?;
            disk::sync_name(&self.pool_file())?;
            _ = fs::remove_file(self.0.join(UNFINISHED_MODEL));
            anyhow::Ok(disk::sync_name(&self.0)?)
        };
        write().inspect_err(|_| _ = self.clear_unfinished())?;
        // A child that was forked meanwhile shares the lock, so closing is not enough.
        _ = folder.unlock();
        self.open()
    }

    /// The pool that an earlier try began and never finished.
    fn unfinished(&self) -> Option<Pool> {
        let text = fs::read_to_string(self.0.join(UNFINISHED_POOL)).ok()?;
        Pool::from_toml(&text).ok().filter(|_| !self.pool_file().exists())
    }

    /// Deletes what that try made, and would make this one refuse the folder.
    fn clear_unfinished(&self) -> Result<()> {
        let Some(pool) = self.unfinished() else { return Ok(()) };
        let mut keys = vec![(self.root_file(), pool.root), (self.issuer_file(), pool.issuer)];
        keys.extend(pool.relay.iter().map(|it| (self.relay_key_file(), it.key)));
        for role in Role::ALL {
            let peers = role.peers(&pool).iter().enumerate();
            keys.extend(peers.map(|(index, it)| (self.key_file(role, index), it.key)));
        }
        let holds = |(path, key): &(PathBuf, _)| {
            read_secret(path).is_ok_and(|it| Identity::from_seed(it).public_key() == *key)
        };
        let mut made = Vec::from_iter(keys.into_iter().filter(holds).map(|(path, _)| path));
        if self.0.join(UNFINISHED_MODEL).exists() {
            made.extend([self.stand_in_file(), self.0.join(UNFINISHED_MODEL)]);
        }
        for path in made.into_iter().chain([self.0.join(UNFINISHED_POOL)]).filter(|it| it.exists())
        {
            fs::remove_file(&path).and_then(|()| disk::sync_name(&path))?;
        }
        Ok(())
    }

    /// Fails if a file that `model` would be saved as, or that would be taken for it, holds anything else.
    fn check_room_for(&self, model: &Model) -> Result<()> {
        let check = |path: PathBuf, is_same: &dyn Fn(&Path) -> bool| {
            let is_free = fs::symlink_metadata(&path).is_err() || is_same(&path);
            ensure!(is_free, "{} is in the way; move it, or choose another folder", path.display());
            Ok(())
        };
        let Some(manifest) = model.language().map(|it| it.manifest()) else {
            return check(self.model_file(), &|it| {
                Model::open(it).is_ok_and(|it| it.id() == model.id())
            });
        };
        let parts = manifest.stages.iter().chain([&manifest.ends]).map(|it| (&*it.file, it.blake3));
        for (file, hash) in parts.chain([(Manifest::FILE, manifest.hash())]) {
            let hash_of = |file| blake3::Hasher::new().update_reader(file).map(|it| it.finalize());
            let is_same = |it: &Path| File::open(it).and_then(hash_of).is_ok_and(|it| it == hash);
            check(self.model_folder().join(file), &is_same)?;
        }
        Ok(())
    }

    fn save_model(&self, model: &Model) -> Result<()> {
        if model.language().is_some() {
            model.save(self.model_folder())?;
        } else if !self.model_file().exists() {
            disk::replace(&self.0.join(UNFINISHED_MODEL), &[])?;
            model.save(self.model_file())?;
        }
        Ok(disk::sync_name(&self.model_file())?)
    }

    /// Fails if a pool was founded here already.
    pub fn check_vacant(&self) -> Result<()> {
        let taken =
            self.pool_file().exists() || self.root_file().exists() && self.unfinished().is_none();
        ensure!(!taken, "{} already holds a pool; choose another folder", self.0.display());
        Ok(())
    }

    /// Reads what [`PoolDir::found`] made.
    pub fn open(&self) -> Result<(Pool, Issuer)> {
        let path = self.pool_file();
        let text = fs::read_to_string(&path);
        let pool = Pool::from_toml(&text.with_context(|| format!("reading {}", path.display()))?)?;
        Issuer::open(&self.issuer_file(), &pool).map(|issuer| (pool, issuer))
    }

    /// Public.
    pub fn pool_file(&self) -> PathBuf {
        self.0.join("pool.toml")
    }

    /// Public: a language model's manifest if there is one, or else the stand-in's weights.
    pub fn model_file(&self) -> PathBuf {
        let manifest = self.model_folder().join(Manifest::FILE);
        if manifest.exists() { manifest } else { self.stand_in_file() }
    }

    fn stand_in_file(&self) -> PathBuf {
        self.0.join("model.safetensors")
    }

    /// Public: a language model's manifest, ends and stages.
    pub fn model_folder(&self) -> PathBuf {
        self.0.join("model")
    }

    /// For no machine that is online.
    pub fn root_file(&self) -> PathBuf {
        self.0.join("root.key")
    }

    /// For the operator's own machine only.
    pub fn issuer_file(&self) -> PathBuf {
        self.0.join("issuer.key")
    }

    /// What the operator has revoked. It may be copied anywhere.
    pub fn revoked_file(&self) -> PathBuf {
        self.0.join("issuer.revoked")
    }

    /// In a pool from before format 3: the number of its last edition of that time, once the ledger has saved a later one.
    pub fn upgraded_file(&self) -> PathBuf {
        self.0.join("upgraded-at-edition")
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
