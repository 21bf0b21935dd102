//! How a gateway catches up after a start, and where its answer book's news is copied.
//!
//! Invariant: it takes no token and welcomes no volunteer until its roster is the ledger's, or a peer's,
//! or its own from a disk that has not gone back. In those last cases it has still asked its peers first,
//! and the auditors and verifiers for their flags and revocations. A peer's word is taken for no flag and no
//! revocation, and for the rest of its roster only until the ledger is heard. From then on it takes from peers
//! only what the verifiers have signed.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::Request,
    http::{StatusCode, header::AUTHORIZATION},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::future::{OptionFuture, join_all};
use hearthmesh_protocol::{
    AnswerUpdate, Report, Roster, SignedUpdate, Standing, decode, encode, message::ToKeeper,
};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    openai::Refusal,
    peers::{BEHIND, Briefing, Footing, Peers, Question},
    state::Shared,
};
use crate::{
    gateway::{
        answers::{Key, News, NewsPage, as_updates},
        date_ms,
    },
    http::Problem,
};

/// So long a request waits for a gateway that has just started.
const CATCH_UP_WAIT: Duration = Duration::from_secs(4);
/// A gateway with a good disk waits no longer for its peers. Later there is time for a slow link.
const FIRST_ASK_WAIT: Duration = Duration::from_millis(1_500);
/// The ledger's word is better, and mostly comes within this.
const LEDGER_FIRST: Duration = Duration::from_millis(300);
const ASK_WAIT: Duration = Duration::from_secs(8);
/// A look-up may be waiting for an auditor or a verifier.
const KEEPER_WAIT: Duration = Duration::from_millis(1_500);
const ASK_EVERY: Duration = Duration::from_millis(500);
const PIN_EVERY: Duration = Duration::from_millis(100);
/// The operator is waiting.
const PIN_WAIT: Duration = Duration::from_secs(3);

/// Refuses whatever depends on the roster while that cannot be believed.
pub async fn hold_back(api: Shared, request: Request, next: Next) -> Response {
    let path = request.uri().path();
    let is_held = api.peers.is_behind()
        && (request.headers().contains_key(AUTHORIZATION) || path.starts_with("/v1/volunteers"));
    if is_held {
        let mut footing = api.peers.footing.subscribe();
        if timeout(CATCH_UP_WAIT, footing.wait_for(|it| *it > Footing::Behind)).await.is_err() {
            let problem = Problem::unavailable(BEHIND);
            api.tally.refused(&problem);
            let is_openai =
                ["completions", "comparisons", "/v1/models"].iter().any(|it| path.contains(it));
            return if is_openai {
                Refusal(problem).into_response()
            } else {
                problem.into_response()
            };
        }
    }
    next.run(request).await
}

impl Peers {
    /// Catches up, and keeps the book's copies, for ever.
    pub async fn keep(self: Arc<Self>) {
        let this = &self;
        let keepers = (0..self.book.keepers()).map(async |keeper| {
            let is_ledger = keeper == this.book.gateway;
            let lone = keeper.checked_sub(this.gateways).map(usize::from);
            let send = async |news| match lone {
                Some(at) => {
                    let call =
                        ToKeeper::Keep(this.book.for_lone_keeper(&news), this.book.recent_from());
                    this.core.ask_keeper::<()>(at, call, KEEPER_WAIT).await.is_some()
                }
                None if is_ledger => this.tell_ledger(news).await,
                None => this.ask(keeper, Question::Keep(news)).await == Some(true),
            };
            let fetch = async |after| match lone {
                Some(at) => {
                    let limit = if after == (0, 0) { KEEPER_WAIT } else { ASK_WAIT };
                    let page = this.core.ask_keeper(at, ToKeeper::Page(after), limit).await?;
                    Some(this.book.read_lone_page(page))
                }
                None if is_ledger => this.ask_ledger(after).await,
                None => this.ask(keeper, Question::News(after)).await,
            };
            let (book, own) = (&this.book, this.book.gateway);
            let run = async |it| match lone {
                Some(at) => this.core.ask_keeper(at, ToKeeper::Run(own, it), KEEPER_WAIT).await,
                None => this.ask(keeper, Question::Run(own, it)).await,
            };
            tokio::join!(book.copy_to(keeper, send), book.recover_from(keeper, fetch, run))
        });
        let catch_up = async {
            tokio::select! {
                () = self.core.ledger.heard() => self.rest_on(Footing::Ledger),
                () = self.follow_peers() => {}
            }
            let peers = (0..self.gateways).filter(|it| *it != self.book.gateway);
            join_all(peers.map(|peer| self.follow_updates(peer))).await;
        };
        tokio::join!(catch_up, join_all(keepers), self.pin_bars(), self.share_bars());
    }

    /// Sooner than the roster is saved. If they cannot be, it is right that the disk should be behind.
    async fn pin_bars(&self) {
        let mut pinned = (0, 0);
        loop {
            sleep(PIN_EVERY).await;
            // Neither count ever falls while the gateway runs.
            let count = self.bars();
            if count == pinned {
                continue;
            }
            let (pin, flags) = (self.book.pin.clone(), self.book.flags());
            let revocations = self.keyring.revocations.all();
            tokio::join!(self.keyring.revocations.are_saved(), self.book.flush(ASK_WAIT));
            let pinning = spawn_blocking(move || {
                pin.update(|it| {
                    it.flags.extend(flags);
                    it.revocations.extend(revocations);
                })
            });
            if pinning.await.is_ok_and(|is_pinned| is_pinned) {
                pinned = count;
                self.pinned_revocations.send_replace(count.1);
            }
        }
    }

    /// Waits until no start can find a pin that lacks the revocations so far. False if that takes too long.
    pub(super) async fn are_revocations_pinned(&self) -> bool {
        let (count, mut pinned) = (self.bars().1, self.pinned_revocations.subscribe());
        timeout(PIN_WAIT, pinned.wait_for(|it| *it >= count)).await.is_ok()
    }

    fn rest_on(&self, footing: Footing) {
        if footing > Footing::Behind {
            self.footing.send_modify(|it| *it = footing.max(*it));
            self.core.ledger.believe_roster();
        }
    }

    async fn follow_peers(&self) {
        let has_pin = self.book.pin.at_start.roster.is_some();
        let own = if self.core.has_whole_disk { Footing::Disk } else { Footing::Behind };
        let (mut limit, mut gathering) = (FIRST_ASK_WAIT, Some(self.gather_bars()));
        sleep(LEDGER_FIRST).await;
        loop {
            let question = encode(&Question::Roster(self.core.roster().version));
            let peers = (0..self.gateways).filter(|it| *it != self.book.gateway);
            let replies = peers.map(|peer| self.core.ask_gateway(peer, question.clone(), limit));
            let mut best = Footing::Behind;
            let gathered = OptionFuture::from(gathering.take());
            let replies = tokio::join!(join_all(replies), gathered).0.into_iter().flatten();
            for Briefing { footing, mut roster, flags, revoked } in
                replies.flat_map(|it| decode(&it))
            {
                if !self.heed(&flags) || roster.as_ref().is_some_and(|it| !self.proves_flags(it)) {
                    tracing::error!(
                        "another gateway tells of flags that no verifier signed; replace its key"
                    );
                    continue;
                }
                if self.take_revocations(revoked, roster.as_mut()).await {
                    self.core.adopt(roster);
                    best = best.max(footing);
                }
            }
            // With no pin it cannot tell what a peer lacks that has only its disk to go by.
            let lent = if has_pin || best == Footing::Ledger { best } else { own };
            self.rest_on(own.max(lent));
            limit = ASK_WAIT;
            sleep(ASK_EVERY).await;
        }
    }

    /// In each outage, takes what only `peer` has heard from the ledger, such as that somebody has joined.
    async fn follow_updates(self: &Arc<Self>, peer: u16) {
        loop {
            sleep(ASK_EVERY).await;
            if self.core.has_lease() {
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
                self.core.adopt(Some(roster));
            }
        }
    }

    /// Whether the verifiers signed for everybody whom a peer's `roster` calls flagged.
    fn proves_flags(&self, roster: &Roster) -> bool {
        let mut flagged = roster.members.values().filter(|it| it.standing == Standing::Flagged);
        self.heed(&roster.flags)
            && flagged.all(|it| self.book.flags_of(&[it.holder()]).iter().any(|flag| it.has(flag)))
    }

    async fn tell_ledger(&self, news: News) -> bool {
        let report = Report::AnswerUpdates(as_updates(&news), self.book.recent_from());
        self.core.ledger.submit(report).await.is_ok()
    }

    async fn ask_ledger(&self, (serial, incarnation): Key) -> Option<NewsPage> {
        let (path, asked_ms) = (format!("/v1/answer-updates/{serial}/{incarnation}"), date_ms());
        let page =
            self.core.ledger.read(path).await.ok().filter(|it| it.status == StatusCode::OK)?;
        let (updates, founded_ms): (Vec<AnswerUpdate>, Option<u64>) = decode(&page.body).ok()?;
        // A pool that has had no volunteer yet has given no answer yet.
        self.book.note_founding(founded_ms.unwrap_or(asked_ms));
        // A taint may have been shown on a verdict alone.
        self.feed.has_caught_up().await.then(|| updates.into())
    }
}
