//! A volunteer's folder, and what it fetches from a gateway's public API.
//!
//! Invariant: nothing that is fetched is believed for where it came from. The invitation pins the
//! root's key, the root signs the pool file, and that holds the hashes of the model and of a language
//! model's manifest, which holds each stage's hash.

use std::{fs, io, path::PathBuf, thread};

use anyhow::{Context, Error, Result, ensure};
use hearthmesh_host::{
    disk::replace,
    http::{Channel, get, is_forbidden, is_unavailable},
    operator::PoolDir,
};
use hearthmesh_model::{
    Model, STAGES_MAX,
    language::{Manifest, Part},
};
use hearthmesh_protocol::{
    Invitation, Name, Pass, Pool, PublicKey, SignedPool, Stage, Standing, VERSION, decode,
    message::Refusal,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Setback, download, membership::WAITING};

/// A stand-in stage has three matrices, each of the width by twice that.
const MODEL_BYTES_PER_WIDTH_SQUARED: u64 = (STAGES_MAX * 3 * 2 * size_of::<f32>()) as u64;
const MODEL_HEADER_BYTES_MAX: u64 = 1 << 20;
const PAUSED_FILE: &str = "paused";
const AT_WORK_FILE: &str = "at-work";

/// The folder. All of it may be lost; the key lives elsewhere.
pub struct Home(pub PathBuf);

#[derive(Serialize, Deserialize)]
struct Joined {
    name: Name,
    gateways: Vec<String>,
}

impl Home {
    /// The folder for the stage at this `offset` among those that the machine serves.
    pub fn at_offset(&self, offset: usize) -> Self {
        Self(if offset == 0 { self.0.clone() } else { self.0.join(format!("plus-{offset}")) })
    }

    /// Where recent hops are kept.
    pub fn hops_dir(&self) -> PathBuf {
        self.0.join("hops")
    }

    /// Where its binding is kept.
    pub fn binding_file(&self) -> PathBuf {
        self.0.join("binding")
    }

    /// `url`, and then the others that its pool file lists for the holder of `invitation`. Blocks.
    pub(super) fn gateway_urls(&self, url: &str, invitation: &Invitation) -> Vec<String> {
        let (held, url) = (self.pool_of(invitation), url.trim_end_matches('/'));
        let gateways = held.iter().flat_map(|it| it.gateways_in(invitation.terms.cell()));
        let others = gateways.map(|(_, it)| it.url.trim_end_matches('/')).filter(|it| *it != url);
        [url].into_iter().chain(others).map(String::from).collect()
    }

    pub(super) fn pool_of(&self, invitation: &Invitation) -> Option<Pool> {
        held_pool(&PoolDir(self.0.clone())).filter(|it| it.root == invitation.root)
    }

    /// Brings the pool file and the model up to date from the gateway at `url`, or else from another that it
    /// knows of, and gives the path of the former. If that fails, earlier copies will do. Blocks.
    pub fn fetch(&self, url: &str, pass: &Pass) -> Result<PathBuf, Setback> {
        let (dir, invitation) = (PoolDir(self.0.clone()), pass.invitation);
        let mut failures = Vec::new();
        for url in self.gateway_urls(url, &invitation) {
            match update(&dir, &url, pass) {
                Ok(()) => return Ok(dir.pool_file()),
                Err(error) => failures.push(error.context(format!("cannot join through {url}"))),
            }
        }
        let error = failures.swap_remove(failures.iter().position(is_denial).unwrap_or(0));
        let knows_the_pool = self.pool_of(&invitation).is_some();
        if knows_the_pool && has_stage(&dir, invitation.terms.stage) {
            tracing::warn!("{error:#}; using the pool file from last time");
            Ok(dir.pool_file())
        } else if is_denial(&error) {
            Err(Setback::Denied(error))
        } else if !knows_the_pool && is_wrong_address(&error) {
            Err(Setback::Final(error))
        } else if is_unavailable(&error) {
            // A gateway that is catching up cannot tell whether the invitation is still good.
            Err(Setback::Passing(error.context(WAITING)))
        } else {
            Err(Setback::Passing(error))
        }
    }

    /// Deletes the weights of every stage but this one, so that moves do not fill the disk.
    pub fn keep_only(&self, part: &Part) {
        let files = fs::read_dir(PoolDir(self.0.clone()).model_folder()).into_iter().flatten();
        for file in files.flatten() {
            let name = file.file_name();
            if name.to_string_lossy().starts_with("stage-") && name != *part.file {
                _ = fs::remove_file(file.path());
            }
        }
    }

    /// Notes what [`Self::standing`] needs.
    pub fn note_joined(&self, name: Name, pool: &Pool) -> io::Result<()> {
        let gateways = pool.gateways.iter().map(|gateway| gateway.url.clone()).collect();
        replace(&self.joined_file(), &[&serde_json::to_vec(&Joined { name, gateways })?])
    }

    /// Whether a volunteer has ever joined from this folder.
    pub fn has_joined(&self) -> bool {
        self.joined_file().exists()
    }

    /// Asks all gateways for this volunteer's public standing, which is the first one's word, and for whether
    /// one of them has found that its neighbours cannot dial it.
    pub fn standing(&self) -> Result<(Name, Standing, bool)> {
        #[derive(Deserialize)]
        struct Public {
            standing: Standing,
            #[serde(default)]
            unreachable: bool,
        }
        let joined = fs::read(self.joined_file()).with_context(|| {
            format!("no volunteer has joined from {}; give --data-dir its folder", self.0.display())
        })?;
        let Joined { name, gateways } = serde_json::from_slice(&joined)?;
        let ask = |url: &str| -> Result<Public> {
            let mut body = get(&format!("{url}/v1/volunteers/{name}"))?;
            Ok(serde_json::from_slice(&body.read_to_vec()?)?)
        };
        let answers = thread::scope(|scope| {
            let start = |url| scope.spawn(move || ask(url).context(format!("{url} did not say")));
            let asked = Vec::from_iter(gateways.iter().map(String::as_str).map(start));
            Vec::from_iter(asked.into_iter().map(|it| it.join().expect("a call does not panic")))
        });
        let is_unreachable = answers.iter().flatten().any(|it| it.unreachable);
        let first = answers.into_iter().reduce(Result::or).context("the pool has no gateway")?;
        Ok((name, first?.standing, is_unreachable))
    }

    /// Whether its owner has paused it.
    pub fn is_paused(&self) -> bool {
        self.0.join(PAUSED_FILE).exists()
    }

    /// Asks the volunteer of this folder to rest, or to serve again.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        let (file, shown) = (self.0.join(PAUSED_FILE), self.0.display());
        ensure!(self.0.is_dir(), "no volunteer has run in {shown}; give --data-dir its folder");
        let done = match (is_paused, self.is_paused()) {
            (true, false) => fs::write(file, ""),
            (false, true) => fs::remove_file(file),
            _ => Ok(()),
        };
        done.with_context(|| format!("cannot write to {shown}"))
    }

    /// Makes [`Self::is_at_work`] true until this program ends or starts afresh, which frees all that it holds.
    pub fn begin_work(&self) -> io::Result<()> {
        let file = fs::File::create(self.0.join(AT_WORK_FILE))?;
        // Shared, since each of its stages takes it. Some file systems have no locks.
        _ = file.lock_shared();
        std::mem::forget(file);
        Ok(())
    }

    /// Whether a volunteer of this folder may hold a stage in memory.
    pub fn is_at_work(&self) -> bool {
        let file = fs::File::open(self.0.join(AT_WORK_FILE));
        file.is_ok_and(|it| matches!(it.try_lock(), Err(fs::TryLockError::WouldBlock)))
    }

    fn joined_file(&self) -> PathBuf {
        self.0.join("joined.json")
    }
}

/// What failed was a call that every gateway answers for anybody.
#[derive(Debug, thiserror::Error)]
#[error("no gateway answers there")]
struct NoGateway;

fn is_denial(error: &Error) -> bool {
    error.is::<Refusal>() || is_forbidden(error) && !error.is::<NoGateway>()
}

/// Whether something answered that has no files, or others than the pool's.
fn is_wrong_address(error: &Error) -> bool {
    let is_invalid = |it: &io::Error| it.kind() == io::ErrorKind::InvalidData;
    is_forbidden(error) || error.downcast_ref().is_some_and(is_invalid)
}

fn update(dir: &PoolDir, url: &str, pass: &Pass) -> Result<()> {
    let status = get(&format!("{url}/v1/status")).context(NoGateway)?.read_to_vec()?;
    let oldest = serde_json::from_slice::<Value>(&status)?["oldest_version"].as_u64();
    ensure!(oldest <= Some(VERSION.into()), Refusal::Outdated);
    let Invitation { root, terms, .. } = pass.invitation;
    let held = held_pool(dir).filter(|it| it.root == root);
    let gateway = Channel::to_gateway(url, Some(root), held.as_ref())?;
    let files = gateway.showing(pass.to_string()).at("v1/join");
    fetch_stage(dir, &files, terms.stage, Some(root))?;
    if terms.stage == Stage::FIRST { fetch_embedding(dir, &files) } else { Ok(()) }
}

/// Adds a converted model's ends to `dir`, with which a first stage is sent token ids in place of rows.
fn fetch_embedding(dir: &PoolDir, files: &Channel) -> Result<()> {
    let folder = dir.model_folder();
    // The stand-in has none.
    let Ok(manifest) = fs::read(folder.join(Manifest::FILE)) else { return Ok(()) };
    match Manifest::parse(&manifest)? {
        Manifest { weights: Some(_), ends, .. } => {
            download::stage(&files.at("embedding"), &ends, &folder)
        }
        _ => Ok(()),
    }
}

fn held_pool(dir: &PoolDir) -> Option<Pool> {
    Pool::from_toml(&fs::read_to_string(dir.pool_file()).ok()?).ok()
}

/// Whether an earlier start has left all that it takes to serve `stage`.
fn has_stage(dir: &PoolDir, stage: Stage) -> bool {
    let Some((pool, model)) = held_pool(dir).zip(Model::open(dir.model_file()).ok()) else {
        return false;
    };
    model.id() == pool.model
        && model.language().is_none_or(|language| {
            let (manifest, is_whole) = (language.manifest(), |part| language.file(part).is_ok());
            manifest.hash()[..] == pool.manifest
                && manifest.stages.get(stage.position()).is_some_and(is_whole)
        })
}

/// Fills `dir` from `pool` and `model` among the `files`. The pool must have this `root`, if one
/// is given.
pub fn fetch_stage(
    dir: &PoolDir,
    files: &Channel,
    stage: Stage,
    root: Option<PublicKey>,
) -> Result<()> {
    let reply = files.at("pool").get()?.read_to_vec()?;
    let (pool, manifest): (SignedPool, Option<Vec<u8>>) = decode(&reply)?;
    let hash = manifest.as_ref().map(|it| blake3::hash(it).as_bytes().to_vec());
    ensure!(
        root.is_none_or(|root| pool.root == root) && hash.unwrap_or_default() == pool.manifest,
        io::Error::new(
            io::ErrorKind::InvalidData,
            "the pool that answered is not the one that this invitation is from"
        )
    );
    let is_outdated = held_pool(dir).is_some_and(|held| held.is_later_than(&pool));
    ensure!(!is_outdated, "its pool file is out of date");
    let model = files.at("model");
    fs::create_dir_all(&dir.0)?;
    if let Some(manifest) = manifest {
        let folder = dir.model_folder();
        let stages = Manifest::parse(&manifest)?.stages;
        let part =
            stages.get(stage.position()).context("the invitation's stage is not the pool's")?;
        fs::create_dir_all(&folder)?;
        download::stage(&model, part, &folder)?;
        replace(&folder.join(Manifest::FILE), &[&manifest])?;
    } else {
        let weights_bytes = MODEL_BYTES_PER_WIDTH_SQUARED * (pool.width as u64).pow(2);
        let limit_bytes = 2 * weights_bytes + MODEL_HEADER_BYTES_MAX;
        download::stand_in(&model, pool.model, limit_bytes, &dir.model_file())?;
    }
    Ok(replace(&dir.pool_file(), &[pool.text.as_bytes()])?)
}
