//! The sessions that are open at a volunteer, each with the running hash of its input.
//!
//! Invariants:
//! - A session's steps are taken in order, each once, and none after it is closed.
//! - Every session is closed in the end: by its last step, by a failure, by its gateway, by the loss
//!   of the link to that gateway, or by standing idle. Closing frees its KV cache, unless it is parked.
//! - Parked caches have only the room that open sessions leave, and go before those need it. So has a
//!   declared prefix, unless some session has begun with it.
//! - A session that takes over a cache signs for the very rows that the cache was made of.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hearthmesh_engine::Booking;
use hearthmesh_model::{Class, Rewinds, Tensor};
use hearthmesh_protocol::{
    Digest, MacKey, PrefixHop, RequestId, RunningDigest, Ticket, message::Resume,
};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use super::{
    segments::{KeptStep, Tensors},
    worker::Traveller,
};

/// With a large model's slack, longer than any step takes.
pub const IDLE_MAX: Duration = Duration::from_secs(60);
/// Longer than most people take over their next turn.
const PARKED_MAX: Duration = Duration::from_secs(600);

/// One attempt, as this volunteer sees it.
pub struct Session {
    pub request: RequestId,
    /// The attempt that began its KV cache, and the rows that it took over with that.
    pub first: RequestId,
    pub reused: u32,
    /// What its first ticket asked for. A session that changes class comes as a new attempt.
    pub class: Class,
    /// Its gateway's.
    pub mac_key: MacKey,
    /// The seed of its dither, which the attempt that began its KV cache has chosen.
    pub dither: u64,
    /// Its name at the backend. Random, so that volunteers can share one.
    pub number: u64,
    /// Of the rows that were taken.
    pub input: Mutex<RunningDigest>,
    /// Of the rows that were passed on.
    pub output: Mutex<RunningDigest>,
    /// The rows that it has signed for, with the digests of their input and output.
    pub signed: Mutex<Option<(u32, [Digest; 2])>>,
    /// That from which the next step's is restored.
    pub ticket: Mutex<Option<Ticket>>,
    /// The latest step that had to wait for a dial. Later ones stay behind it.
    pub dialling: Mutex<Option<JoinHandle<()>>>,
    /// At a first stage, once a step has left.
    pub traveller: Mutex<Option<Traveller>>,
    is_closed: AtomicBool,
}

impl Session {
    fn new(request: RequestId, class: Class, mac_key: MacKey) -> Self {
        let (input, output, signed, dialling, is_closed) = Default::default();
        // JSON readers may have only doubles.
        let (first, reused, number) = (request, 0, rand::random_range(1..1 << 53));
        Self {
            request,
            first,
            reused,
            class,
            mac_key,
            dither: mac_key.dither(request),
            number,
            input,
            output,
            signed,
            ticket: Mutex::default(),
            dialling,
            traveller: Mutex::default(),
            is_closed,
        }
    }

    /// Keeps the checked `ticket` of a step, unless the one that it has would restore the next just as well.
    pub fn note_ticket(&self, ticket: &Ticket) {
        let mut kept = self.ticket.lock();
        let is_as_good = |it: &Ticket| it.rewinds == ticket.rewinds && it.route == ticket.route;
        if !ticket.is_only_step && !kept.as_ref().is_some_and(is_as_good) {
            *kept = Some(ticket.clone());
        }
    }

    /// Begins with some of the `kept` rows of an earlier session, if those have the `digests` that it
    /// signed. Gives them as this one's first step.
    pub fn take_over(&self, kept: Tensors, digests: [Digest; 2]) -> Option<KeptStep> {
        (kept.each_ref().map(Digest::of) == digests).then_some(())?;
        let [input, output] = kept.map(|all| Tensor::join(&[all], 0..self.reused as usize));
        let (input, output) = input.zip(output)?;
        let digests = [self.input.lock().add(&input)?, self.output.lock().add(&output)?];
        Some(KeptStep { request: self.request, position: 0, digests, input, output: Some(output) })
    }

    /// None of its steps is computed from now on.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }
}

/// A declared prefix that this volunteer holds.
pub struct Prefix {
    pub hop: PrefixHop,
    /// The session that has its KV cache, and whose name no gateway knows.
    pub holder: RequestId,
    pub tensors: Tensors,
}

/// Stands for the gateway of the sessions in which a prefix is computed and held, or a hop again. Those never stand idle.
const NO_GATEWAY: u16 = u16::MAX;

struct Open {
    session: Arc<Session>,
    /// That which it holds, or whose pages it shares.
    prefix: Option<Arc<Prefix>>,
    gateway: u16,
    rows: u32,
    rewinds: Rewinds,
    /// What its cache counts for at the backend. That never shrinks.
    room: usize,
    is_parked: bool,
    used: Instant,
}

pub struct Sessions {
    booking: Booking,
    open: Mutex<FxHashMap<RequestId, Open>>,
    /// How many of those are not parked, unless that may have changed. Every batch asks.
    count: Mutex<Option<usize>>,
    /// The recent mean of the time between two steps of one session.
    gap: Mutex<Duration>,
}

impl Sessions {
    pub fn new(booking: Booking) -> Self {
        Self { booking, open: Mutex::default(), count: Mutex::default(), gap: Mutex::default() }
    }

    /// The session of the step that `ticket` orders. None unless that is its first or its next.
    pub fn take_step(&self, ticket: &Ticket, class: Class, key: MacKey) -> Option<Arc<Session>> {
        let Ticket { request, gateway, position, rows, .. } = *ticket;
        let room = self.booking.cache_rows(rows as usize);
        let (mut all, used) = (self.open.lock(), Instant::now());
        if position > 0 {
            let is_next =
                |it: &&mut Open| (it.rows, it.gateway) == (position, gateway) && !it.is_parked;
            // As an only step it would be computed without the rows before it, and signed with them.
            let open = all.get_mut(&request).filter(is_next).filter(|_| !ticket.is_only_step)?;
            // It signs for all of them, so it must have followed each at the row that it names.
            let new = ticket.rewinds.0.strip_prefix(&open.rewinds.0[..])?;
            new.iter().all(|rewind| rewind.row == position).then(|| open.rewinds.0.extend(new))?;
            let mut gap = self.gap.lock();
            *gap = (15 * *gap + (used - open.used)) / 16;
            let room = self.booking.cache_rows(rows.saturating_sub(open.shared_rows()) as usize);
            (open.rows, open.room, open.used) = (rows, room.max(open.room), used);
            return Some(open.session.clone());
        }
        let is_new = ticket.rewinds.0.is_empty() && !all.contains_key(&request);
        let session = is_new.then(|| Arc::new(Session::new(request, class, key)))?;
        if !ticket.is_only_step {
            *self.count.lock() = None;
            all.insert(request, Open::new(session.clone(), gateway, rows, room));
        }
        Some(session)
    }

    /// Gives up the oldest parked sessions, until all fit in a backend with room for so many.
    pub fn make_room(&self, sessions_max: u32) -> Vec<Arc<Session>> {
        let mut all = self.open.lock();
        let evict = || {
            let taken: usize = all.values().map(|open| open.room).sum();
            (taken > sessions_max as usize * self.booking.planned_rows()).then_some(())?;
            let parked = all.values().filter(|open| open.may_go());
            let oldest = parked.min_by_key(|open| open.used)?.session.request;
            Some(all.remove(&oldest)?.session)
        };
        std::iter::from_fn(evict).collect()
    }

    /// Sessions of no gateway in which to compute so many `rows`, if open ones leave room for them.
    pub fn open_own<const N: usize>(
        &self,
        rows: u32,
        sessions_max: u32,
        (class, key): (Class, MacKey),
    ) -> Option<[Arc<Session>; N]> {
        let (mut all, room) = (self.for_change(), self.booking.cache_rows(rows as usize));
        let taken: usize = all.values().filter(|open| !open.may_go()).map(|open| open.room).sum();
        (taken + N * room <= sessions_max as usize * self.booking.planned_rows()).then_some(())?;
        Some([(); N].map(|()| {
            let session = Arc::new(Session::new(RequestId(rand::random()), class, key));
            all.insert(session.request, Open::new(session.clone(), NO_GATEWAY, rows, room));
            session
        }))
    }

    /// Parks the one of those that is to hold `prefix`. False if it was closed.
    pub fn hold(&self, prefix: Prefix) -> bool {
        let mut all = self.for_change();
        let Some(open) = all.get_mut(&prefix.holder) else { return false };
        (open.prefix, open.is_parked, open.used) = (Some(prefix.into()), true, Instant::now());
        true
    }

    /// The prefix with this `hop`, if it is held.
    pub fn prefix(&self, hop: &PrefixHop) -> Option<Arc<Prefix>> {
        let all = self.open.lock();
        all.values().filter_map(Open::held).find(|prefix| prefix.hop == *hop).cloned()
    }

    /// The holder of `prefix`, and a new session of `gateway` that is to share its pages. That takes no step
    /// until it has [`signed`](Session::signed) rows.
    pub fn share(
        &self,
        prefix: &Arc<Prefix>,
        (gateway, mac_key): (u16, MacKey),
        request: RequestId,
    ) -> Option<[Arc<Session>; 2]> {
        let (mut all, rows) = (self.for_change(), prefix.hop.rows);
        (!all.contains_key(&request)).then_some(())?;
        let holder = all.get_mut(&prefix.holder)?;
        holder.used = Instant::now();
        let holder = holder.session.clone();
        let new =
            Arc::new(Session { reused: rows, ..Session::new(request, Class::Exact, mac_key) });
        let open = Open::new(new.clone(), gateway, rows, self.booking.cache_rows(1));
        all.insert(request, Open { prefix: Some(prefix.clone()), ..open });
        Some([holder, new])
    }

    /// Closes one but for its cache.
    pub fn park(&self, request: RequestId) {
        if let Some(open) = self.for_change().get_mut(&request) {
            open.session.close();
            open.is_parked = true;
        }
    }

    /// A parked session of any gateway, and one of `gateway` with its cache. That takes no step until it has
    /// [`signed`](Session::signed) rows.
    pub fn resume(
        &self,
        (gateway, mac_key): (u16, MacKey),
        resume: Resume,
    ) -> Option<[Arc<Session>; 2]> {
        let (Resume { earlier, request, rows, .. }, mut all) = (resume, self.for_change());
        all.get(&earlier).filter(|it| it.is_parked && rows >= it.shared_rows())?;
        (!all.contains_key(&request)).then_some(())?;
        // Beyond a rewind, the cache holds other rows than the transcript.
        all.get(&earlier).filter(|it| rows as usize <= it.rewinds.unbroken(it.rows as usize))?;
        let parked = all.remove(&earlier)?;
        let Session { first, class, dither, number, .. } = *parked.session;
        let new = Arc::new(Session {
            first,
            reused: rows,
            dither,
            number,
            ..Session::new(request, class, mac_key)
        });
        let (session, rewinds, used) = (new.clone(), Rewinds::default(), Instant::now());
        all.insert(
            request,
            Open { session, gateway, rows, rewinds, is_parked: false, used, ..parked },
        );
        Some([parked.session, new])
    }

    /// Closes one, if it is open or parked.
    pub fn close(&self, request: RequestId) -> Option<Arc<Session>> {
        self.for_change().remove(&request).map(Open::close)
    }

    /// Closes those of a gateway.
    pub fn close_from(&self, gateway: u16) -> Vec<Arc<Session>> {
        self.close_if(|open| open.gateway == gateway)
    }

    /// Closes those that their gateways must have given up.
    pub fn close_idle(&self, slack: Duration) -> Vec<Arc<Session>> {
        let limit = |open: &Open| if open.is_parked { PARKED_MAX } else { IDLE_MAX + slack };
        self.close_if(|open| open.gateway != NO_GATEWAY && open.used.elapsed() > limit(open))
    }

    /// One that is open or parked.
    pub fn get(&self, request: RequestId) -> Option<Arc<Session>> {
        Some(self.open.lock().get(&request)?.session.clone())
    }

    pub fn is_parked(&self, request: RequestId) -> bool {
        self.open.lock().get(&request).is_some_and(|open| open.is_parked)
    }

    /// The time between two tokens of one session.
    pub fn gap(&self) -> Duration {
        *self.gap.lock()
    }

    pub fn count(&self) -> usize {
        let all = self.open.lock();
        *self.count.lock().get_or_insert_with(|| all.values().filter(|it| !it.is_parked).count())
    }

    /// All of them, for a caller that may open, park or close some.
    fn for_change(&self) -> MutexGuard<'_, FxHashMap<RequestId, Open>> {
        let all = self.open.lock();
        *self.count.lock() = None;
        all
    }

    fn close_if(&self, test: impl Fn(&Open) -> bool) -> Vec<Arc<Session>> {
        self.for_change().extract_if(|_, open| test(open)).map(|(_, open)| open.close()).collect()
    }
}

impl Open {
    fn new(session: Arc<Session>, gateway: u16, rows: u32, room: usize) -> Self {
        let (rewinds, used) = (Rewinds::default(), Instant::now());
        Self { session, prefix: None, gateway, rows, rewinds, room, is_parked: false, used }
    }

    /// The prefix of which it is the holder.
    fn held(&self) -> Option<&Arc<Prefix>> {
        self.prefix.as_ref().filter(|prefix| prefix.holder == self.session.request)
    }

    fn shared_rows(&self) -> u32 {
        self.prefix.as_ref().map_or(0, |prefix| prefix.hop.rows)
    }

    /// Whether it gives way when room is short. A prefix that others share would free no page.
    fn may_go(&self) -> bool {
        self.is_parked && self.held().is_none_or(|prefix| Arc::strong_count(prefix) == 1)
    }

    fn close(self) -> Arc<Session> {
        self.session.close();
        self.session
    }
}
