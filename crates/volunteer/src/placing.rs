//! Asks the pool which stage this machine is to serve.

use std::{fs, path::PathBuf, sync::Once, thread::sleep, time::Duration};

use anyhow::{Context, Result, anyhow};
use hearthmesh_host::{
    disk,
    http::{is_forbidden, is_unavailable, put},
    joining::{Offer, Placed, Unplaced},
    operator::PoolDir,
};
use hearthmesh_protocol::{Invitation, Pass, Pool, decode, encode, message::Refusal};
use tokio::task::spawn_blocking;

use super::{Home, home, membership::WAITING};

const ASK_EVERY: Duration = Duration::from_secs(4);

/// A machine whose invitation leaves its stage to the pool.
#[derive(Clone)]
pub struct Placing {
    /// All machines try the gateways in the same order, so that one gateway knows them all.
    urls: Vec<String>,
    offer: Offer,
    /// Holds the last invitation that it was given.
    file: PathBuf,
}

impl Placing {
    /// For the machine whose key file holds `seed`, and whose `offer` has the operator's link, which leads to
    /// `url`; and for the stage at this `offset` among its own. None if the link names a stage. Blocks.
    pub fn new(
        home: &Home,
        url: &str,
        (seed, offset): ([u8; 32], usize),
        offer: Offer,
    ) -> Option<Self> {
        let (link, file) = (offer.invitation, home.0.join("place"));
        let claim = link.terms.link_use()?.link.claim(seed).at_offset(offset);
        let is_own =
            |it: &Invitation| it.terms.link_use().is_some_and(|it| it.numbered(0) == claim);
        let saved = fs::read(&file).ok().and_then(|it| decode(&it).ok()).filter(is_own);
        let invitation = saved.unwrap_or(link.with_terms(claim.terms(link.terms.stage)));
        let pool = fs::read_to_string(PoolDir(home.0.clone()).pool_file()).ok();
        let placing = Self { urls: vec![url.into()], offer: Offer { invitation, ..offer }, file };
        Some(
            match pool.and_then(|it| Pool::from_toml(&it).ok()).filter(|it| it.root == link.root) {
                Some(pool) => placing.with_gateways_of(&pool),
                None => placing,
            },
        )
    }

    /// Has it fall back on those of its cell.
    pub fn with_gateways_of(mut self, pool: &Pool) -> Self {
        self.urls.truncate(1);
        let gateways = pool.gateways_in(self.offer.invitation.terms.cell());
        let urls = gateways.map(|(_, it)| it.url.trim_end_matches('/').to_owned());
        self.urls.extend(urls);
        self.urls.dedup();
        self
    }

    /// The invitation to serve on. If the pool cannot say, the last one will do. Blocks.
    pub fn settle(&mut self) -> Result<Placed> {
        let (last, said) = (self.offer.invitation, Once::new());
        let has_place = last.terms.link_use().is_some_and(|it| it.number > 0);
        loop {
            match self.ask() {
                Ok(Ok(invitation)) => {
                    self.offer.invitation = invitation;
                    disk::replace(&self.file, &[&encode(&invitation)])?;
                    return Ok(Ok(invitation));
                }
                // A binding outlasts the key that signed its link.
                Err(_) | Ok(Err(Unplaced::Refused(Refusal::ForeignInvitation))) if has_place => {
                    return Ok(Ok(last));
                }
                Ok(Err(Unplaced::Refused(Refusal::NotYet))) => {}
                Err(error) if is_unavailable(&error) => {}
                other => {
                    return other.with_context(|| format!("cannot join through {}", self.urls[0]));
                }
            }
            said.call_once(|| tracing::warn!("{WAITING}"));
            sleep(Duration::from_secs(1));
        }
    }

    /// As [`Home::fetch`], from any gateway. A machine that has joined before tries until one answers: it may have
    /// left its stage at the pool's word, and must not be lost for that. Blocks.
    pub fn fetch(&self, home: &Home, pass: &Pass) -> Result<PathBuf> {
        let dir = PoolDir(home.0.clone());
        if !dir.pool_file().exists() {
            return home.fetch(&self.urls[0], pass);
        }
        for url in self.urls.iter().cycle() {
            match home::update(&dir, url, pass) {
                Ok(()) => break,
                Err(error) if is_forbidden(&error) || error.is::<Refusal>() => return Err(error),
                Err(error) => tracing::warn!("cannot fetch from {url}: {error:#}; still trying"),
            }
            sleep(Duration::from_secs(1));
        }
        Ok(dir.pool_file())
    }

    /// Waits until the pool gives it another invitation.
    pub async fn moved(&self) -> Invitation {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            let own = self.clone();
            if let Ok(Ok(Ok(invitation))) = spawn_blocking(move || own.ask()).await
                && invitation != self.offer.invitation
            {
                return invitation;
            }
        }
    }

    fn ask(&self) -> Result<Placed> {
        let mut failure = anyhow!("the pool has no gateway");
        for url in &self.urls {
            let reply = put(&format!("{url}/v1/join/place"), &encode(&self.offer));
            match reply.and_then(|mut it| Ok(decode(&it.read_to_vec()?)?)) {
                Ok(placed) => return Ok(placed),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}
