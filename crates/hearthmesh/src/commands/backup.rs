//! `hearthmesh backup` and `hearthmesh restore`: the ledger, to and from one file.

use std::{
    fs::{self, File},
    io::{self, BufReader, Seek},
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result, bail, ensure};
use hearthmesh_host::{disk, http::Channel, revocations};
use hearthmesh_ledger::{CheckedBackup, Directory, check_backup};
use hearthmesh_protocol::{Peer, Pool};
use hearthmesh_system::files::private_file;
use hearthmesh_verifier::StateMachine;

use super::Outcome;
use crate::settings::{OperatorArgs, PoolArgs};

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
    /// The pool file, by which another pool's backup is refused. What `issuer.revoked` beside it holds stays revoked [default: pool.toml, if that is here]
    #[arg(long, env = "HEARTHMESH_POOL", value_name = "FILE")]
    pool: Option<PathBuf>,
}

pub fn backup(args: BackupArgs) -> Result<Outcome> {
    let (pool, issuer) = args.pool.load()?;
    let file = args.file.display();
    // An earlier backup of that name stays until the new one has been read back whole.
    let mut next = disk::Replacement::begin(&args.file, private_file())
        .with_context(|| format!("cannot write beside {file}"))?;
    let earlier =
        earlier_backup(&args.file, &pool).with_context(|| format!("{file} is in the way"))?;
    for verifier in &pool.verifiers {
        let backup = match download(verifier, &issuer.token_for("backup")?, &mut next.file) {
            Ok(backup) => backup,
            Err(error) => {
                eprintln!("No backup from {}: {error:#}", verifier.url);
                continue;
            }
        };
        if let Some(earlier) = &earlier
            && let Some(lost) = loss_between(earlier, &backup)?
        {
            eprintln!("ALARM: the ledger has lost {lost} that {file} holds. Keep that file.");
            return Ok(Outcome::Failed);
        }
        next.finish().with_context(|| format!("cannot write {file}"))?;
        println!("Saved {} verdicts and the judge's state in {file}.", backup.chain.len());
        return Ok(Outcome::Fine);
    }
    bail!("no verifier gave a backup; that takes a running majority")
}

/// Fails if anything but a backup of `pool` is at `path`.
fn earlier_backup(path: &Path, pool: &Pool) -> Result<Option<CheckedBackup>> {
    if !fs::exists(path)? || fs::metadata(path)?.len() == 0 {
        return Ok(None);
    }
    let backup = read_whole(&File::open(path)?)?;
    ensure!(
        open_state(&backup.state)?.root().is_none_or(|it| it == pool.root),
        "it is another pool's backup"
    );
    Ok(Some(backup))
}

/// What the ledger has lost between two backups, if anything.
fn loss_between(earlier: &CheckedBackup, later: &CheckedBackup) -> Result<Option<&'static str>> {
    if !later.chain.starts_with(&earlier.chain) {
        return Ok(Some("verdicts"));
    }
    // One that was founded anew may have had the same leaders, and have a longer log by now.
    let dates = (open_state(&earlier.state)?.founded_ms, open_state(&later.state)?.founded_ms);
    let is_another = match dates {
        // Only a restore makes it 0, and the log shows that. Replicas differ here if format 2 made that restore.
        (None | Some(0), _) | (_, Some(0)) => false,
        (one, other) => one != other,
    };
    Ok((is_another || later.lacks_entries_of(earlier)).then_some("entries"))
}

fn download(verifier: &Peer, token: &str, to: &mut File) -> Result<CheckedBackup> {
    let body = Channel::to(verifier).showing(token).at("v1/backup").get()?;
    to.set_len(0)?;
    to.rewind()?;
    io::copy(&mut body.into_reader(), to)?;
    to.sync_all()?;
    read_whole(to)
}

fn read_whole(mut backup: &File) -> Result<CheckedBackup> {
    backup.rewind()?;
    Ok(check_backup(BufReader::new(backup))?)
}

fn open_state(state: &[u8]) -> Result<StateMachine> {
    StateMachine::of_snapshot(state).map_err(Error::from_boxed)
}

impl RestoreArgs {
    fn files(&self) -> Option<PoolArgs> {
        let in_this_folder = Some(PathBuf::from("pool.toml")).filter(|it| it.exists());
        self.pool.clone().or(in_this_folder).map(|pool| PoolArgs { pool })
    }

    /// Leaves for the verifier what the operator has revoked, since the backup may be older. Gives how many.
    fn pass_on_revocations(&self) -> Result<usize> {
        let Some(files) = self.files() else { return Ok(0) };
        let (pool, path) = (files.load()?, files.dir().revoked_file());
        let revoked = revocations::read(&path, &pool)
            .with_context(|| format!("cannot read {}", path.display()))?;
        if !revoked.is_empty() {
            revocations::append(&self.data_dir.join(revocations::FILE), &pool, &revoked)?;
        }
        Ok(revoked.len())
    }

    /// Fails if the pool file, or else the data directory, shows a backup's `state` to be another pool's.
    fn check_pool(&self, state: &[u8]) -> Result<()> {
        let Some(root) = open_state(state)?.root() else { return Ok(()) };
        if let Some(files) = self.files() {
            ensure!(
                files.load()?.root == root,
                "it is a backup of another pool than that of {}; take the right one, or give --pool its pool file",
                files.pool.display()
            );
        }
        disk::check_pool(&self.data_dir, root)
    }
}

pub fn restore(args: RestoreArgs) -> Result<Outcome> {
    let (file, directory) = (args.file.display(), args.data_dir.display());
    let backup = File::open(&args.file).with_context(|| format!("cannot read {file}"))?;
    let path = std::path::absolute(&args.data_dir)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|it| !it.exists()));
    let owner = fs::metadata(path.ancestors().nth(missing.len()).unwrap_or(&path))?;
    disk::claim(&args.data_dir)?;
    disk::make_private(&args.data_dir);
    let vet = |state: &[u8]| args.check_pool(state).map_err(|why| format!("{why:#}"));
    let head = Directory::new(&args.data_dir, None).restore(BufReader::new(backup), vet);
    let revoked = if head.is_ok() { args.pass_on_revocations() } else { Ok(0) };
    // Even after a failure, which leaves an empty ledger.
    let handed_over = hand_over(&path, &missing, &owner);
    let head = head.with_context(|| format!("cannot restore {file} into {directory}"))?;
    if let Err(error) = handed_over {
        eprintln!("Give all of {directory} to the verifier's user; that failed here: {error}");
    }
    println!("Restored {} verdicts into {directory}.", head.count);
    match revoked {
        Ok(0) => {}
        Ok(count) => println!("The {count} that were revoked from this folder stay revoked."),
        Err(why) => eprintln!(
            "Run `hearthmesh publish` before any gateway starts, to keep what was revoked: {why:#}"
        ),
    }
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
