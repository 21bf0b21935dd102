//! How a gateway catches up after a start.
//!
//! Invariant: it takes no token and welcomes no volunteer until it has the roster, the flags and the
//! revocations from a majority of verifiers, or from a peer that is serving. Its own disk is never enough:
//! a machine that has gone back whole looks just like one that was restarted.
//!
//! A peer's word is taken for no flag and no revocation, and for its date and the rest of its roster only
//! until the ledger is heard. From then on it takes from peers only what the verifiers have signed.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::{extract::Request, http::header::AUTHORIZATION, middleware::Next, response::Response};
use futures::future::join_all;
use hearthmesh_dispatch::GIVE_UP_MS;
use hearthmesh_host::{http::Problem, operator::Role, revocations::Signed};
use hearthmesh_protocol::{Ban, GATEWAYS_MAX, Roster, SignedUpdate, Standing};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    language::refuse,
    peers::{BEHIND, Briefing, Peers, Question},
    state::Shared,
};

/// So long a request waits for a gateway that has just started.
const CATCH_UP_WAIT: Duration = Duration::from_secs(4);
/// The ledger's word is better, and mostly comes within this.
const LEDGER_FIRST: Duration = Duration::from_millis(300);
/// Enough for tens of thousands of signatures.
const CHECKING_WAIT: Duration = Duration::from_secs(5);
/// Each may be held against every member, and a thief can make up any number.
const UNSAVED_MAX: usize = 256;
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Refuses whatever depends on the roster while that cannot be believed.
pub async fn hold_back(api: Shared, request: Request, next: Next) -> Response {
    let path = request.uri().path();
    let has_token =
        [AUTHORIZATION.as_str(), "x-api-key"].iter().any(|it| request.headers().contains_key(*it));
    let is_held = has_token || path.starts_with("/v1/volunteers");
    if is_held && !api.core.ledger.is_believed_within(CATCH_UP_WAIT).await {
        let problem = Problem::unavailable(BEHIND);
        api.tally.refused(&problem);
        return refuse(path, problem);
    }
    next.run(request).await
}

impl Peers {
    /// Catches up, and keeps the copied tables, for ever.
    pub async fn keep(self: Arc<Self>) {
        let catch_up = async {
            let from_ledger = async {
                self.feed.witness.testified().await;
                self.core.ledger.heard().await;
            };
            let from_peers = async {
                sleep(LEDGER_FIRST).await;
                if self.core.roster().version > 0 {
                    // The leader answers, and will give a lease once that of the seat's last run has run out.
                    sleep(Duration::from_millis(GIVE_UP_MS)).await;
                }
                self.with_each_other(|peer| self.follow_peer(peer)).await;
            };
            tokio::select! {
                () = from_ledger => self.core.ledger.believe_roster(),
                () = from_peers => {}
            }
            self.with_each_other(|peer| self.follow_updates(peer)).await;
        };
        tokio::join!(
            self.keep_copies(),
            catch_up,
            self.feed.witness.keep(|path| async { self.core.ledger.read(path).await.ok() })
        );
    }

    /// Does some `work` for each other gateway, for as long as the pool file has its seat. Never returns.
    async fn with_each_other<F: Future<Output = ()>>(&self, work: impl Fn(u16) -> F) {
        let work = &work;
        let for_seat = |peer: u16| async move {
            loop {
                self.keyring.seated(Role::Gateway, peer.into()).await;
                tokio::select! {
                    () = work(peer) => {}
                    _ = self.keyring.until(|pool| pool.gateways.len() <= peer.into()) => {}
                }
            }
        };
        let others = (0..GATEWAYS_MAX as u16).filter(|it| *it != self.book.gateway);
        join_all(others.map(for_seat)).await;
    }

    /// Keeps taking what `peer` knows, for ever. If that one is serving, so can this one.
    async fn follow_peer(self: &Arc<Self>, peer: u16) {
        loop {
            let question = Question::Roster(self.core.roster().version);
            if let Some(briefing) = self.ask(peer, question).await {
                self.take_briefing(briefing).await;
            }
            sleep(ASK_EVERY).await;
        }
    }

    async fn take_briefing(&self, briefing: Briefing) {
        let Briefing { is_serving, mut roster, time, date_ms, flags, taints, revoked, pool } =
            briefing;
        self.keyring.swap_pool(pool);
        roster.iter_mut().for_each(|it| show_unsaved(&revoked, it));
        if !self.heed(&flags) || roster.as_ref().is_some_and(|it| !self.proves_flags(it)) {
            tracing::error!(
                "another gateway tells of flags that no verifier signed; replace its key"
            );
        } else if self.take_revocations(revoked, roster.as_mut()).await && is_serving {
            if self.is_behind() && !self.core.has_lease() {
                self.keyring.follow_date(date_ms);
            }
            if let Some(mut time) = time {
                // No true one is ahead of the date.
                time.horizon_ms = time.horizon_ms.min(self.keyring.date_ms());
                self.book.with(|book, now_ms| book.handle_peers_time(now_ms, time));
            }
            self.book.with(|book, _| taints.iter().for_each(|it| book.hear(it)));
            self.core.ledger.adopt(roster);
            self.core.ledger.believe_roster();
        }
    }

    /// Takes those that a peer has `said`, or has on its `roster`, and that are rightly signed. The roster is
    /// left with none but this gateway's own. False if they are too many to check at once, as a thief's may be.
    async fn take_revocations(&self, said: Signed, roster: Option<&mut Roster>) -> bool {
        let mut listed = roster.map(|it| &mut Arc::make_mut(&mut it.register).revoked);
        let said = said.into_iter().chain(listed.as_deref().cloned().unwrap_or_default());
        let (keyring, began) = (self.keyring.clone(), Instant::now());
        let check = move || {
            let (pool, known) = (keyring.pool(), &keyring.revocations);
            said.filter(|(serial, _)| !known.contains(*serial)).all(|(serial, signature)| {
                if Ban::Revocation(serial, signature).is_from(&pool) {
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
        self.core.ledger.adopt(None);
        are_checked
    }

    /// In each outage, takes what only `peer` has heard from the ledger, such as that somebody has joined.
    async fn follow_updates(self: &Arc<Self>, peer: u16) {
        loop {
            sleep(ASK_EVERY).await;
            // While the roster goes on changing, this would keep undoing the way back to the ledger.
            if self.core.has_lease() || self.core.ledger.is_answered.load(Relaxed) {
                continue;
            }
            let updates: Option<Vec<SignedUpdate>> =
                self.ask(peer, Question::Updates(self.core.roster().version)).await;
            let Some(updates) = updates.filter(|it| !it.is_empty()) else { continue };
            let (own, heard_ms) = (self.core.roster(), self.core.ledger.updates.lock().heard_ms);
            let evidence = self.keyring.pool().evidence;
            let advanced = spawn_blocking(move || {
                let mut roster = Roster::clone(&own);
                updates.into_iter().for_each(|it| it.advance(&mut roster, evidence, heard_ms));
                Some(roster).filter(|it| it.version > own.version)
            });
            if let Ok(Some(roster)) = advanced.await {
                self.book.add_flags(&roster.flags);
                self.core.ledger.adopt(Some(roster));
            }
        }
    }

    /// Whether the verifiers signed for everybody whom a peer's `roster` calls flagged.
    fn proves_flags(&self, roster: &Roster) -> bool {
        let mut flagged = roster.members.values().filter(|it| it.standing == Standing::Flagged);
        self.heed(&roster.flags)
            && self
                .book
                .with(|book, _| flagged.all(|it| book.flags().iter().any(|flag| it.has(flag))))
    }
}

/// Puts the revocations that a peer has `said`, and that the ledger lacks, among the standings on its `roster`. Those
/// need no proof, which a true one lacks if format 2 has replaced its issuer, and last only until the ledger is heard.
fn show_unsaved(said: &Signed, Roster { members, register, .. }: &mut Roster) {
    let unsaved = said.iter().filter(|(serial, _)| !register.revoked.contains_key(serial));
    let unsaved = Signed::from_iter(unsaved.take(UNSAVED_MAX).map(|(serial, by)| (*serial, *by)));
    for member in members.values_mut().filter(|it| it.standing == Standing::Serving) {
        let binding = register.bound.get(&member.invitation);
        if binding.is_some_and(|it| register.puts_out(&unsaved, it.terms)) {
            member.standing = Standing::Revoked;
        }
    }
}
