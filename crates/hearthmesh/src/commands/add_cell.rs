//! `hearthmesh add-cell`: new gateways and auditors, for volunteers of their own. No running node has to restart.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use hearthmesh_host::{
    disk::replace,
    operator::{Addresses, Role, read_secret, write_secret},
};
use hearthmesh_protocol::{Cell, Identity, Peer, Pool, SignedPool};

use super::{Outcome, init, keys};

/// Names the edition and the hosts of a cell that the ledger has yet to save, so that a repeat adds no second one.
const UNSENT_FILE: &str = "cell.unsent";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Its gateways' hosts; links take port 7100 and HTTP 8100. They serve HTTPS if the pool's first does
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST,..")]
    gateways: Vec<String>,
    /// Its auditors' hosts; links take port 7200 and HTTP 8200
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST,..")]
    auditors: Vec<String>,
    #[command(flatten)]
    regions: init::RegionArgs,
    #[command(flatten)]
    scheme: init::SchemeArgs,
    #[command(flatten)]
    signing: keys::Args,
}

pub fn run(Args { gateways, auditors, regions, mut scheme, signing }: Args) -> Result<Outcome> {
    let _lock = signing.lock_folder();
    let (pool, dir) = (signing.pool.load()?, signing.pool.dir());
    let (unsent, hosts) = (dir.0.join(UNSENT_FILE), format!("{gateways:?} {auditors:?}"));
    let note_for = |pool: &Pool| format!("{} {hosts}", pool.edition);
    if fs::read_to_string(&unsent).is_ok_and(|it| it == note_for(&pool)) {
        println!("The pool file has that cell already, from a try that was not saved.");
        return send(&signing, pool.text.try_into()?, &unsent);
    }
    let (root, mut next) = (signing.root(&pool)?, Pool::clone(&pool));
    let cell = Cell::try_from(pool.cells().count()).context("the pool can have no more cells")?;
    let https = scheme.https || !scheme.plain_http && pool.gateways[0].url.starts_with("https:");
    scheme.plain_http |= pool.plain_http || keys::gateway_in_the_clear(&pool).is_some();
    next.plain_http = scheme.plain_http;
    let gateways = init::place(Role::Gateway, &gateways, &pool.gateways, https)?;
    scheme.check(&gateways)?;
    next.place_gateways(pool.gateways.len(), &regions.of(&gateways)?);
    let auditors = init::place(Role::Auditor, &auditors, &pool.auditors, false)?;
    let mut added = Vec::new();
    for (role, placed, peers) in [
        (Role::Gateway, gateways, &mut next.gateways),
        (Role::Auditor, auditors, &mut next.auditors),
    ] {
        for Addresses { address, url } in placed {
            let (key, secrets) = role.new_key(&root);
            let peer = Peer { key, address, url, cell };
            added.push((role, peers.len(), peer.clone(), secrets));
            peers.push(peer);
        }
    }
    let next = next.sign(&root)?;
    signing.check(&next)?;

    fs::create_dir_all(dir.0.join("keys"))?;
    for (role, index, peer, secrets) in added {
        let path = dir.key_file(role, index);
        // That of a node which was taken out of this seat.
        if read_secret(&path).is_ok_and(|it| next.is_replaced(Identity::from_seed(it).public_key()))
        {
            fs::remove_file(&path)?;
        }
        write_secret(&path, &secrets).context("if an earlier try left that file, delete it")?;
        init::show_node(&dir, role, index, &peer);
    }
    replace(&unsent, &[note_for(&next).as_bytes()])?;
    replace(&signing.pool.pool, &[next.text.as_bytes()])?;
    println!("Start those with the new pool file, and use `hearthmesh invite --cell {cell}`.");
    send(&signing, next, &unsent)
}

fn send(signing: &keys::Args, pool: SignedPool, unsent: &Path) -> Result<Outcome> {
    signing.send(pool)?;
    fs::remove_file(unsent)?;
    Ok(Outcome::Fine)
}
