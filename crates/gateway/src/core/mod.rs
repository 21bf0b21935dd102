//! The shell around a gateway's [`Dispatcher`](hearthmesh_dispatch::Dispatcher): links, timers and disk.
//!
//! A [`Core`] holds the dispatcher, and what is known of volunteers, attempts and answers. Sessions (`driver`) drive
//! it directly. The other parts are wired here: each gets only the handles that it needs, and none imports this module.

mod auditing;
mod canaries;
mod driver;
mod held;
mod load;
mod making;
mod private;
mod state;
mod stopping;

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use futures::future::OptionFuture;
use hearthmesh_dispatch::{CheckError, Payload, RecentInputs, SessionError};
use hearthmesh_host::{
    Client, Trusted,
    operator::{Role, UserId},
};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, GATEWAYS_MAX, PublicKey, Roster, VolunteerId, encode, message::ToGateway,
};
use hearthmesh_transport::Endpoint;
use hearthmesh_trust::{AnswerId, Commit, Label, RunId};
use parking_lot::Mutex;

use self::{
    canaries::Canaries,
    driver::{Output, Request},
    private::Private,
    state::{Core, State},
};
use super::{
    answers::{AnswerBook, Entry},
    audits::records::Draft,
    caches::{
        self,
        moves::{Moves, Spoil},
        prefixes::Prefixes,
    },
    generator::Generator,
    handler::{GatewayHandler, Replier},
    language::Completions,
    ledger::{self, Ledger},
    members::{Crew, Members},
    served::{Caller, Counters, Health, Served},
};

const CHECK_POLL: Duration = Duration::from_millis(50);
/// Each failure takes a volunteer that came under suspicion while the answer was being made.
const MAKINGS_MAX: usize = 6;

/// What the HTTP API asks of a gateway. Any of its futures but `generate` may be dropped.
pub(super) struct Gateway {
    pub(super) ledger: Arc<Ledger>,
    pub(super) members: Members,
    core: Arc<Core>,
    canaries: Canaries,
    private: Private,
    moves: Arc<Moves>,
    prefixes: Arc<Prefixes>,
    recent: Mutex<RecentInputs>,
    endpoint: Endpoint,
    /// For each seat that there can be, since a cell may be added at any time.
    gateways: Vec<Client>,
}

impl Gateway {
    pub(super) fn new(
        node: Trusted,
        (index, incarnation): (u16, u64),
        endpoint: Endpoint,
        book: Arc<AnswerBook>,
        (canary_share, completions): (f64, Option<Arc<Completions>>),
    ) -> Result<Arc<Self>> {
        let core = Core::new(node, (index, incarnation), Roster::default(), &endpoint, book);
        let canaries = Canaries::new(core.clone(), canary_share, completions.clone())?;
        let (members, to_tidy, to_spoil) = (core.members(), core.clone(), core.clone());
        let for_ledger = ledger::Handles {
            node: core.node.clone(),
            book: core.book.clone(),
            members: members.clone(),
            auditors: core.auditors.clone(),
            signals: core.signals.clone(),
            tidy: Box::new(move || to_tidy.tidy()),
        };
        let for_caches = Arc::new(caches::Handles {
            node: core.node.clone(),
            members: members.clone(),
            auditors: core.auditors.clone(),
            reference: canaries.reference.clone(),
            turns: core.turns.clone(),
        });
        let spoil: Spoil =
            Box::new(move |turn, taint| to_spoil.lock().records.taint_moved_caches(turn, taint));
        let gateway = Arc::new(Self {
            ledger: Ledger::new(for_ledger, (index, incarnation), &endpoint)?,
            members,
            prefixes: Prefixes::new(for_caches.clone(), completions),
            private: Private::new(&core, canaries.reference.clone()),
            canaries,
            moves: Moves::new(
                for_caches,
                (index, core.book.clone(), spoil),
                &endpoint,
                canary_share,
            ),
            recent: Mutex::default(),
            gateways: (0..GATEWAYS_MAX)
                .map(|seat| Client::new(&endpoint, &core.node, Role::Gateway, seat))
                .collect(),
            endpoint,
            core,
        });
        gateway.ledger.adopt(None);
        Ok(gateway)
    }

    /// Takes links, and begins its standing work.
    pub(super) fn start(self: &Arc<Self>, replier: Replier) -> Result<()> {
        let (core, ledger) = (self.core.clone(), self.ledger.clone());
        let this = self.clone();
        let handler = GatewayHandler {
            node: core.node.clone().into(),
            book: core.book.clone(),
            members: self.members.clone(),
            flights: core.flights.clone(),
            ledger: ledger.clone(),
            moves: self.moves.clone(),
            replier,
        };
        self.endpoint.serve(Arc::new(handler));
        tokio::spawn(async move {
            tokio::join!(
                ledger.keep(),
                this.canaries.keep(),
                this.moves.keep_telling(),
                core.watch_auditors(),
                core.node.keyring.keep_telling(|| core.lock().crew.presences.links())
            )
        });
        Ok(())
    }

    /// Has volunteers hold these `texts`, for all users whose prompts begin with one.
    pub(super) fn share_prefixes(&self, texts: Vec<String>) {
        let prefixes = self.prefixes.clone();
        tokio::spawn(async move { prefixes.keep(texts).await });
    }

    /// Runs the stand-in's one step. An answer that is known to be tainted is made again.
    pub(super) async fn infer(
        &self,
        caller: Caller,
        prompt: Tensor,
    ) -> Result<(Tensor, Served), SessionError> {
        let digest = self.core.node.pool.verification.then(|| Digest::of(&prompt));
        for _ in 0..MAKINGS_MAX {
            let repeat = digest.is_some_and(|digest| self.recent.lock().note(&digest.hash));
            let (draft, mut output) = (Draft::new(caller.user, &self.core.book), Output::default());
            let request = Request {
                payload: Payload { repeat, ..caller.into() },
                prompt: prompt.clone(),
                turn: ((0, 0), &[]),
                thread: &Default::default(),
                earlier: None,
                prefixes: Default::default(),
                draft: &draft,
                is_hurried: true,
            };
            let ended = self.canaries.infer(request, &mut output).await;
            let is_fit = ended.is_err() || self.await_fitness(&draft, &output).await;
            let mut served = self.close(&draft, [ended])?;
            if self.accept(&mut served.entry, is_fit) {
                return Ok((output.0.ok_or(SessionError::Failed)?, served));
            }
        }
        Err(SessionError::Failed)
    }

    /// Whether `draft` may be handed over. Nothing is made again for a `user` who has hung up.
    async fn await_fitness(&self, draft: &Draft<'_>, user: &dyn Generator) -> bool {
        loop {
            if let Some(is_fit) = draft.is_fit(&self.core.lock().crew.dispatcher) {
                return is_fit;
            }
            if tokio::time::timeout(CHECK_POLL, user.cancelled()).await.is_ok() {
                return true;
            }
        }
    }

    /// An answer that is cancelled after its first token is served as far as it got.
    fn close(
        &self,
        draft: &Draft<'_>,
        sessions: impl IntoIterator<Item = Result<(), SessionError>>,
    ) -> Result<Served, SessionError> {
        let served = self
            .core
            .decide(|it, now_ms| draft.close(&mut it.records, &mut it.crew.dispatcher, now_ms));
        match sessions
            .into_iter()
            .filter_map(Result::err)
            .find(|why| *why != SessionError::Cancelled)
        {
            Some(why) => Err(why),
            None => served.ok_or(SessionError::Cancelled),
        }
    }

    /// Labels a closed answer that nobody has seen, and says whether it may go out. If not, it is withdrawn.
    /// That is one step, so no verdict can come between the two.
    fn accept(&self, entry: &mut Entry, is_fit: bool) -> bool {
        entry.was_found_fit = is_fit && self.core.book.peek(&entry.receipt) != Label::Tainted;
        entry.was_found_fit
    }

    /// Ends an answer, and gives the label for its response. However long ago it was computed, nothing vouches
    /// for it in an outage, which nothing else may have noticed yet if the gateway has stalled.
    pub(super) fn hand_over(&self, entry: &Entry) -> Label {
        entry.reveal();
        self.members.decide(|Crew { dispatcher, .. }, now_ms| {
            let is_auditing = dispatcher.is_auditing(now_ms);
            match self
                .core
                .book
                .with(|it, now_ms| it.hand_over(now_ms, &entry.receipt, is_auditing))
            {
                Label::Checked if !dispatcher.has_lease(now_ms) => Label::Unverified,
                // The taint has come just too late to have the answer made again.
                Label::Tainted if entry.was_found_fit => Label::Unverified,
                label => label,
            }
        })
    }

    /// The ledger has all that the answer book knew `at` that moment.
    pub(super) fn note_committed(&self, at: Instant, commit: Commit) {
        let at_ms = at.saturating_duration_since(self.core.started.into_std()).as_millis() as u64;
        self.members.decide(|Crew { dispatcher, .. }, _| {
            dispatcher.handle_labels_committed(at_ms, commit == Commit::Overruled);
            dispatcher.handle_reopened();
        });
        self.core.committed.notify_waiters();
    }

    /// See [`Book::vouches_for`](hearthmesh_trust::Book::vouches_for).
    pub(super) fn vouches_for(&self, run: RunId, answer: AnswerId) -> bool {
        // A gateway that has stalled may have yet to notice that its draws have gone to others.
        self.core.decide(|state, now_ms| state.crew.dispatcher.is_auditing(now_ms));
        self.core.book.with(|book, _| book.vouches_for(run, answer))
    }

    /// Starts to recompute every hop of an answer. The outcome goes into the answer book, and so does a refusal.
    /// What canaries displaced is computed again. They are checked too, and it waits for that, whatever is found of them.
    pub(super) fn check_in_full(&self, answer: u64) -> Result<(), CheckError> {
        let (core, asked) = (self.core.clone(), Instant::now());
        let begun = core.decide(|State { crew: Crew { dispatcher, .. }, records, .. }, _| {
            let serials = records.attempts_of(answer).ok_or(CheckError::TooOld)?.to_vec();
            core.auditors.suffice().then_some(()).ok_or(CheckError::Unable)?;
            let mut canaries = records.canaries_of(answer).to_vec();
            let again = records.displaced.begin_check(answer);
            (again.is_some() || canaries.is_empty()).then_some(()).ok_or(CheckError::TooOld)?;
            serials.iter().try_for_each(|it| dispatcher.check_in_full(*it))?;
            canaries.retain(|it| dispatcher.check_in_full(*it).is_ok());
            Ok((serials, canaries, again))
        });
        core.book
            .with(|book, now_ms| book.note_check(now_ms, answer, begun.as_ref().err().copied()));
        let (serials, canaries, again) = begun?;
        tokio::spawn(async move {
            let (book, computers) =
                ((&*core.book, &core.committed), (&core.node.model, &*core.auditors));
            let is_right = OptionFuture::from(again.map(|it| it.run(book, computers))).await;
            let endings = loop {
                // An audit marks a real answer as it ends. A displaced one is marked here, and must be no later.
                let pause = if canaries.is_empty() { CHECK_POLL } else { asked.elapsed() / 200 };
                tokio::time::sleep(pause.min(CHECK_POLL)).await;
                let (dispatcher, waited_ms) =
                    (&core.lock().crew.dispatcher, asked.elapsed().as_millis() as u64);
                if canaries.iter().all(|it| dispatcher.has_canarys_check_ended(*it, waited_ms))
                    && let Some(all) = serials.iter().map(|it| dispatcher.full_check(*it)).collect()
                {
                    break Result::<(), _>::from_iter::<Vec<_>>(all);
                }
            };
            if is_right == Some(Some(true)) {
                core.lock().records.mark_computed_again(answer);
            }
            let endings =
                endings.and(is_right.map_or(Ok(()), |it| it.map(drop).ok_or(CheckError::Unable)));
            // A mark hides this. If all passed and there is none, an early attempt was forgotten meanwhile.
            let failure = endings.err().or(Some(CheckError::TooOld));
            core.book.with(|book, now_ms| book.note_check(now_ms, answer, failure));
        });
        Ok(())
    }

    /// The last stage's output by the reference alone. None with no auditor.
    pub(super) async fn reference(&self, user: UserId, input: Tensor) -> Option<Tensor> {
        let everybody = (rand::random::<u16>().into(), &[][..]);
        self.core
            .auditors
            .reference(everybody, input, (self.core.node.pool.stages, Some(user.0)))
            .await
    }

    pub(super) async fn ask_gateway(
        &self,
        gateway: u16,
        question: Bytes,
        limit: Duration,
    ) -> Option<Bytes> {
        let peer = self.gateways.get(usize::from(gateway))?;
        peer.call(encode(&ToGateway::Question(question)), limit).await
    }

    /// The ledger's verdict blames `volunteer`, which gets no work from now on, whatever the roster says.
    pub(super) fn bar(&self, volunteer: PublicKey) {
        self.core.decide(|state, _| state.crew.dispatcher.handle_flag(volunteer));
    }

    pub(super) fn has_lease(&self) -> bool {
        self.members.has_lease()
    }

    pub(super) fn roster(&self) -> Arc<Roster> {
        self.members.roster()
    }

    /// See [`Members::online`].
    pub(super) fn online(
        &self,
        ids: impl IntoIterator<Item = VolunteerId>,
    ) -> HashSet<VolunteerId> {
        self.members.online(ids)
    }

    /// See [`Members::unreachable`].
    pub(super) fn unreachable(
        &self,
        ids: impl IntoIterator<Item = VolunteerId>,
    ) -> HashSet<VolunteerId> {
        self.members.unreachable(ids)
    }

    /// See [`Members::at_work`].
    pub(super) fn at_work(&self) -> Vec<usize> {
        self.members.at_work(self.core.node.pool.stages)
    }

    pub(super) fn uptime(&self, volunteer: &PublicKey) -> Option<Duration> {
        self.core.lock().crew.presences.uptime(volunteer)
    }

    pub(super) fn health(&self) -> Health {
        // That takes the reporter's lock, whose holder may be waiting for the core's.
        let batches_waiting = self.ledger.batches_waiting();
        let (dispatcher, now_ms) = (&self.core.lock().crew.dispatcher, self.core.now_ms());
        Health {
            lease: dispatcher.has_lease(now_ms),
            auditors: self.core.auditors.ready(),
            is_held_up: dispatcher.is_held_up(now_ms),
            audit_lag: Duration::from_millis(dispatcher.audit_lag_ms(now_ms)),
            reachable: dispatcher.volunteers().reachable(),
            quarantined: dispatcher.volunteers().in_quarantine().collect(),
            batches_waiting,
        }
    }

    /// The floor's K for most users, or 0 if there is no floor, and whether auditors are too few.
    pub(super) fn floor(&self) -> (f64, bool) {
        let Some(reference) = &self.canaries.reference else { return (0.0, false) };
        (reference.floors.terms.load().multiples.common(), reference.is_at_cap())
    }

    pub(super) fn counters(&self) -> Counters {
        let (state, traffic) = (self.core.lock(), self.endpoint.traffic());
        let unsent = usize::from(state.crew.dispatcher.next_batch_ms().is_some());
        let (backlog, counters) = (state.crew.dispatcher.audit_backlog(), state.counters);
        // The reporter's lock is never taken under the core's.
        drop(state);
        let pending = backlog + unsent + self.ledger.batches_waiting();
        Counters { audits_pending: pending as u64, traffic, ..counters }
    }
}
