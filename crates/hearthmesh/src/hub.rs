//! Models by their names on Hugging Face: `hf.co/ORG/NAME`, with `:FILE` for a GGUF file.
//!
//! Invariants:
//! - All files are of one commit, and each has the length and the hash that the hub lists for it.
//! - Neither a name nor the hub can have anything written outside the model's own folder in the cache.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fmt,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hearthmesh_host::{
    disk,
    http::{Host, Length, Resource, is_forbidden},
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const HOSTS: [&str; 2] = ["hf.co/", "huggingface.co/"];
const ENDPOINT: &str = "https://huggingface.co";
const WEIGHTS: &str = "model.safetensors";
const INDEX: &str = "model.safetensors.index.json";
/// All that is read of a folder, beside its weights.
const SETTINGS: [&str; 10] = [
    "config.json",
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
    "additional_chat_templates/tool_use.jinja",
    "chat_template.json",
    INDEX,
];
/// Of a listing, at a thousand files each.
const PAGES_MAX: usize = 1_000;
const ACCESS: &str = "check its name; if it is gated or private, accept its terms on its page and \
                      set HF_TOKEN";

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
    let token = env::var("HF_TOKEN").ok().filter(|it| !it.trim().is_empty());
    let hub =
        Hub { endpoint: endpoint.trim_end_matches('/'), token: token.as_deref().map(str::trim) };
    hub.fetch(&name).with_context(|| format!("cannot fetch {name}"))
}

#[derive(Debug, PartialEq)]
struct HubName {
    /// `ORG/NAME`.
    repository: String,
    /// A GGUF file's path there, or its type, such as `Q8_0`.
    file: Option<String>,
}

impl HubName {
    /// None if `text` is no name on the hub. The address of a model's page, or of a file's, will do.
    fn parse(text: &str) -> Option<Result<Self>> {
        let text = text.trim().trim_start_matches("https://");
        let rest = HOSTS.iter().find_map(|host| text.strip_prefix(host))?;
        let rest = rest.split('?').next()?.trim_end_matches('/').trim_end_matches("/tree/main");
        let split =
            [":", "/blob/main/", "/resolve/main/"].iter().find_map(|it| rest.split_once(it));
        let (repository, file) = split.map_or((rest, None), |(before, file)| (before, Some(file)));
        if repository.split('/').count() != 2 || !is_plain(repository) || !file.is_none_or(is_plain)
        {
            return Some(Err(anyhow!("`{text}` must be hf.co/ORG/NAME, or hf.co/ORG/NAME:FILE")));
        }
        Some(Ok(Self { repository: repository.into(), file: file.map(Into::into) }))
    }

    /// Which of a repository's `files` make up the model, but for those that an index names.
    fn choose<'a>(&self, files: &'a [Listed]) -> Result<Vec<&'a Listed>> {
        let files = files.iter().filter(|it| is_plain(&it.path));
        let ggufs = files.clone().filter(|it| is_gguf(&it.path));
        let mut offered = Vec::from_iter(ggufs.clone().map(|it| stem_of(&it.path)));
        offered.dedup();
        let offer = || match offered.is_empty() {
            true => "it has no GGUF file".to_owned(),
            false => format!("after a colon, name one of: {}", offered.join(", ")),
        };
        let Some(wanted) = self.file.as_deref().map(stem_of) else {
            let has_weights = files.clone().any(|it| it.path == WEIGHTS || it.path == INDEX);
            ensure!(has_weights, "it has no {WEIGHTS}; {}", offer());
            let is_read = |it: &&Listed| SETTINGS.contains(&&*it.path) || it.path == WEIGHTS;
            return Ok(files.filter(is_read).collect());
        };
        let has_type = |stem: &&&str| {
            stem.rsplit(['-', '.']).next().is_some_and(|it| it.eq_ignore_ascii_case(wanted))
        };
        let stem = match Vec::from_iter(offered.iter().filter(has_type))[..] {
            _ if offered.contains(&wanted) => wanted,
            [only] => only,
            _ => bail!("`{wanted}` is not one of its files; {}", offer()),
        };
        Ok(ggufs.filter(|it| stem_of(&it.path) == stem).collect())
    }
}

impl fmt::Display for HubName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "hf.co/{}", self.repository)
    }
}

/// Whether `path` goes only downwards, and needs no escaping in an address.
fn is_plain(path: &str) -> bool {
    path.split('/').all(|part| {
        !part.is_empty()
            && !part.starts_with('.')
            && part.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
    })
}

fn is_gguf(path: &str) -> bool {
    path.ends_with(".gguf")
}

/// What all parts of `NAME-00001-of-00003.gguf` have in common.
fn stem_of(path: &str) -> &str {
    let stem = path.trim_end_matches(".gguf");
    let is_number = |it: &str| it.len() == 5 && it.bytes().all(|it| it.is_ascii_digit());
    match Vec::from_iter(stem.rsplitn(4, '-'))[..] {
        [count, "of", number, name] if is_number(count) && is_number(number) => name,
        _ => stem,
    }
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
        let folder = cache.join("hub").join(&name.repository);
        let listing_file = folder.join(".listing");
        let earlier: Option<Vec<Listed>> =
            fs::read(&listing_file).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let latest;
        let (commit, files) = match (self.listing(name), &earlier) {
            (Ok(listing), _) => {
                latest = listing;
                (&*latest.0, &latest.1)
            }
            (Err(error), _) if is_forbidden(&error) => return Err(error.context(ACCESS)),
            (Err(error), None) => return Err(error),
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
                ("main", earlier)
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
        chosen.iter().try_for_each(download)?;
        if name.file.is_some() {
            return Ok(folder.join(&chosen[0].path));
        }
        shards(&folder, files)?.iter().try_for_each(download)?;
        Ok(folder)
    }

    /// The commit that `main` is at now, and its files.
    fn listing(&self, name: &HubName) -> Result<(String, Vec<Listed>)> {
        #[derive(Deserialize)]
        struct Revision {
            sha: String,
        }
        let unreadable = "the hub's list of its files cannot be read";
        let model = format!("{}/api/models/{}", self.endpoint, name.repository);
        let revision = self.resource(&format!("{model}/revision/main")).get()?.read_to_vec()?;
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
        let url = format!("{}/{}/resolve/{commit}/{}", self.endpoint, name.repository, file.path);
        let path = folder.join(&file.path);
        fs::create_dir_all(path.with_file_name(""))?;
        self.resource(&url).download(&path, Length::Exactly(file.size), |it| file.is_at(it))
    }

    fn resource<'a>(&'a self, url: &'a str) -> Resource<'a> {
        Resource { url, bearer: self.token, host: Host::Hub }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Component;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn chosen(name: &str, paths: &[&str]) -> Result<Vec<String>> {
        let listed =
            |path: &&str| Listed { path: (*path).into(), size: 1, oid: "".into(), lfs: None };
        let files = Vec::from_iter(paths.iter().map(listed));
        Ok(HubName::parse(name)
            .unwrap()?
            .choose(&files)?
            .iter()
            .map(|it| it.path.clone())
            .collect())
    }

    #[test]
    fn a_pasted_address_is_as_good_as_a_name() {
        let parse = |text| HubName::parse(text).unwrap().unwrap();
        assert_eq!(parse("https://huggingface.co/a/b-1.7B/tree/main"), parse("hf.co/a/b-1.7B"));
        let pasted = "https://huggingface.co/a/b/resolve/main/c.gguf?download=true";
        assert_eq!(parse(pasted), parse("hf.co/a/b:c.gguf"));
        assert!(HubName::parse("models/hf.co/a").is_none());
    }

    #[test]
    fn only_the_files_of_the_model_are_chosen() {
        let parts = ["big/m-Q8_0-00001-of-00002.gguf", "big/m-Q8_0-00002-of-00002.gguf"];
        let files = [parts[0], parts[1], "m-BF16.gguf", "m.F16.gguf"];
        assert_eq!(chosen("hf.co/a/b:q8_0", &files).unwrap(), parts);
        assert_eq!(chosen(&format!("hf.co/a/b:{}", parts[1]), &files).unwrap(), parts);
        assert_eq!(chosen("hf.co/a/b:F16", &files).unwrap(), ["m.F16.gguf"]);
        for name in ["hf.co/a/b", "hf.co/a/b:Q4_0"] {
            assert!(chosen(name, &files).unwrap_err().to_string().contains("m-BF16, m.F16"));
        }
        let files = ["config.json", "consolidated.safetensors", WEIGHTS, "onnx/model.onnx"];
        assert_eq!(chosen("hf.co/a/b", &files).unwrap(), ["config.json", WEIGHTS]);
    }

    #[test]
    fn no_name_leads_out_of_its_folder() {
        let pieces = ["a", "b", "/", "/", ":", ".", "..", "\\", "?", "%2e", "é", "/blob/main/"];
        let (mut rng, mut taken) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let length = rng.random_range(0..9);
            let text: String =
                (0..length).map(|_| pieces[rng.random_range(..pieces.len())]).collect();
            let Some(Ok(name)) = HubName::parse(&format!("hf.co/{text}")) else { continue };
            let path = Path::new(&name.repository).join(name.file.unwrap_or_default());
            assert!(path.components().all(|it| matches!(it, Component::Normal(_))), "{text}");
            taken += 1;
        }
        assert!(taken > 50);
    }
}
