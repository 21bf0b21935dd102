//! Fetches one stage's file, which may be many gigabytes, over a link that may break.
//!
//! Invariant: a file gets its own name only once it has the manifest's hash. Until then it is a
//! `.partial` one, from whose end the next try, or the next run, goes on.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::Path,
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use hearthmesh_model::{language::Part, progress::Progress};
use indicatif::{HumanBytes, ProgressStyle};

use crate::http::get_from;

/// After each try in a row that brought nothing. Long enough in all for a gateway to restart.
const PAUSES_S: [u64; 5] = [1, 2, 4, 8, 15];
const BAR: &str = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";

/// Makes sure that `folder` has the file of `part`.
pub fn stage(url: &str, word: &str, part: &Part, folder: &Path) -> Result<()> {
    let path = folder.join(&part.file);
    if is_whole(&path, part) {
        return Ok(());
    }
    let partial = path.with_extension("partial");
    // What an earlier run left may be damaged, or another model's. Then it is worth a fresh start.
    loop {
        let resumed = fill(url, word, part, &partial)?;
        if is_whole(&partial, part) {
            return Ok(fs::rename(partial, path)?);
        }
        fs::remove_file(&partial)?;
        if !resumed {
            bail!("the {} that it sent does not have the manifest's hash", part.file);
        }
    }
}

/// Brings `partial` to its full length, and says whether it had a beginning already.
fn fill(url: &str, word: &str, part: &Part, partial: &Path) -> Result<bool> {
    let mut file = File::options().append(true).create(true).open(partial)?;
    let found = file.metadata()?.len();
    let from = if found > 0 { format!(", from byte {found}") } else { String::new() };
    tracing::info!("Fetching {} ({}){from}", part.file, HumanBytes(part.bytes));
    let progress = Progress::new(format!("Fetching {}", part.file), part.bytes);
    let bar = progress.bar.clone().with_style(ProgressStyle::with_template(BAR)?);
    let (bar, mut have, mut pauses) = (bar.with_position(found), found, PAUSES_S.iter());
    bar.reset_eta();
    while have < part.bytes {
        let copied = get_from(url, Some(word), have).and_then(|body| {
            let mut rest = bar.wrap_read(body.into_reader().take(part.bytes - have));
            Ok(io::copy(&mut rest, &mut file)?)
        });
        let had = std::mem::replace(&mut have, file.metadata()?.len());
        if have > had {
            pauses = PAUSES_S.iter();
            continue;
        }
        let error = copied.err().unwrap_or_else(|| anyhow!("its file is too short"));
        let Some(pause) = pauses.next() else {
            return Err(error).context("the download stopped; the same command resumes it");
        };
        bar.suspend(|| tracing::warn!("{error:#}; trying again in {pause} s"));
        sleep(Duration::from_secs(*pause));
    }
    Ok(found > 0)
}

fn is_whole(path: &Path, part: &Part) -> bool {
    let hash = |file| blake3::Hasher::new().update_reader(file).map(|hasher| hasher.finalize());
    File::open(path).and_then(hash).is_ok_and(|hash| hash == part.blake3)
}
