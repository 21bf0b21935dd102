//! Fetches a file of weights, which may be many gigabytes, over a link that may break.
//!
//! Invariant: a file gets its own name only once it is known to be whole. Until then it is a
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

use super::client::{Host, Resource, is_forbidden, is_unavailable};

/// After each try in a row that brought nothing. Long enough in all for a gateway to restart.
const PAUSES_S: [u64; 5] = [1, 2, 4, 8, 15];
/// A model on a hub comes with several smaller files.
const WORTH_SAYING_BYTES: u64 = 1 << 20;
/// What a gateway says while its line is needed for a stage that has nobody.
pub const NOT_ITS_TURN: &str = "a stage that has nobody is served first";
const ASK_FOR_TURN_EVERY: Duration = Duration::from_secs(2);
const BAR: &str = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";

/// What is known of a file's length in bytes.
#[derive(Clone, Copy)]
pub enum Length {
    /// It has so many.
    Exactly(u64),
    /// It has no more.
    AtMost(u64),
}

/// Whether the file at `path` is that of `part`.
pub fn is_part(part: &Part, path: &Path) -> bool {
    let hash = |file| blake3::Hasher::new().update_reader(file).map(|hasher| hasher.finalize());
    fs::metadata(path).is_ok_and(|it| it.len() == part.bytes)
        && File::open(path).and_then(hash).is_ok_and(|it| it == part.blake3)
}

/// Makes sure that `folder` has the file of `part`. It stays with the first of the `sources` that sends anything.
pub fn download_part(sources: &[Resource], part: &Part, folder: &Path) -> Result<()> {
    let (path, is_whole) = (folder.join(&part.file), |path: &Path| is_part(part, path));
    download(sources, &path, Length::Exactly(part.bytes), is_whole)
}

impl Resource<'_> {
    /// Makes sure that `path` has the file.
    pub fn download(
        self,
        path: &Path,
        length: Length,
        is_whole: impl Fn(&Path) -> bool,
    ) -> Result<()> {
        download(&[self], path, length, is_whole)
    }
}

fn download(
    sources: &[Resource],
    path: &Path,
    length: Length,
    is_whole: impl Fn(&Path) -> bool,
) -> Result<()> {
    if is_whole(path) {
        return Ok(());
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let (partial, mut sources) = (path.with_extension("partial"), sources.to_vec());
    // What an earlier run left may be damaged, or another model's. Then it is worth a fresh start.
    loop {
        let resumed = fill(&mut sources, &name, length, &partial)?;
        if is_whole(&partial) {
            return Ok(fs::rename(partial, path)?);
        }
        fs::remove_file(&partial)?;
        if resumed {
            continue;
        }
        let list = match sources.remove(0).host {
            Host::Node | Host::KeyedNode(_) => "manifest",
            Host::Hub => "listing",
        };
        if sources.is_empty() {
            let why = format!("the {name} that it sent does not have the {list}'s hash");
            bail!(io::Error::new(io::ErrorKind::InvalidData, why));
        }
    }
}

/// Brings `partial` to its full length, and says whether it had a beginning already. The source that sent its end is
/// left first.
fn fill(sources: &mut Vec<Resource>, name: &str, length: Length, partial: &Path) -> Result<bool> {
    let (Length::Exactly(bytes) | Length::AtMost(bytes)) = length;
    let is_exact = matches!(length, Length::Exactly(_));
    let mut file = File::options().append(true).create(true).open(partial)?;
    let found = file.metadata()?.len();
    let from = if found > 0 { format!(", from byte {found}") } else { String::new() };
    let at_most = if is_exact { "" } else { "at most " };
    if sources[0].host != Host::Hub || bytes >= WORTH_SAYING_BYTES {
        tracing::info!(target: "hearthmesh", "Fetching {name} ({at_most}{}){from}", HumanBytes(bytes));
    }
    let progress = Progress::new(format!("Fetching {name}"), bytes);
    let bar = progress.bar.clone().with_style(ProgressStyle::with_template(BAR)?);
    let (bar, mut have, mut pauses) = (bar.with_position(found), found, PAUSES_S.iter());
    // Since it last got anything or paused.
    let (mut tried, mut is_in_line, mut has_said_so) = (0, false, false);
    bar.reset_eta();
    while have < bytes {
        let copied = sources[0].get_from(have).and_then(|body| {
            let mut rest = bar.wrap_read(body.take(bytes - have));
            Ok(io::copy(&mut rest, &mut file)?)
        });
        if copied.is_ok() && !is_exact {
            break;
        }
        let had = std::mem::replace(&mut have, file.metadata()?.len());
        if have > had {
            (pauses, tried, is_in_line) = (PAUSES_S.iter(), 0, false);
            continue;
        }
        let error = copied.err().unwrap_or_else(|| anyhow!("its file is too short"));
        if is_forbidden(&error) {
            sources.remove(0);
            if sources.is_empty() {
                return Err(error);
            }
            continue;
        }
        is_in_line |= is_unavailable(&error) && error.to_string().contains(NOT_ITS_TURN);
        sources.rotate_left(1);
        tried += 1;
        if tried < sources.len() {
            continue;
        }
        tried = 0;
        if std::mem::take(&mut is_in_line) {
            if !std::mem::replace(&mut has_said_so, true) {
                bar.suspend(
                    || tracing::info!(target: "hearthmesh", "Waiting, since {NOT_ITS_TURN}."),
                );
            }
            sleep(ASK_FOR_TURN_EVERY);
            continue;
        }
        let Some(pause) = pauses.next() else {
            return Err(error).context("the download stopped; the same command resumes it");
        };
        bar.suspend(|| tracing::warn!("{error:#}; trying again in {pause} s"));
        sleep(Duration::from_secs(*pause));
    }
    Ok(found > 0)
}
