//! A gateway's flags and revocations, as each auditor and each verifier keeps them by itself. So they
//! outlive a restore of the ledger, and a revocation that was made in an outage outlives a gateway's disk.
//!
//! Invariant: no keeper's word is taken for one.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use hearthmesh_host::revocations::Signed;
use hearthmesh_protocol::{Bar, Roster, message::ToKeeper};
use tokio::{task::spawn_blocking, time::sleep};

use super::peers::Peers;

/// The operator is waiting.
const KEEPER_WAIT: Duration = Duration::from_millis(1_500);
/// Enough for tens of thousands of signatures.
const CHECKING_WAIT: Duration = Duration::from_secs(5);
const SLOW_LINK_WAIT: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const BARS_PER_CALL: usize = 1_024;

impl Peers {
    /// How many flags and revocations it knows of.
    fn bars(&self) -> (usize, usize) {
        (self.book.flags().len(), self.keyring.revocations.count())
    }

    fn all_bars(&self) -> HashSet<Bar> {
        let revoked = self.keyring.revocations.all().into_iter();
        let revoked = revoked.map(|(serial, signature)| Bar::Revocation(serial, signature));
        self.book.flags().into_iter().map(Bar::Flag).chain(revoked).collect()
    }

    fn lone_keepers(&self) -> impl Iterator<Item = usize> {
        0..usize::from(self.book.keepers() - self.gateways)
    }

    /// Returns once those that answer at once have synced it.
    pub(super) async fn offer_bar(&self, bar: Bar) {
        join_all(self.lone_keepers().map(|at| self.give_bars(at, vec![bar], KEEPER_WAIT))).await;
    }

    /// Takes what each has, and from then on gives it what it lacks. For ever.
    pub(super) async fn share_bars(&self) {
        join_all(self.lone_keepers().map(|at| self.share_bars_with(at))).await;
    }

    async fn share_bars_with(&self, at: usize) {
        let mut theirs = loop {
            match self.take_bars(at).await {
                Some(theirs) => break theirs,
                None => sleep(ASK_AGAIN_AFTER).await,
            }
        };
        loop {
            let count = self.bars();
            let lacking = Vec::from_iter(self.all_bars().difference(&theirs).copied());
            for some in lacking.chunks(BARS_PER_CALL) {
                while self.give_bars(at, some.into(), SLOW_LINK_WAIT).await.is_none() {
                    sleep(ASK_AGAIN_AFTER).await;
                }
            }
            theirs.extend(lacking);
            while self.bars() == count {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Takes those that a peer has `said`, or has on its `roster`, and that are rightly signed. The roster is
    /// left with none but this gateway's own. False if they are too many to check at once, as a thief's may be.
    pub(super) async fn take_revocations(&self, said: Signed, roster: Option<&mut Roster>) -> bool {
        let mut listed = roster.map(|it| &mut Arc::make_mut(&mut it.register).revoked);
        let said = said.into_iter().chain(listed.as_deref().cloned().unwrap_or_default());
        let (keyring, began) = (self.keyring.clone(), Instant::now());
        let check = move || {
            let (pool, known) = (keyring.pool(), &keyring.revocations);
            said.filter(|(serial, _)| !known.contains(*serial)).all(|(serial, signature)| {
                if Bar::Revocation(serial, signature).is_from(&pool) {
                    known.extend(&[(serial, signature)].into());
                }
                began.elapsed() < CHECKING_WAIT
            })
        };
        let are_checked = spawn_blocking(check).await.is_ok_and(|it| it);
        if let Some(listed) = &mut listed {
            let mut own = self.keyring.revocations.all();
            own.retain(|serial, _| listed.contains_key(serial));
            **listed = own;
        }
        self.core.adopt(None);
        are_checked
    }

    async fn give_bars(&self, at: usize, bars: Vec<Bar>, limit: Duration) -> Option<()> {
        self.core.ask_keeper(at, ToKeeper::KeepBars(bars), limit).await
    }

    /// Gives all that the keeper says it has, and that is rightly signed.
    async fn take_bars(&self, at: usize) -> Option<HashSet<Bar>> {
        let said: Vec<Bar> = self.core.ask_keeper(at, ToKeeper::Bars, SLOW_LINK_WAIT).await?;
        let (pool, known) = (self.keyring.pool(), self.all_bars());
        let is_signed = move |it: &Bar| known.contains(it) || it.is_from(&pool);
        let check = || HashSet::from_iter(said.into_iter().filter(is_signed));
        let theirs = spawn_blocking(check).await.ok()?;
        for bar in theirs.difference(&self.all_bars()) {
            match *bar {
                Bar::Flag(flag) => self.book.add_flags(&[flag]),
                Bar::Revocation(serial, signature) => {
                    self.keyring.revocations.extend(&[(serial, signature)].into())
                }
            }
        }
        self.core.adopt(None);
        Some(theirs)
    }
}
