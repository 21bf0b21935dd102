//! What Hugging Face's own client has left on this machine: a login, and files that it has fetched.

use std::{env, fs, path::PathBuf};

use super::Listed;

/// The token that it would send.
pub fn token() -> Option<String> {
    if is_set("HF_HUB_DISABLE_IMPLICIT_TOKEN") {
        return None;
    }
    let file = || variable("HF_TOKEN_PATH").map(PathBuf::from).or(Some(home()?.join("token")));
    let token = variable("HF_TOKEN").or_else(|| fs::read_to_string(file()?).ok())?;
    Some(token.trim().to_owned()).filter(|it| !it.is_empty())
}

/// Whether it would not ask the hub.
pub fn is_offline() -> bool {
    is_set("HF_HUB_OFFLINE")
}

/// Its copy of a `repository`'s `file` at `commit`, if it has a whole one.
pub fn copy_of(repository: &str, commit: &str, file: &Listed) -> Option<PathBuf> {
    let folder = folder_of(repository)?;
    let hash = file.lfs.as_ref().map_or(&file.oid, |it| &it.oid);
    // Where it cannot make links, as on Windows, it has no blobs.
    let places = [format!("blobs/{hash}"), format!("snapshots/{commit}/{}", file.path)];
    let places = places.iter().filter(|it| super::is_plain(it));
    places.filter_map(|it| folder.join(it).canonicalize().ok()).find(|it| file.is_at(it))
}

/// What it last fetched of a `repository`'s `revision`. Without the hub, nothing shows whether that is all.
pub fn snapshot_of(repository: &str, revision: &str) -> Option<PathBuf> {
    let folder = folder_of(repository)?;
    let commit = fs::read_to_string(folder.join("refs").join(revision)).unwrap_or(revision.into());
    let snapshot = folder.join("snapshots").join(commit.trim());
    (super::is_plain(commit.trim()) && snapshot.is_dir()).then_some(snapshot)
}

fn folder_of(repository: &str) -> Option<PathBuf> {
    let cache = variable("HF_HUB_CACHE").map(PathBuf::from).or(Some(home()?.join("hub")))?;
    Some(cache.join(format!("models--{}", repository.replace('/', "--"))))
}

fn home() -> Option<PathBuf> {
    let usual = || Some(hearthmesh_system::cache_folder()?.with_file_name("huggingface"));
    variable("HF_HOME").map(PathBuf::from).or_else(usual)
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|it| !it.trim().is_empty())
}

fn is_set(name: &str) -> bool {
    variable(name).is_some_and(|it| ["1", "on", "yes", "true"].contains(&&*it.to_lowercase()))
}
