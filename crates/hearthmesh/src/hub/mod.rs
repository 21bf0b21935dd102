//! Models by their names on Hugging Face: `hf.co/ORG/NAME`, with `@REVISION` for another than `main`, and
//! `:FILE` for a GGUF file.
//!
//! Invariants:
//! - All files are of one commit, and each has the length and the hash that the hub lists for it.
//! - Neither a name nor the hub can have anything written outside the model's own folder in the cache.
//! - No weights are fetched of a model whose settings show that it cannot be served.

mod client;
mod name;

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_host::{
    disk,
    http::{Length, Resource, is_forbidden},
};
use hearthmesh_model::language::{Architecture, Gguf, convert::judge_hub_folder};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use self::name::{HubName, is_gguf, is_plain, stem_of};

const ENDPOINT: &str = "https://huggingface.co";
const WEIGHTS: &str = "model.safetensors";
const INDEX: &str = "model.safetensors.index.json";
/// Of a listing, at a thousand files each.
const PAGES_MAX: usize = 1_000;
/// These hold the metadata of a GGUF file with the largest vocabulary, twice over.
const BEGINNING_BYTES: u64 = 32 << 20;
const ACCESS: &str = "check its name; if it is gated or private, accept its terms on its page and \
                      set HF_TOKEN, or run `hf auth login`";

/// Where the model that a user named is on this machine. One of the hub's is downloaded first.
pub fn find_model(named: &Path) -> Result<PathBuf> {
    let Some(name) = named.to_str().and_then(HubName::parse) else {
        let text = named.to_string_lossy();
        let may_be_name = text.split('/').count() == 2 && is_plain(&text) && !is_gguf(&text);
        let has_folder = named.parent().is_some_and(Path::is_dir);
        ensure!(
            has_folder || !may_be_name,
            "cannot use {text}: there is no such file; for a model on Hugging Face, say hf.co/{text}"
        );
        if is_gguf(&text) && stem_of(&text) != text.trim_end_matches(".gguf") {
            tracing::warn!(
                "{text} is one of several parts, and nothing in those shows that they are of one model; \
                 compare their checksums with the publisher's, or name the model as hf.co/ORG/NAME:FILE"
            );
        }
        return Ok(named.into());
    };
    let name = name?;
    let endpoint = env::var("HF_ENDPOINT").unwrap_or(ENDPOINT.into());
    let token = client::token();
    let hub = Hub { endpoint: endpoint.trim_end_matches('/'), token: token.as_deref() };
    hub.fetch(&name).with_context(|| format!("cannot fetch {name}"))
}

/// A file in the hub's listing of a repository.
#[derive(Deserialize, Serialize, PartialEq)]
struct Listed {
    path: String,
    size: u64,
    /// Git's hash of it, or for a large file of what points to it.
    oid: String,
    lfs: Option<Large>,
}

#[derive(Deserialize, Serialize, PartialEq)]
struct Large {
    /// Its SHA-256.
    oid: String,
}

impl Listed {
    fn has_length(&self, path: &Path) -> bool {
        fs::metadata(path).is_ok_and(|it| it.len() == self.size)
    }

    fn is_at(&self, path: &Path) -> bool {
        self.has_length(path)
            && match &self.lfs {
                Some(large) => sha256(path).is_ok_and(|it| it == large.oid),
                None => git_hash(path).is_ok_and(|it| it == self.oid),
            }
    }
}

/// Those of `files` that the index in `folder` names, if there is one.
fn shards<'a>(folder: &Path, files: &'a [Listed]) -> Result<Vec<&'a Listed>> {
    #[derive(Deserialize)]
    struct Index {
        weight_map: BTreeMap<String, String>,
    }
    if !files.iter().any(|it| it.path == INDEX) {
        return Ok(Vec::new());
    }
    let index: Index = serde_json::from_slice(&fs::read(folder.join(INDEX))?)
        .with_context(|| format!("its {INDEX} cannot be read"))?;
    let find = |name: &String| {
        let found = files.iter().find(|it| it.path == *name && is_plain(name));
        found.with_context(|| format!("its {INDEX} names `{name:.200}`, which it does not have"))
    };
    BTreeSet::from_iter(index.weight_map.values()).into_iter().map(find).collect()
}

fn git_hash(path: &Path) -> io::Result<String> {
    let bytes = fs::read(path)?;
    let mut hasher = sha1_smol::Sha1::from(format!("blob {}\0", bytes.len()));
    hasher.update(&bytes);
    Ok(hasher.digest().to_string())
}

fn sha256(path: &Path) -> io::Result<String> {
    let mut hasher = Sha256::new();
    io::copy(&mut File::open(path)?, &mut hasher)?;
    Ok(format!("{:x}", hasher.finalize()))
}

struct Hub<'a> {
    endpoint: &'a str,
    token: Option<&'a str>,
}

impl Hub<'_> {
    fn fetch(&self, name: &HubName) -> Result<PathBuf> {
        let cache = hearthmesh_system::cache_folder()
            .context("set XDG_CACHE_HOME to a folder for downloads")?;
        let folder = cache.join("hub").join(name.folder());
        let listing_file = folder.join(".listing");
        let earlier: Option<Vec<Listed>> =
            fs::read(&listing_file).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let (latest, revision);
        let (commit, files) = match (self.listing(name), &earlier) {
            (Ok(listing), _) => {
                latest = listing;
                (&*latest.0, &latest.1)
            }
            (Err(error), _) if is_forbidden(&error) => return Err(error.context(ACCESS)),
            (Err(error), None) => {
                // A setting that is missing there, such as the chat template, would change answers unseen.
                let Some(copy) = client::snapshot_of(&name.repository, &name.revision) else {
                    return Err(error);
                };
                bail!(
                    "{error:#}; if `hf download` has fetched all of it, name its copy in {}",
                    copy.display()
                );
            }
            (Err(error), Some(earlier)) => {
                let is_missing = |it: &&Listed| !folder.join(&it.path).exists();
                if let Some(Listed { path, .. }) =
                    name.choose(earlier)?.into_iter().find(is_missing)
                {
                    let folder = folder.display();
                    let why = format!(
                        "its {path} was never fetched; to do without it, name the folder {folder}"
                    );
                    return Err(error.context(why));
                }
                tracing::warn!("{error:#}; using {name} as it was last fetched");
                revision = name.escaped_revision();
                (&*revision, earlier)
            }
        };
        let chosen = name.choose(files)?;

        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let lock = File::create(folder.join(".lock"))?;
        // Some file systems have no locks.
        _ = lock.lock();
        // A file that the model no longer has would still be read.
        for gone in earlier.iter().flatten().filter(|it| is_plain(&it.path) && !files.contains(it))
        {
            _ = fs::remove_file(folder.join(&gone.path));
        }
        disk::replace(&listing_file, &[&serde_json::to_vec(files)?])?;
        let download = |file: &&Listed| {
            self.download(name, commit, file, &folder).map_err(|error| match is_forbidden(&error) {
                true => error.context(ACCESS),
                false => error,
            })
        };
        if name.file.is_some() {
            let first = folder.join(&chosen[0].path);
            if !first.exists() {
                self.judge_gguf(name, commit, chosen[0])?;
            }
            chosen.iter().try_for_each(download)?;
            return Ok(first);
        }
        let (weights, settings): (Vec<_>, Vec<_>) =
            chosen.into_iter().partition(|it| it.path == WEIGHTS);
        settings.iter().try_for_each(download)?;
        judge_hub_folder(&folder).context(
            "no weights were fetched (to edit a setting, get the model with `hf download`, and name that folder)",
        )?;
        weights.iter().chain(&shards(&folder, files)?).try_for_each(download)?;
        Ok(folder)
    }

    /// Refuses a large GGUF file for its metadata. If those cannot be had, the download will say why.
    fn judge_gguf(&self, name: &HubName, commit: &str, file: &Listed) -> Result<()> {
        let url = self.url(name, commit, file);
        let read = || {
            let mut beginning = Vec::new();
            let body = self.resource(&url).get_from(0)?;
            body.take(BEGINNING_BYTES).read_to_end(&mut beginning)?;
            anyhow::Ok(Gguf::parse_metadata(&beginning.into())?)
        };
        if file.size > 2 * BEGINNING_BYTES
            && let Ok(metadata) = read()
        {
            Architecture::of(&metadata)?;
        }
        Ok(())
    }

    /// The commit that the revision is at now, and its files.
    fn listing(&self, name: &HubName) -> Result<(String, Vec<Listed>)> {
        #[derive(Deserialize)]
        struct Revision {
            sha: String,
        }
        ensure!(!client::is_offline(), "HF_HUB_OFFLINE is set");
        let unreadable = "the hub's list of its files cannot be read";
        let model = format!("{}/api/models/{}", self.endpoint, name.repository);
        let url = format!("{model}/revision/{}", name.escaped_revision());
        let revision = self.resource(&url).get()?.read_to_vec()?;
        let Revision { sha } = serde_json::from_slice(&revision).context(unreadable)?;
        ensure!(is_plain(&sha), unreadable);
        let (mut files, mut query) = (Vec::new(), "recursive=true".to_owned());
        for _ in 0..PAGES_MAX {
            let (mut page, next) =
                self.resource(&format!("{model}/tree/{sha}?{query}")).get_page()?;
            files.extend(
                serde_json::from_slice::<Vec<Listed>>(&page.read_to_vec()?).context(unreadable)?,
            );
            let Some(next) = next else { return Ok((sha, files)) };
            // Only its query is taken, so that the token goes to no other host.
            query = next.split_once('?').context(unreadable)?.1.into();
        }
        bail!("the hub's list of its files has no end")
    }

    fn download(&self, name: &HubName, commit: &str, file: &Listed, folder: &Path) -> Result<()> {
        let (url, path) = (self.url(name, commit, file), folder.join(&file.path));
        fs::create_dir_all(path.with_file_name(""))?;
        if !path.exists()
            && let Some(copy) = client::copy_of(&name.repository, commit, file)
        {
            // A link takes no room, but an edit of a setting would then reach the other cache.
            if file.lfs.is_none() || fs::hard_link(&copy, &path).is_err() {
                fs::copy(&copy, &path)?;
            }
        }
        self.resource(&url).download(&path, Length::Exactly(file.size), |it| file.is_at(it))
    }

    fn url(&self, name: &HubName, commit: &str, file: &Listed) -> String {
        format!("{}/{}/resolve/{commit}/{}", self.endpoint, name.repository, file.path)
    }

    fn resource<'a>(&'a self, url: &'a str) -> Resource<'a> {
        Resource::at_hub(url, self.token)
    }
}
