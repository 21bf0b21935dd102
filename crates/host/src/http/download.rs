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

use super::client::{Host, Resource, is_forbidden};

/// After each try in a row that brought nothing. Long enough in all for a gateway to restart.
const PAUSES_S: [u64; 5] = [1, 2, 4, 8, 15];
/// A model on a hub comes with several smaller files.
const WORTH_SAYING_BYTES: u64 = 1 << 20;
const BAR: &str = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";

/// What is known of a file's length in bytes.
#[derive(Clone, Copy)]
pub enum Length {
    /// It has so many.
    Exactly(u64),
    /// It has no more.
    AtMost(u64),
}

impl Resource<'_> {
    /// Makes sure that `folder` has the file of `part`.
    pub fn download_part(self, part: &Part, folder: &Path) -> Result<()> {
        let hash = |file| blake3::Hasher::new().update_reader(file).map(|hasher| hasher.finalize());
        let is_whole =
            |path: &Path| File::open(path).and_then(hash).is_ok_and(|it| it == part.blake3);
        self.download(&folder.join(&part.file), Length::Exactly(part.bytes), is_whole)
    }

    /// Makes sure that `path` has the file.
    pub fn download(
        self,
        path: &Path,
        length: Length,
        is_whole: impl Fn(&Path) -> bool,
    ) -> Result<()> {
        if is_whole(path) {
            return Ok(());
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let partial = path.with_extension("partial");
        // What an earlier run left may be damaged, or another model's. Then it is worth a fresh start.
        loop {
            let resumed = self.fill(&name, length, &partial)?;
            if is_whole(&partial) {
                return Ok(fs::rename(partial, path)?);
            }
            fs::remove_file(&partial)?;
            if !resumed {
                let list = match self.host {
                    Host::Node | Host::KeyedNode(_) => "manifest",
                    Host::Hub => "listing",
                };
                let why = format!("the {name} that it sent does not have the {list}'s hash");
                bail!(io::Error::new(io::ErrorKind::InvalidData, why));
            }
        }
    }

    /// Brings `partial` to its full length, and says whether it had a beginning already.
    fn fill(self, name: &str, length: Length, partial: &Path) -> Result<bool> {
        let (Length::Exactly(bytes) | Length::AtMost(bytes)) = length;
        let is_exact = matches!(length, Length::Exactly(_));
        let mut file = File::options().append(true).create(true).open(partial)?;
        let found = file.metadata()?.len();
        let from = if found > 0 { format!(", from byte {found}") } else { String::new() };
        let at_most = if is_exact { "" } else { "at most " };
        if self.host != Host::Hub || bytes >= WORTH_SAYING_BYTES {
            tracing::info!(target: "hearthmesh", "Fetching {name} ({at_most}{}){from}", HumanBytes(bytes));
        }
        let progress = Progress::new(format!("Fetching {name}"), bytes);
        let bar = progress.bar.clone().with_style(ProgressStyle::with_template(BAR)?);
        let (bar, mut have, mut pauses) = (bar.with_position(found), found, PAUSES_S.iter());
        bar.reset_eta();
        while have < bytes {
            let copied = self.get_from(have).and_then(|body| {
                let mut rest = bar.wrap_read(body.take(bytes - have));
                Ok(io::copy(&mut rest, &mut file)?)
            });
            if copied.is_ok() && !is_exact {
                break;
            }
            let had = std::mem::replace(&mut have, file.metadata()?.len());
            if have > had {
                pauses = PAUSES_S.iter();
                continue;
            }
            let error = copied.err().unwrap_or_else(|| anyhow!("its file is too short"));
            if is_forbidden(&error) {
                return Err(error);
            }
            let Some(pause) = pauses.next() else {
                return Err(error).context("the download stopped; the same command resumes it");
            };
            bar.suspend(|| tracing::warn!("{error:#}; trying again in {pause} s"));
            sleep(Duration::from_secs(*pause));
        }
        Ok(found > 0)
    }
}
