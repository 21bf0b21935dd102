//! `hearthmesh receipt`: checks offline that a pool said this of an answer.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use hearthmesh_gateway::signed_receipt::{self, Signer};
use hearthmesh_protocol::Pool;
use serde_json::Value;

use super::Outcome;
use crate::settings::PoolArgs;

/// Far more than the longest route takes.
const FILE_BYTES_MAX: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check the signature on a saved receipt; exits 1 if it is refused
    ///
    /// A receipt outlives its gateway's key if that was replaced with `rotate --routine`. After any other
    /// `rotate` the key counts as stolen, and the new pool file refuses what it signed.
    Check {
        /// From `GET /v1/receipts/{id}`
        file: PathBuf,
        #[command(flatten)]
        pool: PoolArgs,
    },
}

pub fn run(Args { action: Action::Check { file, pool } }: Args) -> Result<Outcome> {
    let (shown, pool) = (pool.pool.display(), pool.load()?);
    ensure!(Pool::is_signed(&pool.text, pool.root), "{shown} was changed after it was signed");
    let receipt = read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let signer = match signed_receipt::check(&receipt, &pool) {
        Ok(Signer::Gateway(index)) => format!("gateway {index}"),
        Ok(Signer::Retired) => "a key that has since been replaced as a routine".into(),
        Err(why) => {
            println!("The receipt is refused: {why}.");
            return Ok(Outcome::Failed);
        }
    };
    println!("The receipt holds. It was signed by {signer}, of the pool {}.", pool.root);
    println!("It says that the answer {} was {}.", receipt["receipt"], receipt["status"]);
    if receipt["status"] != "tainted" {
        println!("A later verdict may have tainted it, which only a new look-up can tell.");
    }
    Ok(Outcome::Fine)
}

fn read(path: &Path) -> Result<Value> {
    let mut bytes = Vec::new();
    File::open(path)?.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= FILE_BYTES_MAX, "no receipt has over {FILE_BYTES_MAX} bytes");
    // Windows' tools begin a file with a byte order mark, and its shell writes UTF-16.
    let text = match bytes.strip_prefix(b"\xff\xfe") {
        Some(wide) => {
            let units = wide.as_chunks().0.iter().map(|it| u16::from_le_bytes(*it));
            String::from_utf16(&Vec::from_iter(units))?
        }
        None => String::from_utf8(bytes)?,
    };
    serde_json::from_str(text.trim_start_matches('\u{feff}')).context("it is not JSON")
}
