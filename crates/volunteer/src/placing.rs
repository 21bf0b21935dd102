//! Asks the pool which stage this machine is to serve.

use std::{fs, num::NonZero, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use hearthmesh_host::{
    disk,
    http::{Channel, is_forbidden, is_unavailable},
    joining::{Application, Means, Offer, Placed, Sizing, Unplaced},
};
use hearthmesh_protocol::{Invitation, Pool, decode, encode, message::Refusal};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::{Home, Setback, membership::WAITING};

const ASK_EVERY: Duration = Duration::from_secs(4);

/// A machine whose invitation leaves its stage to the pool.
#[derive(Clone)]
pub struct Placing {
    /// All machines try the gateways in the same order, so that one gateway knows them all.
    urls: Vec<String>,
    held: Option<Arc<Pool>>,
    /// To the gateway that answered last, so that its pool file is not fetched for each question.
    latest: Arc<Mutex<Option<Channel>>>,
    offer: Offer,
    /// Holds the last invitation that it was given.
    file: PathBuf,
    binding_file: PathBuf,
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
        Some(Self {
            urls: home.gateway_urls(url, &link),
            held: home.pool_of(&link).map(Arc::new),
            latest: Arc::default(),
            offer: Offer { invitation, ..offer },
            file,
            binding_file: home.binding_file(),
        })
    }

    /// Has it fall back on the gateways of the pool file that `home` holds now. Blocks.
    pub fn with_gateways_in(self, home: &Home) -> Self {
        let link = &self.offer.invitation;
        let (urls, held) =
            (home.gateway_urls(&self.urls[0], link), home.pool_of(link).map(Arc::new));
        Self { urls, held, ..self }
    }

    /// The invitation to serve on. If the pool cannot say, the last one will do. Blocks.
    pub fn settle(&mut self) -> Result<Placed, Setback> {
        let last = self.offer.invitation;
        let has_place = self.has_place();
        match self.ask() {
            Ok(Ok(invitation)) => {
                self.offer.invitation = invitation;
                if invitation != last
                    && let Err(error) = disk::replace(&self.file, &[&encode(&invitation)])
                {
                    tracing::warn!(
                        "cannot save this machine's place, so it will have to ask again: {error}"
                    );
                }
                Ok(Ok(invitation))
            }
            // A binding outlasts the key that signed its link.
            Err(_) | Ok(Err(Unplaced::Refused(Refusal::ForeignInvitation))) if has_place => {
                Ok(Ok(last))
            }
            Ok(unplaced) => Ok(unplaced),
            // A gateway takes an offer from anybody, so this is the address of something else.
            Err(error) if is_forbidden(&error) => Err(Setback::Final(error)),
            Err(error) => Err(Setback::Passing(error)),
        }
    }

    /// Waits until the pool gives it another invitation, or until others have taken its link's last use before it
    /// could join. The relay would then not let it in to hear that.
    pub async fn moved(&self) -> Placed {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            let own = self.clone();
            if let Ok(Some(news)) = spawn_blocking(move || own.ask_for_news()).await {
                return news;
            }
        }
    }

    /// How many adjacent stages its cards are to serve, given its `means` for each of one stage, of two, and so on.
    /// Blocks.
    pub fn count_stages(&self, means: Vec<Means>) -> Result<NonZero<u8>> {
        let sizing: Sizing = (self.offer.invitation, means);
        let mut failures = Vec::new();
        for url in &self.urls {
            match self.call(url, "v1/join/stages", &encode(&sizing)).and_then(|it| Ok(decode(&it)?))
            {
                Ok(count) => return Ok(count),
                Err(error) => failures.push(error.context(format!("cannot join through {url}"))),
            }
        }
        Err(failures.swap_remove(0))
    }

    /// Whether the pool has ever given it a stage.
    pub fn has_place(&self) -> bool {
        self.offer.invitation.terms.link_use().is_some_and(|it| it.number > 0)
    }

    /// Tells the pool that it is getting on, so that no other machine is sent to share the line. Blocks.
    pub fn tell_arriving(&self) {
        _ = Self { offer: Offer { is_arriving: true, ..self.offer }, ..self.clone() }.ask();
    }

    fn ask_for_news(&self) -> Option<Placed> {
        self.ask().ok().filter(|placed| match placed {
            Ok(invitation) => *invitation != self.offer.invitation,
            Err(why) => *why == Refusal::LinkClosed.into() && !self.binding_file.exists(),
        })
    }

    /// The word of the first gateway that can tell.
    fn ask(&self) -> Result<Placed> {
        let binding = fs::read(&self.binding_file).ok().and_then(|it| decode(&it).ok());
        let application: Application = (self.offer, binding);
        let mut failures = Vec::new();
        for url in &self.urls {
            let failure = match self.apply_at(url, &application) {
                Ok(Err(Unplaced::Refused(Refusal::NotYet))) => anyhow!(WAITING),
                Ok(placed) => return Ok(placed),
                Err(error) if is_unavailable(&error) => error.context(WAITING),
                Err(error) => error,
            };
            failures.push(failure.context(format!("cannot join through {url}")));
        }
        Err(failures.swap_remove(0))
    }

    fn apply_at(&self, url: &str, application: &Application) -> Result<Placed> {
        match self.call(url, "v1/join/place", &encode(application)) {
            Err(error) if let Some(&why) = error.downcast_ref::<Refusal>() => Ok(Err(why.into())),
            reply => Ok(decode(&reply?)?),
        }
    }

    fn call(&self, url: &str, path: &str, body: &[u8]) -> Result<Vec<u8>> {
        let latest = self.latest.lock().take_if(|it| it.url() == url);
        let find =
            || Channel::to_gateway(url, Some(self.offer.invitation.root), self.held.as_deref());
        let gateway = latest.map_or_else(find, Ok)?;
        let reply = gateway.at(path).put(body)?.read_to_vec()?;
        *self.latest.lock() = Some(gateway);
        Ok(reply)
    }
}
