//! The owner of the dispatcher, and of what is kept of its attempts.
//!
//! Invariant: its [`State`] sits behind one lock, which is never held across an await or arithmetic.
//! Whoever changes the dispatcher does so through [`Core::decide`], so that the audits, batches and
//! marks that follow from the change are acted on.

use std::{sync::Arc, time::Duration};

use hearthmesh_dispatch::{CacheSizes, Config, Dispatcher, Keep};
use hearthmesh_engine::Booking;
use hearthmesh_host::Trusted;
use hearthmesh_judge::Budget;
use hearthmesh_protocol::{Roster, encode, message::ToVolunteer};
use hearthmesh_transport::{Endpoint, Link};
use hearthmesh_trust::Fact;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::{sync::Notify, time::Instant};

use crate::{
    answers::AnswerBook,
    audits::{auditors::Auditors, recheck_inputs::RecheckInputs, records::Records},
    caches::turns::Turns,
    date_ms,
    ledger::Signals,
    members::{self, Crew, Members, presence::Presences},
    served::Counters,
    shard::flights::Flights,
    strands::Work,
};

/// Of the memory that is spare at the start, for the tensors that audits need. A job copies its own twice.
/// All gateways together take that part of an auditor's.
const AUDITS_MEMORY_PART: u64 = 8;
/// A later answer would be of no use in a busy pool, and a quiet one asks again in time.
const KEEP_TIMEOUT: Duration = Duration::from_secs(30);
/// The lock is held for a few microseconds, and to sleep and be woken takes tens. So many spins take about that.
const SPINS_MAX: usize = 1_500;

pub(super) struct Core {
    pub(super) node: Trusted,
    pub(super) index: u16,
    pub(super) book: Arc<AnswerBook>,
    pub(super) auditors: Arc<Auditors>,
    pub(super) turns: Arc<Mutex<Turns>>,
    /// The same as in the state, for use without its lock.
    pub(super) flights: Arc<Flights>,
    /// Held by the one new session that may look for a route, so that they start in order.
    pub(super) turn: tokio::sync::Mutex<()>,
    /// The same for short ones, which fit where a long one has to wait.
    pub(super) short_turn: tokio::sync::Mutex<()>,
    /// Some volunteer may have room, or may have come back.
    pub(super) room: Arc<Notify>,
    /// An attempt has freed its KV caches. One that lacks a route is woken: thousands may be waiting.
    pub(super) vacancy: Notify,
    pub(super) signals: Arc<Signals>,
    /// The ledger has all that the answer book knew at some moment.
    pub(super) committed: Notify,
    pub(super) started: Instant,
    /// The date at `started`, so that tickets' times never step back.
    pub(super) started_ms: u64,
    state: Mutex<State>,
}

pub(super) struct State {
    pub(super) crew: Crew,
    pub(super) records: Records,
    pub(super) recheck_inputs: RecheckInputs,
    pub(super) counters: Counters,
}

impl Core {
    pub(super) fn new(
        node: Trusted,
        (index, incarnation): (u16, u64),
        roster: Roster,
        endpoint: &Endpoint,
        book: Arc<AnswerBook>,
    ) -> Arc<Self> {
        let config = Config {
            gateway: index,
            gateways: node.pool.gateways_in(node.cell()).count(),
            stages: node.pool.stages,
            incarnation,
            verification: node.pool.verification,
            budget: Budget::of(&node.model),
            slow_row_time: node.model.slow_row_time(),
            seed: rand::random(),
        };
        let (turn, room, vacancy, signals, counters) = Default::default();
        let flights = Arc::new(Flights::default());
        let (presences, mut records) = (Presences::new(&roster), Records::new(book.clone()));
        records.follow(&roster);
        let mut dispatcher = Dispatcher::new(config, roster);
        dispatcher.serve_cell(node.cell());
        let booking = Booking::of(&node.model);
        dispatcher.count_caches_by(CacheSizes {
            planned_rows: booking.planned_rows() as u32,
            page_rows: booking.growth_rows() as u32,
        });
        if node.model.is_converted() {
            dispatcher.keep_classes_apart();
        }
        let state = Mutex::new(State {
            crew: Crew {
                dispatcher,
                presences,
                flights: flights.clone(),
                has_ledgers_roster: false,
            },
            records,
            recheck_inputs: RecheckInputs::default(),
            counters,
        });
        let (auditors, started, started_ms) =
            (Arc::new(Auditors::new(endpoint, &node)), Instant::now(), date_ms());
        Arc::new(Self {
            turns: Arc::new(
                Turns::new(
                    hearthmesh_system::spare_memory_bytes(),
                    booking,
                    node.secrets().first().derive("hearthmesh fingerprints"),
                )
                .into(),
            ),
            node,
            index,
            book,
            auditors,
            flights,
            turn,
            short_turn: Default::default(),
            room,
            vacancy,
            signals,
            committed: Notify::new(),
            started,
            started_ms,
            state,
        })
    }

    /// A handle on its [`Crew`] alone.
    pub(super) fn members(self: &Arc<Self>) -> Members {
        let (keyring, room) = (self.node.keyring.clone(), self.room.clone());
        Members { owner: self.clone(), keyring, room, started: self.started }
    }

    /// Lets go of what the dispatcher no longer needs.
    pub(super) fn tidy(self: &Arc<Self>) {
        self.decide(|State { crew, records, .. }, now_ms| {
            records.tidy(&crew.dispatcher);
            crew.flights.tidy(now_ms);
            self.turns.lock().tidy(&crew.dispatcher);
        });
    }

    /// For reading, and for changes from which no work can follow.
    pub(super) fn lock(&self) -> MutexGuard<'_, State> {
        for _ in 0..SPINS_MAX {
            if let Some(state) = self.state.try_lock() {
                return state;
            }
            std::hint::spin_loop();
        }
        self.state.lock()
    }

    /// Changes the state at the present time, and starts whatever work follows from that.
    pub(super) fn decide<T>(self: &Arc<Self>, change: impl FnOnce(&mut State, u64) -> T) -> T {
        let mut result = None;
        let audits = self.decide_and_order(|state, now_ms| {
            result = Some(change(state, now_ms));
            true
        });
        audits.into_iter().for_each(|audit| drop(tokio::spawn(audit)));
        result.expect("the change was made")
    }

    /// As [`decide`](Self::decide), but the caller has to start the audits. The `change` says whether any can
    /// follow from it, as none can from a token in mid-answer.
    pub(super) fn decide_and_order(
        self: &Arc<Self>,
        change: impl FnOnce(&mut State, u64) -> bool,
    ) -> Vec<Work> {
        let (mut state, now_ms) = (self.lock(), self.now_ms());
        let batch_was_due = state.crew.dispatcher.next_batch_ms();
        let draws_were_due = state.crew.dispatcher.next_draws_ms();
        state.crew.dispatcher.handle_auditors(now_ms, self.auditors.suffice());
        let audits = if change(&mut state, now_ms) { self.order(&mut state) } else { Vec::new() };
        let dispatcher = &mut state.crew.dispatcher;
        if dispatcher.next_batch_ms() != batch_was_due {
            self.signals.batch_due.notify_one();
        }
        if dispatcher.next_draws_ms() != draws_were_due {
            self.signals.submit_due.notify_one();
        }
        if dispatcher.wants_leave() {
            self.signals.progress_due.notify_one();
        }
        audits
    }

    /// Takes the audits and the calls to keep hops that are due.
    fn order(self: &Arc<Self>, state: &mut State) -> Vec<Work> {
        let mut audits = Vec::new();
        let State { crew: Crew { dispatcher, presences, .. }, records, counters, .. } = state;
        while let Some(order) = dispatcher.poll_audit_if(|serial| records.reopen(serial)) {
            audits.push(self.clone().audit(order, records.job(&order)));
        }
        while let Some(keep) = dispatcher.poll_keep() {
            let presence = presences.of(dispatcher.roster(), keep.volunteer);
            audits.extend(presence.map(|it| self.clone().keep(keep, it.contact.link.clone())));
        }
        records.follow(dispatcher.roster());
        for serial in dispatcher.poll_written_off() {
            records.mark(serial, Fact::Doubted);
            counters.written_off += 1;
        }
        audits
    }

    fn keep(self: Arc<Self>, keep: Keep, link: Link) -> Work {
        Box::pin(async move {
            let call = encode(&ToVolunteer::Keep(keep.begun, keep.requests()));
            if link.call(call, KEEP_TIMEOUT).await.is_ok() {
                self.lock().crew.dispatcher.handle_kept(&keep);
            }
        })
    }

    /// Starts what waits for an auditor whenever one is ready, for ever.
    pub(super) async fn watch_auditors(self: &Arc<Self>) {
        let own_bytes = hearthmesh_system::spare_memory_bytes().map_or(u64::MAX, |it| it as u64);
        let row_bytes = (2 * self.node.pool.width * size_of::<f32>()) as u64;
        let on_change = || {
            let [own_rows, their_rows] = [own_bytes, self.auditors.spare_bytes()]
                .map(|bytes| bytes / AUDITS_MEMORY_PART / row_bytes);
            self.decide(|State { crew: Crew { dispatcher, .. }, .. }, _| {
                dispatcher.handle_memory(own_rows);
                dispatcher.handle_auditors_memory(their_rows);
            });
            self.room.notify_waiters();
        };
        if self.node.pool.verification {
            self.auditors.watch(on_change).await;
        }
    }

    pub(super) fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    pub(super) fn instant(&self, at_ms: u64) -> Instant {
        self.started + Duration::from_millis(at_ms)
    }
}

impl members::Owner for Core {
    fn lock(&self) -> MappedMutexGuard<'_, Crew> {
        MutexGuard::map(Core::lock(self), |it| &mut it.crew)
    }

    fn decide(self: Arc<Self>, change: &mut dyn FnMut(&mut Crew, u64)) {
        Core::decide(&self, |it, now_ms| change(&mut it.crew, now_ms));
    }
}
