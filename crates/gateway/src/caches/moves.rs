//! Moves a parked turn to the gateway that gets its conversation's next request.
//!
//! Each gateway tells the others two [fingerprints](Fingerprint) of every prompt that it takes on. One that
//! finds such a fingerprint in a new prompt asks for that turn, and parks it as if it were its own. So no
//! request leaves the gateway that it came to, and a first turn waits for nobody.
//!
//! Invariants:
//! - A turn is given only to a gateway that shows its tokens, and only on the terms on which a later turn
//!   could follow it here. A canary's moves like any other, and auditors' caches of its user's
//!   answer go with it, if they are near. The next turn's floor then counts only its new rows, whichever it is.
//! - A turn whose caches cannot move still does, so its conversation keeps its coin and a canary its made-up tokens.
//! - A taint follows the caches to the gateway that has taken them. That one names its answers on them to all who
//!   had them before, so those are tainted even if it has restarted.
//! - A gateway that does not answer costs one wait, and then a replay for each of its conversations.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_dialects::reach::{Guard, Reach};
use hearthmesh_dispatch::{
    CLAIMS_EVERY_MS, CacheClaim, Departure, Dispatcher, HAND_ON_WITHIN_MS, MovedTurn, Unmoved,
};
use hearthmesh_host::{Client, operator::Role};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{RequestId, decode, encode, message::ToGateway};
use hearthmesh_transport::Endpoint;
use hearthmesh_trust::{AnswerId, RunId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep, timeout},
};

use super::{
    Handles,
    moved_taints::MovedTaints,
    turns::{Fingerprint, Owner, Parked, fingerprint_index, rows_to_match},
};
use crate::{
    answers::AnswerBook,
    members::Crew,
    reference::{Kept, MovedCaches},
    shard::{
        caches_taint::{CachesTaint, Giver, ToGivers},
        exchange::{Exchange, REUSED_ROWS_MIN},
    },
};

/// Another gateway has so long to answer, and the time that a turn's tensor takes on a slow line.
const CALL_TIMEOUT: Duration = Duration::from_millis(750);
const SLOW_LINE_BYTES_PER_S: f64 = 20e6;
/// Fingerprints go to each gateway at most so often, and taints are looked for at least so often.
const TELL_EVERY: Duration = Duration::from_millis(20);
const TAINTS_EVERY: Duration = Duration::from_millis(250);
/// How often a turn that cannot move yet is asked for.
const ASK_EVERY: Duration = Duration::from_millis(20);
/// Between so many and twice as many fingerprints are remembered.
const HOLDERS_KEPT: usize = 1 << 19;
/// The most that wait for one gateway.
const UNTOLD_MAX: usize = 1 << 14;
/// Some 40 kB.
const HEIRS_IN_A_CALL: usize = 1_024;

/// What one gateway says to another.
#[derive(Serialize, Deserialize)]
enum Call {
    /// It has taken on prompts with these fingerprints, and these turns that it gave are tainted.
    News(Vec<Fingerprint>, Vec<RequestId>),
    /// It wants the turn that this prompt follows, has this share of canaries, and says whether it would ask again. The
    /// reply is a `Result<Given, Unmoved>`.
    Give(Owner, Vec<u32>, Reach, f64, bool),
    /// It has made each of these answers on the caches of that turn, which the other gave away. The reply is the
    /// other's [`RunId`], and whether it takes each.
    Heirs(Vec<(RequestId, AnswerId)>),
    /// Its answers are waiting for these rows of volunteers' caches.
    Claims(Vec<CacheClaim>),
}

/// A parked turn on its way, cut to the rows that it has in common with the next.
#[derive(Serialize, Deserialize)]
struct Given {
    rows: usize,
    turns: u32,
    prefix_rows: usize,
    guard: Guard,
    made_up: Option<(Vec<u32>, Tensor)>,
    /// None if it is tainted, too old or not yet settled.
    caches: Option<GivenCaches>,
    /// The auditors that might have its user's rows, were it a canary; none if those could be gone. And where
    /// they are, if it is one.
    auditors: Option<Vec<usize>>,
    kept: Option<MovedCaches>,
}

/// What its volunteers have.
#[derive(Serialize, Deserialize)]
struct GivenCaches {
    turn: MovedTurn,
    /// The last stage's.
    output: Tensor,
    dithers: Vec<u64>,
    /// All who have had them so far.
    givers: Vec<Giver>,
}

/// Taints the attempts on the caches of a turn that was moved here.
pub(crate) type Spoil = Box<dyn Fn(RequestId, &Arc<CachesTaint>) + Send + Sync>;

pub(crate) struct Moves {
    handles: Arc<Handles>,
    index: u16,
    book: Arc<AnswerBook>,
    spoil: Spoil,
    /// A conversation keeps its coin, so it moves only between gateways that have the same.
    canary_share: f64,
    /// Every gateway, this one too.
    peers: Vec<Peer>,
    /// Which gateway last told of each fingerprint: the newer ones, and then the older.
    holders: Mutex<[HashMap<Fingerprint, Holder>; 2]>,
    taints: Mutex<MovedTaints>,
    /// Those of the turns that it has given away, for as long as an attempt here has them.
    given_taints: Mutex<HashMap<RequestId, Weak<CachesTaint>>>,
    to_givers: ToGivers,
    for_givers: tokio::sync::Mutex<mpsc::UnboundedReceiver<(Giver, AnswerId)>>,
}

#[derive(Clone, Copy)]
struct Holder {
    gateway: u16,
    /// What it had told is of no use once it has [fallen silent](Outbox::silences) again.
    silences: u32,
}

struct Peer {
    client: Client,
    outbox: Mutex<Outbox>,
    news_due: Notify,
}

#[derive(Default)]
struct Outbox {
    untold: Vec<Fingerprint>,
    /// See [`Call::Heirs`]. Oldest first.
    heirs: Vec<(Giver, AnswerId)>,
    /// The turns that it was given, for as long as one may yet be tainted.
    given: Vec<(RequestId, Arc<CachesTaint>)>,
    /// How often it has not answered a call for a turn.
    silences: u32,
}

impl Moves {
    pub(crate) fn new(
        handles: Arc<Handles>,
        (index, book, spoil): (u16, Arc<AnswerBook>, Spoil),
        endpoint: &Endpoint,
        canary_share: f64,
    ) -> Arc<Self> {
        let peer = |client| Peer { client, outbox: Mutex::default(), news_due: Notify::new() };
        let clients = Client::all(endpoint, &handles.node, Role::Gateway);
        let peers = clients.into_iter().map(peer).collect();
        let (to_givers, for_givers) = mpsc::unbounded_channel();
        Arc::new(Self {
            handles,
            index,
            book,
            spoil,
            canary_share,
            peers,
            holders: Mutex::default(),
            taints: Mutex::default(),
            given_taints: Mutex::default(),
            to_givers,
            for_givers: for_givers.into(),
        })
    }

    /// Brings the turn that `prompt` follows here, if another gateway has it.
    pub(crate) async fn bring(&self, owner: Owner, prompt: &[u32], reach: &Reach) {
        if self.others().next().is_none() {
            return;
        }
        let (fingerprints, known) = {
            let turns = self.handles.turns.lock();
            let known =
                turns.find(owner, prompt, reach).map(|it| fingerprint_index(it.rows as usize));
            (turns.fingerprints(owner, &prompt[..prompt.len() - 1]), known)
        };
        let from = known.map_or(0, |index| index + 1);
        let open = fingerprints.len().min(reach.opening() / REUSED_ROWS_MIN);
        // Whether an opening is brought must not depend on a guess at what follows it.
        if let Some(by_signs) = reach.by_signs()
            && let Some(peer) = self.holder(&fingerprints[from.max(open)..])
            && self.fetch(peer, owner, prompt, &by_signs).await.is_some()
        {
            return;
        }
        if let Some(peer) = self.holder(&fingerprints[from.min(open)..open]) {
            self.fetch(peer, owner, prompt, reach).await;
        }
    }

    /// Tells the others where to ask for the turn of `prompt`, of which so many tokens are a declared `prefix`.
    pub(crate) fn announce(&self, owner: Owner, prompt: &[u32], prefix: usize) {
        let fingerprints = self.handles.turns.lock().fingerprints(owner, prompt);
        let least = fingerprints.get(fingerprint_index(rows_to_match(prompt.len(), prefix)));
        for fingerprint in least.into_iter().chain(fingerprints.last()) {
            self.holders.lock().iter_mut().for_each(|holders| _ = holders.remove(fingerprint));
            for peer in self.others() {
                let untold = &mut peer.outbox.lock().untold;
                untold.truncate(UNTOLD_MAX);
                untold.push(*fingerprint);
                peer.news_due.notify_one();
            }
        }
    }

    /// The same once it has its `answer`, for a `prompt` that was too short to have a fingerprint.
    pub(crate) fn announce_answer(&self, owner: Owner, prompt: &[u32], answer: &[u32]) {
        if prompt.len() < REUSED_ROWS_MIN {
            let start = prompt.iter().chain(answer).take(REUSED_ROWS_MIN);
            self.announce(owner, &Vec::from_iter(start.copied()), 0);
        }
    }

    /// The reply to a `call` from this `gateway`.
    pub(crate) fn reply(&self, gateway: usize, call: &[u8]) -> Option<Bytes> {
        let peer = self.peers.get(gateway)?;
        match decode(call).ok()? {
            Call::Give(.., share, _) if share != self.canary_share => {
                Some(encode(&Err::<Given, _>(Unmoved::Never)))
            }
            Call::Give(owner, prompt, reach, _, can_wait) => {
                let given = self.handles.members.decide(|it, _| {
                    self.give(&mut it.dispatcher, peer, owner, (&prompt, &reach), can_wait)
                });
                Some(encode(&given))
            }
            Call::News(fingerprints, tainted) => {
                let silences = peer.outbox.lock().silences;
                self.note(Holder { gateway: gateway as u16, silences }, fingerprints);
                for turn in tainted {
                    let taint = self.taints.lock().of(turn);
                    (self.spoil)(turn, &taint);
                }
                Some(Bytes::new())
            }
            Call::Heirs(heirs) => {
                let taken = heirs.into_iter().map(|(turn, heir)| self.take_heir(turn, heir));
                Some(encode(&(self.book.run, Vec::from_iter(taken))))
            }
            Call::Claims(claims) => {
                let now_ms = self.handles.members.now_ms();
                self.handles.members.lock().dispatcher.handle_claims(
                    now_ms,
                    gateway as u16,
                    &claims,
                );
                Some(Bytes::new())
            }
        }
    }

    /// Says whether the ledger need not be told that an `heir` stands on the caches of `turn`.
    fn take_heir(&self, turn: RequestId, heir: AnswerId) -> bool {
        let taint = self.given_taints.lock().get(&turn).and_then(Weak::upgrade);
        taint.is_none_or(|taint| {
            let Crew { dispatcher, .. } = &*self.handles.members.lock();
            !taint.is_set()
                && taint.turns_in_audit(dispatcher).is_empty()
                && taint.add_heir(&self.book, heir)
        })
    }

    /// Sorts the answers on moved caches by who has to hear of them, for ever.
    async fn keep_naming_heirs(&self) {
        let mut for_givers = self.for_givers.lock().await;
        while let Some((giver @ Giver { gateway, turn, .. }, heir)) = for_givers.recv().await {
            if gateway == self.index {
                let reply = (self.book.run, vec![self.take_heir(turn, heir)]);
                note_told(&self.book, reply, &[(giver, heir)]);
            } else if let Some(peer) = self.peers.get(usize::from(gateway)) {
                let heirs = &mut peer.outbox.lock().heirs;
                heirs.truncate(UNTOLD_MAX);
                heirs.push((giver, heir));
                peer.news_due.notify_one();
            }
        }
    }

    async fn keep_claiming(&self) {
        let every = Duration::from_millis(CLAIMS_EVERY_MS);
        loop {
            let claims =
                self.handles.members.lock().dispatcher.review_claims(self.handles.members.now_ms());
            let peers = self.others().filter(|_| !claims.is_empty());
            let call = Call::Claims(claims.clone());
            tokio::join!(join_all(peers.map(|peer| peer.call(&call, every))), sleep(every));
        }
    }

    /// Tells the other gateways its news, for ever.
    pub(crate) async fn keep_telling(&self) {
        let forget = async {
            loop {
                sleep(TAINTS_EVERY).await;
                self.taints.lock().tidy();
                self.given_taints.lock().retain(|_, taint| taint.strong_count() > 0);
            }
        };
        tokio::join!(
            join_all(self.others().map(|peer| peer.keep_telling(&self.book))),
            self.keep_naming_heirs(),
            self.keep_claiming(),
            forget
        );
    }

    /// Those of this cell: no other can reach the volunteers that have a turn's caches.
    fn others(&self) -> impl Iterator<Item = &Peer> {
        let (own, pool) = (usize::from(self.index), &self.handles.node.pool);
        let others =
            pool.gateways_in(pool.gateways[own].cell).filter(move |(index, _)| *index != own);
        others.map(|(index, _)| &self.peers[index])
    }

    fn note(&self, holder: Holder, fingerprints: Vec<Fingerprint>) {
        let [newer, older] = &mut *self.holders.lock();
        for fingerprint in fingerprints {
            if newer.len() >= HOLDERS_KEPT {
                *older = std::mem::take(newer);
            }
            newer.insert(fingerprint, holder);
        }
    }

    /// Who has told of the last of these `fingerprints` that anybody has. It is asked only once for that.
    fn holder(&self, fingerprints: &[Fingerprint]) -> Option<&Peer> {
        let [newer, older] = &mut *self.holders.lock();
        let holder =
            fingerprints.iter().rev().find_map(|it| newer.remove(it).or(older.remove(it)))?;
        let peer = &self.peers[usize::from(holder.gateway)];
        (peer.outbox.lock().silences == holder.silences).then_some(peer)
    }

    async fn fetch(&self, peer: &Peer, owner: Owner, prompt: &[u32], reach: &Reach) -> Option<()> {
        let bytes = prompt.len() * self.handles.node.pool.width * size_of::<f32>();
        let limit = CALL_TIMEOUT + Duration::from_secs_f64(bytes as f64 / SLOW_LINE_BYTES_PER_S);
        let deadline = Instant::now() + Duration::from_millis(HAND_ON_WITHIN_MS);
        loop {
            let can_wait = Instant::now() < deadline;
            let call = Call::Give(owner, prompt.into(), reach.clone(), self.canary_share, can_wait);
            let Some(reply) = peer.call(&call, limit).await else {
                peer.outbox.lock().silences += 1;
                return None;
            };
            match decode::<Result<Given, Unmoved>>(&reply).ok()? {
                Ok(given) => return self.adopt(owner, prompt, given),
                Err(Unmoved::NotYet) if can_wait => sleep(ASK_EVERY).await,
                Err(_) => return None,
            }
        }
    }

    fn adopt(&self, owner: Owner, prompt: &[u32], given: Given) -> Option<()> {
        let Given { rows, turns, prefix_rows, guard, made_up, .. } = given;
        let tokens = prompt.get(..rows)?.to_vec();
        let is_whole =
            made_up.as_ref().is_none_or(|(all, first)| all.len() >= rows && self.fits(first));
        is_whole.then_some(())?;
        let exchange = given.caches.and_then(|caches| self.adopt_caches(caches, rows));
        let exchange =
            exchange.unwrap_or_else(|| Exchange::new(Departure::bygone(), Vec::new())).into();
        let reference = self.handles.reference.as_ref().filter(|reference| {
            let near = reference.near_seats();
            given.auditors.as_ref().is_some_and(|all| all.iter().all(|it| near.contains(it)))
        });
        let kept = reference
            .zip(given.kept)
            .and_then(|(reference, moved)| Kept::adopt(reference, owner.0, moved));
        self.handles.lock_turns().park_moved(Parked {
            user: owner,
            tokens,
            guard,
            rows_to_match: rows,
            prefix_rows,
            made_up,
            kept: kept.map(Arc::new),
            turns,
            is_unknown_to_auditors: reference.is_none(),
            exchange,
        });
        Some(())
    }

    fn fits(&self, rows: &Tensor) -> bool {
        rows.width() == self.handles.node.pool.width && rows.rows() > 0
    }

    /// None if this gateway cannot reach their route.
    fn adopt_caches(&self, caches: GivenCaches, rows: usize) -> Option<Exchange> {
        let GivenCaches { turn, output, dithers, givers } = caches;
        let stages = self.handles.node.pool.stages;
        (self.fits(&output) && output.rows() == rows && dithers.len() == stages).then_some(())?;
        let mut exchange = {
            let Crew { dispatcher, presences, .. } = &mut *self.handles.members.lock();
            let (number, departure) = dispatcher.adopt_turn(self.handles.members.now_ms(), turn)?;
            let contacts = presences.contacts(dispatcher.roster(), &departure);
            Exchange::new(departure, contacts).adopted(number, output, dithers)
        };
        exchange.transcript.taint = self.taints.lock().of(exchange.departure.request);
        exchange.transcript.taint.note_givers(givers, self.to_givers.clone());
        Some(exchange)
    }

    fn give(
        &self,
        dispatcher: &mut Dispatcher,
        peer: &Peer,
        owner: Owner,
        (prompt, reach): (&[u32], &Reach),
        can_wait: bool,
    ) -> Result<Given, Unmoved> {
        let mut turns = self.handles.lock_turns();
        let serial = turns.find(owner, prompt, reach).and_then(|it| it.parked.serial_to_follow());
        let turn = serial.map(|it| dispatcher.give_turn(self.handles.members.now_ms(), it));
        if can_wait && matches!(turn, Some(Err(Unmoved::NotYet))) {
            return Err(Unmoved::NotYet);
        }
        let reference = self.handles.reference.as_ref();
        let losses = reference.map_or(0, |it| it.losses());
        // One that moves on unused could outlast its caches.
        let is_own = !turns.has_moved(owner, prompt, reach);
        let (taken, reusable) = turns.take_with_caches(owner, (prompt, reach), losses);
        let (mut parked, rows) = taken.ok_or(Unmoved::Never)?;
        let (rows, exchange) = (rows as usize, &mut parked.exchange);
        let caches =
            turn.and_then(|turn| self.give_caches(dispatcher, peer, turn.ok()?, (exchange, rows)));
        let is_kept = is_own && caches.is_some();
        Ok(Given {
            rows,
            turns: parked.turns,
            prefix_rows: parked.prefix_rows,
            guard: parked.guard.for_another(),
            made_up: parked.made_up.take(),
            caches,
            auditors: reference.filter(|_| is_kept && reusable > 0).map(|it| it.near_seats()),
            kept: parked.kept.take().filter(|_| is_kept).map(Kept::give_away),
        })
    }

    fn give_caches(
        &self,
        dispatcher: &Dispatcher,
        peer: &Peer,
        turn: MovedTurn,
        (exchange, rows): (&mut Exchange, usize),
    ) -> Option<GivenCaches> {
        let output = Tensor::join(exchange.outputs(), 0..rows)?;
        let taint = exchange.transcript.taint.clone();
        let (gateway, book) = (self.index, &self.book);
        let own = Giver { gateway, run: book.run, turn: exchange.departure.request };
        let caches = book.with(|book, _| book.id_of_caches(RunId::of_caches(own.turn)));
        taint.add_heir(book, caches);
        // Whoever takes over an audit of this gateway knows the caches only by that audit's turn.
        let earlier = taint.turns_in_audit(dispatcher).into_iter().filter(|it| *it != own.turn);
        let names = Vec::from_iter(earlier.chain([own.turn]));
        let mut givers = taint.givers().to_vec();
        givers.extend(names.iter().map(|&turn| Giver { turn, ..own }));
        self.given_taints.lock().extend(names.iter().map(|it| (*it, Arc::downgrade(&taint))));
        peer.outbox.lock().given.push((own.turn, taint));
        Some(GivenCaches { turn, output, dithers: exchange.give_away(), givers })
    }
}

/// This `run` has been told of these `heirs`, and has `taken` some. That is of use only if it gave their caches itself.
fn note_told(book: &AnswerBook, (run, taken): (RunId, Vec<bool>), heirs: &[(Giver, AnswerId)]) {
    for ((giver, heir), is_taken) in heirs.iter().zip(taken) {
        let caches = RunId::of_caches(giver.turn);
        book.with(|book, now_ms| match is_taken && giver.run == run {
            true => book.handle_giver_knows(heir.number, caches),
            false => book.name_caches(now_ms, heir.number, caches),
        });
    }
}

impl Peer {
    async fn call(&self, call: &Call, limit: Duration) -> Option<Bytes> {
        self.client.call(encode(&ToGateway::Turns(encode(call))), limit).await
    }

    async fn tell_heirs(&self, book: &AnswerBook) {
        let heirs = Vec::from_iter(self.outbox.lock().heirs.iter().copied().take(HEIRS_IN_A_CALL));
        let call = Call::Heirs(heirs.iter().map(|(giver, heir)| (giver.turn, *heir)).collect());
        if !heirs.is_empty()
            && let Some(Ok(reply)) = self.call(&call, CALL_TIMEOUT).await.map(|it| decode(&it))
        {
            self.outbox.lock().heirs.drain(..heirs.len());
            note_told(book, reply, &heirs);
        }
    }

    /// Lost fingerprints cost replays. A taint or an heir is told until it has been heard.
    async fn keep_telling(&self, book: &AnswerBook) {
        loop {
            _ = timeout(TAINTS_EVERY, self.news_due.notified()).await;
            self.tell_heirs(book).await;
            let (untold, tainted) = {
                let Outbox { untold, given, .. } = &mut *self.outbox.lock();
                given.retain(|(_, taint)| Arc::strong_count(taint) > 1 || taint.is_set());
                let tainted = given.iter().filter(|(_, taint)| taint.is_set());
                (std::mem::take(untold), Vec::from_iter(tainted.map(|(turn, _)| *turn)))
            };
            if untold.is_empty() && tainted.is_empty() {
                continue;
            }
            if self.call(&Call::News(untold, tainted.clone()), CALL_TIMEOUT).await.is_some() {
                self.outbox.lock().given.retain(|(turn, _)| !tainted.contains(turn));
            }
            sleep(TELL_EVERY).await;
        }
    }
}
