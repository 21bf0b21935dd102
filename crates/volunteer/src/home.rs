//! A volunteer's folder, and what it fetches from a gateway's public API.
//!
//! Invariant: nothing that is fetched is believed for where it came from. The invitation pins the
//! root's key, the root signs the pool file, and that holds the hashes of the model and of a language
//! model's manifest, which holds each stage's hash.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Error, Result, ensure};
use hearthmesh_host::{
    disk::replace,
    http::{Channel, download_part, get, is_forbidden, is_unavailable},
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

use super::{
    Setback,
    download::{self, Sources},
    membership::WAITING,
};

/// A stand-in stage has three matrices, each of the width by twice that.
const MODEL_BYTES_PER_WIDTH_SQUARED: u64 = (STAGES_MAX * 3 * 2 * size_of::<f32>()) as u64;
const MODEL_HEADER_BYTES_MAX: u64 = 1 << 20;
const JOIN_PATH: &str = "v1/join";
const PAUSED_FILE: &str = "paused";
/// Has an empty file for each stage's file that the volunteer itself has put into its model's folder.
const FETCHED_FOLDER: &str = "fetched";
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
    /// knows of, and gives the path of the former. If that fails, earlier copies will do. The model's files are
    /// first looked for in the folders that are named as `copies`. Blocks.
    pub fn fetch(&self, url: &str, pass: &Pass, copies: &[PathBuf]) -> Result<PathBuf, Setback> {
        let (dir, invitation) = (PoolDir(self.0.clone()), pass.invitation);
        let mut failures = Vec::new();
        for url in self.gateway_urls(url, &invitation) {
            match self.update(&url, pass, copies) {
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

    /// Where the files of the pool's next model wait.
    pub(super) fn next_model_folder(&self) -> PathBuf {
        self.0.join("next-model")
    }

    fn update(&self, url: &str, pass: &Pass, copies: &[PathBuf]) -> Result<()> {
        let status = get(&format!("{url}/v1/status")).context(NoGateway)?.read_to_vec()?;
        let oldest = serde_json::from_slice::<Value>(&status)?["oldest_version"].as_u64();
        ensure!(oldest <= Some(VERSION.into()), Refusal::Outdated);
        let (dir, Invitation { root, terms, .. }) = (PoolDir(self.0.clone()), pass.invitation);
        let held = held_pool(&dir).filter(|it| it.root == root);
        let gateway = Channel::to_gateway(url, Some(root), held.as_ref())?;
        let first = &gateway.showing(pass.to_string()).at(JOIN_PATH);
        fetch_with(&dir, first, Some(root), |pool, manifest, folder| {
            let mut others = gateway_files(pool, pass);
            // An address that the pool file lacks may be the only way that this machine has to the pool.
            let is_listed = others.iter().any(|it| it.url() == first.url());
            others.retain(|it| is_listed && it.url() != first.url());
            let sources = Sources { pool, copies, first, others, is_next: false };
            self.take_next_model(pool, folder)?;
            for part in parts_of(manifest, terms.stage)? {
                sources.get(part, folder, || self.note_fetched(&part.0.file))?;
            }
            Ok(())
        })
    }

    /// Moves what it has fetched in advance for `pool` to `folder`, whole or not.
    fn take_next_model(&self, pool: &Pool, folder: &Path) -> Result<()> {
        let next = self.next_model_folder();
        if fs::read(next.join(Manifest::FILE)).is_ok_and(|it| blake3::hash(&it) == *pool.manifest) {
            for file in fs::read_dir(&next)? {
                let name = file?.file_name();
                if name != Manifest::FILE {
                    self.note_fetched(&name.to_string_lossy())?;
                    fs::rename(next.join(&name), folder.join(&name))?;
                }
            }
        }
        _ = fs::remove_dir_all(next);
        Ok(())
    }

    fn note_fetched(&self, file: &str) -> Result<()> {
        let folder = self.0.join(FETCHED_FOLDER);
        fs::create_dir_all(&folder)?;
        Ok(fs::write(folder.join(file), "")?)
    }

    /// Deletes the other stages that it has fetched, so that moves do not fill the disk. What its owner has copied
    /// there stays.
    pub fn keep_only(&self, part: &Part) {
        let folder = PoolDir(self.0.clone()).model_folder();
        for note in fs::read_dir(self.0.join(FETCHED_FOLDER)).into_iter().flatten().flatten() {
            let name = note.file_name();
            if name.to_string_lossy().starts_with("stage-") && name != *part.file {
                let file = folder.join(name);
                for path in [file.with_extension("partial"), file, note.path()] {
                    _ = fs::remove_file(path);
                }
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

/// Where each gateway of its cell has files for the holder of `pass`.
pub(super) fn gateway_files(pool: &Pool, pass: &Pass) -> Vec<Channel> {
    let gateways = pool.gateways_in(pass.invitation.terms.cell());
    gateways.map(|(_, it)| Channel::to(it).showing(pass.to_string()).at(JOIN_PATH)).collect()
}

/// The files that it takes to serve `stage`, each with its name at a gateway. With a converted model's ends, a first
/// stage is sent token ids in place of rows.
pub(super) fn parts_of(manifest: &Manifest, stage: Stage) -> Result<Vec<(&Part, &'static str)>> {
    let own = manifest.stages.get(stage.position());
    let own = own.context("the invitation's stage is not the pool's")?;
    let embeds = stage == Stage::FIRST && manifest.weights.is_some();
    Ok([(own, "model")]
        .into_iter()
        .chain(embeds.then_some((&manifest.ends, "embedding")))
        .collect())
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
    fetch_with(dir, files, root, |_, manifest, folder| {
        let source = files.at(&format!("model?stage={stage}"));
        download_part(&[source.resource()], parts_of(manifest, stage)?[0].0, folder)
    })
}

/// The same, where `get_parts` brings a language model's files to its folder.
fn fetch_with(
    dir: &PoolDir,
    files: &Channel,
    root: Option<PublicKey>,
    get_parts: impl FnOnce(&Pool, &Manifest, &Path) -> Result<()>,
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
    fs::create_dir_all(&dir.0)?;
    if let Some(manifest) = manifest {
        let folder = dir.model_folder();
        fs::create_dir_all(&folder)?;
        get_parts(&pool, &Manifest::parse(&manifest)?, &folder)?;
        replace(&folder.join(Manifest::FILE), &[&manifest])?;
    } else {
        let weights_bytes = MODEL_BYTES_PER_WIDTH_SQUARED * (pool.width as u64).pow(2);
        let limit_bytes = 2 * weights_bytes + MODEL_HEADER_BYTES_MAX;
        download::stand_in(&files.at("model"), pool.model, limit_bytes, &dir.model_file())?;
    }
    Ok(replace(&dir.pool_file(), &[pool.text.as_bytes()])?)
}
