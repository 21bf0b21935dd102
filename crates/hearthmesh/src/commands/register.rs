//! How the operator's commands read and write the ledger's register.

use std::{
    thread::{scope, sleep},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_host::{
    http::{Channel, get, put},
    operator::Issuer,
};
use hearthmesh_protocol::{Notice, Peer, Pool, Register, SignedPool, decode, encode};

/// Between tries. Together they outlast an election, as after the leader was stopped for its new key.
const PAUSES_S: [u64; 4] = [0, 1, 2, 3];

/// Gives a revocation to every gateway, which needs no ledger to take it. Returns, in the order of
/// the pool file, the id of the run that took it or why none did.
pub fn tell_gateways(pool: &Pool, notice: &Notice) -> Vec<Result<String>> {
    tell(&pool.gateways, notice)
}

/// Gives `notice` to all of the `nodes` at once, and returns their replies.
pub fn tell(nodes: &[Peer], notice: &Notice) -> Vec<Result<String>> {
    scope(|scope| {
        let tell = |node| scope.spawn(move || give(node, notice));
        let told = Vec::from_iter(nodes.iter().map(tell));
        told.into_iter().map(|it| it.join().expect("a call does not panic")).collect()
    })
}

/// Gives `notice` to every verifier, so that none can keep it from the leader.
pub fn save(pool: &Pool, notice: &Notice) -> Result<()> {
    let mut errors = Vec::new();
    for pause_s in PAUSES_S {
        sleep(Duration::from_secs(pause_s));
        errors = refusals(&pool.verifiers, notice);
        if errors.len() < pool.verifiers.len() {
            return Ok(());
        }
    }
    bail!("no majority of verifiers took it\n{}", errors.join("\n"))
}

/// The pool file of each verifier that answers, and where it was read.
pub fn held_files(pool: &Pool) -> Vec<(String, SignedPool)> {
    files_at(&pool.verifiers, pool)
}

/// Whether some gateway knows another issuer than that of `pool`.
pub fn is_issuer_news(pool: &Pool) -> bool {
    files_at(&pool.gateways, pool).iter().any(|(_, held)| held.issuer != pool.issuer)
}

fn files_at(nodes: &[Peer], pool: &Pool) -> Vec<(String, SignedPool)> {
    let held = |node: &Peer| {
        let url = url(node, "pool.toml");
        let held = SignedPool::try_from(get(&url).ok()?.read_to_string().ok()?).ok()?;
        (held.root == pool.root).then_some((url, held))
    };
    scope(|scope| {
        let asked = Vec::from_iter(nodes.iter().map(|it| scope.spawn(move || held(it))));
        asked.into_iter().filter_map(|it| it.join().ok()?).collect()
    })
}

/// Fails if `next` cannot follow the file that the pool has. A verifier that had been away might take it, until
/// it had caught up. The pool is known to have been `upgraded_at` that edition, which a restored ledger may lack.
pub fn check_succession(next: &Pool, upgraded_at: Option<u64>) -> Result<()> {
    let answers = held_files(next);
    if let Some((url, latest)) = answers.iter().max_by_key(|(_, it)| it.edition) {
        let claimed = next.last_edition_before_format_3();
        ensure!(
            !next.skips_past(latest) || upgraded_at == Some(claimed),
            "the pool has no edition {claimed}. Nothing was changed. If that was signed and never sent, `publish` it unedited first. If the ledger has been restored, start the verifiers from your file. Otherwise put {url} in the place of yours, and leave `edition` as it is"
        );
    }
    let others = answers.iter().filter(|(_, held)| held.text != next.text);
    let refusals: Vec<_> =
        others.filter_map(|(url, held)| Some((url, next.check_succession(held).err()?))).collect();
    let Some((url, why)) = refusals.first().filter(|_| 2 * refusals.len() >= answers.len()) else {
        return Ok(());
    };
    bail!("{why}. Nothing was changed; put {url} in the place of yours, and begin again")
}

/// Whether no verifier can be reached.
pub fn is_stopped(pool: &Pool) -> bool {
    pool.verifiers.iter().all(|it| get(&url(it, "pool.toml")).is_err())
}

pub fn read(pool: &Pool, issuer: &Issuer) -> Result<Register> {
    let token = issuer.token_for("register")?;
    let body = |it| {
        let body = Channel::to(it).showing(&token).at("v1/register").get().ok()?;
        body.into_with_config().read_to_vec().ok()
    };
    let body = pool.verifiers.iter().find_map(body).context("no majority of verifiers answers")?;
    Ok(decode(&body)?)
}

fn refusals(nodes: &[Peer], notice: &Notice) -> Vec<String> {
    let refusal = |it: &Peer| Some(format!("{}: {:#}", it.url, give(it, notice).err()?));
    nodes.iter().filter_map(refusal).collect()
}

/// Returns the node's reply.
fn give(node: &Peer, notice: &Notice) -> Result<String> {
    let (path, body) = match notice {
        Notice::Pool(next) => ("pool.toml", next.text.clone().into()),
        Notice::Revoke(serial, signature) => ("register", encode(&(serial, signature))),
    };
    Ok(put(&url(node, path), &body)?.read_to_string()?)
}

pub fn url(node: &Peer, path: &str) -> String {
    format!("{}/v1/{path}", node.url.trim_end_matches('/'))
}
