//! `hearthmesh backup` and `hearthmesh restore`: the ledger, to and from one file.

use std::{
    fs::{self, File},
    io::{self, BufReader},
    os::unix::fs::{MetadataExt, OpenOptionsExt, lchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use hearthmesh_host::{disk, http::get};
use hearthmesh_ledger::{Directory, Head, check_backup};

use super::Outcome;
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct BackupArgs {
    /// Where to write it. It holds open cases, so keep it secret
    file: PathBuf,
    #[command(flatten)]
    pool: OperatorArgs,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// What `hearthmesh backup` wrote
    file: PathBuf,
    /// The data directory of a stopped verifier that has lost its ledger
    #[arg(long, env = "HEARTHMESH_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
}

pub fn backup(args: BackupArgs) -> Result<Outcome> {
    let (pool, issuer) = args.pool.load()?;
    let file = args.file.display();
    let earlier = match fs::metadata(&args.file).is_ok_and(|it| it.len() > 0) {
        true => chain_in(&args.file).with_context(|| format!("{file} is in the way"))?,
        false => Vec::new(),
    };
    // An earlier backup of that name stays until the new one has been read back whole.
    let partial = args.file.with_added_extension("partial");
    for verifier in &pool.verifiers {
        match download(&verifier.url, &issuer.token_for("backup")?, &partial) {
            Ok(chain) if !chain.starts_with(&earlier) => {
                fs::remove_file(partial).ok();
                eprintln!("ALARM: the ledger has lost verdicts that {file} holds. Keep that file.");
                return Ok(Outcome::Failed);
            }
            Ok(chain) => {
                fs::rename(&partial, &args.file).and_then(|()| disk::sync_name(&args.file))?;
                println!("Saved {} verdicts and the judge's state in {file}.", chain.len());
                return Ok(Outcome::Fine);
            }
            Err(error) => eprintln!("No backup from {}: {error:#}", verifier.url),
        }
    }
    fs::remove_file(partial).ok();
    bail!("no verifier gave a backup; that takes a running majority")
}

fn download(url: &str, token: &str, to: &Path) -> Result<Vec<Head>> {
    let body = get(&format!("{}/v1/backup", url.trim_end_matches('/')), Some(token))?;
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(to);
    let mut file = file.with_context(|| format!("cannot write {}", to.display()))?;
    io::copy(&mut body.into_reader(), &mut file)?;
    file.sync_all()?;
    chain_in(to)
}

fn chain_in(backup: &Path) -> Result<Vec<Head>> {
    Ok(check_backup(BufReader::new(File::open(backup)?))?)
}

pub fn restore(args: RestoreArgs) -> Result<Outcome> {
    let (file, directory) = (args.file.display(), args.data_dir.display());
    let backup = File::open(&args.file).with_context(|| format!("cannot read {file}"))?;
    let path = std::path::absolute(&args.data_dir)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|it| !it.exists()));
    let owner = fs::metadata(path.ancestors().nth(missing.len()).unwrap_or(&path))?;
    disk::claim(&args.data_dir)?;
    disk::make_private(&args.data_dir);
    let head = Directory::new(&args.data_dir, None).restore(BufReader::new(backup));
    // Even after a failure, which leaves an empty ledger.
    let handed_over = hand_over(&path, &missing, &owner);
    let head = head.with_context(|| format!("cannot restore {file} into {directory}"))?;
    if let Err(error) = handed_over {
        eprintln!("Give all of {directory} to the verifier's user; that failed here: {error}");
    }
    println!("Restored {} verdicts into {directory}.", head.count);
    println!("Now start every verifier: this one waits for them all, in case one has more.");
    Ok(Outcome::Fine)
}

/// Gives what root has made in `dir`, and the folders that were `missing`, to the `owner` of the nearest that was there.
fn hand_over(dir: &Path, missing: &[&Path], owner: &fs::Metadata) -> io::Result<()> {
    let files = fs::read_dir(dir)?.flatten().map(|it| it.path());
    // A link may lead to a file that is none of the ledger's.
    let files =
        files.filter(|it| fs::symlink_metadata(it).is_ok_and(|it| it.is_file() && it.nlink() == 1));
    for path in files.chain(missing.iter().map(PathBuf::from)) {
        if owner.uid() != 0 && fs::symlink_metadata(&path)?.uid() == 0 {
            lchown(path, Some(owner.uid()), Some(owner.gid()))?;
        }
    }
    Ok(())
}
