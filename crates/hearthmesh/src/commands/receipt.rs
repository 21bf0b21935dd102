//! `hearthmesh receipt`: checks offline that a pool said this of an answer.

use std::{
    fmt::Display,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use hearthmesh_dialects::{
    exchange::request_digest,
    saved::{Saved, SavedError, read_json, refers_to_earlier_items},
};
use hearthmesh_gateway::signed_receipt::{self, BadReceipt, Exchange, Signer};
use hearthmesh_protocol::Pool;
use serde_json::Value;

use super::Outcome;
use crate::settings::PoolArgs;

/// Far more than the longest route takes.
const FILE_BYTES_MAX: u64 = 1 << 20;
/// A stream takes some hundred bytes for each token.
const EXCHANGE_BYTES_MAX: u64 = 256 << 20;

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
        /// Also check that it is of this request: the JSON that was sent
        #[arg(long, value_name = "FILE", requires = "response")]
        request: Option<PathBuf>,
        /// And of this response to it: its JSON, or all of its stream
        #[arg(long, value_name = "FILE", requires = "request")]
        response: Option<PathBuf>,
        #[command(flatten)]
        pool: PoolArgs,
    },
}

pub fn run(args: Args) -> Result<Outcome> {
    let Action::Check { file, request, response, pool } = args.action;
    let (shown, pool) = (pool.pool.display(), pool.load()?);
    ensure!(Pool::is_signed(&pool.text, pool.root), "{shown} was changed after it was signed");
    let receipt = read(&file, FILE_BYTES_MAX, json)?;
    let signer = match signed_receipt::check(&receipt, &pool) {
        Ok(Signer::Gateway(index)) => format!("gateway {index}"),
        Ok(Signer::Retired) => "a key that has since been replaced as a routine".into(),
        Err(why) => return Ok(refuse(why)),
    };
    let mut remarks = Vec::new();
    if let Some((request, response)) = request.zip(response) {
        let request = read(&request, EXCHANGE_BYTES_MAX, json)?;
        let saved = read(&response, EXCHANGE_BYTES_MAX, |text| match Saved::read(text) {
            Err(why @ SavedError::Malformed(_)) => Err(why.into()),
            saved => Ok(saved),
        })?;
        match saved.map(|it| check_exchange(&receipt, &request, &it, &pool)) {
            Ok(Ok(found)) => remarks = found,
            Ok(Err(why)) => return Ok(refuse(why)),
            Err(why) => return Ok(refuse(why)),
        }
    }
    println!("The receipt holds. It was signed by {signer}, of the pool {}.", pool.root);
    println!("It says that the answer {} was {}.", receipt["receipt"], receipt["status"]);
    remarks.iter().for_each(|it| println!("{it}"));
    if receipt["status"] != "tainted" {
        println!("A later verdict may have tainted it, which only a new look-up can tell.");
    }
    Ok(Outcome::Fine)
}

fn refuse(why: impl Display) -> Outcome {
    println!("The receipt is refused: {why}.");
    Outcome::Failed
}

/// What can be said, if the `receipt` is of this `request` and this `response`.
fn check_exchange(
    receipt: &Value,
    request: &Value,
    response: &Saved,
    pool: &Pool,
) -> Result<Vec<&'static str>, BadReceipt> {
    let exchange = Exchange {
        receipt: receipt["receipt"].as_str().unwrap_or_default(),
        request: request_digest(request).ok_or(BadReceipt::OtherExchange)?,
        answer: response.digest,
    };
    let mut remarks = vec![match exchange.check(&response.about["proof"], pool)? == pool.model {
        true => "It is of this request, this response's text and calls, and the pool's model.",
        false => {
            "It is of this request, this response's text and calls, and a model that the pool served before."
        }
    }];
    if refers_to_earlier_items(request) {
        remarks.push("The request refers to earlier responses, whose text this does not show.");
    }
    Ok(remarks)
}

fn json(text: &str) -> Result<Value> {
    read_json(text).context("it is not JSON")
}

fn read<T>(path: &Path, bytes_max: u64, parse: impl Fn(&str) -> Result<T>) -> Result<T> {
    let parsed = read_text(path, bytes_max).and_then(|it| parse(it.trim_start_matches('\u{feff}')));
    parsed.with_context(|| format!("cannot read {}", path.display()))
}

fn read_text(path: &Path, bytes_max: u64) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(bytes_max + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= bytes_max, "it may have at most {bytes_max} bytes");
    // Windows' tools begin a file with a byte order mark, and its shell writes UTF-16.
    Ok(match bytes.strip_prefix(b"\xff\xfe") {
        Some(wide) => {
            let units = wide.as_chunks().0.iter().map(|it| u16::from_le_bytes(*it));
            String::from_utf16(&Vec::from_iter(units))?
        }
        None => String::from_utf8(bytes)?,
    })
}
