//! `hearthmesh verdicts`: reads the ledger, and checks that it only ever grows.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use hearthmesh_host::{disk::replace, http::get};
use hearthmesh_protocol::{Pool, SignedPool};
use hearthmesh_verifier::{Checkpoint, Listing, Reader, Verdict};
use serde::de::DeserializeOwned;

use super::Outcome;
use crate::settings::PoolArgs;

const POLL: Duration = Duration::from_millis(500);

/// Room for some hundred thousand verdicts in one answer.
const ANSWER_BYTES_MAX: u64 = 128 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// Keep reading, and print each verdict as it is saved
    // Off, so that the command ends. Turn it on to watch a pool. No measured gain. No journal
    // entry.
    #[arg(long, short)]
    follow: bool,
    /// Keep the last signed checkpoint in this file, and resume from it
    // Notices a ledger that has shrunk or forked since the last run. Off, since it needs a file to
    // keep. Turn it on if you read more than once. No measured gain. No journal entry.
    #[arg(long, value_name = "FILE")]
    pin: Option<PathBuf>,
    /// Read from this gateway or verifier [default: each in the pool file, in turn]
    #[arg(long)]
    url: Vec<String>,
    /// Print one JSON object a line
    // Off, since people read text. Turn it on for a program. No measured gain. No journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pool: PoolArgs,
}

pub fn run(args: Args) -> Result<Outcome> {
    let mut pool = args.pool.load()?;
    let listed = pool.verifiers.iter().chain(&pool.gateways).map(|peer| peer.url.clone());
    let urls = if args.url.is_empty() { listed.collect() } else { args.url };
    let mut reader = Reader { pinned: args.pin.as_deref().map(load_pin).transpose()?.flatten() };
    let mut failures = 0;
    // Asking each in turn is what would show one replica that differs from the rest.
    for url in urls.iter().cycle() {
        let (checkpoint, later) = match fetch(url.trim_end_matches('/'), reader.count()) {
            Ok(answer) => answer,
            Err(error) => {
                failures += 1;
                if failures == urls.len() && !args.follow {
                    return Err(error.context("nobody can show the ledger now; try again"));
                } else if failures == urls.len() {
                    eprintln!("Nobody can show the ledger now ({error:#}); still trying.");
                }
                sleep(if failures < urls.len() { Duration::ZERO } else { POLL });
                continue;
            }
        };
        failures = 0;
        if !checkpoint.is_from(&pool) {
            pool = later_edition(url, &pool).unwrap_or(pool);
        }
        let new = match reader.advance(&pool, checkpoint.clone(), &later) {
            Ok(new) => new,
            Err(alarm) => {
                let [pinned, shown] = [reader.pinned, Some(checkpoint)].map(serde_json::to_value);
                eprintln!("ALARM: {alarm}.\nPinned: {}\nFrom {url}: {}", pinned?, shown?);
                return Ok(Outcome::Failed);
            }
        };
        // Printed before it is pinned: a crash in between repeats a verdict, and never skips one.
        new.iter().try_for_each(|verdict| print(verdict, args.json))?;
        if let Some(path) = args.pin.as_deref().filter(|path| !new.is_empty() || !path.exists()) {
            replace(path, &[&serde_json::to_vec(&checkpoint)?])
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        if !args.follow {
            eprintln!("The ledger holds {} verdicts, and its chain is whole.", reader.count());
            break;
        }
        sleep(POLL);
    }
    Ok(Outcome::Fine)
}

/// The pool file at `url`, if the root of `pool` has signed it since. It may list a verifier's new key.
fn later_edition(url: &str, pool: &Pool) -> Option<Pool> {
    let url = format!("{}/v1/pool.toml", url.trim_end_matches('/'));
    let shown = SignedPool::try_from(get(&url).ok()?.read_to_string().ok()?).ok()?;
    shown.is_later_than(pool).then(|| Pool::clone(&shown))
}

fn fetch(url: &str, after: u64) -> Result<(Checkpoint, Vec<Verdict>)> {
    let checkpoint: Checkpoint = get_json(&format!("{url}/v1/checkpoint"))?;
    if checkpoint.count <= after {
        return Ok((checkpoint, Vec::new()));
    }
    let Listing { verdicts } = get_json(&format!("{url}/v1/verdicts?after={after}"))?;
    Ok((checkpoint, verdicts))
}

fn get_json<T: DeserializeOwned>(url: &str) -> Result<T> {
    let body = get(url).with_context(|| url.to_owned())?;
    Ok(serde_json::from_slice(&body.into_with_config().limit(ANSWER_BYTES_MAX).read_to_vec()?)?)
}

fn print(verdict: &Verdict, json: bool) -> Result<()> {
    let fields = serde_json::to_value(verdict)?;
    let word = |name: &str| fields[name].as_str().unwrap_or_default();
    let line = match json {
        true => fields.to_string(),
        false => {
            let [volunteer, kind, grounds, hash] =
                ["volunteer", "kind", "grounds", "hash"].map(word);
            format!("{:>5}  {volunteer:<8} {kind:<10} {grounds:<5}  {hash:.16}", verdict.index)
        }
    };
    Ok(writeln!(io::stdout(), "{line}")?)
}

fn load_pin(path: &Path) -> Result<Option<Checkpoint>> {
    let pin = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes?),
    };
    pin.map_err(|_| anyhow!("{} holds no checkpoint; give --pin another file", path.display()))
}
