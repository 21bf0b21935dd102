//! `hearthmesh rotate` and `hearthmesh publish`, and how a command signs with the root key.

use std::{
    fs::{self, File},
    path::PathBuf,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_host::{
    disk::{replace, sync_name},
    http::{Channel, is_in_the_clear, is_stopping},
    operator::{CopySecrets, Role, read_secret, write_secret},
};
use hearthmesh_model::Model;
use hearthmesh_protocol::{Identity, Notice, Peer, Pool, SignedPool};

use super::{Outcome, init, register};
use crate::settings::PoolArgs;

/// A gateway that drains is asked so often whether it is done, and given up once it has missed so many questions.
const ASK_EVERY: Duration = Duration::from_millis(250);
const SILENCES_MAX: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub(super) pool: PoolArgs,
    /// The root key [default: root.key, beside the pool file]
    #[arg(long, env = "HEARTHMESH_ROOT_FILE", value_name = "FILE")]
    root: Option<PathBuf>,
    /// Only sign. A plain `hearthmesh publish` sends the file later, and needs no key for that
    // Lets the root key stay on a machine with no network; nothing was measured. Off, since the
    // pool learns nothing until the file is sent. Turn it on there, or before the pool's first
    // start. See journal/keys.md.
    #[arg(long)]
    pub(super) offline: bool,
}

#[derive(clap::Args)]
pub struct RotateArgs {
    /// `issuer`, `relay`, or a node as its key file is named, such as gateway-0
    whose: String,
    /// The old key was not stolen, so what it vouched for stays good. Without this, answers that a
    /// gateway gave under its old key are no longer called `checked`, and its role's secret is replaced.
    /// With it, a gateway first finishes its answers
    // Off, since a thief could have made those checks. Turn it on when a key is replaced only for
    // its age. See journal/bugs/bug-582-a-replaced-key-spoke-through-a-keeper.md.
    #[arg(long)]
    routine: bool,
    #[command(flatten)]
    signing: Args,
}

pub fn rotate(RotateArgs { whose, routine, signing }: RotateArgs) -> Result<Outcome> {
    let _lock = signing.lock_folder();
    let (pool, dir, new) = (signing.pool.load()?, signing.pool.dir(), Identity::generate());
    let (root, mut secrets) = (signing.root(&pool)?, vec![new.seed()]);
    let node = Role::ALL.into_iter().find_map(|role| {
        Some((role, whose.strip_prefix(&format!("{role}-"))?.parse::<usize>().ok()?))
    });
    let (old, path) = match (whose.as_str(), node) {
        ("issuer", _) => (Some(pool.issuer), dir.issuer_file()),
        ("relay", _) => (pool.relay.as_ref().map(|it| it.key), dir.relay_key_file()),
        (_, Some((role, seat))) => {
            (role.peers(&pool).get(seat).map(|it| it.key), dir.key_file(role, seat))
        }
        _ => (None, PathBuf::new()),
    };
    let old =
        old.context("name `issuer`, `relay`, or one of the pool's nodes, such as gateway-0")?;
    let mut edited = Pool::clone(&pool);
    let listed = match node {
        Some((Role::Gateway, seat)) => &mut edited.gateways[seat].key,
        Some((Role::Auditor, seat)) => &mut edited.auditors[seat].key,
        Some((Role::Verifier, seat)) => &mut edited.verifiers[seat].key,
        None => match &mut edited.relay {
            Some(relay) if whose == "relay" => &mut relay.key,
            _ => &mut edited.issuer,
        },
    };
    *listed = new.public_key();
    match node {
        // Each node that is added has had the same stand-in for a key.
        _ if pool.is_replaced(old) => {}
        Some((Role::Auditor, _)) => edited.former_auditors.push(old),
        _ => edited.former_keys.push(old),
    }
    edited.former_issuers.extend((old == pool.issuer).then_some(old));
    if let Some((role, _)) = node {
        edited.former_verifiers.extend((role == Role::Verifier).then_some(old));
        match routine {
            true => edited.routine_keys.extend((!pool.is_replaced(old)).then_some(old)),
            false => edited.replace_secret(&root, new.public_key(), old),
        }
        secrets.extend(edited.secret_for(&root, new.public_key()).map(|it| it.0));
        secrets.extend(CopySecrets::after(&root, (old, new.public_key()), &path).lines());
    }
    let (pool, partial) = (signing.sign(edited, &root)?, path.with_added_extension("partial"));
    signing.check(&pool)?;
    signing.drain_retired(&pool);
    fs::create_dir_all(dir.0.join("keys"))?;
    _ = fs::remove_file(&partial);
    write_secret(&partial, &secrets)?;
    fs::rename(partial, &path).and_then(|()| sync_name(&path))?;
    replace(&signing.pool.pool, &[pool.text.as_bytes()])?;
    println!("Its new key is in {}. A node needs that, and the new pool file.", path.display());
    let sent = signing.send(pool.clone());
    // The old key is gone, so a gateway that knew only that one could be told of no revocation.
    if whose == "issuer" {
        signing.hand_out(&pool);
    }
    sent
}

pub fn publish(args: Args) -> Result<Outcome> {
    let _lock = args.lock_folder();
    let pool = args.pool.load()?;
    let signed = match SignedPool::try_from(pool.text.clone()) {
        Ok(signed) => signed,
        Err(_) => args.sign(pool.clone(), &args.root(&pool)?)?,
    };
    args.check(&signed)?;
    args.drain_retired(&signed);
    if signed.text != pool.text {
        replace(&args.pool.pool, &[signed.text.as_bytes()])?;
    }
    let sent = args.send(signed.clone());
    // The operator may yet drop an edition that was not saved, unless the old issuer's key has gone with it.
    if sent.is_ok() || register::is_issuer_news(&signed) {
        args.hand_out(&signed);
    }
    if sent.is_ok() && !args.offline {
        super::revoke::give_back(&args.pool.dir(), &signed)?;
    }
    sent
}

/// Returns once `gateway`, which `next` retires, has no work left, or does not answer. Its `--drain-s` limits that.
fn drain(gateway: &Peer, next: &SignedPool) {
    let (door, url) = (Channel::to(gateway).at("v1/retire"), &gateway.url);
    let mut has_begun = false;
    let mut silences = 0;
    while let Err(error) = door.put(next.text.as_bytes()) {
        silences = if is_stopping(&error) { 0 } else { silences + 1 };
        if silences == 0 && !std::mem::replace(&mut has_begun, true) {
            println!(
                "{url:.200} takes no more requests. Waiting for the answers that it has under way."
            );
        } else if silences > 0 && (!has_begun || silences > SILENCES_MAX) {
            return println!("{url:.200} is not waited for: {error:#}");
        }
        thread::sleep(ASK_EVERY);
    }
}

/// One whose users' secrets cross a network in the clear.
pub(super) fn gateway_in_the_clear(pool: &Pool) -> Option<&Peer> {
    pool.gateways.iter().find(|it| is_in_the_clear(&it.url))
}

impl Args {
    /// Two commands at once would make two editions of one file. Some file systems have no locks.
    pub(super) fn lock_folder(&self) -> Option<File> {
        File::open(self.pool.dir().0.join(".")).ok().filter(|it| it.lock().is_ok())
    }

    /// The next edition of a file that may have been edited by hand.
    fn sign(&self, mut edited: Pool, root: &Identity) -> Result<SignedPool> {
        if let Some(folder) = self.pool.dir().folder_of(&edited.manifest) {
            init::rows_limit(Some(edited.max_rows), &Model::open(folder)?)?;
        }
        let held = if self.offline { Vec::new() } else { register::held_files(&edited) };
        if let Some((_, unedited)) = held.iter().find(|(_, it)| edited.is_edit_of(it)) {
            edited.retire_dropped_nodes(unedited);
        }
        Ok(edited.sign(root)?)
    }

    pub(super) fn check(&self, next: &Pool) -> Result<()> {
        if self.offline {
            return Ok(());
        }
        register::check_succession(next, self.upgraded_at())
    }

    fn upgraded_at(&self) -> Option<u64> {
        fs::read_to_string(self.pool.dir().upgraded_file()).ok()?.trim().parse().ok()
    }

    /// Only this tells a file that was `saved` from one whose number was raised by hand, after a restore.
    fn note_upgrade(&self, saved: &Pool) {
        let (last, file) = (saved.last_edition_before_format_3(), self.pool.dir().upgraded_file());
        if last > 0
            && self.upgraded_at() != Some(last)
            && let Err(error) = replace(&file, &[format!("{last}\n").as_bytes()])
        {
            tracing::warn!("cannot write {}: {error}", file.display());
        }
    }

    /// Fails if an edit of `pool` has put a gateway where users reach it in the clear, and nobody asked for that.
    fn check_edit(&self, pool: &Pool) -> Result<()> {
        let is_unasked = !pool.plain_http && !Pool::is_signed(&pool.text, pool.root);
        let Some(Peer { url, .. }) = gateway_in_the_clear(pool).filter(|_| is_unasked) else {
            return Ok(());
        };
        let held = if self.offline { Vec::new() } else { register::held_files(pool) };
        ensure!(
            held.iter().any(|(_, it)| gateway_in_the_clear(it).is_some()),
            "users' tokens and conversations would reach {url:.200} in the clear; write `https:`, or, \
             if that network is safe, put `plain_http = true` below `edition` in the pool file"
        );
        Ok(())
    }

    /// The key that signs the edition after `pool`, if that may be signed.
    pub(super) fn root(&self, pool: &Pool) -> Result<Identity> {
        self.check_edit(pool)?;
        let path = self.root.clone().unwrap_or_else(|| self.pool.dir().root_file());
        let root = Identity::from_seed(read_secret(&path).context("give --root the root key")?);
        ensure!(root.public_key() == pool.root, "{} is another pool's root key", path.display());
        Ok(root)
    }

    /// Lets each gateway whose key `next` retires as routine finish its answers, while other nodes still listen to it.
    fn drain_retired(&self, next: &SignedPool) {
        if self.offline || next.routine_keys.is_empty() {
            return;
        }
        let held = register::held_files(next).into_iter().map(|(_, it)| it);
        let Some(present) = held.min_by_key(|it| it.edition) else { return };
        let retired = present.gateways.iter().filter(|it| next.is_retired_gateway(it.key));
        thread::scope(|scope| retired.for_each(|it| _ = scope.spawn(|| drain(it, next))));
    }

    /// Gateways and auditors cannot hear of an edition from the verifiers in an outage, or if it has moved them all.
    fn hand_out(&self, pool: &SignedPool) {
        if self.offline {
            return;
        }
        let nodes = [&pool.gateways[..], &pool.auditors].concat();
        let replies = register::tell(&nodes, &Notice::Pool(pool.clone()));
        for (node, _) in nodes.iter().zip(replies).filter(|(_, reply)| reply.is_err()) {
            println!(
                "{:.200} has not taken it. Unless it can find a verifier, copy the file there.",
                node.url
            );
        }
    }

    pub(super) fn send(&self, pool: SignedPool) -> Result<Outcome> {
        println!("Edition {} of the pool file is signed.", pool.edition);
        if !self.offline {
            let saved = register::save(&pool, &Notice::Pool(pool.clone()));
            saved.context("the ledger has not saved it; run `hearthmesh publish`")?;
            println!("The ledger has saved it.");
            self.note_upgrade(&pool);
        }
        Ok(Outcome::Fine)
    }
}
