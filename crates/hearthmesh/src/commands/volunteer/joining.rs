//! All that a volunteer needs from outside before it loads anything: its stages, their files, and a route to the pool.
//!
//! Invariant: it gives up only on a final refusal or a wrong option. After any other failure it says why it waits,
//! and begins again with the first step, since the pool may have given its place away meanwhile.

use std::{fs, num::NonZero, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use hearthmesh_engine::Ranked;
use hearthmesh_host::{
    http::is_forbidden,
    joining::{Offer, Unplaced},
    operator::PoolDir,
};
use hearthmesh_model::STAGES_MAX;
use hearthmesh_protocol::{Identity, Invitation, Pass, message::Refusal};
use hearthmesh_volunteer::{Home, Placing, Setback, identity};
use tokio::runtime::Builder;

use super::{Args, arriving::Arriving, memory, route_to};
use crate::settings::PoolArgs;

/// The pauses between tries double up to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// A stage that the pool has given it.
pub struct Place {
    pub home: Home,
    pub files: PoolArgs,
    pub invitation: Invitation,
    pub identity: Identity,
    /// None if the invitation names the stage.
    pub placing: Option<Placing>,
}

/// All of a machine's, with their files.
pub type Found = (Vec<Place>, Arriving);

/// A place before its files are there.
struct Given {
    home: Home,
    invitation: Invitation,
    placing: Option<Placing>,
}

struct Joiner<'a> {
    args: &'a Args,
    seed: [u8; 32],
    link: Invitation,
    devices: Option<&'a Ranked>,
    /// What it was last given, for each of its stages.
    given: Vec<Option<Invitation>>,
    /// Whether it has been denied the files since any of those changed.
    was_denied: bool,
}

/// One place for each of its stages, for the machine whose key file holds `seed`. Blocks for as long as that takes.
pub fn find_places(
    args: &Args,
    (seed, link): ([u8; 32], Invitation),
    devices: Option<&Ranked>,
) -> Result<Result<Found, Refusal>> {
    let mut joiner = Joiner { args, seed, link, devices, given: Vec::new(), was_denied: false };
    let (mut pause, mut said) = (FIRST_PAUSE, String::new());
    loop {
        let why = match joiner.try_places() {
            Ok(places) => return Ok(places),
            Err(Setback::Final(error)) => return Err(error),
            Err(Setback::Denied(error)) if joiner.was_denied => return Err(error),
            Err(Setback::Denied(error)) => {
                joiner.was_denied = true;
                format!("{error:#}")
            }
            Err(Setback::Passing(error)) => {
                joiner.was_denied = false;
                format!("{error:#}")
            }
        };
        if why != said {
            tracing::warn!("{why}; still trying");
            said = why;
        }
        sleep(pause);
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

impl Joiner<'_> {
    /// Takes each step once. It asks for all its stages first: during a long download the gateway would forget where
    /// its first one is, and give it others that are not beside that.
    fn try_places(&mut self) -> Result<Result<Found, Refusal>, Setback> {
        let stages = self.count_stages()?;
        self.given.resize(stages.get().into(), None);
        let asked = (0..self.given.len()).map(|offset| self.ask(offset, stages));
        let all = match asked.collect::<Result<Result<Vec<_>, _>, _>>()? {
            Ok(all) => all,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let placed =
            |it: &Given| Some((it.placing.clone()?, PoolDir(it.home.0.clone()).model_folder()));
        let arriving = Arriving::start(all.iter().filter_map(placed).collect());
        let places = all.into_iter().map(|it| self.fetch(it)).collect::<Result<_, _>>()?;
        Ok(Ok((places, arriving)))
    }

    /// What its owner has said, or else as many as its cards hold. If the pool cannot say, as many as it has had.
    fn count_stages(&self) -> Result<NonZero<u8>, Setback> {
        let (args, one) = (self.args, NonZero::<u8>::MIN);
        let means = |stages| memory::means(args, self.devices, stages);
        let may_choose = self.link.terms.is_shared()
            && args.listen.is_none()
            && args.compute.backend.is_none()
            && means(1).cards.is_some();
        let first = self.placing(0, one).filter(|_| may_choose && args.stages.is_none());
        let Some(first) = first else { return Ok(args.stages.unwrap_or(one)) };
        first.count_stages((1..=STAGES_MAX).map(means).collect()).or_else(|error| {
            let had = |offset: &usize| self.placing(*offset, one).is_some_and(|it| it.has_place());
            let count = (0..STAGES_MAX).take_while(had).count();
            let is_final = is_forbidden(&error) || error.is::<Refusal>();
            let setback = if is_final { Setback::Final } else { Setback::Passing };
            NonZero::new(count as u8).ok_or_else(|| setback(error))
        })
    }

    /// For the one at this `offset` among so many `stages`. None if the invitation names the stage.
    fn placing(&self, offset: usize, stages: NonZero<u8>) -> Option<Placing> {
        let means = memory::means(self.args, self.devices, stages.get().into());
        let offer = Offer { invitation: self.link, stages, means, is_arriving: false };
        let home = self.args.home.home().at_offset(offset);
        Placing::new(&home, self.args.join.as_deref()?, (self.seed, offset), offer)
    }

    /// For the stage at this `offset` among its own.
    fn ask(
        &mut self,
        offset: usize,
        stages: NonZero<u8>,
    ) -> Result<Result<Given, Refusal>, Setback> {
        let (args, home) = (self.args, self.args.home.home().at_offset(offset));
        fs::create_dir_all(&home.0).with_context(|| format!("cannot make {}", home.0.display()))?;
        let mut placing = self.placing(offset, stages);
        let invitation = match placing.as_mut().map(Placing::settle).transpose()? {
            None => self.link,
            Some(Ok(placed)) => {
                if self.given[offset].replace(placed) != Some(placed) {
                    say!("The pool needs this machine in stage {}.", placed.terms.stage);
                    self.was_denied = false;
                }
                placed
            }
            Some(Err(Unplaced::Refused(refusal))) => return Ok(Err(refusal)),
            // Other programs may give their memory back.
            Some(Err(lack @ Unplaced::TooSmall { .. })) if args.memory_mib.is_none() => {
                return Err(Setback::Passing(lack.into()));
            }
            Some(Err(lack @ Unplaced::CardTooSmall { .. })) => {
                return Err(Setback::Passing(lack.into()));
            }
            Some(Err(wrong_option)) => return Err(Setback::Final(wrong_option.into())),
        };
        Ok(Ok(Given { home, invitation, placing }))
    }

    fn fetch(&self, Given { home, invitation, placing }: Given) -> Result<Place, Setback> {
        let (args, identity) = (self.args, identity(self.seed, invitation.terms.serial));
        let files = PoolArgs {
            pool: match &args.join {
                Some(url) => home.fetch(url, &Pass::new(invitation, &identity), &args.copies())?,
                None => args.pool.pool.clone(),
            },
        };
        let pool = files.load().map_err(Setback::Final)?;
        let runtime = Builder::new_current_thread().enable_all().build();
        runtime.context("cannot start")?.block_on(route_to(&pool))?;
        Ok(Place { home, files, invitation, identity, placing })
    }
}
