//! Calls to the other replicas.
//!
//! Invariants:
//! - Every reply teaches this replica whose lives the peer knows of, before anything else is done
//!   with it.
//! - Raft sees a vote or an acknowledgement only if the [`Tally`] allows it.
//! - No vote is asked for or given on behalf of a log below the floor.
//! - A replica that is short of its pin, or whose disk hangs, sends nothing as a candidate or a leader.
//! - One that has just voted starts no other election, however slow its disk is.
//! - Raft is never told of a later vote for this very seat.

use std::{collections::BTreeMap, future::Future, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use openraft::{
    AnyError, EmptyNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2,
    alias::SnapshotOf,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, StreamAppendError,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{
    Fault, Hash, Head, Pin, Seat,
    pacing::RoundTrips,
    raft::{LeaderId, LogId, QUIET, SnapshotMeta, Types, Vote},
    rejoin::{Incarnation, Incarnations, Promise, Ruling, Tally},
    storage::{Image, Store},
    wire::{PIECE_BYTES, Piece, Reply, Request, Stamped},
};

/// How long a small call may take. A peer whose disk is slower than this still gets on: it finishes
/// what it was asked, and answers the repeated call at once.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a candidate asks a silent peer, whose vote may wait for two slow writes.
const CALLS_FOR_A_VOTE: usize = 6;

/// A call that starts this soon after another has ended was waiting for it.
const AT_ONCE: Duration = Duration::from_millis(20);

/// The slowest link between verifiers on which a large call still gets through.
const SLOWEST_BYTES_PER_MS: u64 = 250;

/// How long the ledger waits for the answer to a request of this size.
pub fn call_timeout(request_bytes: usize) -> Duration {
    CALL_TIMEOUT + Duration::from_millis(request_bytes as u64 / SLOWEST_BYTES_PER_MS)
}

/// Authenticated calls between the seats of one pool. They may be lost, delayed or repeated.
pub trait Network: Send + Sync + 'static {
    /// Hands `request` to [`Ledger::handle`](crate::Ledger::handle) at `seat`, and returns its
    /// answer, or `None` if the call failed. The ledger drops calls that take too long.
    fn call(&self, seat: Seat, request: Bytes) -> BoxFuture<'_, Option<Bytes>>;
}

/// One life's view of the other replicas.
pub struct Peers {
    pub me: Seat,
    pub store: Arc<Store>,
    /// Where the longest log ends that the survey was shown.
    pub floor: Mutex<Option<LogId>>,
    /// Told when the tally makes this replica give up its leadership.
    pub resigned: Notify,
    /// The pins for which peers have refused it as a leader, and which it has yet to look into.
    pub refused_for: watch::Sender<BTreeMap<Seat, Pin>>,
    network: Arc<dyn Network>,
    tally: Mutex<Tally<Vote>>,
    round_trips: watch::Sender<RoundTrips>,
}

impl Peers {
    pub fn new(me: Seat, seats: usize, store: Arc<Store>, network: Arc<dyn Network>) -> Self {
        Self {
            me,
            store,
            floor: Mutex::new(None),
            resigned: Notify::new(),
            refused_for: watch::Sender::default(),
            network,
            tally: Mutex::new(Tally::new(seats)),
            round_trips: watch::Sender::new(RoundTrips::new(seats)),
        }
    }

    /// Calls a peer. Returns its reply, and which of its lives gave it.
    pub async fn call(&self, seat: Seat, request: Request) -> Option<(Reply, Incarnation)> {
        let (Request::PreVote(_) | Request::Vote(_) | Request::Append(_) | Request::Snapshot(_)) =
            request
        else {
            return self.exchange(seat, Head::default(), request).await;
        };
        let own = self.is_fit_to_lead().then(|| self.store.contents().pin.head)?;
        match self.exchange(seat, own, request.clone()).await? {
            (Reply::Pinned(pin), _) if self.store.contents().holds(pin) => {
                self.exchange(seat, pin.head, request).await
            }
            reply => {
                if let (Reply::Pinned(pin), Request::Append(_)) = (&reply.0, request) {
                    self.refused_for.send_modify(|pins| _ = pins.insert(seat, *pin));
                }
                Some(reply)
            }
        }
    }

    async fn exchange(
        &self,
        seat: Seat,
        holds: Head,
        request: Request,
    ) -> Option<(Reply, Incarnation)> {
        let has_entries = matches!(&request, Request::Append(it) if !it.entries.is_empty());
        let request = Stamped { holds, ..self.stamp(request) }.encode();
        let (limit, call) = (call_timeout(request.len()), self.network.call(seat, request));
        // Raft would call again with more entries, whose write would again outlast the call.
        let reply = match has_entries {
            true => self.store.patiently(limit, call).await??,
            false => timeout(limit, call).await.ok()??,
        };
        let Stamped { known, message, .. } = Stamped::decode(&reply)?;
        self.learn(&known).ok()?;
        Some((message, known.of(seat)))
    }

    pub fn stamp<T>(&self, message: T) -> Stamped<T> {
        let known = self.store.contents().standing.known.clone();
        Stamped { known, holds: Head::default(), message }
    }

    /// Whether it could serve, if it led. One that cannot falls silent, and so is replaced.
    pub fn is_fit_to_lead(&self) -> bool {
        !self.store.hangs() && self.store.contents().short_of().is_none()
    }

    /// Takes in a peer's stamp, which ends this life if it shows a later one.
    pub fn learn(&self, theirs: &Incarnations) -> Result<(), Fault> {
        let learned = self.store.contents().standing.known.learn(self.me, theirs);
        learned.map_err(|later| self.store.fail(Fault::Outlived(later)))
    }

    /// Whether electing this candidate could lose nothing that a past life acknowledged.
    pub fn may_elect(&self, request: &VoteRequest<Types>) -> bool {
        request.last_log_id >= *self.floor.lock()
    }
}

/// Raft's way to the peer at one seat, and its way to get more.
#[derive(Clone)]
pub struct Link {
    peers: Arc<Peers>,
    seat: Seat,
    failed_at: Option<Instant>,
    /// When the last call to append was made, and how far it said that the log was committed.
    told: Option<(Instant, Option<LogId>)>,
}

impl Link {
    pub fn factory(peers: Arc<Peers>) -> Self {
        Self { seat: peers.me, peers, failed_at: None, told: None }
    }

    async fn call(&self, request: Request) -> Result<(Reply, Incarnation), Unreachable<Types>> {
        self.peers.call(self.seat, request).await.ok_or_else(no_answer)
    }

    /// Sends entries or a heartbeat, at the pace that [`crate::pacing`] sets.
    async fn append(
        &mut self,
        request: AppendEntriesRequest<Types>,
    ) -> Option<(Reply, Incarnation)> {
        if let Some((at, committed)) = self.told
            && (request.entries.is_empty() && request.leader_commit == committed)
            && at.elapsed() < QUIET
        {
            let mut round_trips = self.peers.round_trips.subscribe();
            let needed = round_trips.wait_for(|it| !it.is_spare(self.seat));
            _ = timeout_at(at + QUIET, needed).await;
        }
        let (began, is_heartbeat) = (Instant::now(), request.entries.is_empty());
        self.told = Some((began, request.leader_commit));
        let mut reply = self.peers.call(self.seat, Request::Append(request.clone())).await;
        if let Some((Reply::Lacks(lacking), _)) = reply {
            self.send_attachments(lacking).await.ok()?;
            reply = self.peers.call(self.seat, Request::Append(request)).await;
        }
        if is_heartbeat {
            let answered = matches!(reply, Some((Reply::Append(_), _)));
            let took = answered.then(|| began.elapsed());
            self.peers.round_trips.send_modify(|it| it.note(self.seat, took));
        }
        reply
    }

    async fn ask_for_vote(&self, request: VoteRequest<Types>) -> Option<(Reply, Incarnation)> {
        for _ in 0..CALLS_FOR_A_VOTE {
            let next = Instant::now() + CALL_TIMEOUT;
            if let Some(reply) = self.peers.call(self.seat, Request::Vote(request.clone())).await {
                return Some(reply);
            }
            sleep_until(next).await;
            self.peers.store.contents().vote.filter(|own| *own == request.vote)?;
        }
        None
    }

    /// `None` if the reply may be counted; otherwise a vote that makes Raft give up `ballot`.
    fn admit(
        &self,
        ballot: Vote,
        life: Incarnation,
        promise: Promise,
    ) -> Result<Option<Vote>, Unreachable<Types>> {
        let contents = self.peers.store.contents();
        let known = &contents.standing.known;
        match self.peers.tally.lock().rule(ballot, (self.seat, life), promise, known) {
            Ruling::Count => Ok(None),
            Ruling::Ignore => Err(no_answer()),
            Ruling::Resign => {
                if ballot.committed {
                    self.peers.resigned.notify_one();
                }
                // Taking a higher vote is always safe, whether or not anybody asked for it.
                Ok(Some(Vote::new(ballot.leader_id.term + 1, self.seat as u64)))
            }
        }
    }

    /// The peer's vote, as Raft may see it in `term`. A later one for this seat is from a life that
    /// the disk has forgotten. Raft would take it and yet go on under its old ballot, as a leader that
    /// neither leads nor campaigns. A still higher vote for the peer ends that ballot.
    fn disown(&self, term: u64, theirs: Vote) -> Vote {
        let LeaderId { term: later, node_id } = theirs.leader_id;
        let is_forgotten = node_id == self.peers.me as u64 && later > term;
        if is_forgotten { Vote::new(later + 1, self.seat as u64) } else { theirs }
    }

    async fn send_verdicts(&self, count: u64) -> Result<(), Unreachable<Types>> {
        let mut next = Vec::new();
        loop {
            let (Reply::Stored(stored), _) = self.call(Request::Verdicts(next)).await? else {
                return Err(no_answer());
            };
            if stored >= count {
                return Ok(());
            }
            let read = self.peers.store.evidence(stored + 1..=count, PIECE_BYTES).await;
            next = read.map_err(|fault| Unreachable::new(&fault))?;
        }
    }

    async fn send_attachments(&self, hashes: Vec<Hash>) -> Result<(), Unreachable<Types>> {
        for hash in hashes {
            let bytes =
                self.peers.store.attachment(hash).await.ok().flatten().ok_or_else(no_answer)?;
            let (Reply::More, _) = self.call(Request::Attach(bytes)).await? else {
                return Err(no_answer());
            };
        }
        Ok(())
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        meta: SnapshotMeta,
        Image { head, state, attachments, lineage }: Image,
    ) -> Result<Vote, Unreachable<Types>> {
        self.peers.tally.lock().ask(vote, 0);
        self.send_verdicts(head.count).await?;
        let promise = Promise::Entries(meta.last_log_id.next_index());
        let mut offset = 0;
        loop {
            let end = state.len().min(offset + PIECE_BYTES);
            let (bytes, is_last) = (state.slice(offset..end), end == state.len());
            let (attachments, lineage) =
                if is_last { (attachments.clone(), lineage.clone()) } else { Default::default() };
            let meta = meta.clone();
            let piece = Piece { vote, meta, head, offset, bytes, is_last, attachments, lineage };
            match self.call(Request::Snapshot(piece)).await? {
                (Reply::More, _) if !is_last => offset = end,
                (Reply::Lacks(lacking), _) => self.send_attachments(lacking).await?,
                (Reply::Installed(theirs), life) => {
                    let resignation = self.admit(vote, life, promise)?;
                    return Ok(resignation.unwrap_or(self.disown(vote.leader_id.term, theirs)));
                }
                _ => return Err(no_answer()),
            }
        }
    }
}

fn no_answer() -> Unreachable<Types> {
    Unreachable::new(&AnyError::error("no answer that can be counted"))
}

impl RaftNetworkFactory<Types> for Link {
    type Network = Self;

    async fn new_client(&mut self, seat: u64, _: &EmptyNode) -> Self {
        Self { peers: self.peers.clone(), seat: seat as Seat, failed_at: None, told: None }
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let ballot = request.vote;
        self.peers.tally.lock().ask(ballot, request.leader_commit.next_index());
        // A heartbeat that waited behind a failed call was ordered before Raft fell silent for want
        // of a majority. Sending it would keep a deaf leader in office for another lease.
        let has_waited = self.failed_at.take().is_some_and(|at| at.elapsed() < AT_ONCE);
        if has_waited && request.entries.is_empty() {
            return Err(no_answer().into());
        }
        let Some((Reply::Append(result), life)) = self.append(request).await else {
            self.failed_at = Some(Instant::now());
            return Err(no_answer().into());
        };
        if let Err(StreamAppendError::HigherVote(higher)) = result {
            return Ok(Err(AppendError::HigherVote(self.disown(ballot.leader_id.term, higher))));
        }
        let held = result.as_ref().map_or(0, LogIdOptionExt::next_index);
        Ok(match self.admit(ballot, life, Promise::Entries(held))? {
            None => result.map_err(Into::into),
            Some(higher) => Err(AppendError::HigherVote(higher)),
        })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // It asks about the term after its own.
        let term = request.vote.leader_id.term - 1;
        if self.peers.may_elect(&request)
            && !self.peers.store.has_just_voted()
            && let (Reply::Vote(mut response), _) = self.call(Request::PreVote(request)).await?
        {
            response.vote = self.disown(term, response.vote);
            return Ok(response);
        }
        Err(no_answer().into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let ballot = request.vote;
        self.peers.tally.lock().ask(ballot, 0);
        // A campaign that must be given up just hears no more votes, and times out.
        if self.peers.may_elect(&request)
            && let Some((Reply::Vote(mut response), life)) = self.ask_for_vote(request).await
            && (!response.vote_granted || self.admit(ballot, life, Promise::Vote)?.is_none())
        {
            response.vote = self.disown(ballot.leader_id.term, response.vote);
            return Ok(response);
        }
        Err(no_answer().into())
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Request::HandOver(request)).await? {
            (Reply::HandOver(response), _) => Ok(response),
            _ => Err(no_answer().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Image>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let send = self.send_snapshot(vote, snapshot.meta, snapshot.snapshot);
        match select(pin!(send), pin!(cancel)).await {
            Either::Left((theirs, _)) => Ok(SnapshotResponse::new(theirs?)),
            Either::Right((closed, _)) => Err(closed.into()),
        }
    }
}
